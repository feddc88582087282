package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.faults.GraphOracle;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Six nodes, in three columns, use relays for every read of several nodes. */
@Timeout(400)
class RelayedReadTest {
  private final SplittableRandom random = new SplittableRandom(59);

  @Test
  void exportsExactTablesWhileRelaysArePausedOrLost() throws IOException {
    Path directory = Path.of("target", "clusters", "RelayedReadTest").toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    GraphGenerator generator = GraphGenerator.create("transport", 17, 59);
    TestGraph graph =
        TestGraph.concatenateBatches(
            IntStream.range(0, generator.getBlockCount())
                .mapToObj(generator::generateBlock)
                .toList());
    List<String> sources = drawVertices(graph, 3);
    Set<String> targets = Set.copyOf(drawVertices(graph, 200));
    List<String> lines = new GraphOracle(graph).listExportLines(sources);
    List<String> expectedRows =
        lines.stream().filter(line -> targets.contains(line.split(",", -1)[1])).toList();
    assertThat(expectedRows).hasSize(sources.size() * targets.size());

    try (ProcessCluster cluster = new ProcessCluster(directory)) {
      LocalCluster launcher =
          LocalCluster.configure(
                  directory,
                  new ClusterOptions().setNodeCount(6).setThreadCount(1).setHeapBytes(512L << 20))
              .setExtraJavaOptions(List.of("-D" + ScatterGather.DIRECT_NODES_PROPERTY + "=1"))
              .start();
      String name = cluster.loadGraph(graph);
      Path sourcesFile = cluster.writeFile(joinLines(sources));
      Path targetsFile = cluster.writeFile(joinLines(List.copyOf(targets)));
      // The nodes have seen none of these results when its table is read.
      List<Job> jobs =
          IntStream.range(0, 3)
              .mapToObj(
                  _ ->
                      cluster.runJob(
                          "sssp",
                          name,
                          "--sources-file",
                          sourcesFile,
                          "--targets-file",
                          targetsFile))
              .toList();
      List<LocalNode> followers =
          cluster.getStatus().nodes().stream()
              .filter(node -> !node.leader())
              .map(launcher::findNode)
              .toList();
      List<Runnable> faults =
          List.of(() -> {}, () -> followers.get(1).setPaused(true), followers.get(2)::kill);
      try {
        for (int index = 0; index < jobs.size(); index++) {
          faults.get(index).run();
          OracleAssertions.assertRows(
              cluster.exportLines(jobs.get(index), "--targets-file", targetsFile),
              lines.getFirst(),
              expectedRows);
        }
      } finally {
        followers.get(1).setPaused(false);
      }
    }
  }

  private List<String> drawVertices(TestGraph graph, int count) {
    long[] ids = graph.edges().sources();
    return random
        .ints(0, ids.length)
        .mapToObj(row -> Long.toString(ids[row]))
        .distinct()
        .limit(count)
        .toList();
  }

  private static String joinLines(List<String> ids) {
    return ids.stream().collect(Collectors.joining("\n", "", "\n"));
  }
}
