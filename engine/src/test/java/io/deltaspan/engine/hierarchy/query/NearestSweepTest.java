package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.hierarchy.IndexedJobs;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.TestGraph;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every indexed batch of the tests compares its nearest sources; this adds a rare tie. */
class NearestSweepTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void prefersFirstSourceWhoseLongerSumRoundsToTheSameDistance(int cellCount) {
    // The distances differ visibly at vertex 2, and round to the same double at vertex 3.
    long near = Double.doubleToLongBits(1);
    long far = Double.doubleToLongBits(1 + 1e-12);
    long heavy = Double.doubleToLongBits(1e6);
    EdgeBatch edges =
        TestGraph.fromTriples(true, 0, 2, far, 1, 2, near, 2, 3, heavy, 3, 4, near).edges();
    TestGraph graph = new TestGraph(edges, true, WeightFormat.FLOAT64).withExactSums();
    IndexedJobs.buildIndex(
            graph,
            TestSnapshots.createSnapshot(graph, cellCount, NO_HUBS, 0),
            2,
            IndexedJobs.LARGE_BUDGET_BYTES)
        .verifyBatch(new long[] {0, 1}, 1, 0, false);
  }
}
