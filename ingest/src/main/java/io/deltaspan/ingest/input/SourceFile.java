package io.deltaspan.ingest.input;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.api.UploadedChunk;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.PartFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A file of a load with its size.
 *
 * @param uploads null if the nodes import it
 * @param nodeIds null, or the only nodes that have it; see {@link ShardedImports}
 * @param object null unless it is in object storage
 */
record SourceFile(
    String name,
    long sizeBytes,
    @Nullable List<UploadedChunk> uploads,
    @Nullable Change change,
    @Nullable List<Integer> nodeIds,
    ImportedObjects.@Nullable Version object) {
  /** Lists the files of {@code request}, replacing each imported directory by its parts. */
  static List<SourceFile> listFiles(LoadRequest request, ImportDirectories importDirectories) {
    return listFiles(request, importDirectories, new ImportVersions());
  }

  /** Also throws if a directory has other parts than {@code versions} recorded. */
  static List<SourceFile> listFiles(
      LoadRequest request, ImportDirectories importDirectories, ImportVersions versions) {
    List<SourceFile> files = new ArrayList<>();
    PartFiles parts =
        new PartFiles(
            request.allowUncommittedFiles(), request.allPartitions(), importDirectories.openTree());
    List<Path> namedFiles = new ArrayList<>();
    Map<Optional<Change>, List<Path>> pathsByChange = new LinkedHashMap<>();
    ImportedObjects objects = importDirectories.createObjectListing();
    PartFiles objectParts =
        new PartFiles(request.allowUncommittedFiles(), request.allPartitions(), objects);
    List<Path> namedObjects = new ArrayList<>();
    Map<Optional<Change>, List<Path>> objectsByChange = new LinkedHashMap<>();
    for (LoadRequest.InputFile file : request.files()) {
      List<UploadedChunk> uploads = file.chunks();
      if (uploads != null) {
        long sizeBytes = uploads.stream().mapToLong(UploadedChunk::sizeBytes).sum();
        files.add(new SourceFile(file.name(), sizeBytes, uploads, file.change(), null, null));
        continue;
      }
      try {
        Path prefix = importDirectories.findObjects(file.name(), objects).orElse(null);
        if (prefix != null) {
          boolean isDirectory = objects.isDirectory(prefix);
          List<Path> paths =
              isDirectory
                  ? objectParts.listParts(prefix).stream().map(prefix::resolve).toList()
                  : List.of(prefix);
          versions.requireSameParts(file.name(), paths.stream().map(objects::formatPath).toList());
          for (Path path : paths) {
            files.add(
                new SourceFile(
                    objects.formatPath(path),
                    objects.getSizeBytes(path),
                    null,
                    file.change(),
                    null,
                    objects.getVersion(path)));
          }
          objectsByChange
              .computeIfAbsent(Optional.ofNullable(file.change()), _ -> new ArrayList<>())
              .addAll(paths);
          namedObjects.addAll(isDirectory ? List.of() : paths);
          continue;
        }
        List<String> names = importDirectories.listParts(file.name(), parts);
        versions.requireSameParts(file.name(), names);
        for (String part : names) {
          ImportDirectories.LocalFile local = importDirectories.describeFile(part);
          files.add(new SourceFile(part, local.sizeBytes(), null, file.change(), null, null));
          pathsByChange
              .computeIfAbsent(Optional.ofNullable(file.change()), _ -> new ArrayList<>())
              .add(local.namedPath());
          if (part.equals(file.name())) {
            namedFiles.add(local.realPath());
          }
        }
      } catch (IOException e) {
        throw ImportedFile.createImportError(file.name(), e);
      }
    }
    try {
      parts.validateNamedFiles(namedFiles);
      objectParts.validateNamedFiles(namedObjects);
    } catch (IOException e) {
      throw ImportedFile.createImportError(namedFiles.toString(), e);
    }
    pathsByChange.values().forEach(parts::validateUnion);
    objectsByChange.values().forEach(objectParts::validateUnion);
    return files;
  }

  FileContent openContent(InputReader.NodeContext context) {
    return uploads == null
        ? new ImportedFile(this, context.importDirectories(), context.importVersions())
        : new UploadedFile(name, uploads, context.uploadReader());
  }
}
