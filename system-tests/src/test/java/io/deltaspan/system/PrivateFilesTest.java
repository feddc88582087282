package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Import and export directories that overlap the files of nodes. */
@Timeout(400)
class PrivateFilesTest {
  private static Path createHome(String name) throws IOException {
    Path home = Path.of("target", "clusters", "PrivateFilesTest-" + name).toAbsolutePath();
    TemporaryCluster.deleteRecursively(home);
    return Files.createDirectories(home);
  }

  @Test
  void importsEverythingButTheFilesOfNodes() throws IOException {
    Path home = createHome("import");
    Path data = home.resolve("cluster");
    try (ProcessCluster cluster = new ProcessCluster(data)) {
      cluster.startNodes(
          "--import-dir=" + home,
          "--nodes=2",
          "--fault-tolerance=0",
          "--memory-per-node=256m",
          "--threads-per-node=1");
      Path link = Files.createSymbolicLink(home.resolve("link.csv"), data.resolve("client.json"));
      for (Path file :
          List.of(
              link,
              data.resolve("client.json"),
              data.resolve("credentials.json"),
              data.resolve("node-0/node.json"),
              data.resolve("node-1/node.json"))) {
        assertThat(file).exists();
        cluster
            .run("load", file, "--server-side", "--dry-run", "--undirected", "--skip-lines=2")
            .requireFailure(2, "belongs to a node");
      }
      cluster.loadFile(
          Files.writeString(home.resolve("roads.csv"), "1,2,3\n"), "--server-side", "--undirected");
    }
  }

  @Test
  void refusesAnExportDirectoryThatContainsTheDataDirectory() throws IOException {
    Path home = createHome("export");
    Path link = Files.createSymbolicLink(home.resolve("link"), home);
    try (ProcessCluster _ = new ProcessCluster(home.resolve("cluster"))) {
      CommandResult result =
          CommandResult.runCommand(
              "cluster",
              "start",
              "--data-dir=" + home.resolve("cluster"),
              "--export-dir=" + link,
              "--nodes=1",
              "--fault-tolerance=0",
              "--memory-per-node=128m");
      assertThat(result.exitCode()).isNotZero();
      assertThat(result.error()).contains("would give users access to the node's");
    }
  }
}
