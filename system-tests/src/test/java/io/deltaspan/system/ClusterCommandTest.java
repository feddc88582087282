package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.cli.Main;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ClusterCommandTest {
  @TempDir Path homeDirectory;

  @Test
  void drainPrintsItsEffectAndTheClusterShrinks() {
    try (ProcessCluster cluster = startCluster("shrinking", 4)) {
      List<ClusterStatus.Node> workers =
          cluster.getStatus().nodes().stream().filter(node -> !node.voter()).toList();
      for (ClusterStatus.Node worker : workers) {
        assertThat(
                cluster
                    .run("cluster", "drain", worker.id(), "--json")
                    .decodeJson(ClusterStatus.class)
                    .nodes())
            .filteredOn(node -> node.id() == worker.id())
            .singleElement()
            .extracting(ClusterStatus.Node::state)
            .isIn("draining", "drained");
      }
      waitUntil("the drains have ended", () -> countNodes(cluster, "drained") == 3);

      cluster.startNodes("--nodes=1");
      assertThat(countProcesses(cluster)).isEqualTo(1);
      cluster.getLauncher().stop();
      cluster.startNodes();
      assertThat(countProcesses(cluster)).isEqualTo(1);

      TemporaryCluster.deleteRecursively(Path.of(workers.getFirst().dataDirectory()));
      cluster.startNodes();
      assertThat(countNodes(cluster, "up")).isEqualTo(2);
    }
  }

  @Test
  void drainsNoNodeOfAMachineWhoseDrainIsRefused() {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "refused-drain",
            "--nodes=2",
            "--machines=1",
            "--fault-tolerance=0",
            "--memory-per-node=128m")) {
      cluster
          .run("cluster", "drain", "--machine=machine-0")
          .requireFailure(2, "would leave 0 machines");
      assertThat(countNodes(cluster, "up")).isEqualTo(2);
    }
  }

  @Test
  void startAndStopFollowTheSelectedCluster() throws Exception {
    try (ProcessCluster cluster = startCluster("selected", 1)) {
      Path config = cluster.getLauncher().getClientConfigFile();
      Path otherConfig = Files.copy(config, config.resolveSibling("other.json"));
      assertThat(runProcess(otherConfig, "stop")).contains("not the client.json of a local");
      assertThat(countProcesses(cluster)).isEqualTo(1);

      assertThat(runProcess(config, "stop")).contains("stopped 1 nodes");
      assertThat(runProcess(config, "start")).contains("ready");
      assertThat(runProcess(config, "stop", "--data-dir=" + config.getParent(), "--config=/other"))
          .contains("stopped 1 nodes");
      assertThat(runProcess(config, "start")).contains("ready");
      assertThat(runProcess(otherConfig, "stop", "--config=" + config.getParent()))
          .contains("stopped 1 nodes");
      assertThat(countProcesses(cluster)).isZero();
      assertThat(homeDirectory.resolve(".deltaspan")).doesNotExist();
    }
  }

  private static ProcessCluster startCluster(String name, int nodeCount) {
    return new ProcessCluster(
        name, "--nodes=" + nodeCount, "--fault-tolerance=0", "--memory-per-node=256m");
  }

  private static long countNodes(ProcessCluster cluster, String state) {
    return cluster.getStatus().nodes().stream().filter(node -> node.state().equals(state)).count();
  }

  private static long countProcesses(ProcessCluster cluster) {
    return cluster.getLauncher().getNodes().stream().filter(LocalNode::isRunning).count();
  }

  /** Returns the output of {@code cluster ARGUMENTS} with {@code config} in the environment. */
  private String runProcess(Path config, String... arguments) throws IOException {
    String java = System.getProperty("java.home") + "/bin/java";
    Stream<String> prefix =
        Stream.of(
            java, "-cp", System.getProperty("java.class.path"), Main.class.getName(), "cluster");
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(prefix, Stream.of(arguments)).toList())
            .redirectErrorStream(true);
    builder.environment().put("HOME", homeDirectory.toString());
    builder.environment().put("DELTASPAN_CONFIG", config.toString());
    return new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }
}
