package io.deltaspan.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Distance;
import io.deltaspan.api.Job;
import io.deltaspan.api.ShortestPath;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.faults.GraphOracle;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SequentialPaths;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inbound runs against the outbound oracles of the reversed graph. */
@Timeout(300)
class InboundRunTest {
  private static final int SIDE = 200;

  private final ProcessCluster cluster = ProcessCluster.getShared();

  /** A directed grid of several cells with one-way streets, ties and zero weights, and a hub. */
  private static TestGraph createGraph(long seed, boolean hasDoubles) {
    SplittableRandom random = new SplittableRandom(seed);
    LongArrayList triples = new LongArrayList();
    for (int vertex = 0; vertex < SIDE * SIDE; vertex++) {
      for (int next : new int[] {vertex + 1, vertex + SIDE, vertex % 61 == 0 ? -1 : vertex}) {
        int minWeight = next < 0 ? 90 : 0;
        triples.addAll(LongArrayList.of(vertex, next, minWeight + random.nextInt(6)));
        if (random.nextInt(8) > 0) {
          triples.addAll(LongArrayList.of(next, vertex, minWeight + random.nextInt(9)));
        }
      }
    }
    TestGraph graph = TestGraph.fromTriples(true, triples.toLongArray());
    long[] weights = graph.edges().weights();
    if (hasDoubles) {
      Arrays.setAll(weights, row -> Double.doubleToLongBits(weights[row] / 7.0));
      return new TestGraph(graph.edges(), true, WeightFormat.FLOAT64).withExactSums();
    }
    return graph;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersEveryReadInTheDirectionOfTravel(boolean hasDoubles) throws IOException {
    TestGraph graph = createGraph(hasDoubles ? 2 : 1, hasDoubles);
    Path file = cluster.writeFile("");
    graph.writeCsv(file);
    String name = cluster.loadFile(file, "--directed", "--wait-for-index");
    List<String> sources = LongStream.range(0, 20).mapToObj(index -> "" + 1901 * index).toList();
    Path sourcesFile = cluster.writeFile(String.join("\n", sources));
    Path targetsFile = cluster.writeFile("77\n-1\n39001\n");
    // The outbound run fills the caches first.
    Job outbound = cluster.runJob("sssp", name, "--sources-file", sourcesFile);
    TestGraph reversed = graph.reverseArcs();
    SequentialDijkstra oracle = new SequentialDijkstra(reversed);
    for (String option : List.of("--targets-file=" + targetsFile, "--no-index")) {
      Job job =
          cluster.runJob(
              "sssp", name, "--sources-file", sourcesFile, "--direction=inbound", option);
      assertThat(job.indexed()).isEqualTo(!option.equals("--no-index"));
      assertThat(job.summary().direction()).isEqualTo(SsspRequest.Direction.INBOUND);
      assertThat(job.summary().sources())
          .isEqualTo(new GraphOracle(reversed).computeSummary(sources).sources())
          .isNotEqualTo(outbound.summary().sources());
      assertThat(cluster.runJob("verify", job.jobId()).summary().valid()).isTrue();
      List<String> expectedRows = new ArrayList<>();
      for (String source : sources) {
        long[] distances = oracle.computeDistances(Long.parseLong(source));
        for (long target : new long[] {77, -1, 39001}) {
          expectedRows.add(
              source
                  + ","
                  + target
                  + ","
                  + graph
                      .weightFormat()
                      .format(distances[Arrays.binarySearch(oracle.getVertexIds(), target)]));
        }
      }
      OracleAssertions.assertRows(
          cluster.exportLines(job, "--targets-file", targetsFile),
          "source,vertex,distance",
          expectedRows);
      assertPath(graph, job);
    }
    OracleAssertions.assertDistances(
        cluster, cluster.runJob("sssp", name, "--source", "5"), graph, List.of("5"));
  }

  private void assertPath(TestGraph graph, Job job) {
    WeightFormat format = graph.weightFormat();
    List<ShortestPath.Edge> expected = new ArrayList<>();
    BigDecimal sum = BigDecimal.ZERO;
    for (SequentialPaths.Step step :
        new SequentialPaths(graph.reverseArcs(), 0).listSteps(39001).reversed()) {
      sum = sum.add(format.toExactDecimal(step.weight()));
      expected.add(
          new ShortestPath.Edge(
              "" + step.edgeId(),
              "" + step.target(),
              "" + step.source(),
              format.format(step.weight()),
              format.formatSum(sum)));
    }
    assertThat(expected.getFirst().source()).isEqualTo("39001");
    assertThat(
            cluster.run("path", job.jobId(), "0", "39001", "--json").decodeJson(ShortestPath.class))
        .isEqualTo(new ShortestPath("0", "39001", format.formatSum(sum), expected));
    assertThat(
            cluster
                .run("distance", job.jobId(), "0", "39001", "--json")
                .decodeJson(Distance.class)
                .distance())
        .isEqualTo(format.formatSum(sum));
  }
}
