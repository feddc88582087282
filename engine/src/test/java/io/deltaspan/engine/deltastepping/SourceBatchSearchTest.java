package io.deltaspan.engine.deltastepping;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.SortedCell;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceGraph;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceSearch;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tests the search with several seeds per source, on owned vertices and on mirrors. */
class SourceBatchSearchTest {
  private record Seed(int cellIndex, int localIndex, long vertexId, long distance) {}

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("deltaspan.seedCount", 80));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstraFromVirtualSource(long randomSeed) {
    verifySearch(randomSeed, true);
    verifySearch(randomSeed, false);
  }

  private static void verifySearch(long randomSeed, boolean usesRowTable) {
    SplittableRandom random = new SplittableRandom(~randomSeed);
    int maxVertexCount = randomSeed % 5 == 0 ? 1500 : 150;
    TestGraph graph =
        randomSeed % 3 == 0
            ? RandomGraphs.createExactGraph(randomSeed, maxVertexCount).splitTwoWayRows()
            : RandomGraphs.createGraph(randomSeed, maxVertexCount);
    // The two arcs of a split row share its id.
    Arrays.setAll(graph.edges().edgeIds(), edge -> edge);
    int hubDegree = new int[] {1, 5, 30, Integer.MAX_VALUE}[random.nextInt(4)];
    TestSnapshot snapshot =
        TestSnapshots.createSnapshot(graph, 1 + random.nextInt(7), hubDegree, randomSeed);
    List<List<Seed>> seeds =
        Stream.generate(() -> drawSeeds(snapshot, random)).limit(1 + random.nextInt(12)).toList();
    int workerCount = 1 + random.nextInt(4);
    AssignedSnapshot assigned = snapshot.assignCells(workerCount);
    int cellCount = snapshot.layout().countCells();
    List<SearchGraph> cells =
        IntStream.range(0, cellCount).mapToObj(cell -> SearchGraph.load(assigned, cell)).toList();
    List<Map<Long, Long>> expected =
        seeds.stream().map(sourceSeeds -> computeExpected(graph, sourceSeeds)).toList();
    int[] ranks = assigned.rankOfCell();
    WeightFormat format = graph.weightFormat();
    DistanceLayout arithmetic = format.toDistanceLayout();
    TestWorkers.runWorkers(
        workerCount,
        randomSeed,
        new MemoryArtifact(),
        worker -> {
          Exchange exchange = worker.getExchange();
          int[] ownCells = assigned.getCellsOfRank(exchange.getRank());
          List<SearchGraph> own = Arrays.stream(ownCells).mapToObj(cells::get).toList();
          SearchOptions options = SearchOptions.withInitialDelta(0);
          SourceBatchSearch search =
              usesRowTable
                  ? new MultiSourceSearch(
                      exchange,
                      MultiSourceGraph.build(exchange, ranks, own, arithmetic.getWordCount(), null),
                      format,
                      new SplittableRandom(randomSeed).longs(seeds.size()).toArray())
                  : new CellTable(exchange, ranks, own, format, seeds.size(), options);
          for (int source = 0; source < seeds.size(); source++) {
            for (Seed seed : seeds.get(source)) {
              if (ranks[seed.cellIndex()] == exchange.getRank()) {
                search.addSeed(
                    source,
                    seed.cellIndex(),
                    seed.localIndex(),
                    arithmetic.convertWeights(new long[] {seed.distance()}));
              }
            }
          }
          search.runSearch(fraction -> assertThat(fraction).isBetween(0.0, 1.0));
          Arrays.stream(ownCells)
              .forEach(cell -> verifyCell(search, arithmetic, snapshot.getCell(cell), expected));
          return ownCells;
        });
  }

  private static void verifyCell(
      SourceBatchSearch search,
      DistanceLayout arithmetic,
      SortedCell cell,
      List<Map<Long, Long>> expected) {
    int count = cell.layout().getFirstGhost();
    for (int source = 0; source < expected.size(); source++) {
      long[] actual = arithmetic.createDistances(count);
      search.takeRows(cell.layout().cellIndex(), source, 1, actual);
      assertThat(Arrays.copyOf(arithmetic.roundDistances(actual, count), count))
          .isEqualTo(
              Arrays.stream(cell.vertexIds(), 0, count).map(expected.get(source)::get).toArray());
    }
  }

  /** Draws up to three seeds, or none. */
  private static List<Seed> drawSeeds(TestSnapshot snapshot, SplittableRandom random) {
    List<Seed> seeds = new ArrayList<>();
    for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
      SortedCell cell = snapshot.getCell(random.nextInt(snapshot.layout().countCells()));
      if (cell.layout().getFirstGhost() > 0) {
        int index = random.nextInt(cell.layout().getFirstGhost());
        long offset = random.nextInt(3) * random.nextLong(100);
        long distance =
            snapshot.layout().weightFormat().float64()
                ? Double.doubleToLongBits(offset / 3.0)
                : offset;
        if (snapshot.layout().weightFormat().exactSums() != null) {
          // Only the graph's weights are known to fit its words.
          distance =
              cell.getEdgeCount() == 0 ? 0 : cell.weights()[(int) offset % cell.getEdgeCount()];
        }
        seeds.add(new Seed(cell.layout().cellIndex(), index, cell.vertexIds()[index], distance));
      }
    }
    return seeds;
  }

  /** Runs the oracle from an extra vertex -1 that has an arc to each seed. */
  private static Map<Long, Long> computeExpected(TestGraph graph, List<Seed> seeds) {
    LongArrayList triples = LongArrayList.of(-1, -1, 0);
    seeds.forEach(seed -> triples.addAll(LongArrayList.of(-1, seed.vertexId(), seed.distance())));
    EdgeBatch edges = graph.edges();
    for (int edge = 0; edge < edges.getEdgeCount(); edge++) {
      triples.addAll(
          LongArrayList.of(edges.sources()[edge], edges.targets()[edge], edges.weights()[edge]));
    }
    EdgeBatch extended = TestGraph.fromTriples(true, triples.toLongArray()).edges();
    SequentialDijkstra oracle =
        new SequentialDijkstra(new TestGraph(extended, graph.directed(), graph.weightFormat()));
    long[] distances = oracle.computeDistances(-1);
    return IntStream.range(0, distances.length)
        .boxed()
        .collect(
            Collectors.toMap(index -> oracle.getVertexIds()[index], index -> distances[index]));
  }
}
