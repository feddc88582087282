package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.cli.launcher.LocalNode;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SilentNodeStatusTest {
  /** Six workers per processor make the failure timeout at least 12 s. */
  @Test
  @Timeout(300)
  void clusterWaitFailsAfterALossAlthoughTheFailureTimeoutIsLong() throws Exception {
    int threadCount = 6 * Runtime.getRuntime().availableProcessors();
    try (ProcessCluster cluster =
        new ProcessCluster("silent-node", "--nodes=6", "--threads-per-node=" + threadCount)) {
      cluster.run("cluster", "wait").requireSuccess();
      LocalNode follower =
          cluster.getStatus().nodes().stream()
              .filter(node -> !node.voter())
              .map(cluster.getLauncher()::findNode)
              .toList()
              .getLast();
      follower.setPaused(true);
      assertThat(
              cluster
                  .run("cluster", "wait", "--timeout=8s", "--machine", follower.getMachine())
                  .exitCode())
          .isEqualTo(1);
      follower.setPaused(false);
      cluster.run("cluster", "wait", "--machine", follower.getMachine()).requireSuccess();

      String voterAddress =
          cluster.getStatus().nodes().stream()
              .filter(node -> node.voter())
              .findFirst()
              .orElseThrow()
              .httpAddress();
      follower.setPaused(true);
      // Longer than the 3 s after which the status doubts a node, and shorter than the timeout.
      Thread.sleep(4000);
      HttpRequest.Builder metrics =
          ProcessCluster.createRequest(voterAddress, "GET", "/v1/metrics/cluster", "");
      assertThat(cluster.sendAsRoot(metrics, HttpResponse.BodyHandlers.ofString()).body())
          .contains("deltaspan_nodes{state=\"down\"} 1");
      follower.setPaused(false);
      cluster.run("cluster", "wait").requireSuccess();
    }
  }
}
