package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.testing.TestDevice;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A server-side export whose directory hangs leaves the node's other reads alone. */
@Timeout(300)
class HungExportTest {
  /** The sources of the two jobs do not fit the node's cache together. */
  @Test
  void readsAnotherLargeJobBesideAHungExport() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "hung-export",
            "--nodes=1",
            "--fault-tolerance=0",
            "--threads-per-node=2",
            "--memory-per-node=320m")) {
      List<String> ids = IntStream.range(0, 20_000).mapToObj("v%0249d"::formatted).toList();
      String name =
          cluster.loadText(
              IntStream.range(0, ids.size() / 2)
                  .mapToObj(edge -> ids.get(2 * edge) + "," + ids.get(2 * edge + 1) + ",1\n")
                  .collect(Collectors.joining("", "source,target,weight\n", "")),
              "--undirected",
              "--wait-for-index");
      String sources = "--sources-file=" + cluster.writeFile(String.join("\n", ids) + "\n");
      String exportedId = cluster.runJob("sssp", name, sources).jobId();
      String otherId = cluster.runJob("sssp", name, sources).jobId();
      DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
      ServerExportRequest request =
          new ServerExportRequest("hung", new ExportRequest(ids.subList(0, 1), null, null, null));
      Path draft = ExportDrafts.createDraft(client, exportedId, request);

      try (var _ = TestDevice.hangFile(draft.resolve("part-0000000.csv"))) {
        assertThat(client.advanceServerExport(exportedId, request, Duration.ofSeconds(1)).state())
            .isEqualTo("running");
        String path =
            "/v1/jobs/%s/distance?source=%s&vertex=%s".formatted(otherId, ids.get(0), ids.get(1));
        assertThat(
                cluster
                    .sendAsRoot(
                        cluster.createRequest("GET", path, ""),
                        HttpResponse.BodyHandlers.ofString())
                    .body())
            .contains("\"distance\":\"1\"");
      }
    }
  }
}
