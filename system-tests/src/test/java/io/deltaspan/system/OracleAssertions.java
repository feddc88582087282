package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.faults.GraphOracle;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  static void assertDistances(
      ProcessCluster cluster, Job job, TestGraph graph, List<String> sources) {
    assertThat(sources).isNotEmpty();
    assertResult(cluster, job, graph, sources);
  }

  static void assertForest(ProcessCluster cluster, Job job, TestGraph graph) {
    assertResult(cluster, job, graph, List.of());
  }

  private static void assertResult(
      ProcessCluster cluster, Job job, TestGraph graph, List<String> sources) {
    GraphOracle oracle = new GraphOracle(graph);
    assertThat(job.summary()).isEqualTo(oracle.computeSummary(sources));
    List<String> lines = oracle.listExportLines(sources);
    assertRows(cluster.exportLines(job), lines.getFirst(), lines.subList(1, lines.size()));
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
