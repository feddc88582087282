package io.deltaspan.engine.deltastepping.single;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Searches in regions that only sentinel weights connect. */
class PriorityOriginTest {
  private static final int SIDE = 90;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("deltaspan.seedCount", 10));
  }

  /** Returns a grid of three strips, with some zero weights and a hub in each strip. */
  private static TestGraph createStrips(SplittableRandom random) {
    double[] sentinels = {1e20, 1e30, 1e100, 1e300};
    int stripSize = SIDE * SIDE / 3;
    LongStream.Builder triples = LongStream.builder();
    for (int first = 0; first < SIDE * SIDE; first += stripSize) {
      double sentinel = sentinels[random.nextInt(sentinels.length)];
      for (int vertex = first; vertex < first + stripSize; vertex++) {
        for (int neighbor : new int[] {vertex + 1, vertex + SIDE}) {
          double weight = neighbor < first + stripSize ? random.nextInt(100) / 7.0 : sentinel;
          triples.add(vertex).add(neighbor).add(Double.doubleToLongBits(weight));
        }
        if (random.nextInt(80) == 0) {
          triples.add(vertex).add(first).add(Double.doubleToLongBits(random.nextDouble(500)));
        }
      }
    }
    EdgeBatch edges = TestGraph.fromTriples(false, triples.build().toArray()).edges();
    return new TestGraph(edges, false, WeightFormat.FLOAT64).withExactSums();
  }

  /** Five sources share two positions of the table, so each origin is also reused. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstraWithFewRelaxations(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph = createStrips(random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1 + random.nextInt(7), 20, seed);
    long[] sourceIds = graph.drawVertexIds(5, random);
    long[][][] output = new long[sourceIds.length][snapshot.layout().countCells()][];
    WorkCounters work =
        TestJobs.searchSources(
            snapshot,
            sourceIds,
            1 + random.nextInt(4),
            2,
            SearchOptions.withInitialDelta(0),
            output);

    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    for (int source = 0; source < sourceIds.length; source++) {
      long[][] cells = output[source];
      assertThat(
              Arrays.stream(TestJobs.findAddresses(snapshot, oracle.getVertexIds()))
                  .map(
                      address ->
                          cells[VertexAddress.getCellIndex(address)][
                              VertexAddress.getLocalIndex(address)])
                  .toArray())
          .isEqualTo(oracle.computeDistances(sourceIds[source]));
    }
    assertThat((double) work.relaxationCount() / (double) work.reachedArcCount()).isLessThan(3);
  }
}
