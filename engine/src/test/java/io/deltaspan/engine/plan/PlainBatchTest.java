package io.deltaspan.engine.plan;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PlainBatchTest {

  @ParameterizedTest
  @MethodSource("io.deltaspan.engine.TestSnapshots#listSeeds")
  void matchesDijkstraOnRandomGraphs(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    TestGraph graph = RandomGraphs.createMixedGraph(seed, seed % 5 == 0 ? 2000 : 200);
    int hubDegree = new int[] {1, 4, 8, 40, NO_HUBS}[random.nextInt(5)];
    TestSnapshot snapshot =
        TestSnapshots.createSnapshot(graph, 1 + random.nextInt(9), hubDegree, seed);
    long[] sourceIds = graph.drawVertexIds(1 + random.nextInt(6), random);
    long delta = new long[] {0, 0, 1, 1000, OVERFLOW - 1}[random.nextInt(5)];
    if (graph.weightFormat().float64()) {
      delta = Double.doubleToLongBits((double) delta);
    }
    TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, 1 + random.nextInt(5), delta, seed);
  }

  @ParameterizedTest
  @MethodSource("io.deltaspan.engine.TestSnapshots#listSeeds")
  void addsDoublesExactlyInCellsThatStoreOnlyTheirBoundary(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph = RandomGraphs.createExactGraph(seed, 600);
    TestSnapshot snapshot =
        TestSnapshots.createSnapshot(graph, 1 + random.nextInt(2), seed % 2 == 0 ? 30 : NO_HUBS, 0);
    TestJobs.runAndVerifyJob(graph, snapshot, graph.drawVertexIds(2, random), 2, 0, seed);
  }

  @ParameterizedTest
  @MethodSource("io.deltaspan.engine.TestSnapshots#listSeeds")
  void matchesDijkstraWhenSourcesReuseWindowPositions(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph =
        seed % 3 == 0
            ? RandomGraphs.createExactGraph(seed, 300)
            : RandomGraphs.createMixedGraph(seed, 300);
    int hubDegree = new int[] {1, 8, NO_HUBS}[random.nextInt(3)];
    TestSnapshot snapshot =
        TestSnapshots.createSnapshot(graph, 1 + random.nextInt(6), hubDegree, seed);
    long[] sourceIds = graph.drawVertexIds(4 + random.nextInt(6), random);
    long[][][] distances = new long[sourceIds.length][snapshot.layout().countCells()][];
    SearchOptions options = new SearchOptions(0, Optimization.listEnabled(), 50);
    TestJobs.searchSources(
        snapshot, sourceIds, 1 + random.nextInt(4), 1 + random.nextInt(3), options, distances);
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    for (int source = 0; source < sourceIds.length; source++) {
      assertThat(TestJobs.selectDistances(snapshot, distances[source], oracle.getVertexIds()))
          .isEqualTo(oracle.computeDistances(sourceIds[source]));
    }
  }

  @Test
  void matchesDijkstraWithMoreWorkersThanCells() {
    TestGraph graph = RandomGraphs.createGraph(5, 300);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 40, 8, 1);
    TestJobs.runAndVerifyJob(graph, snapshot, Arrays.copyOf(graph.listVertexIds(), 1), 70, 0, 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3})
  void reachesEndOfChainForDeltaAroundWeight(long delta) {
    assertDistances(createDirected(0, 1, 2, 1, 2, 2, 2, 3, 2), 0, delta, 0, 2, 4, 6);
  }

  @Test
  void skipsEmptyBuckets() {
    TestGraph graph = createDirected(0, 1, 1, 1, 2, 2_000_000_000);
    assertThat(assertDistances(graph, 0, 1, 0, 1, 2_000_000_001).superstepCount()).isLessThan(15);
  }

  @Test
  void exceeds32Bits() {
    long weight = 2_000_000_000;
    TestGraph shortcut = createDirected(0, 1, weight, 1, 2, weight, 0, 2, 2_100_000_000);
    assertDistances(shortcut, 0, 0, 0, weight, 2_100_000_000);
    assertDistances(createDirected(0, 1, weight, 1, 2, weight), 0, 0, 0, weight, 2 * weight);
  }

  @Test
  void usesLightestParallelEdge() {
    assertDistances(createDirected(0, 1, 2, 0, 1, 1), 0, 0, 0, 1);
  }

  @Test
  void terminatesOnZeroWeightCycles() {
    assertDistances(createDirected(9, 1, 1, 9, 2, 1, 1, 2, 0, 2, 1, 0, 1, 1, 0), 9, 0, 1, 1, 0);
  }

  @Test
  void terminatesAtSourceWithoutOutgoingArcs() {
    assertDistances(createDirected(0, 1, 1), 1, 0, UNREACHABLE, 0);
  }

  @Test
  void marksOtherComponentsUnreachable() {
    assertDistances(createDirected(0, 1, 30000, 2, 3, 1), 0, 0, 0, 30000, UNREACHABLE, UNREACHABLE);
  }

  @Test
  void addsDoublesFromLeftToRight() {
    long[] expected = {0, encode(0.1), encode(0.30000000000000004)};
    assertDistances(createFloat64(0, 1, encode(0.1), 1, 2, encode(0.2)), 0, 0, expected);
  }

  @Test
  void ignoresOverflowOfLosingRelaxation() {
    long huge = OVERFLOW - 1;
    assertDistances(createDirected(0, 1, huge, 1, 2, huge, 0, 2, 7), 0, 0, 0, huge, 7);
    long largest = encode(Double.MAX_VALUE);
    TestGraph graph = createFloat64(0, 1, largest, 1, 2, largest, 0, 2, encode(7));
    assertDistances(graph, 0, 0, 0, largest, encode(7));
  }

  @Test
  void failsAllWorkersWhenFinalDistanceOverflows() {
    long largest = encode(Double.MAX_VALUE);
    for (TestGraph graph :
        List.of(
            createDirected(0, 1, OVERFLOW - 1, 1, 2, 1, 2, 3, 1),
            createFloat64(0, 1, largest, 1, 2, largest, 2, 3, 0))) {
      assertThat(collectErrorCodes(graph, 1L << 30)).containsOnly(ErrorCode.DISTANCE_OVERFLOW);
    }
  }

  @Test
  void failsAllWorkersWhenOneSourceExceedsMemoryBudget() {
    assertThat(collectErrorCodes(createDirected(0, 1, 1), 100))
        .containsOnly(ErrorCode.INSUFFICIENT_CAPACITY);
  }

  @Test
  void passesMoreSourcesThanFitMemoryAtOnce() {
    // The distances of at most 23 sources fit at a time.
    SourceBatchOutput output = runBatchOf100Sources(createChain(2000), NO_HUBS);
    assertThat(output.sources()).hasSize(100);
    assertThat(Json.decode(Json.encode(output), SourceBatchOutput.class)).isEqualTo(output);
  }

  @Test
  void narrowsBatchWhoseColumnsExceedMemoryBudget() {
    // All vertices are hubs, so a column has every distance.
    assertThat(runBatchOf100Sources(createChain(2000), 1).sources()).hasSizeBetween(2, 12);
  }

  @Test
  void halvesSlowBatchAsRequested() {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(createChain(50), 2, NO_HUBS, 0);
    long[] addresses = TestJobs.findAddresses(snapshot, new long[64]);
    SourceBatchOutput previous =
        new SourceBatchOutput(List.of(new SourceTotals(1, 0, BigDecimal.ZERO)), WorkCounters.ZERO);
    int[] expectedWidths = {64, 64, 32, 16};
    for (int halvingCount = 0; halvingCount < expectedWidths.length; halvingCount++) {
      SourceBatchRequest request =
          new SourceBatchRequest(addresses, 0, previous, 500, halvingCount, MemoryBackoff.NONE);
      assertThat(runBatch(snapshot, request, 1L << 30).sources())
          .hasSize(expectedWidths[halvingCount]);
    }
  }

  @ParameterizedTest
  @CsvSource({"5000, 11", "60000, 1"})
  void endsABatchWithinAMinute(long millisPerSource, int expectedWidth) {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(createChain(50), 2, NO_HUBS, 0);
    SourceBatchOutput previous =
        new SourceBatchOutput(List.of(new SourceTotals(1, 0, BigDecimal.ZERO)), WorkCounters.ZERO);
    SourceBatchRequest request =
        new SourceBatchRequest(
            TestJobs.findAddresses(snapshot, new long[64]), 0, previous, millisPerSource);

    assertThat(runBatch(snapshot, request, 1L << 30).sources()).hasSize(expectedWidth);
  }

  @Test
  void halvesFastBatchAfterEachMemoryFailure() {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(createChain(50), 2, NO_HUBS, 0);
    long[] addresses = TestJobs.findAddresses(snapshot, new long[8]);
    int[] expectedWidths = {8, 4, 2, 1, 1};
    for (int halvingCount = 0; halvingCount < expectedWidths.length; halvingCount++) {
      SourceBatchRequest request =
          new SourceBatchRequest(addresses, 0, null, 0, 0, new MemoryBackoff(8, halvingCount));
      assertThat(runBatch(snapshot, request, 1L << 30).sources())
          .hasSize(expectedWidths[halvingCount]);
    }
  }

  private static SourceBatchOutput runBatchOf100Sources(TestGraph graph, int hubDegree) {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 2, hubDegree, 0);
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, new long[100]), 0, null, 0);
    return runBatch(snapshot, request, 200_000);
  }

  private static SourceBatchOutput runBatch(
      TestSnapshot snapshot, SourceBatchRequest request, long memoryBudgetBytes) {
    return TestWorkers.runWorkers(
            3,
            0,
            memoryBudgetBytes,
            new MemoryArtifact(),
            worker -> TestJobs.runPlainBatch(worker, snapshot.assignCells(3), request))
        .getFirst();
  }

  @Test
  void splitsManySourcesIntoBatches() {
    TestGraph graph = createChain(50);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 3, NO_HUBS, 0);
    long[] sourceIds = LongStream.range(0, 1100).map(index -> index % 50).toArray();
    TestJobs.runAndVerifyJob(graph, snapshot, sourceIds, 2, 0, 0);
  }

  @Test
  void crossesLongChainInFewSupersteps() {
    TestGraph graph = createChain(100_000);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 8, NO_HUBS, 0);
    WorkCounters counters = TestJobs.runAndVerifyJob(graph, snapshot, new long[] {0}, 3, 0, 0);
    assertThat(counters.superstepCount()).isLessThan(100);
    assertThat(counters.relaxationCount()).isEqualTo(counters.reachedArcCount()).isEqualTo(200_000);
  }

  /** Checks the distances in one cell, among hubs, and with one cell per vertex on average. */
  private static WorkCounters assertDistances(
      TestGraph graph, long sourceId, long delta, long... expected) {
    assertThat(new SequentialDijkstra(graph).computeDistances(sourceId)).isEqualTo(expected);
    long[] sourceIds = {sourceId};
    TestJobs.runAndVerifyJob(
        graph, TestSnapshots.createSnapshot(graph, 1, NO_HUBS, 0), sourceIds, 1, delta, 0);
    TestJobs.runAndVerifyJob(
        graph, TestSnapshots.createSnapshot(graph, 2, 1, 0), sourceIds, 2, delta, 1);
    TestSnapshot split = TestSnapshots.createSnapshot(graph, expected.length, NO_HUBS, 0);
    return TestJobs.runAndVerifyJob(graph, split, sourceIds, expected.length, delta, 2);
  }

  private static List<ErrorCode> collectErrorCodes(TestGraph graph, long memoryBudgetBytes) {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 2, NO_HUBS, 0);
    SourceBatchRequest request =
        new SourceBatchRequest(TestJobs.findAddresses(snapshot, 0), 0, null, 0);
    return TestWorkers.runWorkers(
        3,
        1,
        memoryBudgetBytes,
        new MemoryArtifact(),
        worker ->
            org.junit.jupiter.api.Assertions.assertThrows(
                    DeltaspanException.class,
                    () -> TestJobs.runPlainBatch(worker, snapshot.assignCells(3), request))
                .getCode());
  }

  private static TestGraph createChain(int edgeCount) {
    return TestGraph.fromTriples(
        false,
        LongStream.range(0, edgeCount).flatMap(id -> LongStream.of(id, id + 1, 1)).toArray());
  }

  private static TestGraph createDirected(long... triples) {
    return TestGraph.fromTriples(true, triples);
  }

  private static TestGraph createFloat64(long... triples) {
    return new TestGraph(createDirected(triples).edges(), true, WeightFormat.FLOAT64);
  }

  private static long encode(double value) {
    return Double.doubleToLongBits(value);
  }
}
