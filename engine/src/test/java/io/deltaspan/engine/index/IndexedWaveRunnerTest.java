package io.deltaspan.engine.index;

import static io.deltaspan.engine.sssp.TestJobs.findAddresses;
import static io.deltaspan.graph.WeightFormat.OVERFLOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.MemoryArtifact;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.TestWorkers;
import io.deltaspan.engine.sssp.SourceTotals;
import io.deltaspan.engine.sssp.TestJobs;
import io.deltaspan.engine.sssp.WaveOutput;
import io.deltaspan.engine.sssp.WavePart;
import io.deltaspan.engine.sssp.WaveRequest;
import io.deltaspan.graph.EdgeBatch;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class IndexedWaveRunnerTest {
  private static final int NO_HUBS = Integer.MAX_VALUE;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("deltaspan.seedCount", 150));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstraOnRandomGraphs(long seed) {
    SplittableRandom random = new SplittableRandom(~seed);
    TestGraph original = RandomGraphs.createGraph(seed, seed % 5 == 0 ? 1500 : 200);
    TestGraph graph =
        original.weightFormat().float64() ? scaleWeights(original, 1, random) : original;
    int hubDegree = new int[] {4, 8, 40, NO_HUBS}[random.nextInt(4)];
    TestSnapshot snapshot =
        TestSnapshots.createSnapshot(
            graph, 1 + random.nextInt(seed % 3 == 0 ? 9 : 24), hubDegree, seed);
    int sourceCount = new int[] {1, 3, 7, 20, 70}[random.nextInt(5)];
    verifyJob(
        graph, snapshot, drawSources(graph, sourceCount, random), 1 + random.nextInt(5), seed);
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
      verifyJob(graph, snapshot, drawSources(graph, 9, random), 2, exponent);
    }
  }

  @Test
  void matchesDijkstraInCellsOfManyBlocks() {
    SplittableRandom random = new SplittableRandom(1);
    TestGraph graph = scaleWeights(createGrid(200, false, random), 300_000, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1, NO_HUBS, 0);
    assertThat(verifyJob(graph, snapshot, drawSources(graph, 4, random), 2, 0).useful()).isTrue();
  }

  /** The worker counts give one searcher per worker, and fewer searchers than workers. */
  @ParameterizedTest
  @CsvSource({"20, true, 1, 3", "150, false, 0, 2"})
  void matchesDijkstraThroughUpperLevels(
      int workerCount, boolean directed, long orderSeed, int minLevelCount) {
    SplittableRandom random = new SplittableRandom(workerCount);
    TestGraph graph = scaleWeights(createGrid(6, 384, directed, random), 3, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 128, NO_HUBS, 0);
    MemoryArtifact index = new MemoryArtifact();
    buildIndex(snapshot.assignCells(workerCount), workerCount, chooseBudget(orderSeed), index);

    assertThat(IndexSummary.load(index, 128).levels).hasSizeGreaterThanOrEqualTo(minLevelCount);
    verifyJob(graph, snapshot, drawSources(graph, 140, random), workerCount, orderSeed);
  }

  /** The blob checksums are absent here, so only those of the distances detect the damage. */
  @Test
  void readsNoWrongTableFromDamagedWave() {
    SplittableRandom random = new SplittableRandom(5);
    TestGraph graph = scaleWeights(createGrid(24, false, random), 5, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 4, NO_HUBS, 0);
    AssignedSnapshot assigned = snapshot.assignCells(1);
    MemoryArtifact index = new MemoryArtifact();
    buildIndex(assigned, 1, index);
    WaveRequest request =
        new WaveRequest(findAddresses(snapshot, drawSources(graph, 12, random)), 0, null, 0);
    MemoryArtifact wave = new MemoryArtifact();
    TestWorkers.runWorkers(
        1, 0, wave, worker -> IndexedWaveRunner.runWave(worker, assigned, index, request));
    int[] sources = IntStream.range(0, 12).toArray();
    int[] targets = {3, 50, 90, 110};
    long[][] expected = new IndexedWaveReader(wave, index).readDistances(0, sources, targets);
    int detectedCount = 0;
    for (int trial = 0; trial < 2000; trial++) {
      MemoryArtifact damaged = new MemoryArtifact();
      for (int part = 0; part < wave.getPartCount(); part++) {
        damaged.writePart(part, wave.readPart(part).clone());
      }
      byte[] content = damaged.readPart(trial % 2 == 0 ? 0 : snapshot.layout().countCells());
      content[random.nextInt(content.length)] ^= (byte) (1 << random.nextInt(7));
      try {
        assertThat(new IndexedWaveReader(damaged, index).readDistances(0, sources, targets))
            .as("trial %d", trial)
            .isDeepEqualTo(expected);
      } catch (RuntimeException _) {
        detectedCount++;
      }
    }
    assertThat(detectedCount).isGreaterThan(500);
  }

  /** A small budget makes groups small, and therefore levels many. */
  private static long chooseBudget(long orderSeed) {
    return orderSeed % 2 == 0 ? 1L << 31 : 100_000;
  }

  @Test
  void narrowsWaveToMemoryBudget() {
    SplittableRandom random = new SplittableRandom(4);
    TestGraph graph = createGrid(30, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 8, NO_HUBS, 0);
    AssignedSnapshot assigned = snapshot.assignCells(1);
    MemoryArtifact index = new MemoryArtifact();
    buildIndex(assigned, 1, index);
    WaveRequest request =
        new WaveRequest(findAddresses(snapshot, drawSources(graph, 500, random)), 0, null, 0);
    LongFunction<List<SourceTotals>> runWave =
        budgetBytes ->
            TestWorkers.runWorkers(
                    1,
                    0,
                    budgetBytes,
                    new MemoryArtifact(),
                    worker -> IndexedWaveRunner.runWave(worker, assigned, index, request))
                .getFirst()
                .sources();
    List<SourceTotals> narrowWave = runWave.apply(1 << 20);
    assertThat(narrowWave).hasSizeBetween(1, 499);
    assertThat(runWave.apply(1 << 30))
        .hasSize(500)
        .startsWith(narrowWave.toArray(SourceTotals[]::new));
    assertThatThrownBy(() -> runWave.apply(1000)).hasMessageContaining("memory budget");
  }

  @Test
  void ignoresOverflowOfLosingPath() {
    long heavy = OVERFLOW - 1;
    TestGraph graph = TestGraph.fromTriples(false, 0, 1, heavy, 1, 2, heavy, 0, 2, 0);
    verifyJob(
        graph, TestSnapshots.createSnapshot(graph, 1, NO_HUBS, 0), new long[] {0, 1, 2}, 1, 0);
  }

  @Test
  void reportsGraphWithoutInteriorAsNotUseful() {
    SplittableRandom random = new SplittableRandom(2);
    TestGraph graph = createGrid(12, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 30, NO_HUBS, 1);
    assertThat(IndexBuilder.isWorthBuilding(snapshot.layout())).isFalse();
    assertThat(verifyJob(graph, snapshot, drawSources(graph, 3, random), 40, 3).useful()).isFalse();
  }

  @Test
  void rejectsIndexOfOtherWeights() {
    SplittableRandom random = new SplittableRandom(3);
    TestGraph graph = createGrid(8, false, random);
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 1, NO_HUBS, 0);
    TestSnapshot other =
        TestSnapshots.createSnapshot(scaleWeights(graph, 5, random), 1, NO_HUBS, 0);
    MemoryArtifact index = new MemoryArtifact();
    MemoryArtifact otherIndex = new MemoryArtifact();
    MemoryArtifact wave = new MemoryArtifact();
    buildIndex(snapshot.assignCells(1), 1, index);
    buildIndex(other.assignCells(1), 1, otherIndex);
    WaveRequest request = new WaveRequest(new long[] {0, 1, 2}, 0, null, 0);
    TestWorkers.runWorkers(
        1,
        0,
        wave,
        worker -> IndexedWaveRunner.runWave(worker, snapshot.assignCells(1), index, request));
    IndexedWaveReader reader = new IndexedWaveReader(wave, otherIndex);
    assertThatThrownBy(() -> reader.readDistances(0, 0)).hasMessageContaining("checksum");
    assertThatThrownBy(() -> reader.readDistances(0, new int[] {0, 1, 2}, new int[] {0}))
        .hasMessageContaining("checksum");
  }

  /** A square grid of unit weights; if directed, each edge has a random direction or both. */
  private static TestGraph createGrid(int side, boolean directed, SplittableRandom random) {
    return createGrid(side, side, directed, random);
  }

  private static TestGraph createGrid(
      int side, int rowCount, boolean directed, SplittableRandom random) {
    LongArrayList triples = new LongArrayList();
    for (int vertex = 0; vertex < side * rowCount; vertex++) {
      for (int step : new int[] {1, side}) {
        if (step == 1 ? (vertex + 1) % side != 0 : vertex + side < side * rowCount) {
          int directions = directed ? 1 + random.nextInt(3) : 1;
          if ((directions & 1) != 0) {
            triples.addAll(LongArrayList.of(vertex, vertex + step, 1));
          }
          if ((directions & 2) != 0) {
            triples.addAll(LongArrayList.of(vertex + step, vertex, 1));
          }
        }
      }
    }
    return TestGraph.fromTriples(directed, triples.toLongArray());
  }

  /** Returns the graph with integer weights of 0 to 7 times {@code unit}. */
  private static TestGraph scaleWeights(TestGraph graph, long unit, SplittableRandom random) {
    EdgeBatch edges = graph.edges();
    long[] triples = new long[3 * edges.weights().length];
    for (int edge = 0; edge < edges.weights().length; edge++) {
      triples[3 * edge] = edges.sources()[edge];
      triples[3 * edge + 1] = edges.targets()[edge];
      triples[3 * edge + 2] = unit * random.nextInt(8);
    }
    return TestGraph.fromTriples(graph.directed(), triples);
  }

  private static long[] drawSources(TestGraph graph, int count, SplittableRandom random) {
    long[] vertexIds = graph.listVertexIds();
    return random.ints(count, 0, vertexIds.length).mapToLong(index -> vertexIds[index]).toArray();
  }

  private static void buildIndex(AssignedSnapshot snapshot, int workerCount, MemoryArtifact index) {
    buildIndex(snapshot, workerCount, 1L << 31, index);
  }

  private static IndexOutput buildIndex(
      AssignedSnapshot snapshot, int workerCount, long budgetBytes, MemoryArtifact index) {
    List<IndexOutput> outputs =
        TestWorkers.runWorkers(
            workerCount,
            0,
            budgetBytes,
            index,
            worker -> IndexBuilder.buildIndex(worker, snapshot, index));
    assertThat(outputs).containsOnly(outputs.getFirst());
    return outputs.getFirst();
  }

  /** Builds the index, runs one wave, and compares everything with sequential Dijkstra. */
  private static IndexOutput verifyJob(
      TestGraph graph, TestSnapshot snapshot, long[] sourceIds, int workerCount, long orderSeed) {
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    long[][] expected =
        Arrays.stream(sourceIds).mapToObj(oracle::computeDistances).toArray(long[][]::new);
    MemoryArtifact index = new MemoryArtifact();
    int builderCount = Math.max(2, workerCount - 1);
    IndexOutput indexOutput =
        buildIndex(
            snapshot.assignCells(builderCount), builderCount, chooseBudget(orderSeed), index);
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    WaveRequest request = new WaveRequest(findAddresses(snapshot, sourceIds), 0, null, 0);
    MemoryArtifact wave = new MemoryArtifact();
    long maxReplicatedBytes = orderSeed % 4 < 2 ? Long.MAX_VALUE : -1;
    Supplier<List<WaveOutput>> job =
        () ->
            TestWorkers.runWorkers(
                workerCount,
                orderSeed,
                wave,
                worker ->
                    IndexedWaveRunner.runWave(
                        worker, assigned, index, request, maxReplicatedBytes));
    if (Arrays.stream(expected)
        .flatMapToLong(Arrays::stream)
        .anyMatch(distance -> distance == OVERFLOW)) {
      assertThatThrownBy(job::get)
          .isInstanceOfSatisfying(
              DeltaspanException.class,
              error -> assertThat(error.getCode()).isEqualTo(ErrorCode.DISTANCE_OVERFLOW));
      return indexOutput;
    }
    List<SourceTotals> totals = job.get().getFirst().sources();
    assertThat(totals).hasSize(sourceIds.length);
    for (int source = 0; source < sourceIds.length; source++) {
      TestJobs.verifyTotals(graph.weightFormat(), totals.get(source), expected[source]);
    }
    long[] addresses = findAddresses(snapshot, oracle.getVertexIds());
    for (int cellIndex = 0; cellIndex < snapshot.layout().countCells(); cellIndex++) {
      verifyCell(
          new IndexedWaveReader(wave, index),
          WavePart.readMinima(wave, cellIndex, expected.length),
          cellIndex,
          addresses,
          expected);
    }
    return indexOutput;
  }

  /** Checks the scalar read of each source, and the SIMD read of all sources in reverse order. */
  private static void verifyCell(
      IndexedWaveReader reader, long[] minima, int cellIndex, long[] addresses, long[][] expected) {
    int[] vertices =
        IntStream.range(0, addresses.length)
            .filter(vertex -> VertexAddress.getCellIndex(addresses[vertex]) == cellIndex)
            .toArray();
    int[] localIndexes =
        Arrays.stream(vertices)
            .map(vertex -> VertexAddress.getLocalIndex(addresses[vertex]))
            .toArray();
    int[] sources =
        IntStream.range(0, expected.length).map(index -> expected.length - 1 - index).toArray();
    long[][] matrix = reader.readDistances(cellIndex, sources, localIndexes);
    // A twentieth of the vertices gets a restricted sweep.
    int[] sample = IntStream.range(0, vertices.length / 20).map(index -> 20 * index).toArray();
    long[][] sampleMatrix =
        reader.readDistances(
            cellIndex, sources, Arrays.stream(sample).map(index -> localIndexes[index]).toArray());
    for (int row = 0; row < sources.length; row++) {
      long[] allDistances = expected[sources[row]];
      long[] cellDistances =
          Arrays.stream(vertices).mapToLong(vertex -> allDistances[vertex]).toArray();
      long[] column = reader.readDistances(cellIndex, sources[row]);
      assertThat(column).hasSameSizeAs(localIndexes);
      assertThat(Arrays.stream(localIndexes).mapToLong(localIndex -> column[localIndex]).toArray())
          .isEqualTo(cellDistances);
      assertThat(matrix[row]).isEqualTo(cellDistances);
      assertThat(sampleMatrix[row])
          .isEqualTo(Arrays.stream(sample).mapToLong(index -> cellDistances[index]).toArray());
      assertThat(minima[sources[row]])
          .isEqualTo(Arrays.stream(cellDistances).min().orElse(WeightFormat.UNREACHABLE));
    }
  }
}
