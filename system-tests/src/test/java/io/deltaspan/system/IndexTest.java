package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class IndexTest {
  private static final int WIDTH = 150;

  private final ProcessCluster cluster = ProcessCluster.getShared();

  /** A grid in which about half of the streets are one-way. */
  private static TestGraph createGrid(boolean directed, long maxWeight) {
    SplittableRandom random = new SplittableRandom(maxWeight);
    LongStream.Builder triples = LongStream.builder();
    for (int vertex = 0; vertex < WIDTH * (WIDTH - 1); vertex++) {
      for (int neighbor : new int[] {vertex + 1, vertex + WIDTH}) {
        int direction = random.nextInt(4);
        if (direction != 0) {
          triples.add(vertex).add(neighbor).add(random.nextLong(maxWeight + 1));
        }
        if (direction != 1) {
          triples.add(neighbor).add(vertex).add(random.nextLong(maxWeight + 1));
        }
      }
    }
    return TestGraph.fromTriples(directed, triples.build().toArray());
  }

  private String loadIndexed(TestGraph graph, String weightType, String expectedState)
      throws IOException {
    Path file = cluster.writeFile("");
    graph.writeCsv(file);
    String direction = graph.directed() ? "--directed" : "--undirected";
    String name =
        cluster.loadFile(file, direction, "--weight-type", weightType, "--wait-for-index");
    Snapshot snapshot = cluster.run("snapshot", "show", name, "--json").decodeJson(Snapshot.class);
    assertThat(snapshot.indexState()).isEqualTo(expectedState);
    assertThat(snapshot.search().method().equals("index")).isEqualTo(expectedState.equals("ready"));
    return name;
  }

  private static List<String> drawVertices(long seed, int count) {
    return new SplittableRandom(seed)
        .ints(0, WIDTH * WIDTH)
        .distinct()
        .limit(count)
        .mapToObj(Integer::toString)
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "true, 1000", "false, 1000", "false, 1000000000000"})
  void indexedRunIsExactAndExportsLikePlainRun(boolean directed, long maxWeight)
      throws IOException {
    TestGraph graph = createGrid(directed, maxWeight);
    String name = loadIndexed(graph, "auto", "ready");
    List<String> sources = drawVertices(1, 19);
    Path sourcesFile = cluster.writeFile(String.join("\n", sources));
    Job indexed = cluster.runJob("sssp", name, "--sources-file", sourcesFile);
    Job plain = cluster.runJob("sssp", name, "--sources-file", sourcesFile, "--no-index");

    OracleAssertions.assertDistances(cluster, indexed, graph, sources);
    assertThat(indexed.summary()).isEqualTo(plain.summary());
    // The encodings differ, and the indexed one takes under a quarter byte per vertex and source.
    assertThat(indexed.metrics().resultBytes())
        .isNotEqualTo(plain.metrics().resultBytes())
        .isLessThan(19L * WIDTH * WIDTH / 4);
    Object[] filters = {
      "--targets-file",
      cluster.writeFile(String.join("\n", drawVertices(2, 40))),
      "--max-distance",
      30 * maxWeight
    };
    assertThat(cluster.exportLines(indexed, filters))
        .hasSize(1 + 19 * 40)
        .isEqualTo(cluster.exportLines(plain, filters));
    assertThat(cluster.runJob("verify", indexed.jobId()).summary().valid()).isTrue();
  }

  /** The plain batches take the sources by cell, and the indexed ones in the order given. */
  @Test
  void plainRunOfSeveralBatchesKeepsTheOrderOfItsSources() throws IOException {
    String name = loadIndexed(createGrid(false, 1000), "auto", "ready");
    Path sourcesFile = cluster.writeFile(String.join("\n", drawVertices(1, 1030)));
    Job indexed = cluster.runJob("sssp", name, "--sources-file", sourcesFile);
    Job plain = cluster.runJob("sssp", name, "--sources-file", sourcesFile, "--no-index");

    assertThat(plain.metrics().stepCount()).isGreaterThan(1);
    assertThat(plain.summary()).isEqualTo(indexed.summary());
    Object[] filters = {"--targets-file", cluster.writeFile(drawVertices(2, 1).getFirst())};
    assertThat(cluster.exportLines(plain, filters))
        .isEqualTo(cluster.exportLines(indexed, filters));
  }

  /** The smallest weights give distances of two words and of three. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 1e-9", "true, 1e-20"})
  void indexedRunAddsDoublesExactly(boolean directed, double minWeight) throws IOException {
    EdgeBatch edges = createGrid(directed, 1000).edges();
    long[] weights = edges.weights();
    Arrays.setAll(
        weights, edge -> Double.doubleToLongBits(Math.max(minWeight, weights[edge] / 7.0)));
    TestGraph graph = new TestGraph(edges, directed, WeightFormat.FLOAT64).withExactSums();
    String name = loadIndexed(graph, "auto", "ready");
    List<String> sources = drawVertices(1, 9);
    Path sourcesFile = cluster.writeFile(String.join("\n", sources));
    Job indexed = cluster.runJob("sssp", name, "--sources-file", sourcesFile);
    Job plain = cluster.runJob("sssp", name, "--sources-file", sourcesFile, "--no-index");

    assertThat(indexed.indexed()).isTrue();
    assertThat(indexed.search().method()).isEqualTo("index");
    assertThat(indexed.search().sourceCount()).isEqualTo(9);
    assertThat(plain.search().reason()).contains("no_index");
    OracleAssertions.assertDistances(cluster, indexed, graph, sources);
    assertThat(indexed.summary()).isEqualTo(plain.summary());
    List<String> targets = drawVertices(2, 40);
    Object[] filters = {"--targets-file", cluster.writeFile(String.join("\n", targets))};
    assertThat(cluster.exportLines(indexed, filters))
        .hasSize(1 + 9 * 40)
        .isEqualTo(cluster.exportLines(plain, filters));
    String source = sources.getFirst();
    String target = targets.getFirst();
    BigDecimal routeLength =
        cluster.run("path", indexed.jobId(), source, target).listLines().stream()
            .skip(1)
            .map(line -> new BigDecimal(Double.parseDouble(line.split(",", -1)[3])))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    assertThat(routeLength)
        .isEqualByComparingTo(
            new SequentialDijkstra(graph)
                .computeExactDistances(Long.parseLong(source))[Integer.parseInt(target)]);
    assertThat(cluster.run("distance", indexed.jobId(), source, target).listLines())
        .containsExactly(graph.weightFormat().formatSum(routeLength));
    assertThat(cluster.runJob("verify", indexed.jobId()).summary().valid()).isTrue();
  }

  @Test
  void float64SnapshotRunsWithoutShortcuts() throws IOException {
    TestGraph graph = createGrid(true, 1000);
    String name = loadIndexed(graph, "float64", "unused");
    Job job = cluster.runJob("sssp", name, "--source", 77);
    OracleAssertions.assertDistances(cluster, job, graph, List.of("77"));
    assertThat(job.search().method()).isEqualTo("delta_stepping");
    assertThat(cluster.run("job", "show", job.jobId()).listLines())
        .anyMatch(line -> line.startsWith("reason") && line.contains("rounds every addition"));
  }

  /** Many hubs leave a large core, and a random graph gets no index. */
  @ParameterizedTest
  @CsvSource({"terminals, 18, ready, index", "random, 16, unused, source_lanes"})
  void searchesSmallWorldGraphInLanes(
      String shape, int scale, String expectedState, String expectedMethod) throws IOException {
    GraphGenerator generator = GraphGenerator.create(shape, scale, 4);
    TestGraph graph =
        TestGraph.concatenateBatches(
            IntStream.range(0, generator.getBlockCount())
                .mapToObj(generator::generateBlock)
                .toList());
    String name = loadIndexed(graph, "auto", expectedState);
    List<String> sources =
        Arrays.stream(graph.drawVertexIds(10, new SplittableRandom(1)))
            .distinct()
            .mapToObj(Long::toString)
            .toList();
    Job job =
        cluster.runJob(
            "sssp", name, "--sources-file", cluster.writeFile(String.join("\n", sources)));
    assertThat(job.search().method()).isEqualTo(expectedMethod);
    // A replicated search of the top graph has no supersteps.
    assertThat(job.metrics().superstepCount() > 5).isEqualTo(expectedState.equals("unused"));
    assertThat(job.metrics().relaxationsPerArc()).isPositive();
    OracleAssertions.assertDistances(cluster, job, graph, sources);
    assertThat(cluster.runJob("verify", job.jobId()).summary().valid()).isTrue();
  }
}
