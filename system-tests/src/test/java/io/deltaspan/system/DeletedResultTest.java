package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.cli.launcher.LocalNode;
import java.net.http.HttpResponse;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Reads of results are linearizable, whatever a node has cached. */
@Timeout(300)
class DeletedResultTest {
  @Test
  void refusesDeletedResultWhileLeaderIsPaused() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster("deleted-result", "--nodes=3", "--fault-tolerance=1")) {
      String name = cluster.loadText("0,1,2\n", "--directed", "--wait-for-index");
      String jobId = cluster.runJob("sssp", name, "--source=0").jobId();
      List<LocalNode> nodes = cluster.getLauncher().getNodes();
      for (LocalNode node : nodes) {
        assertThat(fetchDistance(cluster, node, jobId).statusCode()).isEqualTo(200);
      }
      cluster.run("job", "delete", jobId).requireSuccess();

      String leaderAddress =
          cluster.getStatus().nodes().stream()
              .filter(ClusterStatus.Node::leader)
              .findAny()
              .orElseThrow()
              .httpAddress();
      List<LocalNode> followers =
          nodes.stream().filter(node -> !node.getHttpAddress().equals(leaderAddress)).toList();
      nodes.stream()
          .filter(node -> !followers.contains(node))
          .forEach(node -> node.setPaused(true));
      for (LocalNode follower : followers) {
        HttpResponse<String> response = fetchDistance(cluster, follower, jobId);
        assertThat(response.statusCode()).as(response.body()).isIn(404, 503);
      }
    }
  }

  private static HttpResponse<String> fetchDistance(
      ProcessCluster cluster, LocalNode node, String jobId) throws Exception {
    String path = "/v1/jobs/" + jobId + "/distance?source=0&vertex=1";
    return cluster.sendAsRoot(
        ProcessCluster.createRequest(node.getHttpAddress(), "GET", path, ""),
        HttpResponse.BodyHandlers.ofString());
  }
}
