package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.testing.TestGraph;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** All nodes lose their unsynced writes right after an acknowledgment. */
@Timeout(600)
class PowerLossTest {
  @Test
  void keepsEverythingThatWasAcknowledged() throws Exception {
    LoopDisks.requireLoopDevices();
    try (ProcessCluster cluster = new ProcessCluster("power-loss", "--memory-per-node=256m");
        LoopDisks disks = new LoopDisks(cluster.getLauncher())) {
      Path file = cluster.writeFile("");
      cluster.run("generate", "transport", "--scale=12", "--output", file).requireSuccess();
      TestGraph graph = OracleAssertions.readGeneratedGraph(file);
      List<String> sources = List.of(Long.toString(graph.listVertexIds()[0]));
      disks.startNodes();

      String snapshot = cluster.loadGraph(graph);
      disks.cutPower();
      disks.startNodes();

      Job forest = cluster.runJob("mst", snapshot);
      List<String> forestLines = cluster.exportLines(forest);
      Job deleted = cluster.runJob("mst", snapshot);
      Job search = cluster.runJob("sssp", snapshot, "--source", sources.getFirst());
      cluster.run("job", "delete", deleted.jobId()).requireSuccess();
      Job accepted = cluster.runJob("sssp", snapshot, "--source", sources.getFirst(), "--no-wait");
      disks.cutPower();
      // One synced copy is too few: any three disks must have everything.
      for (LocalNode node : cluster.getLauncher().getNodes().subList(0, 2)) {
        disks.wipeDisk(node);
      }
      disks.startNodes();

      assertThat(cluster.runJob("job", "show", search.jobId())).isEqualTo(search);
      OracleAssertions.assertDistances(cluster, search, graph, sources);
      OracleAssertions.assertForest(cluster, forest, graph);
      assertThat(cluster.exportLines(forest)).isEqualTo(forestLines);
      cluster.run("job", "show", deleted.jobId()).requireFailure(2, "does not exist");
      Job resumed = cluster.runJob("job", "wait", accepted.jobId());
      OracleAssertions.assertDistances(cluster, resumed, graph, sources);
    }
  }
}
