package io.deltaspan.ingest.input;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.tables.ContentDigest;
import io.deltaspan.tables.PartFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a snapshot was loaded from.
 *
 * @param contentDigest see {@link ContentDigest}
 * @param options the fields of the {@link LoadRequest} that differ from their defaults
 * @param derivation null for a load, and for a derivation by an earlier release
 */
public record LoadFingerprint(
    String contentDigest, Map<String, String> options, @Nullable Derivation derivation) {
  /**
   * What decides a derivation's content besides its files' bytes and its options.
   *
   * @param changes the change of each file, as {@link #describeChanges} formats them
   */
  public record Derivation(long baseId, String changes) {}

  /** These cannot change the graph that a given content yields. Any new field counts. */
  private static final Set<String> NEUTRAL_FIELDS =
      Set.of(
          "name",
          "files",
          "base_id",
          "allow_missing_newline",
          "allow_uncommitted_files",
          "all_partitions",
          "keep_totals",
          "priority");

  private static final int MAX_VALUE_LENGTH = 200;
  private static final int VERSION_DIGEST_BYTES = 12;

  static LoadFingerprint create(String contentDigest, LoadRequest request, List<SourceFile> files) {
    return new LoadFingerprint(
        contentDigest,
        normalizeOptions(request),
        request.baseId() == null
            ? null
            : new Derivation(
                request.baseId(), describeChanges(files.stream().map(SourceFile::change))));
  }

  /** Describes the changes of a request's files, with each imported directory as its parts. */
  public static String describeChanges(LoadRequest request, ImportDirectories directories) {
    return describeChanges(
        SourceFile.listFiles(request, directories).stream().map(SourceFile::change));
  }

  /** Returns runs of equal changes, as in "update_weights (2 files), add_edges (1 file)". */
  public static String describeChanges(Stream<@Nullable Change> changes) {
    List<String> names =
        changes.map(change -> String.valueOf(change).toLowerCase(Locale.ROOT)).toList();
    StringJoiner runs = new StringJoiner(", ");
    for (int start = 0, end = 1; end <= names.size(); end++) {
      if (end == names.size() || !names.get(end).equals(names.get(start))) {
        runs.add(
            "%s (%d file%s)".formatted(names.get(start), end - start, end - start == 1 ? "" : "s"));
        start = end;
      }
    }
    return runs.toString();
  }

  /** Reads the files of a {@code request} that imports all of them. */
  public static String digestImports(LoadRequest request, ImportDirectories directories) {
    return ContentDigest.digestFiles(
        SourceFile.listFiles(request, directories).stream()
            .map(file -> new ImportedFile(file, directories))
            .toList());
  }

  /**
   * Returns a digest of the names and versions of the files of each imported path, without reading
   * them. A path without files has no entry. Nodes that have their own copies get different
   * digests.
   */
  public static Map<String, String> digestVersions(
      LoadRequest request, ImportDirectories directories) {
    Map<String, String> digestsByName = new TreeMap<>();
    for (LoadRequest.InputFile file : request.files()) {
      List<String> versions = new ArrayList<>();
      try {
        if (file.chunks() == null) {
          ImportedObjects objects = directories.createObjectListing();
          Path prefix = directories.findObjects(file.name(), objects).orElse(null);
          if (prefix != null) {
            for (Path path :
                objects.isDirectory(prefix)
                    ? PartFiles.listUnvalidatedParts(prefix, objects)
                    : List.of(prefix)) {
              versions.add(objects.getVersion(path).toString());
            }
          }
          for (Path path : directories.listExistingFiles(file.name())) {
            versions.add(
                path.toString() + new TreeMap<>(directories.readVersion(path).attributes()));
          }
        }
      } catch (IOException failure) {
        throw ImportedFile.createImportError(file.name(), failure);
      }
      if (!versions.isEmpty()) {
        digestsByName.put(
            file.name(),
            HexFormat.of()
                .formatHex(Hashing.computeSha256(Json.encode(versions)), 0, VERSION_DIGEST_BYTES));
      }
    }
    return digestsByName;
  }

  /**
   * Returns whether the files of {@code request} are all imports, with this content and these
   * changes.
   */
  public boolean matchesImports(LoadRequest request, ImportDirectories directories) {
    return request.files().stream().allMatch(file -> file.chunks() == null)
        && (derivation == null
            || derivation.changes().equals(describeChanges(request, directories)))
        && contentDigest.equals(digestImports(request, directories));
  }

  /** Describes each option in which {@code request} differs from this load of so many edges. */
  public List<String> listOptionDifferences(LoadRequest request, long edgeCount) {
    Map<String, String> requested = normalizeOptions(request);
    boolean hasExpectedCount =
        Objects.requireNonNullElse(request.expectedEdgeCount(), edgeCount) == edgeCount;
    return Stream.concat(options.keySet().stream(), requested.keySet().stream())
        .distinct()
        .filter(name -> !Objects.equals(options.get(name), requested.get(name)))
        .filter(name -> !(hasExpectedCount && name.equals("expected_edge_count")))
        .map(
            name ->
                "%s was %s and is now %s"
                    .formatted(
                        name,
                        options.getOrDefault(name, "the default"),
                        requested.getOrDefault(name, "the default")))
        .toList();
  }

  private static Map<String, String> normalizeOptions(LoadRequest request) {
    Map<String, String> options = new TreeMap<>();
    for (Map.Entry<String, JsonNode> field : Json.toTree(request).properties()) {
      String name = field.getKey();
      String value = NEUTRAL_FIELDS.contains(name) ? "" : formatValue(field.getValue());
      if (!value.isEmpty()
          && !value.equals("auto")
          && !(value.equals("0") && name.equals("skip_lines"))
          && (!value.equals("false") || name.equals("directed"))) {
        options.put(
            name,
            value.length() <= MAX_VALUE_LENGTH
                ? value
                : UUID.nameUUIDFromBytes(value.getBytes(StandardCharsets.UTF_8)).toString());
      }
    }
    return options;
  }

  /** The order of {@code ROLE=NAME} entries has no meaning. */
  private static String formatValue(JsonNode value) {
    if (!value.isArray()) {
      return value.isValueNode() ? value.asText() : value.toString();
    }
    List<String> entries = value.valueStream().map(JsonNode::asText).toList();
    boolean isNamed = entries.stream().allMatch(entry -> entry.contains("="));
    return String.join(",", isNamed ? entries.stream().sorted().toList() : entries);
  }
}
