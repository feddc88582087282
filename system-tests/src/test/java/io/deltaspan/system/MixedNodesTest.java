package io.deltaspan.system;

import io.deltaspan.cli.launcher.ClusterOptions;
import io.deltaspan.cli.launcher.LocalCluster;
import io.deltaspan.cli.launcher.LocalNode;
import io.deltaspan.cli.launcher.TemporaryCluster;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nodes whose JVMs have different options. */
@Timeout(400)
class MixedNodesTest {
  @Test
  void searchesWithOneNodeThatLacksTheOptimizingCompilerAndOptimizations() throws IOException {
    Path directory = Path.of("target", "clusters", "MixedNodesTest").toAbsolutePath();
    TemporaryCluster.deleteRecursively(directory);
    try (ProcessCluster cluster = new ProcessCluster(directory)) {
      LocalCluster launcher =
          LocalCluster.configure(
              directory,
              new ClusterOptions()
                  .setNodeCount(2)
                  .setFaultTolerance(0)
                  .setHeapBytes(256 << 20)
                  .setThreadCount(2));
      for (LocalNode node : launcher.getNodes()) {
        List<String> options =
            node.getIndex() == 0
                ? List.of("-XX:TieredStopAtLevel=4")
                : List.of(
                    "-XX:TieredStopAtLevel=1",
                    "-D" + Optimization.PROPERTY + "=adaptive-delta,work-budget");
        launcher.setExtraJavaOptions(options).startNode(node);
      }
      launcher.start();
      int vertexCount = 62_500;
      SplittableRandom random = new SplittableRandom(1);
      TestGraph graph =
          TestGraph.fromTriples(
              false,
              LongStream.range(0, vertexCount)
                  .flatMap(
                      vertex ->
                          LongStream.of(
                              vertex,
                              vertex + 1,
                              random.nextInt(1, 50),
                              vertex,
                              random.nextInt(vertexCount),
                              random.nextInt(1, 50)))
                  .toArray());
      String snapshot = cluster.loadGraph(graph);
      for (int sourceCount : new int[] {1, 4, 16}) {
        List<String> sources =
            LongStream.range(0, sourceCount).mapToObj(index -> "" + index * 2003).toList();
        Path sourcesFile = cluster.writeFile(String.join("\n", sources) + "\n");
        OracleAssertions.assertDistances(
            cluster,
            cluster.runJob("sssp", snapshot, "--no-index", "--sources-file", sourcesFile),
            graph,
            sources);
      }
    }
  }
}
