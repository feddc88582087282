package io.deltaspan.engine.mst;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.testing.TestGraph;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The receive imbalance on graphs whose giant component would overload its owner. */
class ForestBalanceTest {
  private static final int WORKER_COUNT = 64;
  private static final int VERTEX_COUNT = 1 << 14;
  private static final int EDGE_COUNT = 3 * VERTEX_COUNT;
  private static final long MIN_MEASURED_ROUND_BYTES = 4 << 10;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void balancesTheCandidatesOfAGiantComponent(boolean hasTiedWeights) {
    TestGraph graph =
        createGraph(hasTiedWeights ? edge -> edge / (EDGE_COUNT - 100) : edge -> edge);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, WORKER_COUNT, Integer.MAX_VALUE, 1);
    assertThat(measureImbalance(graph, snapshot, true)).isBetween(1.0, 2.0);
    assertThat(measureImbalance(graph, snapshot, false)).isGreaterThan(4);
  }

  /**
   * The lightest edges form one tree over the first half of the vertices and pair up the others, so
   * the first round produces exactly those components. A quarter of all edges leave the tree.
   */
  private static TestGraph createGraph(IntToLongFunction weightOfEdge) {
    SplittableRandom random = new SplittableRandom(1);
    int half = VERTEX_COUNT / 2;
    long[] triples = new long[3 * EDGE_COUNT];
    for (int edge = 0; edge < EDGE_COUNT; edge++) {
      int source;
      int target;
      if (edge < half) {
        source = edge;
        target = random.nextInt(Math.max(1, edge));
      } else if (edge < half + half / 2) {
        source = half + 2 * (edge - half);
        target = source + 1;
      } else {
        source = random.nextInt(half) + (edge % 3 == 0 ? 0 : half);
        target = random.nextInt(half) + half;
      }
      triples[3 * edge] = source;
      triples[3 * edge + 1] = target;
      triples[3 * edge + 2] = weightOfEdge.applyAsLong(edge);
    }
    return TestGraph.fromTriples(false, triples);
  }

  private static double measureImbalance(
      TestGraph graph, TestSnapshot snapshot, boolean combinesCandidates) {
    ForestOptions options =
        new ForestOptions(64, combinesCandidates, true, MIN_MEASURED_ROUND_BYTES);
    return TestForests.computeCheckedForest(graph, snapshot, WORKER_COUNT, 0, options)
        .output()
        .counters()
        .receiveImbalance();
  }
}
