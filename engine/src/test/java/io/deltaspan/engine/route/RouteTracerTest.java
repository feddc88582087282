package io.deltaspan.engine.route;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.route.RouteOptions.Detail;
import io.deltaspan.engine.strategy.DistanceBlock;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.CellAttributes;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.SequentialPaths;
import io.deltaspan.testing.SequentialPaths.Step;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RouteTracerTest {
  private static final int BATCH_LIMIT = 2;

  /** The memory in which the trees have room for one arc with two sums, of up to three words. */
  private static final int BYTES_PER_ARC = 192;

  private static final class TestMemory implements RouteTracer.Memory {
    private long sizeBytes;
    private final long maxBytes;

    TestMemory(long sizeBytes, long maxBytes) {
      this.sizeBytes = sizeBytes;
      this.maxBytes = maxBytes;
    }

    @Override
    public long getSizeBytes() {
      return sizeBytes;
    }

    @Override
    public boolean expandReservation() {
      boolean grows = sizeBytes < maxBytes;
      sizeBytes = maxBytes;
      return grows;
    }
  }

  /** Serves the oracle's distances, and counts what the tracer asks for. */
  private static final class OracleCells implements RouteCells {
    final TestGraph graph;
    final TestSnapshot snapshot;
    final long[] sourceIds;
    final DistanceLayout arithmetic;
    final EdgeAttribute toll;
    final Map<Long, Long> idOfAddress = new HashMap<>();

    /** By source and cell. */
    final long[][][] distances;

    final Set<Integer> decodedCells = new TreeSet<>();
    int roundCount;
    int arcCount;
    int maxRoundArcCount;

    long maxSweepCount = Long.MAX_VALUE;
    long maxResponseArcCount = Long.MAX_VALUE;

    /** The factor by which a tracer's memory can grow once. */
    int expansionFactor = 1;

    OracleCells(TestGraph graph, int cellCount, int hubDegree, long seed, long... sourceIds) {
      this.graph = graph;
      this.sourceIds = sourceIds;
      snapshot = TestSnapshots.createSnapshot(graph, cellCount, hubDegree, seed);
      snapshot.addresses().forEach((id, address) -> idOfAddress.put(address, id));
      arithmetic = graph.weightFormat().toDistanceLayout();
      distances = Arrays.stream(sourceIds).mapToObj(this::computeCells).toArray(long[][][]::new);
      WeightSpan span = new WeightSpan();
      Arrays.stream(graph.edges().edgeIds()).forEach(id -> span.addWeight(encodeToll(id)));
      toll = new EdgeAttribute("toll", WeightFormat.ofExactSums(span), 0, null);
      for (int cell = 0; cell < cellCount; cell++) {
        long[] edgeIds = SnapshotReader.open(snapshot.parts()).readEdgeIds(cell);
        long[][] columns = {Arrays.stream(edgeIds).map(RouteTracerTest::encodeToll).toArray()};
        snapshot
            .parts()
            .writePart(
                CellAttributes.getPartId(cell), CellAttributes.encode(List.of(toll), columns));
      }
    }

    private long[][] computeCells(long sourceId) {
      long[][] cells =
          Arrays.stream(snapshot.layout().cellVertexCounts())
              .mapToObj(arithmetic::createDistances)
              .toArray(long[][]::new);
      SequentialDijkstra oracle = new SequentialDijkstra(graph);
      long[] words = oracle.computeWords(sourceId);
      for (int vertex = 0; vertex < oracle.getVertexIds().length; vertex++) {
        long address = snapshot.addresses().get(oracle.getVertexIds()[vertex]);
        arithmetic.copyDistance(
            words,
            vertex,
            cells[VertexAddress.getCellIndex(address)],
            VertexAddress.getLocalIndex(address));
      }
      return cells;
    }

    private CellWalker.Distances openCell(int cell) {
      return new CellWalker.Distances() {
        @Override
        public long getSourceAddress(int source) {
          return snapshot.addresses().get(sourceIds[source]);
        }

        @Override
        public long getMinimum(int source) {
          int count = snapshot.layout().cellVertexCounts()[cell];
          return SourceBatchPart.findMinimum(
              arithmetic.roundDistances(distances[source][cell], count), count);
        }

        @Override
        public int getBatchLimit() {
          return BATCH_LIMIT;
        }

        @Override
        public Int2ObjectMap<TightArcs> loadTightArcs(int[] sources) {
          assertThat(sources).isSorted().hasSizeLessThanOrEqualTo(BATCH_LIMIT);
          Int2ObjectMap<TightArcs> tightArcs = new Int2ObjectOpenHashMap<>();
          IncomingArcs arcs = IncomingArcs.load(snapshot.layout(), snapshot.parts(), cell);
          for (int source : sources) {
            decodedCells.add(cell);
            // The source gets any lane of rows of any width.
            int width = 1 + (roundCount % 8 == 7 ? 63 : (7 * source + cell + roundCount) % 11);
            List<long[]> columns = new ArrayList<>(Collections.nCopies(width, distances[0][cell]));
            columns.set(width * 2 / 3, distances[source][cell]);
            DistanceBlock rows = DistanceBlock.fromColumns(arithmetic, columns);
            tightArcs.put(source, TightArcs.compute(arcs, arithmetic, rows)[width * 2 / 3]);
          }
          return tightArcs;
        }
      };
    }

    @Override
    public List<long[]> readDistances(List<Query> queries) {
      return queries.stream()
          .map(
              query ->
                  CellWalker.readDistances(
                      snapshot.layout(), snapshot.parts(), openCell(query.cellIndex()), query))
          .toList();
    }

    @Override
    public List<ArcList> walkBack(List<Walk> walks, Hubs hubs, RouteOptions options) {
      roundCount++;
      List<ArcList> responses = new ArrayList<>();
      for (Walk walk : walks) {
        Walk received = Walk.fromQuery(walk.toQuery(), maxResponseArcCount);
        CellWalker.Distances cell = openCell(walk.cellIndex());
        ArcList arcs =
            CellWalker.walkBack(snapshot.layout(), snapshot.parts(), cell, received, hubs, options);
        assertThat(arcs.getArcCount()).isLessThanOrEqualTo(received.maxArcCount());
        responses.add(ArcList.fromColumns(arcs.toColumns()));
      }
      int roundArcCount = responses.stream().mapToInt(ArcList::getArcCount).sum();
      arcCount += roundArcCount;
      maxRoundArcCount = Math.max(maxRoundArcCount, roundArcCount);
      return responses;
    }

    /** Compares the routes to the reachable vertices that match {@code isTarget}. */
    void assertRoutes(Detail detail, long maxArcCount, LongPredicate isTarget) {
      IntArrayList sources = new IntArrayList();
      LongArrayList targets = new LongArrayList();
      List<List<Step>> expected = new ArrayList<>();
      for (int source = 0; source < sourceIds.length; source++) {
        SequentialPaths oracle = new SequentialPaths(graph, sourceIds[source]);
        for (long id : Arrays.stream(graph.listVertexIds()).filter(isTarget).toArray()) {
          List<Step> steps = oracle.listSteps(id);
          if (!steps.isEmpty() || id == sourceIds[source]) {
            sources.add(source);
            targets.add((long) snapshot.addresses().get(id));
            expected.add(steps);
          }
        }
      }
      boolean hasSums = detail != Detail.LAST_ARC;
      RouteOptions options = new RouteOptions(detail, hasSums ? List.of(toll) : List.of(), hasSums);
      long[] sourceAddresses = Arrays.stream(sourceIds).map(snapshot.addresses()::get).toArray();
      int[] nextPair = {0};
      TestMemory memory =
          new TestMemory(
              BYTES_PER_ARC * maxArcCount, BYTES_PER_ARC * maxArcCount * expansionFactor);
      int pairCount =
          new RouteTracer(snapshot.layout(), this, options, sourceAddresses, maxSweepCount, memory)
              .traceRoutes(
                  sources.toIntArray(),
                  targets.toLongArray(),
                  (tree, start, end) -> {
                    assertThat(start).isEqualTo(nextPair[0]);
                    nextPair[0] = end;
                    for (int pair = start; pair < end; pair++) {
                      assertRoute(
                          detail, tree, tree.getTargetNode(pair - start), expected.get(pair));
                    }
                    return true;
                  });
      assertThat(nextPair[0]).isEqualTo(pairCount).isEqualTo(sources.size());
    }

    private void assertRoute(Detail detail, RouteTree tree, int target, List<Step> expected) {
      assertThat(target == RouteTree.ROOT).isEqualTo(expected.isEmpty());
      if (detail != Detail.LAST_ARC) {
        BigDecimal total =
            expected.stream()
                .map(step -> WeightFormat.FLOAT64.toExactDecimal(encodeToll(step.edgeId())))
                .reduce(BigDecimal.ZERO, BigDecimal::add);
        assertThat(Double.longBitsToDouble(tree.computeSums(0)[target]))
            .isEqualTo(total.doubleValue());
        assertThat(tree.computeSums(1)[target]).isEqualTo(expected.size());
      }
      if (detail == Detail.ALL_ARCS) {
        int node = target;
        for (Step step : expected.reversed()) {
          assertThat(createStep(tree, node, step.distance())).isEqualTo(step);
          assertThat(tree.getSummand(0, node)).isEqualTo(encodeToll(step.edgeId()));
          node = tree.getParent(node);
        }
        assertThat(node).isEqualTo(RouteTree.ROOT);
      } else if (detail == Detail.LAST_ARC && !expected.isEmpty()) {
        assertThat(createStep(tree, target, expected.getLast().distance()))
            .isEqualTo(expected.getLast());
      }
    }

    private Step createStep(RouteTree tree, int node, long distance) {
      return new Step(
          tree.getEdgeId(node),
          idOfAddress.get(tree.getAddress(tree.getParent(node))),
          idOfAddress.get(tree.getAddress(node)),
          tree.getWeight(node),
          distance);
    }
  }

  private static long encodeToll(long edgeId) {
    return Double.doubleToLongBits(Math.floorMod(edgeId, 1009) * 0.1);
  }

  @ParameterizedTest
  @EnumSource
  void matchesOracleForAnyCellsHubsAndLimits(Detail detail) {
    for (int seed = 0; seed < 300; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      TestGraph graph = RandomGraphs.createMixedGraph(seed, 200);
      // Half of the graphs get regions of zero weight; in float64, of weights that sums absorb.
      long[] weights = graph.edges().weights();
      boolean changesWeights = seed % 4 < 2 && graph.weightFormat().exactSums() == null;
      for (int edge = 0; changesWeights && edge < weights.length; edge++) {
        long negligible = graph.weightFormat().float64() ? Double.doubleToLongBits(1e-30) : 0;
        weights[edge] = random.nextInt(3) == 0 ? weights[edge] : negligible;
      }
      long[] ids = graph.listVertexIds();
      long[] sourceIds = random.ints(3, 0, ids.length).mapToLong(index -> ids[index]).toArray();
      int hubDegree = new int[] {2, 6, 12, NO_HUBS}[random.nextInt(4)];
      OracleCells cells =
          new OracleCells(graph, 1 + random.nextInt(12), hubDegree, seed, sourceIds);
      // Any single route fits twice the number of edges, and its tree's overhead.
      long maxArcCount = random.nextBoolean() ? 2L * weights.length + 12 : Integer.MAX_VALUE;
      cells.maxSweepCount = seed % 5 == 0 ? 1 : Long.MAX_VALUE;
      cells.maxResponseArcCount = new long[] {1, 3, 20, Long.MAX_VALUE}[seed / 4 % 4];
      int targetStride = new int[] {1, 4, 30}[random.nextInt(3)];
      try {
        cells.assertRoutes(detail, maxArcCount, _ -> random.nextInt(targetStride) == 0);
      } catch (AssertionError | RuntimeException failure) {
        throw new AssertionError("seed " + seed, failure);
      }
    }
  }

  @Test
  void makesOneRoundPerCellAndReturnsEachSharedArcOnce() {
    OracleCells cells = new OracleCells(createChain(2000, 1), 10, NO_HUBS, 0, 0);
    cells.assertRoutes(Detail.ALL_ARCS, 100_000, id -> id > 850 && id < 900);
    assertThat(cells.roundCount).isEqualTo(5);
    assertThat(cells.arcCount).isBetween(899, 920);
    assertThat(cells.decodedCells).hasSizeLessThanOrEqualTo(6);
  }

  @Test
  void mergesRunsOfArcsForSums() {
    OracleCells cells = new OracleCells(createChain(2000, 1), 10, NO_HUBS, 0, 0);
    cells.assertRoutes(Detail.SUMS, 100_000, id -> id == 1999);
    assertThat(cells.arcCount).isLessThan(50);
  }

  @Test
  void decodesOnlyCellsThatCanPrecedeHub() {
    // Hub 5000 is next to every tenth vertex of a chain, and its nearest neighbor is the source.
    LongStream spokes =
        LongStream.range(0, 100).flatMap(index -> LongStream.of(10 * index, 5000, 5000));
    LongStream chain =
        LongStream.range(0, 999).flatMap(vertex -> LongStream.of(vertex, vertex + 1, 1));
    TestGraph graph = TestGraph.fromTriples(false, LongStream.concat(spokes, chain).toArray());
    OracleCells cells = new OracleCells(graph, 10, 50, 0, 0);
    cells.assertRoutes(Detail.ALL_ARCS, 1000, id -> id == 5000);
    assertThat(cells.decodedCells).containsExactly(0);
  }

  @Test
  void dividesPairsBeyondArcLimitAndRefusesLongerRoute() {
    // Twenty chains of 100 edges leave the source.
    LongStream rays =
        LongStream.rangeClosed(1, 2000)
            .flatMap(vertex -> LongStream.of(vertex % 100 == 1 ? 0 : vertex - 1, vertex, 1));
    TestGraph graph = TestGraph.fromTriples(true, rays.toArray());
    new OracleCells(graph, 7, NO_HUBS, 0, 0).assertRoutes(Detail.ALL_ARCS, 250, id -> id % 50 == 0);
    OracleCells chain = new OracleCells(createChain(500, 0), 3, NO_HUBS, 0, 0);
    assertThatThrownBy(() -> chain.assertRoutes(Detail.ALL_ARCS, 99, id -> id == 499))
        .hasMessageContaining("region of more than 99 zero-weight edges");
  }

  @Test
  void expandsMemoryForLongRouteAndRefusesItWithoutMentioningZeroWeights() {
    OracleCells chain = new OracleCells(createChain(500, 1), 3, NO_HUBS, 0, 0);
    assertThatThrownBy(() -> chain.assertRoutes(Detail.ALL_ARCS, 99, id -> id == 499))
        .hasMessageContaining("a route has more than 99 edges")
        .hasMessageNotContaining("zero");
    chain.expansionFactor = 6;
    chain.assertRoutes(Detail.ALL_ARCS, 99, id -> id == 499);
  }

  @Test
  void tracesLongSharedRouteOnceForAllTargets() {
    OracleCells chain = new OracleCells(createChain(2000, 1), 3, NO_HUBS, 0, 0);
    chain.expansionFactor = 6;
    chain.assertRoutes(Detail.ALL_ARCS, 500, id -> id >= 1900);
    // The attempts without the larger memory take 500 arcs each.
    assertThat(chain.arcCount).isLessThan(6000);
  }

  @ParameterizedTest
  @EnumSource(names = {"SUMS", "ALL_ARCS"})
  void sharesRoundsAmongAllSources(Detail detail) {
    // A lattice of 3 by 512 vertices has 256 cells, of which each route crosses at least half.
    LongStream lattice =
        LongStream.range(0, 3 * 511)
            .flatMap(
                vertex ->
                    LongStream.of(
                        vertex,
                        vertex + 3,
                        2 + vertex % 5,
                        vertex,
                        vertex + (vertex % 3 == 2 ? -2 : 1),
                        3));
    long[] sourceIds = LongStream.range(0, 64).toArray();
    OracleCells cells =
        new OracleCells(
            TestGraph.fromTriples(false, lattice.toArray()), 256, NO_HUBS, 0, sourceIds);
    // The caches hold only two sources in all cells.
    cells.maxSweepCount = 2 * 256;
    cells.assertRoutes(detail, 1_000_000, id -> id == 1535);
    assertThat(cells.roundCount).isBetween(128, 2 * 256);
  }

  @ParameterizedTest
  @EnumSource
  void answersRequestedVerticesBeforePrefetchingInDenseZeroWeightRegion(Detail detail) {
    SplittableRandom random = new SplittableRandom(3);
    LongStream edges =
        LongStream.range(0, 10_000)
            .flatMap(_ -> LongStream.of(random.nextInt(600), random.nextInt(600), 0));
    OracleCells cells =
        new OracleCells(TestGraph.fromTriples(false, edges.toArray()), 3, NO_HUBS, 0, 0);
    cells.maxResponseArcCount = 1000;
    cells.assertRoutes(detail, 100_000, id -> id % 20 == 1);
    // The region has 20,000 arcs, and a round returns at most 3,000.
    assertThat(cells.roundCount).isLessThanOrEqualTo(12);
    assertThat(cells.arcCount).isLessThan(30_000);
  }

  @Test
  void boundsResponsesAtZeroWeightHub() {
    OracleCells cells = new OracleCells(createStar(5000, 0), 10, 50, 0, 1, 2, 3, 4);
    assertThatThrownBy(() -> cells.assertRoutes(Detail.SUMS, 500, id -> id == 77))
        .hasMessageContaining("zero-weight");
    assertThat(cells.maxRoundArcCount).isLessThan(500);
    assertThat(cells.arcCount).isLessThan(1500);
    cells.expansionFactor = 30;
    cells.assertRoutes(Detail.SUMS, 500, id -> id == 77);
  }

  @ParameterizedTest
  @EnumSource
  void boundsResponsesInCompleteGraph(Detail detail) {
    // With equal weights, no cell can exclude an arc from a ghost.
    OracleCells cells =
        new OracleCells(createCompleteGraph(120, _ -> 1), 6, NO_HUBS, 0, 3, 50, 119);
    cells.assertRoutes(detail, 200, _ -> true);
    assertThat(cells.arcCount).isGreaterThan(10_000);
    assertThat(cells.maxRoundArcCount).isLessThan(200);
  }

  @Test
  void returnsAboutOneCandidatePerGhostInCompleteGraph() {
    SplittableRandom random = new SplittableRandom(1);
    TestGraph graph = createCompleteGraph(200, _ -> random.nextLong(10_000, 20_000));
    OracleCells cells = new OracleCells(graph, 4, NO_HUBS, 0, 199);
    cells.assertRoutes(Detail.LAST_ARC, 1_000_000, _ -> true);
    // The vertices have 30,000 arcs from ghosts.
    assertThat(cells.arcCount).isLessThan(1000);
  }

  @Test
  void returnsOneOfManyParallelArcsPerCell() {
    LongStream parallel =
        LongStream.range(0, 3000).flatMap(index -> LongStream.of(index % 2, 1 + index % 2, 5));
    OracleCells cells =
        new OracleCells(TestGraph.fromTriples(false, parallel.toArray()), 3, 50, 0, 0);
    cells.assertRoutes(Detail.ALL_ARCS, 100, id -> id == 2);
    assertThat(cells.arcCount).isLessThanOrEqualTo(9);
  }

  private static TestGraph createStar(int leafCount, long weight) {
    return TestGraph.fromTriples(
        false,
        LongStream.rangeClosed(1, leafCount)
            .flatMap(leaf -> LongStream.of(0, leaf, weight))
            .toArray());
  }

  private static TestGraph createCompleteGraph(int vertexCount, LongUnaryOperator weightOfHead) {
    return TestGraph.fromTriples(
        false,
        LongStream.range(0, vertexCount)
            .flatMap(
                tail ->
                    LongStream.range(0, tail)
                        .flatMap(head -> LongStream.of(tail, head, weightOfHead.applyAsLong(head))))
            .toArray());
  }

  private static TestGraph createChain(int vertexCount, long weight) {
    return TestGraph.fromTriples(
        false,
        LongStream.range(1, vertexCount)
            .flatMap(vertex -> LongStream.of(vertex - 1, vertex, weight))
            .toArray());
  }
}
