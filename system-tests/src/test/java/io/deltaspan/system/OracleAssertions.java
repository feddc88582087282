package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.graph.EdgeBatch;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SequentialKruskal;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Compares stored results with sequential Dijkstra and Kruskal, row by row. */
final class OracleAssertions {
  private OracleAssertions() {}

  /** Reads the file of {@code generate --output}. */
  static TestGraph readGeneratedGraph(Path file) throws IOException {
    return TestGraph.fromTriples(
        false,
        Stream.of(Files.readString(file).split("\\s+")).mapToLong(Long::parseLong).toArray());
  }

  static void assertDistances(TestCluster cluster, Job job, TestGraph graph, List<String> sources) {
    SequentialDijkstra dijkstra = new SequentialDijkstra(graph);
    WeightFormat format = graph.weightFormat();
    List<String> expectedRows = new ArrayList<>();
    List<Job.SourceSummary> expectedSummaries = new ArrayList<>();
    for (String source : sources) {
      long[] distances = dijkstra.computeDistances(Long.parseLong(source));
      long reachedCount = 0;
      long maximum = 0;
      BigDecimal sum = BigDecimal.ZERO;
      for (int vertex = 0; vertex < distances.length; vertex++) {
        if (distances[vertex] != WeightFormat.UNREACHABLE) {
          expectedRows.add(
              source
                  + ","
                  + dijkstra.getVertexIds()[vertex]
                  + ","
                  + format.format(distances[vertex]));
          reachedCount++;
          maximum = Math.max(maximum, distances[vertex]);
          sum = sum.add(format.toExactDecimal(distances[vertex]));
        }
      }
      expectedSummaries.add(
          new Job.SourceSummary(
              source, reachedCount, format.format(maximum), format.formatSum(sum)));
    }
    assertThat(job.summary().sources()).isEqualTo(expectedSummaries);
    assertRows(cluster.exportLines(job), "source,vertex,distance", expectedRows);
  }

  static void assertForest(TestCluster cluster, Job job, TestGraph graph) {
    SequentialKruskal.Forest forest = SequentialKruskal.computeForest(graph);
    EdgeBatch edges = graph.edges();
    List<String> expectedRows = new ArrayList<>();
    for (int row = 0; row < edges.getEdgeCount(); row++) {
      if (Arrays.binarySearch(forest.edgeIds(), edges.edgeIds()[row]) >= 0) {
        expectedRows.add(
            "%d,%d,%d,%s"
                .formatted(
                    edges.edgeIds()[row],
                    edges.sources()[row],
                    edges.targets()[row],
                    graph.weightFormat().format(edges.weights()[row])));
      }
    }
    assertThat(job.summary().edgeCount()).isEqualTo(forest.edgeIds().length);
    assertThat(job.summary().componentCount()).isEqualTo(forest.componentCount());
    assertThat(job.summary().totalWeight())
        .isEqualTo(graph.weightFormat().formatSum(forest.totalWeight()));
    assertRows(cluster.exportLines(job), "edge_id,source,target,weight", expectedRows);
  }

  /** Reports the first difference only, since the lists can have millions of rows. */
  static void assertRows(List<String> lines, String header, List<String> expectedRows) {
    assertThat(lines.getFirst()).isEqualTo(header);
    String[] actual = lines.stream().skip(1).sorted().toArray(String[]::new);
    String[] expected = expectedRows.stream().sorted().toArray(String[]::new);
    assertThat(actual.length).as("row count").isEqualTo(expected.length);
    int index = Arrays.mismatch(actual, expected);
    if (index >= 0) {
      assertThat(actual[index]).isEqualTo(expected[index]);
    }
  }
}
