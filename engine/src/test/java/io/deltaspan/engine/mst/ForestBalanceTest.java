package io.deltaspan.engine.mst;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.testing.SkewedWorkload;
import io.deltaspan.testing.TestGraph;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The receive imbalance on graphs whose giant component would overload its owner. */
class ForestBalanceTest {
  private static final int WORKER_COUNT = 64;
  private static final int SIDE_LENGTH = 128;
  private static final long MIN_MEASURED_ROUND_BYTES = 4 << 10;
  private static final double LIMIT = 2;

  @ParameterizedTest
  @CsvSource({"GIANT_COMPONENT", "TIED_GIANT_COMPONENT"})
  void balancesAGiantComponentOnlyWithBothOptimizations(SkewedWorkload workload) {
    TestGraph graph = workload.createGraph(SIDE_LENGTH, 1);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, WORKER_COUNT, NO_HUBS, 1);
    assertThat(measureImbalance(graph, snapshot)).isBetween(1.0, LIMIT);
    assertThat(measureImbalance(graph, snapshot, Optimization.COMBINED_CANDIDATES))
        .isGreaterThan(4);
    assertThat(measureImbalance(graph, snapshot, Optimization.DEDUPLICATED_QUERIES))
        .isGreaterThan(LIMIT);
  }

  @ParameterizedTest
  @CsvSource({"GIANT_COMPONENT", "TIED_GIANT_COMPONENT"})
  void balancesAGiantComponentInTheFilter(SkewedWorkload workload) {
    TestGraph graph = workload.createGraph(2 * SIDE_LENGTH, 1);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, WORKER_COUNT, NO_HUBS, 1);
    assertThat(measureImbalance(graph, snapshot, 0)).isBetween(1.0, LIMIT);
    assertThat(measureImbalance(graph, snapshot, 0, Optimization.DEDUPLICATED_QUERIES))
        .isGreaterThan(LIMIT);
  }

  @Test
  void balancesTheQueriesOfAChainThatMergesInOneRound() {
    TestGraph chain =
        TestGraph.fromTriples(
            false,
            LongStream.range(0, SIDE_LENGTH * SIDE_LENGTH)
                .flatMap(edge -> LongStream.of(edge, edge + 1, edge))
                .toArray());
    TestSnapshot snapshot = TestSnapshots.createSnapshot(chain, WORKER_COUNT, NO_HUBS, 1);
    assertThat(measureImbalance(chain, snapshot)).isBetween(1.0, LIMIT);
  }

  @Test
  void balancesLargeHubsOnlyIfTheyAreDelegated() {
    TestGraph graph = SkewedWorkload.LARGE_HUBS.createGraph(SIDE_LENGTH, 1);
    assertThat(measureImbalance(graph, TestSnapshots.createSnapshot(graph, WORKER_COUNT, 100, 1)))
        .isBetween(1.0, LIMIT);
    assertThat(
            measureImbalance(graph, TestSnapshots.createSnapshot(graph, WORKER_COUNT, NO_HUBS, 1)))
        .isGreaterThan(LIMIT);
  }

  private static double measureImbalance(
      TestGraph graph, TestSnapshot snapshot, Optimization... disabled) {
    return measureImbalance(graph, snapshot, 1, disabled);
  }

  private static double measureImbalance(
      TestGraph graph, TestSnapshot snapshot, double maxCutShare, Optimization... disabled) {
    ForestOptions options =
        TestForests.createOptions(64, MIN_MEASURED_ROUND_BYTES, disabled)
            .withMaxContractedCutShare(maxCutShare);
    return TestForests.computeCheckedForest(graph, snapshot, WORKER_COUNT, 0, options)
        .output()
        .counters()
        .receiveImbalance();
  }
}
