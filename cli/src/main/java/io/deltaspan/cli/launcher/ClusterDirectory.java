package io.deltaspan.cli.launcher;

import io.deltaspan.client.ClientConfig;
import io.deltaspan.client.LocalFiles;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.DurableFiles;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.FileModes;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Supplier;

/** The files of a {@link LocalCluster} that belong to no node; {@code path} is a real path. */
record ClusterDirectory(Path path) {
  private static final String SETTINGS_FILE_NAME = "cluster.json";
  private static final String LOCK_FILE_NAME = "launcher.lock";

  /** Opens {@code path}, which is created if it is missing. */
  static ClusterDirectory create(Path path) {
    try {
      DurableFiles.createDirectories(path);
      return new ClusterDirectory(path.toRealPath());
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot use the directory " + path, failure);
    }
  }

  /** Opens the directory of an existing cluster. */
  static ClusterDirectory open(Path path) {
    if (!Files.exists(path.resolve(SETTINGS_FILE_NAME))) {
      throw new DeltaspanException(
          ErrorCode.NOT_FOUND,
          path + " holds no local cluster; pass the --data-dir that 'cluster start' was given");
    }
    return create(path);
  }

  Path getClientConfigFile() {
    return path.resolve(ClientConfig.FILE_NAME);
  }

  Path getCredentialsFile() {
    return path.resolve(ClusterBootstrap.CREDENTIALS_FILE_NAME);
  }

  boolean hasSettings() {
    return Files.exists(path.resolve(SETTINGS_FILE_NAME));
  }

  ClusterSettings readSettings() {
    Path file = path.resolve(SETTINGS_FILE_NAME);
    try {
      ClusterSettings settings = Json.decode(Files.readAllBytes(file), ClusterSettings.class);
      FormatVersion.check(
          file.toString(), settings.formatVersion(), ClusterSettings.FORMAT_VERSION);
      return settings;
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot read the cluster settings " + file, failure);
    }
  }

  void writeSettings(ClusterSettings settings) {
    LocalFiles.writePrivateJson(path.resolve(SETTINGS_FILE_NAME), settings);
  }

  /** Creates the credentials and the first voter, unless one of {@code nodes} has data. */
  void format(List<LocalNode> nodes) {
    for (LocalNode node : nodes) {
      if (Files.exists(node.getDataDirectory())) {
        throw new DeltaspanException(
            ErrorCode.CONFLICT,
            "%s exists but %s is missing; restore that file or use a new --data-dir"
                .formatted(node.getDataDirectory(), SETTINGS_FILE_NAME));
      }
    }
    ClusterBootstrap.formatCluster(getCredentialsFile(), nodes.getFirst().getDataDirectory());
  }

  /** Keeps the directory and the launcher's files from other users; nodes restrict their own. */
  void restrictModes() {
    try {
      FileModes.restrictPath(path);
      for (String name : List.of(LOCK_FILE_NAME, "logs", "run")) {
        FileModes.restrictTree(path.resolve(name));
      }
    } catch (IOException failure) {
      throw LocalFiles.describeFailure("cannot restrict the access to " + path, failure);
    }
  }

  /** Excludes other launchers of this directory, which could format or start a node twice. */
  <T> T runLocked(Supplier<T> action) {
    // A file lock excludes only other processes.
    synchronized (ClusterDirectory.class) {
      try (FileChannel lockFile =
              FileChannel.open(
                  path.resolve(LOCK_FILE_NAME),
                  StandardOpenOption.CREATE,
                  StandardOpenOption.WRITE);
          FileLock _ = lockFile.lock()) {
        return action.get();
      } catch (IOException failure) {
        throw LocalFiles.describeFailure("cannot use the directory " + path, failure);
      }
    }
  }
}
