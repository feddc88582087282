package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.deltaspan.api.Job;
import io.deltaspan.cli.Redundancy;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator confirms nodes 0 to 2, and then nodes 2 to 4, with an old volume of node 2. */
@Timeout(400)
class SecondConfirmationTest {
  @Test
  void restartOfFourVotersKeepsTheJobsSinceTheSecondConfirmation() throws IOException {
    try (ProcessCluster cluster = new ProcessCluster("second-confirmation")) {
      LocalCluster launcher = cluster.getLauncher();
      List<LocalNode> nodes = launcher.getNodes();
      launcher.kill();
      Path volume = launcher.getDirectory().resolve("old-volume");
      ProcessCluster.copyDirectory(nodes.get(2).getDataDirectory(), volume);
      // A lost promise is replaced by a far higher one, so the first generation is the higher one.
      Files.delete(nodes.getFirst().getDataDirectory().resolve("raft/promise"));
      nodes.subList(0, 3).forEach(launcher::startNode);
      confirmRecovery(cluster);
      cluster.loadText("1,2,9\n", "--undirected");
      launcher.kill();

      TemporaryCluster.deleteRecursively(nodes.get(2).getDataDirectory());
      Files.move(volume, nodes.get(2).getDataDirectory());
      nodes.subList(2, 5).forEach(launcher::startNode);
      confirmRecovery(cluster);
      Job job = cluster.runJob("sssp", cluster.loadText("1,2,3\n", "--undirected"), "--source", 1);
      List<String> expectedLines = cluster.exportLines(job);
      launcher.kill();

      nodes.subList(0, 4).forEach(launcher::startNode);
      for (LocalNode node : nodes.subList(0, 4)) {
        waitUntil(
            "the node refuses to recover",
            () -> contentOf(node.getLogFile().toFile()).contains("respond, but count as absent"));
      }
      assertThat(nodes.subList(0, 4))
          .as("nodes without a leader")
          .allMatch(node -> ReadinessTest.fetchStatus(node, "/v1/ready") == 503);
      launcher.startNode(nodes.getLast());
      waitUntil(
          "the confirmation is refused beside the first history",
          () ->
              cluster
                  .run("cluster", "recover", "--accept-absent-voters")
                  .error()
                  .contains("are not absent, but have another history"));
      nodes.subList(0, 2).forEach(LocalNode::kill);
      confirmRecovery(cluster);
      nodes.subList(0, 2).forEach(launcher::startNode);
      waitUntil(
          "the first history is abandoned",
          () ->
              cluster.run("cluster", "resume").exitCode() == 0
                  && Redundancy.findDeficit(cluster.getStatus()).isEmpty());
      assertThat(cluster.exportLines(job)).isEqualTo(expectedLines);
    }
  }

  private static void confirmRecovery(ProcessCluster cluster) {
    waitUntil(
        "the recovery is confirmed",
        () -> cluster.run("cluster", "recover", "--accept-absent-voters").exitCode() == 0);
    waitUntil("a leader is elected", () -> cluster.run("cluster", "status").exitCode() == 0);
  }
}
