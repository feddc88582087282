package io.deltaspan.cli;

import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.client.ClientConfig;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a local cluster: by its directory, or as all other commands select a cluster. */
final class ClusterDirectoryOption {
  @Option(
      names = "--data-dir",
      paramLabel = "DIR",
      description =
          "The local cluster's directory (default: that of --config or $DELTASPAN_CONFIG, or ~/.deltaspan).")
  @Nullable Path path;

  /** Returns the file that --data-dir, or else --config or the environment, names; else null. */
  @Nullable Path findConfigFile(Main main) {
    return path != null
        ? path.resolve(ClientConfig.FILE_NAME)
        : Main.findSelectedConfig(main.configFile);
  }

  /** Fails if the selected cluster is not a local one. */
  Path resolveDirectory(Main main) {
    Path file = findConfigFile(main);
    if (file == null) {
      return Main.getDefaultDataDirectory();
    }
    Path directory = Objects.requireNonNull(file.toAbsolutePath().getParent());
    BaseCommand.requireUsage(
        path != null
            || LocalCluster.ownsConfig(file)
            || normalizePath(file).equals(normalizePath(getDefaultConfigFile())),
        "%s selects %s, which is not the client.json of a local cluster; pass --data-dir"
            .formatted(main.configFile != null ? "--config" : "DELTASPAN_CONFIG", file));
    return directory;
  }

  static Path getDefaultConfigFile() {
    return Main.getDefaultDataDirectory().resolve(ClientConfig.FILE_NAME);
  }

  private static Path normalizePath(Path file) {
    return file.toAbsolutePath().normalize();
  }
}
