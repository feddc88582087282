package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.cli.launcher.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a load balancer sees of a node that cannot serve requests. */
@Timeout(300)
public class ReadinessTest {
  @Test
  void nodeWithoutLeaderIsHealthyButNotReady() {
    try (ProcessCluster cluster =
        new ProcessCluster("readiness", "--nodes=3", "--fault-tolerance=1")) {
      List<LocalNode> nodes = cluster.getLauncher().getNodes();
      LocalNode survivor = nodes.getFirst();
      waitUntilReadyStatus(survivor, 200);
      nodes.subList(1, nodes.size()).forEach(LocalNode::kill);
      waitUntilReadyStatus(survivor, 503);
      assertThat(fetchStatus(survivor, "/v1/health")).isEqualTo(200);
      cluster.startNodes();
      waitUntilReadyStatus(survivor, 200);
    }
  }

  private static void waitUntilReadyStatus(LocalNode node, int expectedStatus) {
    waitUntil(
        "/v1/ready answers " + expectedStatus,
        () -> fetchStatus(node, "/v1/ready") == expectedStatus);
  }

  public static int fetchStatus(LocalNode node, String path) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create("http://" + node.getHttpAddress() + path)
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      int status = connection.getResponseCode();
      connection.disconnect();
      return status;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
