package io.deltaspan.system;

import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.ServerExport;
import io.deltaspan.api.ServerExportRequest;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.testing.TestDevice;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A server-side export ends by itself although nodes are lost while it runs. */
@Timeout(300)
class ServerExportFaultTest {
  @Test
  void completesWithoutARequestAfterTheLossOfAFollowerAndOfTheLeader() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster(
            "export-faults",
            "--nodes=5",
            "--fault-tolerance=2",
            "--threads-per-node=1",
            "--memory-per-node=300m")) {
      String snapshot =
          cluster.loadText(
              IntStream.range(0, 200_000)
                  .mapToObj(vertex -> vertex + "," + (vertex + 1) + ",1\n")
                  .collect(Collectors.joining()),
              "--undirected",
              "--wait-for-index");
      String jobId = cluster.runJob("mst", snapshot).jobId();
      DeltaspanClient client = new DeltaspanClient(cluster.getClientConfig());
      ExportRequest rows = new ExportRequest(null, null, null, null);
      ByteArrayOutputStream expected = new ByteArrayOutputStream();
      client.exportResult(jobId, rows, expected, ProgressListener.NONE);

      for (boolean killsLeader : new boolean[] {false, true}) {
        ServerExportRequest request = new ServerExportRequest("leader=" + killsLeader, rows);
        Path draft = ExportDrafts.createDraft(client, jobId, request);
        Path directory;
        try (var _ = TestDevice.hangFile(draft.resolve("part-0000000.csv"))) {
          ServerExport export = client.advanceServerExport(jobId, request, Duration.ofSeconds(1));
          assertThat(export.state()).isEqualTo("running");
          directory = Path.of(export.directory());
          String leader =
              cluster.getStatus().nodes().stream()
                  .filter(ClusterStatus.Node::leader)
                  .findFirst()
                  .orElseThrow()
                  .address();
          cluster.getLauncher().getNodes().stream()
              .filter(LocalNode::isRunning)
              .filter(node -> node.getAddress().equals(leader) == killsLeader)
              .findFirst()
              .orElseThrow()
              .kill();
        }
        waitUntil("the export is complete", () -> Files.exists(directory.resolve("_SUCCESS")));
        ServerExport export =
            client.advanceServerExport(jobId, request.withStart(false), Duration.ofSeconds(20));
        assertThat(export.state()).isEqualTo("complete");
        assertThat(ProcessCluster.joinParts(export, TableFormat.CSV))
            .isEqualTo(expected.toByteArray());
      }
    }
  }
}
