package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static io.deltaspan.engine.deltastepping.TestJobs.findAddresses;
import static io.deltaspan.engine.hierarchy.GridGraphs.createGrid;
import static io.deltaspan.engine.hierarchy.GridGraphs.scaleWeights;
import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.SMALL_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.buildIndex;
import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.IndexedJobs;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexedBatchTest {
  @ParameterizedTest
  @MethodSource("io.deltaspan.engine.TestSnapshots#listSeeds")
  void matchesDijkstraOnRandomGraphs(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    TestGraph original = RandomGraphs.createMixedGraph(seed, seed % 5 == 0 ? 1500 : 200);
    TestGraph graph =
        original.weightFormat().float64() ? scaleWeights(original, 1, random) : original;
    verifyRandomJob(graph, seed, random);
  }

  @ParameterizedTest
  @MethodSource("io.deltaspan.engine.TestSnapshots#listSeeds")
  void matchesExactDijkstraOnRandomGraphs(long seed) {
    TestGraph graph = RandomGraphs.createExactGraph(seed, seed % 5 == 0 ? 600 : 120);
    verifyRandomJob(graph, seed, new SplittableRandom(~seed));
  }

  private static void verifyRandomJob(TestGraph graph, long seed, SplittableRandom random) {
    int hubDegree = new int[] {4, 8, 40, NO_HUBS}[random.nextInt(4)];
    TestSnapshot snapshot =
        TestSnapshots.createSnapshot(
            graph, 1 + random.nextInt(seed % 3 == 0 ? 9 : 24), hubDegree, seed);
    int sourceCount = new int[] {1, 3, 7, 20, 70, 200}[random.nextInt(6)];
    verifyJob(
        graph, snapshot, graph.drawVertexIds(sourceCount, random), 1 + random.nextInt(5), seed);
  }

  /** The scales put distances around the limits of 32-bit lanes, 64-bit lanes and the format. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20, 22, 23, 24, 25, 26, 27, 28, 30, 40, 53, 54, 55, 56, 57, 58, 59})
  void matchesDijkstraAtEveryWeightScale(int exponent) {
    SplittableRandom random = new SplittableRandom(exponent);
    for (boolean directed : new boolean[] {false, true}) {
      TestGraph graph =
          scaleWeights(createGrid(16, directed, random), (1L << exponent) + 1, random);
      TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 8, NO_HUBS, 0);
      verifyJob(graph, snapshot, graph.drawVertexIds(9, random), 2, exponent);
    }
  }

  @Test
  void matchesDijkstraInCellsOfManyBlocks() {
    SplittableRandom random = new SplittableRandom(1);
    TestGraph graph = scaleWeights(createGrid(200, false, random), 300_000, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1, NO_HUBS, 0);
    verifyJob(graph, snapshot, graph.drawVertexIds(4, random), 2, 0);
  }

  /**
   * The worker counts give one searcher per worker, and fewer searchers than workers. The seeds
   * select the stored level.
   */
  @ParameterizedTest
  @CsvSource({"20, true, 1, 3", "20, false, 5, 3", "20, true, 9, 3", "150, false, 0, 2"})
  void matchesDijkstraThroughUpperLevels(
      int workerCount, boolean directed, long orderSeed, int minLevelCount) {
    SplittableRandom random = new SplittableRandom(workerCount);
    TestGraph graph = scaleWeights(createGrid(6, 384, directed, random), 3, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 128, NO_HUBS, 0);
    IndexedJobs jobs =
        verifyJob(graph, snapshot, graph.drawVertexIds(140, random), workerCount, orderSeed);
    assertThat(jobs.countLevels()).isGreaterThanOrEqualTo(minLevelCount);
  }

  /** A large table is read in one piece per cell. */
  @Test
  void sweepsAGroupOnceForSeparateTablesOfItsCells() {
    SplittableRandom random = new SplittableRandom(6);
    TestGraph graph = createGrid(24, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 4, NO_HUBS, 0);
    IndexedJobs jobs = buildIndex(graph, snapshot, 1, LARGE_BUDGET_BYTES);
    MemoryArtifact batch = new MemoryArtifact();
    jobs.runTasks(
        jobs.planBatch(findAddresses(snapshot, graph.drawVertexIds(100, random)), 1), 1, 0, batch);
    IndexedBatchReader reader = new IndexedBatchReader(batch, jobs.index(), snapshot.layout());

    for (int cell = 0; cell < 4; cell++) {
      reader.readDistances(cell, IntStream.range(0, 100).toArray(), new int[] {3, 50});
    }

    // The one group's part is read once for each block of sources.
    assertThat(batch.getPartCount()).isEqualTo(5);
    assertThat(batch.countDecodedReads(4)).isEqualTo(2);
  }

  /** The blob checksums are absent here, so only those of the distances detect the damage. */
  @Test
  void readsNoWrongTableFromDamagedBatch() {
    SplittableRandom random = new SplittableRandom(5);
    TestGraph graph = scaleWeights(createGrid(24, false, random), 5, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 4, NO_HUBS, 0);
    IndexedJobs jobs = buildIndex(graph, snapshot, 1, LARGE_BUDGET_BYTES);
    MemoryArtifact index = jobs.index();
    MemoryArtifact batch = new MemoryArtifact();
    jobs.runTasks(
        jobs.planBatch(findAddresses(snapshot, graph.drawVertexIds(12, random)), 1), 1, 0, batch);
    int[] sources = IntStream.range(0, 12).toArray();
    int[] targets = {3, 50, 90, 110};
    long[][] expected =
        new IndexedBatchReader(batch, index, snapshot.layout()).readDistances(0, sources, targets);
    int detectedCount = 0;
    for (int trial = 0; trial < 2000; trial++) {
      MemoryArtifact damaged = new MemoryArtifact();
      for (int part = 0; part < batch.getPartCount(); part++) {
        damaged.writePart(part, batch.readPart(part).clone());
      }
      byte[] content = damaged.readPart(trial % 2 == 0 ? 0 : snapshot.layout().countCells());
      content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(7));
      try {
        assertThat(
                new IndexedBatchReader(damaged, index, snapshot.layout())
                    .readDistances(0, sources, targets))
            .as("trial %d", trial)
            .isDeepEqualTo(expected);
      } catch (RuntimeException _) {
        detectedCount++;
      }
    }
    assertThat(detectedCount).isGreaterThan(500);
  }

  /** Returns a function that runs the first batch of 500 sources within a memory budget. */
  private static LongFunction<List<SourceTotals>> createBatchRunner() {
    SplittableRandom random = new SplittableRandom(4);
    TestGraph graph = createGrid(30, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 8, NO_HUBS, 0);
    IndexedJobs jobs = buildIndex(graph, snapshot, 1, LARGE_BUDGET_BYTES);
    IndexSummary summary = IndexSummary.load(jobs.index(), snapshot.layout().countCells());
    long[] sources = findAddresses(snapshot, graph.drawVertexIds(500, random));
    return budgetBytes ->
        jobs.runTasks(
                IndexedBatchPlan.create(
                    snapshot.layout(), summary, sources, 1, budgetBytes, MemoryBackoff.NONE),
                1,
                0,
                new MemoryArtifact())
            .sources();
  }

  /** A batch that runs beyond its budget can exhaust the heap. */
  @Test
  void refusesBatchWhoseFirstSourceExceedsMemoryBudget() {
    LongFunction<List<SourceTotals>> runBatch = createBatchRunner();
    assertThat(runBatch.apply(1 << 14)).isNotEmpty();
    assertThat(catchThrowable(() -> runBatch.apply(1000)))
        .as("the refusal")
        .isNotNull()
        .hasMessageContaining("memory budget");
  }

  /** A batch holds the upward searches of all its sources, which become its part. */
  @Test
  void narrowsBatchWhoseUpwardSearchesExceedMemoryBudget() {
    SplittableRandom random = new SplittableRandom(4);
    TestGraph graph = createGrid(100, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1, NO_HUBS, 0);
    IndexedJobs jobs = buildIndex(graph, snapshot, 1, LARGE_BUDGET_BYTES);
    IndexSummary summary = IndexSummary.load(jobs.index(), 1);
    long[] sources = findAddresses(snapshot, graph.drawVertexIds(1024, random));
    int budgetBytes = 1 << 17;
    MemoryArtifact batch = new MemoryArtifact();
    jobs.runTasks(
        IndexedBatchPlan.create(
            snapshot.layout(), summary, sources, 1, budgetBytes, MemoryBackoff.NONE),
        1,
        0,
        batch);
    assertThat(batch.readPart(0).length).as("bytes of the batch").isLessThan(budgetBytes);
  }

  /** The caches of a small node may drop a cell between any two uses. */
  @Test
  void loadsACellOnceForAllOfItsSourcesInLittleMemory() {
    SplittableRandom random = new SplittableRandom(4);
    TestGraph graph = createGrid(100, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 4, NO_HUBS, 0);
    IndexedJobs jobs = buildIndex(graph, snapshot, 1, LARGE_BUDGET_BYTES);
    IndexSummary summary = IndexSummary.load(jobs.index(), 4);
    long[] sources = findAddresses(snapshot, graph.drawVertexIds(20, random));
    IndexedBatchPlan plan =
        IndexedBatchPlan.create(
            snapshot.layout(), summary, sources, 1, 1 << 21, MemoryBackoff.NONE);
    assertThat(plan.sourceAddresses()).hasSize(20);
    LongSupplier loadCount =
        () -> IntStream.range(0, 4).mapToLong(jobs.index()::countDecodedReads).sum();
    long startCount = loadCount.getAsLong();
    List<SourceTotals> totals = jobs.runTasks(plan, 1, 0, new MemoryArtifact()).sources();
    // For the searches, the sweep, and a duplicate of its task.
    assertThat(loadCount.getAsLong() - startCount).isLessThanOrEqualTo(3 * 4);
    assertThat(totals)
        .isEqualTo(
            jobs.runTasks(jobs.planBatch(plan.sourceAddresses(), 1), 1, 0, new MemoryArtifact())
                .sources());
  }

  @Test
  void halvesBatchAfterEachMemoryFailure() {
    SplittableRandom random = new SplittableRandom(4);
    TestGraph graph = createGrid(10, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 2, NO_HUBS, 0);
    IndexSummary summary =
        IndexSummary.load(buildIndex(graph, snapshot, 1, LARGE_BUDGET_BYTES).index(), 2);
    long[] sources = findAddresses(snapshot, graph.drawVertexIds(20, random));
    assertThat(IntStream.range(0, 6).mapToObj(halvingCount -> new MemoryBackoff(20, halvingCount)))
        .map(
            backoff ->
                IndexedBatchPlan.create(snapshot.layout(), summary, sources, 1, 1 << 30, backoff)
                    .sourceAddresses()
                    .length)
        .containsExactly(20, 8, 4, 2, 1, 1);
  }

  @Test
  void narrowsBatchToMemoryBudget() {
    LongFunction<List<SourceTotals>> runBatch = createBatchRunner();
    List<SourceTotals> narrowBatch = runBatch.apply(1 << 14);
    assertThat(narrowBatch).hasSizeBetween(1, 499);
    assertThat(runBatch.apply(1 << 30))
        .hasSize(500)
        .startsWith(narrowBatch.toArray(SourceTotals[]::new));
  }

  @Test
  void ignoresOverflowOfLosingPath() {
    long heavy = OVERFLOW - 1;
    TestGraph graph = TestGraph.fromTriples(false, 0, 1, heavy, 1, 2, heavy, 0, 2, 0);
    verifyJob(
        graph, TestSnapshots.createSnapshot(graph, 1, NO_HUBS, 0), new long[] {0, 1, 2}, 1, 0);
  }

  @Test
  void searchesGraphWithoutInteriorThatIsNotWorthAnIndex() {
    SplittableRandom random = new SplittableRandom(2);
    TestGraph graph = createGrid(12, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 30, NO_HUBS, 1);
    assertThat(CellPreparer.isWorthBuilding(snapshot.layout())).isFalse();
    verifyJob(graph, snapshot, graph.drawVertexIds(3, random), 40, 3);
  }

  @Test
  void rejectsIndexOfOtherWeights() {
    SplittableRandom random = new SplittableRandom(3);
    TestGraph graph = createGrid(8, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1, NO_HUBS, 0);
    TestGraph otherGraph = scaleWeights(graph, 5, random);
    TestSnapshot other = TestSnapshots.createSnapshot(otherGraph, 1, NO_HUBS, 0);
    IndexedJobs jobs = buildIndex(graph, snapshot, 1, LARGE_BUDGET_BYTES);
    MemoryArtifact otherIndex = buildIndex(otherGraph, other, 1, LARGE_BUDGET_BYTES).index();
    MemoryArtifact batch = new MemoryArtifact();
    jobs.runTasks(jobs.planBatch(new long[] {0, 1, 2}, 1), 1, 0, batch);
    IndexedBatchReader reader = new IndexedBatchReader(batch, otherIndex, snapshot.layout());
    assertThatThrownBy(() -> reader.readDistances(0, 0)).hasMessageContaining("checksum");
    assertThatThrownBy(() -> reader.readDistances(0, new int[] {0, 1, 2}, new int[] {0}))
        .hasMessageContaining("checksum");
  }

  /**
   * Builds the index and checks one batch; {@code orderSeed} also selects budget and top search.
   */
  private static IndexedJobs verifyJob(
      TestGraph graph, TestSnapshot snapshot, long[] sourceIds, int workerCount, long orderSeed) {
    long budgetBytes = orderSeed % 2 == 0 ? LARGE_BUDGET_BYTES : SMALL_BUDGET_BYTES;
    IndexedJobs jobs = buildIndex(graph, snapshot, Math.max(2, workerCount - 1), budgetBytes);
    jobs.verifyBatch(sourceIds, workerCount, orderSeed, orderSeed % 4 >= 2);
    return jobs;
  }
}
