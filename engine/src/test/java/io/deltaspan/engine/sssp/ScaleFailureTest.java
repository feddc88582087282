package io.deltaspan.engine.sssp;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.MemoryArtifact;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.TestWorkers;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.partition.PartitionOptions;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SkewedWorkload;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.transport.Exchange;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Asserts the work counters on small versions of the workloads that provoke work imbalance and
 * re-relaxation, and that each failure appears when its remedy is switched off.
 */
class ScaleFailureTest {
  private static final int SIDE_LENGTH = Integer.getInteger("deltaspan.sideLength", 160);
  private static final int WORKER_COUNT = Integer.getInteger("deltaspan.workerCount", 8);
  private static final int CELLS_PER_WORKER = 4;
  private static final int SOURCE_COUNT = 16;
  private static final SearchOptions AUTOMATIC = SearchOptions.withInitialDelta(0);
  private static final long LARGE_DELTA = 1000 * SkewedWorkload.MEAN_WEIGHT;
  private static final long SMALL_DELTA = SkewedWorkload.MEAN_WEIGHT / 1000;

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = ".*GIANT_COMPONENT")
  void boundsRelaxationsForAutomaticAndBadDelta(SkewedWorkload workload) {
    Scenario scenario = createScenario(workload, PartitionOptions.AUTOMATIC, SIDE_LENGTH);
    for (long delta : new long[] {0, SMALL_DELTA, LARGE_DELTA, 1_000_000_000_000_000L}) {
      WorkCounters counters = scenario.runSearch(SearchOptions.withInitialDelta(delta));
      assertThat(getRelaxationsPerArc(counters)).isLessThan(delta == 0 ? 1.3 : 2);
      assertThat(counters.superstepCount()).isLessThan(2000);
    }
  }

  @Test
  void boundsRelaxationsWithAllSourcesInOneDistrict() {
    Scenario scenario = createScenario(SkewedWorkload.UNIFORM, PartitionOptions.AUTOMATIC, 6);
    assertThat(getRelaxationsPerArc(scenario.runSearch(AUTOMATIC))).isLessThan(1.3);
  }

  @Test
  void fixedLargeDeltaRelaxesArcsRepeatedly() {
    Scenario scenario =
        createScenario(SkewedWorkload.MEDIUM_HUBS, PartitionOptions.AUTOMATIC, SIDE_LENGTH);
    assertThat(getRelaxationsPerArc(scenario.runSearch(new SearchOptions(LARGE_DELTA, Set.of()))))
        .isGreaterThan(2);
  }

  @Test
  void fixedSmallDeltaMultipliesSupersteps() {
    Scenario scenario =
        createScenario(SkewedWorkload.MEDIUM_HUBS, PartitionOptions.AUTOMATIC, SIDE_LENGTH);
    long adaptiveCount =
        scenario.runSearch(SearchOptions.withInitialDelta(SMALL_DELTA)).superstepCount();
    assertThat(scenario.runSearch(new SearchOptions(SMALL_DELTA, Set.of())).superstepCount())
        .isGreaterThan(10 * adaptiveCount);
  }

  @Test
  void delegationBalancesLargeHubs() {
    WorkCounters delegated =
        createScenario(SkewedWorkload.LARGE_HUBS, PartitionOptions.AUTOMATIC, SIDE_LENGTH)
            .runSearch(AUTOMATIC);
    WorkCounters undelegated =
        createScenario(SkewedWorkload.LARGE_HUBS, PartitionOptions.NO_HUBS, SIDE_LENGTH)
            .runSearch(AUTOMATIC);
    assertThat(delegated.busiestWork() / delegated.meanWork()).isLessThan(1.5);
    assertThat(undelegated.busiestWork() / undelegated.meanWork()).isGreaterThan(1.5);
  }

  private static double getRelaxationsPerArc(WorkCounters counters) {
    return (double) counters.relaxationCount() / (double) counters.reachedArcCount();
  }

  /** Partitions the workload, and draws the sources from a square at the grid's origin. */
  private static Scenario createScenario(
      SkewedWorkload workload, long hubThreshold, int districtSideLength) {
    TestGraph graph = workload.createGraph(SIDE_LENGTH, 1);
    int cellSize = SIDE_LENGTH * SIDE_LENGTH / (WORKER_COUNT * CELLS_PER_WORKER);
    TestSnapshot snapshot =
        TestJobs.partitionGraph(graph, new PartitionOptions(hubThreshold, cellSize));
    SplittableRandom random = new SplittableRandom(2);
    long[] sourceIds =
        random
            .longs(SOURCE_COUNT, 0, districtSideLength)
            .map(y -> y * SIDE_LENGTH + random.nextInt(districtSideLength))
            .toArray();
    return new Scenario(workload, new SequentialDijkstra(graph), snapshot, sourceIds);
  }

  private record Scenario(
      SkewedWorkload workload, SequentialDijkstra oracle, TestSnapshot snapshot, long[] sourceIds) {

    /** Runs the kernel, checks all distances, and prints and returns the counters. */
    WorkCounters runSearch(SearchOptions options) {
      long[][][] distances = new long[sourceIds.length][snapshot.layout().countCells()][];
      WorkCounters counters =
          TestWorkers.runWorkers(
                  WORKER_COUNT,
                  0,
                  new MemoryArtifact(),
                  worker -> runWorker(worker.getExchange(), options, distances))
              .getFirst();
      for (int source = 0; source < sourceIds.length; source++) {
        assertThat(TestJobs.selectDistances(snapshot, distances[source], oracle.getVertexIds()))
            .isEqualTo(oracle.computeDistances(sourceIds[source]));
      }
      System.out.printf(
          "%s, %d hubs, %s: %d supersteps, %.2f relaxations per arc, imbalance %.2f%n",
          workload,
          snapshot.layout().hubCount(),
          options,
          counters.superstepCount(),
          getRelaxationsPerArc(counters),
          counters.busiestWork() / counters.meanWork());
      return counters;
    }

    private WorkCounters runWorker(Exchange exchange, SearchOptions options, long[][][] output) {
      AssignedSnapshot assigned = snapshot.assignCells(WORKER_COUNT);
      int[] cellIndexes = assigned.getCellsOfRank(exchange.getRank());
      DeltaStepping search =
          new DeltaStepping(
              exchange,
              assigned.rankOfCell(),
              Arrays.stream(cellIndexes)
                  .mapToObj(cell -> SearchGraph.load(assigned, cell))
                  .toList(),
              WeightFormat.INTEGER,
              sourceIds.length,
              options);
      search.addSources(TestJobs.findAddresses(snapshot, sourceIds));
      WorkCounters counters = search.runSearch(_ -> {});
      for (int cellIndex : cellIndexes) {
        for (int source = 0; source < sourceIds.length; source++) {
          output[source][cellIndex] = search.takeDistances(cellIndex, source);
        }
      }
      return counters.add(WorkCounters.collectTraffic(exchange));
    }
  }
}
