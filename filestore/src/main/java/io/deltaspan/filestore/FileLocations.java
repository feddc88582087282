package io.deltaspan.filestore;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stores that an operator has given a node, which serves only locations under them. */
public record FileLocations(
    List<FileStore> importStores,
    @Nullable PooledFileStore exportStore,
    List<PooledFileStore> backupStores) {
  /**
   * Opens directories and {@code s3://} prefixes, without accessing them. Loads read the import
   * stores on their own workers; the backup stores are the export store and those, with pools.
   */
  public static FileLocations open(List<String> importLocations, @Nullable String exportLocation) {
    List<FileStore> importStores = importLocations.stream().map(FileLocations::openStore).toList();
    PooledFileStore exportStore =
        exportLocation == null ? null : new PooledFileStore(openStore(exportLocation));
    return new FileLocations(
        importStores,
        exportStore,
        Stream.concat(
                Stream.ofNullable(exportStore), importStores.stream().map(PooledFileStore::new))
            .toList());
  }

  private static FileStore openStore(String location) {
    return location.startsWith(S3FileStore.SCHEME)
        ? S3FileStore.open(location)
        : new LocalFileStore(Path.of(location).normalize());
  }

  /** Returns the segments of a valid key. */
  static List<String> splitKey(String key) {
    List<String> segments = List.of(key.split("/", -1));
    for (String segment : segments) {
      if (segment.matches("\\.{0,2}")) {
        throw new DeltaspanException(
            ErrorCode.INVALID_INPUT, "'%s' has the segment '%s'".formatted(key, segment));
      }
    }
    return segments;
  }

  /** Creates the directory {@code location} of the export store for a request, and returns it. */
  public FileStore createDirectory(String location) throws IOException {
    FileStore store = exportStore == null ? null : exportStore.withRequestTimeout();
    String key = store == null ? null : findKey(store, location);
    if (store == null || key == null) {
      throw createRefusal(location, "--export-dir", Stream.ofNullable(store));
    }
    store.createDirectory(key);
    return store.openDirectory(key);
  }

  /** Returns the directories that {@code location} may name, that of the export store first. */
  public List<PooledFileStore> openDirectories(String location) {
    List<PooledFileStore> directories =
        backupStores.stream()
            .flatMap(store -> Stream.ofNullable(findKey(store, location)).map(store::openDirectory))
            .toList();
    if (directories.isEmpty()) {
      throw createRefusal(location, "--export-dir or --import-dir", backupStores.stream());
    }
    return directories;
  }

  /** Returns the key of {@code location}, which is absolute or relative to {@code store}. */
  public static @Nullable String findKey(FileStore store, String location) {
    String root = removeTrailingSlashes(store.getLocation("")) + "/";
    String directory = removeTrailingSlashes(location) + "/";
    if (directory.startsWith(root)) {
      return removeTrailingSlashes(directory.substring(root.length()));
    }
    return directory.startsWith("/") || directory.contains("://")
        ? null
        : removeTrailingSlashes(location);
  }

  private static String removeTrailingSlashes(String location) {
    return location.replaceFirst("(?<!/)/+$", "");
  }

  private static DeltaspanException createRefusal(
      String location, String options, Stream<? extends FileStore> stores) {
    return new DeltaspanException(
        ErrorCode.INVALID_INPUT,
        "'%s' is not under the nodes' %s %s"
            .formatted(location, options, stores.map(store -> store.getLocation("")).toList()));
  }
}
