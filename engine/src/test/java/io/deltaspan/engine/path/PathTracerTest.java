package io.deltaspan.engine.path;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.SpillStore;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.ExpectedFailure;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SequentialPaths;
import io.deltaspan.testing.SequentialPaths.Step;
import io.deltaspan.testing.TestGraph;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PathTracerTest {

  private final Set<Integer> decodedCells = new TreeSet<>();

  /** Serves the oracle's distances. */
  private LocalCells createCells(
      TestGraph graph, int cellCount, int hubDegree, long seed, long sourceId) {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, cellCount, hubDegree, seed);
    DistanceLayout arithmetic = graph.weightFormat().toDistanceLayout();
    int[] vertexCounts = snapshot.layout().cellVertexCounts();
    long[][] words =
        Arrays.stream(vertexCounts).mapToObj(arithmetic::createDistances).toArray(long[][]::new);
    SequentialDijkstra oracle = new SequentialDijkstra(graph);
    long[] expected = oracle.computeWords(sourceId);
    for (int vertex = 0; vertex < oracle.getVertexIds().length; vertex++) {
      long address = snapshot.addresses().get(oracle.getVertexIds()[vertex]);
      arithmetic.copyDistance(
          expected,
          vertex,
          words[VertexAddress.getCellIndex(address)],
          VertexAddress.getLocalIndex(address));
    }
    SourceDistances distances =
        (cell, localIndex) -> {
          decodedCells.add(cell);
          return arithmetic.getDistance(words[cell], localIndex);
        };
    return new LocalCells(
        snapshot,
        sourceId,
        () -> distances,
        cell ->
            SourceBatchPart.findMinimum(
                arithmetic.roundDistances(words[cell], vertexCounts[cell]), vertexCounts[cell]));
  }

  /** Checks the edge ids on one cell, on several, and with every vertex as a hub. */
  private void assertEdgeIds(TestGraph graph, long source, long target, Long... expected) {
    for (int cellCount : new int[] {1, 4}) {
      for (int hubDegree : new int[] {1, 3, NO_HUBS}) {
        assertThat(createCells(graph, cellCount, hubDegree, 1, source).traceSteps(target, 100))
            .extracting(Step::edgeId)
            .containsExactly(expected);
      }
    }
  }

  @Test
  void matchesOracleForAnyCellsAndHubs() {
    for (int seed = 0; seed < 400; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      TestGraph graph = RandomGraphs.createMixedGraph(seed, 300);
      // Half of the graphs get regions of zero weight; in float64, of weights that sums absorb.
      long[] weights = graph.edges().weights();
      boolean changesWeights = seed % 4 < 2 && graph.weightFormat().exactSums() == null;
      for (int edge = 0; changesWeights && edge < weights.length; edge++) {
        long negligible = graph.weightFormat().float64() ? Double.doubleToLongBits(1e-30) : 0;
        weights[edge] = random.nextInt(3) == 0 ? weights[edge] : negligible;
      }

      long[] vertexIds = graph.listVertexIds();
      long sourceId = vertexIds[random.nextInt(vertexIds.length)];
      SequentialPaths oracle = new SequentialPaths(graph, sourceId);
      int hubDegree = new int[] {2, 6, 12, NO_HUBS}[random.nextInt(4)];
      LocalCells cells = createCells(graph, 1 + random.nextInt(12), hubDegree, seed, sourceId);
      cells.cellsPerNode = 1 + seed % 3;
      for (int index : random.ints(12, 0, vertexIds.length).toArray()) {
        // The smaller limit holds any route, but few candidates of a hub in each cell.
        long maxArcCount =
            index % 2 == 0 ? Long.MAX_VALUE : oracle.listSteps(vertexIds[index]).size() + 2;
        assertThat(cells.traceSteps(vertexIds[index], maxArcCount))
            .as("seed %d, vertex %d", seed, vertexIds[index])
            .isEqualTo(oracle.listSteps(vertexIds[index]));
      }
    }
  }

  @Test
  void choosesExactlyShorterRouteAmongEqualRoundedLengths() {
    long one = Double.doubleToLongBits(1);
    long tiny = Double.doubleToLongBits(1e-17);
    EdgeBatch edges = TestGraph.fromTriples(true, 0, 1, tiny, 1, 2, one, 0, 2, one).edges();
    TestGraph graph = new TestGraph(edges, true, WeightFormat.FLOAT64);
    assertEdgeIds(graph, 0, 2, 0L, 1L);
    assertEdgeIds(graph.withExactSums(), 0, 2, 2L);
  }

  @Test
  void choosesCheapestParallelEdge() {
    assertEdgeIds(TestGraph.fromTriples(true, 0, 1, 2, 0, 1, 1), 0, 1, 1L);
  }

  @Test
  void breaksTiesByLowestEdgeId() {
    assertEdgeIds(TestGraph.fromTriples(true, 0, 1, 1, 0, 2, 1, 1, 3, 1, 2, 3, 1), 0, 3, 0L, 2L);
  }

  @Test
  void leavesZeroWeightCycleWhoseEdgesHaveTheLowestIds() {
    TestGraph graph = TestGraph.fromTriples(true, 1, 1, 0, 1, 2, 0, 2, 1, 0, 9, 1, 1, 9, 2, 1);
    assertEdgeIds(graph, 9, 1, 3L);
    assertEdgeIds(graph, 9, 2, 4L);
    assertEdgeIds(graph, 1, 9);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void makesTwoCallsPerCellOnLongChain(long weight) {
    LocalCells cells = createCells(createChain(20_000, weight), 10, NO_HUBS, 0, 0);
    assertThat(cells.traceSteps(9_000, Long.MAX_VALUE)).hasSize(9_000);
    // With zero weights the search also goes away from the source.
    assertThat(cells.callCount).isLessThanOrEqualTo(weight == 0 ? 30 : 14);
    assertThat(decodedCells).hasSizeLessThanOrEqualTo(weight == 0 ? 10 : 5);
  }

  @Test
  void makesOneCallPerNodeOnLongChain() {
    LocalCells cells = createCells(createChain(20_000, 1), 20, NO_HUBS, 0, 0);
    cells.cellsPerNode = 5;

    assertThat(cells.traceSteps(19_999, Long.MAX_VALUE)).hasSize(19_999);
    assertThat(cells.callCount).isEqualTo(4);
  }

  @Test
  void decodesOnlyCellsThatCanPrecedeHub() {
    // Hub 5000 is next to every tenth vertex of a chain, and its nearest neighbor is the source.
    LongStream spokes =
        LongStream.range(0, 100).flatMap(index -> LongStream.of(10 * index, 5000, 5000));
    LongStream chain =
        LongStream.range(0, 999).flatMap(vertex -> LongStream.of(vertex, vertex + 1, 1));
    TestGraph graph = TestGraph.fromTriples(false, LongStream.concat(spokes, chain).toArray());
    LocalCells cells = createCells(graph, 10, 50, 0, 0);
    assertThat(cells.traceSteps(5000, Long.MAX_VALUE)).extracting(Step::edgeId).containsExactly(0L);
    assertThat(decodedCells).containsExactly(0);
  }

  @Test
  void refusesRouteOrRegionBeyondMemoryLimit() {
    assertThatThrownBy(() -> createCells(createChain(500, 1), 3, NO_HUBS, 0, 0).traceSteps(499, 99))
        .hasMessageContaining("more than 99 edges");
    assertThatThrownBy(() -> createCells(createChain(500, 0), 3, NO_HUBS, 0, 0).traceSteps(499, 9))
        .hasMessageContaining("more than 9 edges");
    assertThatThrownBy(
            () -> createCells(createZeroWeightGrid(100), 3, NO_HUBS, 0, 0).traceSteps(9999, 9))
        .hasMessageContaining("more than 7200 vertices");
  }

  @Test
  void findsShortRouteInZeroWeightRegionBeyondMemoryLimit() {
    TestGraph graph = createZeroWeightGrid(200);
    LocalCells cells = createCells(graph, 40, NO_HUBS, 0, 0);
    assertThat(cells.traceSteps(39_999, 500))
        .isEqualTo(new SequentialPaths(graph, 0).listSteps(39_999));
    assertThat(cells.spilledBytes).isPositive();
  }

  /** The store has no file and no further heap, like one that has a quarter of the budget. */
  @Test
  @ExpectedFailure("route without a spill file")
  void findsRouteInZeroWeightRegionBeyondMemoryLimitOnFullDisk(@TempDir Path directory) {
    LocalCells cells = createCells(createZeroWeightGrid(200), 40, NO_HUBS, 0, 0);
    var addresses = cells.snapshot.addresses();
    try (SpillStore store = new SpillStore(directory.resolve("missing"))) {
      PathTracer tracer =
          new PathTracer(cells.snapshot.layout(), cells, addresses.get(0L), 500, store);
      assertThatCode(
              () -> assertThat(tracer.traceRoute(addresses.get(39_999L)).arcs()).hasSize(398))
          .as("route without a spill file")
          .doesNotThrowAnyException();
    }
  }

  /** The spokes spread the queue over all cells, and the region has many times the arc limit. */
  @ParameterizedTest
  @ValueSource(longs = {300, 3000, 30_000})
  void fetchesEachArcOfZeroWeightRegionFewTimes(long maxArcCount) {
    int side = 120;
    SplittableRandom random = new SplittableRandom(1);
    LongStream spokes =
        LongStream.range(0, 3000)
            .flatMap(spoke -> LongStream.of(spoke % 40 * 360 + 7, random.nextInt(side * side), 0));
    // No vertex of the region is near the source.
    LongStream approach =
        LongStream.range(0, 30)
            .flatMap(step -> LongStream.of(20_000 + step, step == 29 ? 0 : 20_001 + step, 0));
    TestGraph graph =
        TestGraph.fromTriples(
            false,
            LongStream.concat(listZeroWeightGridTriples(side), LongStream.concat(spokes, approach))
                .toArray());
    LocalCells cells = createCells(graph, 12, 40, 0, 20_000);
    assertThat(cells.traceSteps(9000, maxArcCount))
        .isEqualTo(new SequentialPaths(graph, 20_000).listSteps(9000));
    assertThat(cells.arcCount).isLessThan(4 * 2 * graph.edges().getEdgeCount());
  }

  @Test
  void crossesZeroWeightRegionWithManyTimesTheArcLimit() {
    // The search visits all 39,600 arcs of a grid.
    int side = 100;
    TestGraph graph = createZeroWeightGrid(side);
    assertThat(createCells(graph, 40, NO_HUBS, 0, 0).traceSteps(side * side - 1, 1000))
        .isEqualTo(new SequentialPaths(graph, 0).listSteps(side * side - 1));
  }

  private static TestGraph createZeroWeightGrid(int side) {
    return TestGraph.fromTriples(false, listZeroWeightGridTriples(side).toArray());
  }

  private static LongStream listZeroWeightGridTriples(int side) {
    LongStream.Builder triples = LongStream.builder();
    for (int vertex = 0; vertex < side * side; vertex++) {
      if (vertex % side + 1 < side) {
        triples.add(vertex).add(vertex + 1).add(0);
      }
      if (vertex + side < side * side) {
        triples.add(vertex).add(vertex + side).add(0);
      }
    }
    return triples.build();
  }

  @Test
  void sharesArcsBetweenRoutesOfOneSource() {
    LocalCells cells = createCells(createChain(1000, 1), 10, NO_HUBS, 0, 0);
    var addresses = cells.snapshot.addresses();
    try (SpillStore store = SpillStore.openTemporary()) {
      PathTracer tracer =
          new PathTracer(cells.snapshot.layout(), cells, addresses.get(0L), 10_000, store);
      assertThat(tracer.traceRoute(addresses.get(999L)).arcs()).hasSize(999);
      int arcCount = cells.arcCount;
      assertThat(tracer.traceRoute(addresses.get(777L)).arcs()).hasSize(777);
      assertThat(cells.arcCount).isEqualTo(arcCount);
    }
  }

  @Test
  void retainsOnlyTightArcsInZeroWeightRegionOfHubs() {
    // Hubs 0 to 99 form a clique, in which only the edges of hub 0 have zero weight.
    LongStream clique =
        LongStream.range(0, 100)
            .flatMap(
                tail ->
                    LongStream.range(tail + 1, 100)
                        .flatMap(head -> LongStream.of(tail, head, tail == 0 ? 0 : 1)));
    TestGraph graph =
        TestGraph.fromTriples(
            false, LongStream.concat(clique, LongStream.of(100, 99, 7)).toArray());
    assertThat(createCells(graph, 10, 50, 0, 100).traceSteps(0, 2500))
        .extracting(Step::edgeId)
        .containsExactly(4950L, 98L);
  }

  @Test
  void boundsCallsAndCandidatesInZeroWeightRegionOfManyHubs() {
    // The search visits all 2,000 leaves of a zero-weight star, which have ten other edges each.
    SplittableRandom random = new SplittableRandom(1);
    LongStream.Builder triples = LongStream.builder();
    for (int leaf = 1; leaf <= 2000; leaf++) {
      triples.add(0).add(leaf).add(0);
      for (long other : random.longs(5, 1, 2001).toArray()) {
        triples.add(leaf).add(other).add(random.nextLong(1, 100));
      }
    }
    TestGraph graph =
        TestGraph.fromTriples(false, triples.add(5000).add(2000).add(100).build().toArray());
    LocalCells cells = createCells(graph, 4, 3, 0, 5000);
    assertThat(cells.traceSteps(0, Long.MAX_VALUE))
        .isEqualTo(new SequentialPaths(graph, 5000).listSteps(0));
    // Fixed batches without the bound on hub distances take 1,000 calls and 24,000 arcs.
    assertThat(cells.callCount).isLessThan(100);
    assertThat(cells.arcCount).isLessThan(4100);
  }

  @Test
  void retriesGrownBatchThatExceedsArcLimit() {
    // The first 240 leaves of a zero-weight star are cheap; each of the others has 30 candidates.
    LongStream.Builder triples = LongStream.builder();
    for (int leaf = 1; leaf <= 500; leaf++) {
      triples.add(leaf).add(0).add(0);
      for (int copy = 0; copy < (leaf > 240 ? 30 : 0); copy++) {
        triples.add(1000 + copy).add(leaf).add(0);
      }
    }
    TestGraph graph =
        TestGraph.fromTriples(true, triples.add(5000).add(500).add(9).build().toArray());
    assertThat(createCells(graph, 40, 1, 0, 5000).traceSteps(0, 2000))
        .isEqualTo(new SequentialPaths(graph, 5000).listSteps(0));
  }

  /** The source is a leaf of the star, or is joined to one by a positive weight. */
  @ParameterizedTest
  @CsvSource({"50, 20000", "50, 30000", "2147483647, 20000", "2147483647, 30000"})
  void readsZeroWeightStarInBoundedPages(int hubDegree, long source) {
    LongStream spokes =
        LongStream.rangeClosed(1, 20_000)
            .flatMap(leaf -> LongStream.of(0, leaf * 7919 % 20_000 + 1, 0));
    LongStream entries = LongStream.of(30_000, 17, 5, 30_000, 9000, 5, 30_000, 15_000, 5);
    TestGraph graph = TestGraph.fromTriples(false, LongStream.concat(spokes, entries).toArray());
    LocalCells cells = createCells(graph, 5, hubDegree, 0, source);
    assertThat(cells.traceSteps(77, 2000))
        .isEqualTo(new SequentialPaths(graph, source).listSteps(77));
    assertThat(cells.maxRoundArcCount).isLessThanOrEqualTo(1000);
  }

  private static TestGraph createChain(int vertexCount, long weight) {
    return TestGraph.fromTriples(
        false,
        LongStream.range(1, vertexCount)
            .flatMap(vertex -> LongStream.of(vertex - 1, vertex, weight))
            .toArray());
  }
}
