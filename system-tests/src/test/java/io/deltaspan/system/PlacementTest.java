package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Zones and lost parts, as an operator sees them. */
class PlacementTest {
  @Test
  void separatesEarlierCopiesByZoneAndReportsAPartWithoutCopies() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster("placement", "--nodes=6", "--memory-per-node=256m")) {
      String edges =
          IntStream.range(0, 3000)
              .mapToObj(vertex -> "%d,%d,%d\n".formatted(vertex, vertex + 1, 1 + vertex % 7))
              .collect(Collectors.joining());
      Job job = cluster.runJob("sssp", cluster.loadText(edges, "--undirected"), "--source=0");
      List<String> expectedLines = cluster.exportLines(job);
      assertThat(cluster.getStatus().nodes())
          .allMatch(node -> node.zone().equals(node.machine()) && node.diskBytes() > 0);

      cluster.getLauncher().stop();
      cluster.startNodes("--zones=3");
      cluster.run("cluster", "wait", "--timeout=3m").requireSuccess();
      waitUntil(
          "each blob has one copy in each zone",
          () ->
              listCopies(cluster).values().stream()
                  .map(nodes -> nodes.stream().map(ClusterStatus.Node::zone).sorted().toList())
                  .allMatch(List.of("zone-0", "zone-1", "zone-2")::equals));
      assertThat(cluster.exportLines(job)).isEqualTo(expectedLines);

      // The first file belongs to the snapshot.
      Map.Entry<String, List<ClusterStatus.Node>> blob = listCopies(cluster).firstEntry();
      for (ClusterStatus.Node node : blob.getValue()) {
        Files.delete(Path.of(node.dataDirectory(), "blobs", blob.getKey()));
      }
      waitUntil("the loss is reported", () -> cluster.getStatus().lostCount() == 1);
      // The attempt at a repair makes the replica nodes list their copies again.
      for (int poll = 0; poll < 50; poll++) {
        assertThat(cluster.run("cluster", "status").output()).contains("parts have no copy left");
      }
      HttpRequest.Builder metrics = cluster.createRequest("GET", "/v1/metrics/cluster", "");
      assertThat(cluster.sendAsRoot(metrics, HttpResponse.BodyHandlers.ofString()).body())
          .contains("deltaspan_lost_parts 1", "deltaspan_misplaced_parts 0");
    }
  }

  /** Returns the nodes that have each blob file. */
  private static SortedMap<String, List<ClusterStatus.Node>> listCopies(ProcessCluster cluster) {
    SortedMap<String, List<ClusterStatus.Node>> copies = new TreeMap<>();
    for (ClusterStatus.Node node : cluster.getStatus().nodes()) {
      for (String name : Path.of(node.dataDirectory(), "blobs").toFile().list()) {
        copies.computeIfAbsent(name, _ -> new ArrayList<>()).add(node);
      }
    }
    return copies;
  }
}
