package io.deltaspan.cli.launcher;

import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A started cluster in a new directory, which is killed and deleted on close or on JVM exit. */
public final class TemporaryCluster implements AutoCloseable {
  private final Path directory;
  private final Thread shutdownHook = new Thread(this::destroy);
  private final LocalCluster cluster;

  /** Starts a cluster in a new subdirectory of {@code parentDirectory}. */
  public TemporaryCluster(Path parentDirectory, ClusterOptions options) {
    this(parentDirectory, options, List.of());
  }

  /** Also passes {@code javaOptions} to every node's JVM. */
  public TemporaryCluster(Path parentDirectory, ClusterOptions options, List<String> javaOptions) {
    try {
      directory = Files.createTempDirectory(parentDirectory, "deltaspan-");
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot write in " + parentDirectory, failure);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      cluster = LocalCluster.configure(directory, options).setExtraJavaOptions(javaOptions).start();
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  @Override
  public void close() {
    destroy();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private synchronized void destroy() {
    // Reopened, since nodes may have been added.
    if (Files.exists(directory.resolve(ClientConfig.FILE_NAME))) {
      LocalCluster.open(directory).kill();
    }
    deleteRecursively(directory);
  }

  /** Deletes {@code path} and everything in it, if it exists. */
  public static void deleteRecursively(Path path) {
    if (!Files.exists(path)) {
      return;
    }
    try (Stream<Path> entries = Files.walk(path)) {
      for (Path entry : entries.toList().reversed()) {
        Files.delete(entry);
      }
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot delete " + path, failure);
    }
  }
}
