package io.deltaspan.server;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlNode;
import io.deltaspan.filestore.S3FileStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Keeps users' loads and exports away from the files of nodes. Both paths are real paths. */
record NodeFiles(Path dataDirectory, Path credentialsFile) {
  /** A node starts although the mount of a location hangs. */
  private static final int RESOLUTION_TIMEOUT_SECONDS = 5;

  /**
   * Refuses an export directory through which users could write among the node's files, and any
   * location among its blobs or logs.
   */
  static NodeFiles checkLocations(NodeConfig config) throws IOException {
    NodeFiles files =
        new NodeFiles(config.dataDirectory().toRealPath(), config.credentialsFile().toRealPath());
    for (String location : config.importLocations()) {
      files.checkLocation("--import-dir", location, List.of());
    }
    if (config.exportLocation() != null) {
      files.checkLocation(
          "--export-dir",
          config.exportLocation(),
          List.of(files.dataDirectory, files.credentialsFile));
    }
    return files;
  }

  private void checkLocation(String option, String location, List<Path> excludedPaths) {
    if (location.startsWith(S3FileStore.SCHEME)) {
      return;
    }
    Path path = Path.of(location).toAbsolutePath().normalize();
    Path root =
        CompletableFuture.supplyAsync(() -> resolveLinks(path), Thread.ofPlatform().daemon()::start)
            .completeOnTimeout(path, RESOLUTION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .exceptionally(_ -> path)
            .join();
    Stream.concat(
            excludedPaths.stream().filter(excluded -> excluded.startsWith(root)),
            Stream.of("blobs", ControlNode.LOG_DIRECTORY)
                .map(dataDirectory::resolve)
                .filter(root::startsWith))
        .findFirst()
        .ifPresent(
            overlap -> {
              throw new DeltaspanException(
                  ErrorCode.INVALID_INPUT,
                  "%s %s would give users access to the node's %s; choose a separate directory"
                      .formatted(option, location, overlap));
            });
  }

  /** The end of {@code path} need not exist. */
  private static Path resolveLinks(Path path) {
    try {
      return Files.exists(path)
          ? path.toRealPath()
          : resolveLinks(Objects.requireNonNull(path.getParent())).resolve(path.getFileName());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /**
   * Returns whether the real {@code path} under the import directory {@code root} belongs to this
   * or another node, or is a file with the root token.
   */
  boolean isPrivate(Path root, Path path) {
    // The prefixes include the temporary files that replace them.
    return Stream.of(credentialsFile, credentialsFile.resolveSibling("client.json"))
            .anyMatch(secret -> path.toString().startsWith(secret.toString()))
        || Stream.iterate(path, each -> each != null && each.startsWith(root), Path::getParent)
            .anyMatch(DataDirectory::isDataDirectory);
  }
}
