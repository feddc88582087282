package io.deltaspan.engine.deltastepping;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.ExpectedFailure;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SkewedWorkload;
import io.deltaspan.testing.TestGraph;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Asserts the work counters on small versions of the workloads that provoke work imbalance and
 * re-relaxation, and that each failure appears when its optimization is switched off.
 */
@Tag("slow")
class ScaleFailureTest {
  private static final int SIDE_LENGTH = 160;
  private static final int WORKER_COUNT = 8;
  private static final int CELLS_PER_WORKER = 4;
  private static final int SOURCE_COUNT = 16;
  private static final int MANY_SOURCE_COUNT = 128;
  private static final long LARGE_DELTA = 1000 * SkewedWorkload.MEAN_WEIGHT;
  private static final long SMALL_DELTA = SkewedWorkload.MEAN_WEIGHT / 1000;

  /** Scaled down with the graphs, so that the work budget binds as it does at full size. */
  private static final long MIN_ARC_BUDGET = 500;

  /** By workload and hub threshold: partitioning takes longer than a search. */
  private static final Map<List<Object>, Scenario> SCENARIOS = new HashMap<>();

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = ".*GIANT_COMPONENT")
  void boundsRelaxationsForAutomaticAndBadDelta(SkewedWorkload workload) {
    Scenario scenario = getScenario(workload, PartitionOptions.AUTOMATIC);
    for (long delta : new long[] {0, SMALL_DELTA, LARGE_DELTA, 1_000_000_000_000_000L}) {
      WorkCounters counters = scenario.runSearch(delta);
      assertThat(getRelaxationsPerArc(counters)).isLessThan(delta == 0 ? 1.3 : 2);
      assertThat(counters.superstepCount()).isLessThan(2000);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"ONE_DISTRICT", "LONG_CHAINS", "MIXED_SCALES", "LARGE_HUBS"})
  void balancesManySourcesOnThinWavefronts(SkewedWorkload workload) {
    long[] sourceIds = workload.drawDepots(SIDE_LENGTH, MANY_SOURCE_COUNT, 1);
    TestGraph graph = workload.createGraph(SIDE_LENGTH, 1);
    WorkCounters counters =
        createScenario(graph, sourceIds, PartitionOptions.AUTOMATIC, 2 * WORKER_COUNT).runSearch(0);
    assertThat(getImbalance(counters)).isLessThan(1.5);
    assertThat(getRelaxationsPerArc(counters)).isLessThan(1.3);
  }

  @Test
  void boundsRelaxationsWithWeightsOverEightOrdersOfMagnitude() {
    GraphGenerator generator = GraphGenerator.create("express", 16, 3);
    Scenario scenario =
        createScenario(
            TestJobs.generateGraph(generator),
            generator.drawDepots(SOURCE_COUNT),
            PartitionOptions.AUTOMATIC,
            WORKER_COUNT);
    assertThat(getRelaxationsPerArc(scenario.runSearch(0))).isLessThan(1.3);
  }

  /** On a large cluster, the memory holds far fewer sources than there are workers. */
  @Test
  @ExpectedFailure("work imbalance")
  void balancesFewSourcesOnManyWorkers() {
    GraphGenerator generator = GraphGenerator.create("transport", 16, 3);
    TestGraph graph = TestJobs.generateGraph(generator);
    WorkCounters counters =
        createScenario(graph, generator.drawDepots(3), PartitionOptions.AUTOMATIC, 64).runSearch(0);
    assertThat(getImbalance(counters)).as("work imbalance").isLessThan(1.5);
  }

  @Test
  void fixedLargeDeltaRelaxesArcsRepeatedly() {
    Scenario scenario = getScenario(SkewedWorkload.MEDIUM_HUBS, PartitionOptions.AUTOMATIC);
    assertThat(getRelaxationsPerArc(scenario.runSearch(LARGE_DELTA, Optimization.values())))
        .isGreaterThan(2);
  }

  @Test
  void fixedSmallDeltaMultipliesSuperstepsAndFrames() {
    Scenario scenario = getScenario(SkewedWorkload.MEDIUM_HUBS, PartitionOptions.AUTOMATIC);
    WorkCounters adaptive = scenario.runSearch(SMALL_DELTA);
    WorkCounters fixed = scenario.runSearch(SMALL_DELTA, Optimization.values());
    assertThat(fixed.superstepCount()).isGreaterThan(10 * adaptive.superstepCount());
    assertThat(fixed.frameCount()).isGreaterThan(10 * adaptive.frameCount());
  }

  @Test
  void delegationBalancesLargeHubs() {
    Scenario delegated = getScenario(SkewedWorkload.LARGE_HUBS, PartitionOptions.AUTOMATIC);
    Scenario undelegated = getScenario(SkewedWorkload.LARGE_HUBS, PartitionOptions.NO_HUBS);
    assertThat(getImbalance(delegated.runSearch(0))).isLessThan(1.5);
    assertThat(getImbalance(undelegated.runSearch(0))).isGreaterThan(1.5);
  }

  @Test
  void budgetAndLookaheadBalanceTransportGraphOn64Workers() {
    GraphGenerator generator = GraphGenerator.create("transport", 16, 3);
    TestGraph graph = TestJobs.generateGraph(generator);
    Scenario scenario =
        createScenario(graph, generator.drawDepots(SOURCE_COUNT), PartitionOptions.AUTOMATIC, 64);
    WorkCounters counters = scenario.runSearch(0);
    assertThat(getImbalance(counters)).isLessThan(1.5);
    assertThat(getRelaxationsPerArc(counters)).isLessThan(1.3);
    double withoutBudget = getImbalance(scenario.runSearch(0, Optimization.WORK_BUDGET));
    double withoutLookahead = getImbalance(scenario.runSearch(0, Optimization.LOOKAHEAD));
    assertThat(withoutBudget).isGreaterThan(getImbalance(counters));
    assertThat(withoutLookahead).isGreaterThan(1.5);
    assertThat(
            getImbalance(scenario.runSearch(0, Optimization.WORK_BUDGET, Optimization.LOOKAHEAD)))
        .isGreaterThan(Math.max(withoutBudget, withoutLookahead));
  }

  @Test
  void deferringUpdatesOverLongArcsSavesFrames() {
    TestGraph grid = SkewedWorkload.UNIFORM.createGraph(SIDE_LENGTH, 1);
    SplittableRandom random = new SplittableRandom(1);
    long[] triples = new long[3 * 1000];
    Arrays.setAll(
        triples,
        index ->
            index % 3 == 2
                ? SkewedWorkload.MEAN_WEIGHT * random.nextLong(SIDE_LENGTH, 2 * SIDE_LENGTH)
                : random.nextInt(SIDE_LENGTH * SIDE_LENGTH));
    EdgeBatch longEdges = TestGraph.fromTriples(false, triples).edges();
    long firstId = Arrays.stream(grid.edges().edgeIds()).max().orElseThrow() + 1;
    Arrays.setAll(longEdges.edgeIds(), row -> firstId + row);
    TestGraph graph = TestGraph.concatenateBatches(List.of(grid.edges(), longEdges));
    long[] sourceIds = SkewedWorkload.UNIFORM.drawDepots(SIDE_LENGTH, SOURCE_COUNT, 1);
    Scenario scenario = createScenario(graph, sourceIds, PartitionOptions.AUTOMATIC, 32);
    long immediateCount = scenario.runSearch(0, Optimization.DEFERRED_UPDATES).frameCount();
    assertThat(scenario.runSearch(0).frameCount()).isLessThan(immediateCount * 9 / 10);
  }

  private static double getImbalance(WorkCounters counters) {
    return counters.busiestWork() / counters.meanWork();
  }

  private static double getRelaxationsPerArc(WorkCounters counters) {
    return (double) counters.relaxationCount() / (double) counters.reachedArcCount();
  }

  private static Scenario getScenario(SkewedWorkload workload, long hubThreshold) {
    return SCENARIOS.computeIfAbsent(
        List.of(workload, hubThreshold),
        _ ->
            createScenario(
                workload.createGraph(SIDE_LENGTH, 1),
                workload.drawDepots(SIDE_LENGTH, SOURCE_COUNT, 1),
                hubThreshold,
                WORKER_COUNT));
  }

  private static Scenario createScenario(
      TestGraph graph, long[] sourceIds, long hubThreshold, int workerCount) {
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    int cellSize = oracle.getVertexIds().length / (workerCount * CELLS_PER_WORKER);
    return new Scenario(
        TestJobs.partitionGraph(graph, new PartitionOptions(hubThreshold, cellSize)),
        workerCount,
        sourceIds,
        oracle.getVertexIds(),
        Arrays.stream(sourceIds).mapToObj(oracle::computeDistances).toList());
  }

  private record Scenario(
      TestSnapshot snapshot,
      int workerCount,
      long[] sourceIds,
      long[] vertexIds,
      List<long[]> expectedDistances) {

    /** Runs the kernel, checks all distances, and prints and returns the counters. */
    WorkCounters runSearch(long delta, Optimization... disabledOptimizations) {
      Set<Optimization> optimizations = EnumSet.allOf(Optimization.class);
      List.of(disabledOptimizations).forEach(optimizations::remove);
      SearchOptions options = new SearchOptions(delta, optimizations, MIN_ARC_BUDGET);
      long[][][] distances = new long[sourceIds.length][snapshot.layout().countCells()][];
      WorkCounters counters =
          TestJobs.searchSources(
              snapshot, sourceIds, workerCount, sourceIds.length, options, distances);
      for (int source = 0; source < sourceIds.length; source++) {
        assertThat(TestJobs.selectDistances(snapshot, distances[source], vertexIds))
            .isEqualTo(expectedDistances.get(source));
      }
      System.out.printf(
          "%d edges, delta %d, without %s: %d supersteps, %.2f relaxations per arc, imbalance %.2f%n",
          snapshot.layout().edgeCount(),
          delta,
          List.of(disabledOptimizations),
          counters.superstepCount(),
          getRelaxationsPerArc(counters),
          getImbalance(counters));
      return counters;
    }
  }
}
