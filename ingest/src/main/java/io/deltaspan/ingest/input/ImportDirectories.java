package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.LocalFileStore;
import io.deltaspan.filestore.S3FileStore;
import io.deltaspan.filestore.ShortFileCalls;
import io.deltaspan.tables.FileTree;
import io.deltaspan.tables.FileVersion;
import io.deltaspan.tables.PartFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Confines the files that a load may read on the nodes to the configured directories. Each access
 * to a local one has a timeout, so a hung mount holds no stage's slot and no request's thread.
 */
public final class ImportDirectories {
  /**
   * A regular file.
   *
   * @param namedPath has unresolved links, since a link may give a partition its name
   */
  record LocalFile(Path realPath, Path namedPath, long sizeBytes) {}

  /** Reads the regular file with {@code realPath}. */
  interface FileReader<T> {
    T readFile(Path realPath) throws IOException;
  }

  /** Below the clients' timeout of a response. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(15);

  private final ShortFileCalls calls;
  private final List<Path> directories;
  private final List<S3FileStore> objectStores;
  private final BiPredicate<Path, Path> isPrivate;

  public ImportDirectories(List<Path> directories) {
    this(directories, new ShortFileCalls(CALL_TIMEOUT));
  }

  ImportDirectories(List<Path> directories, ShortFileCalls calls) {
    this(directories, List.of(), (_, _) -> false, calls);
  }

  public static ImportDirectories fromStores(List<FileStore> stores) {
    return new ImportDirectories(
        stores.stream()
            .filter(LocalFileStore.class::isInstance)
            .map(store -> ((LocalFileStore) store).root())
            .toList(),
        stores.stream().filter(S3FileStore.class::isInstance).map(S3FileStore.class::cast).toList(),
        (_, _) -> false,
        new ShortFileCalls(CALL_TIMEOUT));
  }

  /**
   * Returns these directories without the paths that {@code isPrivate} accepts. It takes the real
   * paths of an import directory and of an entry under it.
   */
  public ImportDirectories excludePaths(BiPredicate<Path, Path> isPrivate) {
    return new ImportDirectories(directories, objectStores, isPrivate, calls);
  }

  private ImportDirectories(
      List<Path> directories,
      List<S3FileStore> objectStores,
      BiPredicate<Path, Path> isPrivate,
      ShortFileCalls calls) {
    this.calls = calls;
    this.isPrivate = isPrivate;
    this.objectStores = objectStores;
    this.directories = directories.stream().map(path -> path.toAbsolutePath().normalize()).toList();
  }

  /**
   * Returns the real path of {@code name}, which is absolute or relative to an import directory.
   * The error does not reveal whether a path outside the directories exists.
   */
  private Path resolvePath(String name) {
    if (!name.startsWith(S3FileStore.SCHEME)) {
      PartFiles.refuseUrl(name);
    }
    Optional<Path> path = findPath(name);
    if (path.isPresent()) {
      return path.get();
    }
    throw createError(
        directories.isEmpty() && objectStores.isEmpty()
            ? "cannot import "
                + name
                + ": the node has no import directory; upload the file instead"
            : "cannot import "
                + name
                + ": it does not exist inside the import directories "
                + Stream.concat(
                        directories.stream(),
                        objectStores.stream().map(store -> store.getLocation("")))
                    .toList()
                + ", or belongs to a node");
  }

  ImportedObjects createObjectListing() {
    return new ImportedObjects(objectStores);
  }

  /** Returns the path of {@code name} in {@code objects}, unless a local directory has the name. */
  Optional<Path> findObjects(String name, ImportedObjects objects) throws IOException {
    return objectStores.isEmpty() || calls.runCall(name, () -> findPath(name)).isPresent()
        ? Optional.empty()
        : objects.findPath(name);
  }

  byte[] readObject(ImportedObjects.Version object, long offset, int length) throws IOException {
    for (S3FileStore store : objectStores) {
      if (store.getLocation("").equals(object.storeUrl())) {
        return store.readRange(object.file(), offset, length);
      }
    }
    throw new IOException("a node lacks the import directory " + object.storeUrl());
  }

  private Optional<Path> findPath(String name) {
    return directories.stream()
        .flatMap(directory -> findRealPath(directory, name).stream())
        .filter(this::containsPath)
        .findFirst();
  }

  /** Returns the files that {@code name} has now, even if a load would refuse them. */
  List<Path> listExistingFiles(String name) throws IOException {
    Path path = calls.runCall(name, () -> findPath(name)).orElse(null);
    if (path == null) {
      return List.of();
    }
    return calls.runCall(name, () -> Files.isDirectory(path))
        ? PartFiles.listUnvalidatedParts(path, openTree())
        : List.of(path);
  }

  /** Returns {@code name} if it is a file, or else the names of its parts in order. */
  List<String> listParts(String name, PartFiles parts) throws IOException {
    Path path = calls.runCall(name, () -> resolvePath(name));
    if (!calls.runCall(name, () -> Files.isDirectory(path))) {
      return List.of(name);
    }
    return parts.listParts(path).stream()
        .map(part -> Path.of(name).resolve(part).toString())
        .toList();
  }

  FileTree openTree() {
    return new PooledFileTree(calls);
  }

  /** Runs {@code reader} as by {@link ShortFileCalls#runCall}. */
  <T> T readFile(String name, FileReader<T> reader) throws IOException {
    return calls.runCall(name, () -> reader.readFile(resolveFile(name)));
  }

  LocalFile describeFile(String name) throws IOException {
    return readFile(name, path -> new LocalFile(path, resolveName(name), Files.size(path)));
  }

  /** Takes a path that {@link #listExistingFiles} has returned. */
  FileVersion readVersion(Path path) throws IOException {
    return calls.runCall(path.toString(), () -> FileVersion.readVersion(path));
  }

  /** Like {@link #resolvePath}, but accepts only a regular file. */
  private Path resolveFile(String name) {
    Path path = resolvePath(name);
    if (!Files.isRegularFile(path)) {
      throw createError("cannot import " + name + ": it is not a regular file");
    }
    return path;
  }

  /** Returns the absolute path of an existing {@code name}, without resolving its links. */
  private Path resolveName(String name) {
    return directories.stream()
        .map(directory -> directory.resolve(name))
        .filter(Files::exists)
        .findFirst()
        .orElseGet(() -> resolvePath(name));
  }

  private boolean containsPath(Path realPath) {
    // The likely directory goes first, since another one may hang.
    return directories.stream()
        .sorted(Comparator.comparing(directory -> !realPath.startsWith(directory)))
        .flatMap(directory -> findRealPath(directory, "").stream())
        .anyMatch(root -> realPath.startsWith(root) && !isPrivate.test(root, realPath));
  }

  private static Optional<Path> findRealPath(Path directory, String name) {
    try {
      return Optional.of(directory.resolve(name).toRealPath());
    } catch (IOException | InvalidPathException _) {
      return Optional.empty();
    }
  }
}
