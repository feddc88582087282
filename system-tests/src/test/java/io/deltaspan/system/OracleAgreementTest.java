package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
class OracleAgreementTest {
  private final ProcessCluster cluster = ProcessCluster.getShared();

  /** The seeds cover both directions, and integer, decimal and float64 weights. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void matchesOraclesOnRandomGraph(long seed) throws IOException {
    TestGraph graph = RandomGraphs.createGraph(seed, seed % 3 == 0 ? 40_000 : 2000);
    assertOracleAgreement(graph, seed);
  }

  /** Takes graphs of each word count up to 3 and beyond, whose weights are no short decimals. */
  @ParameterizedTest
  @CsvSource({"2, 2, 30000", "2, 2, 1000", "3, 3, 3000", "4, 99, 1000"})
  void addsFullPrecisionWeightsExactly(int minWordCount, int maxWordCount, int maxVertexCount)
      throws IOException {
    TestGraph graph =
        LongStream.iterate(maxVertexCount, seed -> seed + 1)
            .mapToObj(seed -> RandomGraphs.createExactGraph(seed, maxVertexCount))
            .filter(each -> each.weightFormat().toDistanceLayout().getWordCount() >= minWordCount)
            .filter(each -> each.weightFormat().toDistanceLayout().getWordCount() <= maxWordCount)
            .filter(
                each ->
                    Arrays.stream(each.edges().weights())
                        .anyMatch(weight -> each.weightFormat().format(weight).length() > 18))
            .findFirst()
            .orElseThrow();
    assertOracleAgreement(graph, maxVertexCount);
  }

  private void assertOracleAgreement(TestGraph graph, long seed) throws IOException {
    String name = cluster.loadGraph(graph);
    long[] vertexIds = graph.listVertexIds();
    Snapshot snapshot = cluster.run("snapshot", "show", name, "--json").decodeJson(Snapshot.class);
    assertThat(snapshot.vertexCount()).isEqualTo(vertexIds.length);
    assertThat(snapshot.edgeCount()).isEqualTo(graph.edges().getEdgeCount());
    assertThat(snapshot.directed()).isEqualTo(graph.directed());
    assertThat(snapshot.exactSums() != null).isEqualTo(graph.weightFormat().exactSums() != null);

    List<String> sources =
        new SplittableRandom(seed)
            .ints(5, 0, vertexIds.length)
            .distinct()
            .mapToObj(index -> Long.toString(vertexIds[index]))
            .toList();
    Job sssp =
        cluster.runJob(
            "sssp", name, "--sources-file", cluster.writeFile(String.join("\n", sources)));
    OracleAssertions.assertDistances(cluster, sssp, graph, sources);
    Job mst = cluster.runJob("mst", name);
    OracleAssertions.assertForest(cluster, mst, graph);
    assertThat(cluster.runJob("verify", sssp.jobId()).summary().valid()).isTrue();
    assertThat(cluster.runJob("verify", mst.jobId()).summary().valid()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"transport", "kronecker"})
  void generatesTheSameGraphOnNodesAndInFile(String model, @TempDir Path directory)
      throws IOException {
    Path edgesFile = directory.resolve("edges.txt");
    Path depotsFile = directory.resolve("depots.txt");
    cluster
        .run(
            "generate",
            model,
            "--scale=15",
            "--seed=3",
            "--output",
            edgesFile,
            "--sources-output",
            depotsFile)
        .requireSuccess();
    TestGraph graph = OracleAssertions.readGeneratedGraph(edgesFile);
    List<String> sources = Files.readAllLines(depotsFile).subList(0, 20);
    Path sourcesFile = cluster.writeFile(String.join("\n", sources));
    String generated = ProcessCluster.createName();
    cluster
        .run("generate", model, "--scale=15", "--seed=3", "--name", generated, "--wait-for-index")
        .requireSuccess();
    String loaded = cluster.loadFile(edgesFile, "--undirected");

    Job indexed = cluster.runJob("sssp", generated, "--sources-file", sourcesFile);
    OracleAssertions.assertDistances(cluster, indexed, graph, sources);
    Job plain =
        cluster.runJob("sssp", generated, "--sources-file", sourcesFile, "--no-index", "--delta=7");
    assertThat(cluster.exportLines(plain).equals(cluster.exportLines(indexed)))
        .as("identical exports")
        .isTrue();
    assertThat(plain.metrics().superstepCount()).isPositive();
    assertThat(plain.metrics().relaxationsPerArc()).isPositive();
    Job mst = cluster.runJob("mst", loaded);
    OracleAssertions.assertForest(cluster, mst, graph);
    assertThat(cluster.runJob("mst", generated).summary()).isEqualTo(mst.summary());
  }
}
