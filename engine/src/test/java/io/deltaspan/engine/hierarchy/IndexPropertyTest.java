package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static io.deltaspan.engine.hierarchy.GridGraphs.createGrid;
import static io.deltaspan.engine.hierarchy.GridGraphs.scaleWeights;
import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.SMALL_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.buildIndex;
import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares indexed batches with sequential Dijkstra where the index has its rare branches. */
@Tag("slow")
class IndexPropertyTest {
  private static final int INTEGER_STYLE_COUNT = 6;
  private static final int EXACT_STYLE_COUNT = 6;

  /** Six seeds by default, since these graphs are large: one per integer and per exact style. */
  static Stream<Arguments> listSeeds() {
    return TestSnapshots.listSeeds()
        .filter(seed -> seed % 25 == 0)
        .boxed()
        .flatMap(seed -> Stream.of(Arguments.of(seed, false), Arguments.of(seed, true)));
  }

  /** A strip has small separators, so every level shrinks it, with or without hubs. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstraThroughManyLevels(long seed, boolean exact) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph strip = createGrid(random.nextInt(6, 9), 600, random.nextBoolean(), random);
    TestGraph graph = drawWeights(addHubs(strip, random.nextInt(4), random), seed, exact, random);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(16, 16));
    IndexedJobs jobs = buildIndex(graph, snapshot, random.nextInt(32, 40), SMALL_BUDGET_BYTES);
    assertThat(jobs.countLevels()).isGreaterThanOrEqualTo(3);
    long[] sourceIds = graph.drawVertexIds(new int[] {2, 17, 67}[random.nextInt(3)], random);
    sourceIds[0] = Arrays.stream(graph.listVertexIds()).max().orElseThrow();
    jobs.verifyBatch(sourceIds, random.nextInt(1, 20), seed, false);
  }

  /** The top group has so many blocks that the nodes exchange its part as stripes. */
  @Test
  void matchesDijkstraInboundOnManyWorkers() {
    SplittableRandom random = new SplittableRandom(1);
    TestGraph graph = createGrid(6, 300, true, random);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(16, 16));
    IndexedJobs outbound = buildIndex(graph, snapshot, 32, SMALL_BUDGET_BYTES);
    assertThat(outbound.countLevels()).isGreaterThan(1);
    new IndexedJobs(graph.reverseArcs(), snapshot, outbound.index(), outbound.output(), true)
        .verifyBatch(graph.drawVertexIds(3, random), 64, 0, false);
  }

  /** The first level leaves thousands of arcs in many groups, and every hub has mirrors. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesDijkstraWithDistributedTopSearch(long seed, boolean exact) {
    SplittableRandom random = new SplittableRandom(~seed);
    TestGraph grid = createGrid(random.nextInt(70, 110), random.nextBoolean(), random);
    TestGraph graph = drawWeights(addHubs(grid, random.nextInt(40), random), seed, exact, random);
    TestSnapshot snapshot = TestJobs.partitionGraph(graph, new PartitionOptions(16, 200));
    IndexedJobs jobs = buildIndex(graph, snapshot, 4, SMALL_BUDGET_BYTES);
    IndexLevel first =
        IndexSummary.load(jobs.index(), snapshot.layout().countCells()).levels.getFirst();
    assertThat(first.groups().countGroups()).isGreaterThanOrEqualTo(8);
    assertThat(first.remainingArcCount()).isGreaterThan(2000);
    long[] sourceIds = graph.drawVertexIds(new int[] {2, 17, 70}[random.nextInt(3)], random);
    sourceIds[0] = Arrays.stream(graph.listVertexIds()).max().orElseThrow();
    jobs.verifyBatch(sourceIds, random.nextInt(1, 12), seed, true);
  }

  /**
   * Source i enters a grid over one arc, so that its largest distance is {@code limit} + 2 - i.
   * Over all sources, the limit falls on every distance of the last cells.
   */
  @ParameterizedTest
  @ValueSource(
      longs = {
        1L << 16,
        1L << 30,
        1L << 31,
        1L << 32,
        3L << 32,
        1L << 62,
        (1L << 62) + (1L << 30),
        (1L << 62) + (1L << 32),
        OVERFLOW - 3
      })
  void matchesDijkstraWhereDistancesCrossLaneLimit(long limit) {
    SplittableRandom random = new SplittableRandom(limit);
    // One pass of the widest lanes, and one of the narrow ones.
    int sourceCount = 300;
    TestGraph grid = scaleWeights(createGrid(14, false, random), 1, random);
    long radius =
        Arrays.stream(new SequentialDijkstra(grid).computeDistances(0)).max().orElseThrow();
    LongArrayList triples = listTriples(grid, false);
    triples.addAll(listTriples(grid, true));
    long[] sourceIds = LongStream.range(1000, 1000 + sourceCount).toArray();
    for (int source = 0; source < sourceCount; source++) {
      triples.addAll(
          LongArrayList.of(
              sourceIds[source],
              0,
              limit - radius + 2 - source + (limit < OVERFLOW - 3 ? sourceCount / 2 : 0)));
    }
    TestGraph graph = TestGraph.fromTriples(true, triples.toLongArray());
    buildIndex(graph, TestSnapshots.createSnapshot(graph, 6, NO_HUBS, 0), 2, LARGE_BUDGET_BYTES)
        .verifyBatch(sourceIds, 2, 0, false);
  }

  /**
   * One cell is a path of four long edges between two paths of unit edges. The sources lie along
   * one of those, so the range of their distances grows by 1 per source, past the lane's limit.
   */
  @ParameterizedTest
  @ValueSource(ints = {16, 30, 62})
  void matchesDijkstraWhereRangeOfCellCrossesLaneLimit(int exponent) {
    // Shortcuts span one to four long edges, and the largest one counts towards the limit.
    for (int divisor = 4; divisor <= 8; divisor++) {
      long longWeight = ((1L << exponent) - 100) / divisor;
      LongArrayList triples = new LongArrayList();
      for (int vertex = 0; vertex < 164; vertex++) {
        triples.addAll(LongArrayList.of(vertex, vertex + 1, vertex / 4 == 20 ? longWeight : 1));
      }
      TestGraph graph = TestGraph.fromTriples(false, triples.toLongArray());
      buildIndex(graph, TestSnapshots.createSnapshot(graph, 1, NO_HUBS, 0), 1, LARGE_BUDGET_BYTES)
          .verifyBatch(LongStream.range(0, 165).toArray(), 1, 0, false);
    }
  }

  /** Adds {@code hubCount} vertices of the highest ids, each with 30 edges of random direction. */
  private static TestGraph addHubs(TestGraph graph, int hubCount, SplittableRandom random) {
    int vertexCount = graph.listVertexIds().length;
    LongArrayList triples = listTriples(graph, false);
    for (long hub = vertexCount; hub < vertexCount + hubCount; hub++) {
      for (long other : random.longs(30, 0, vertexCount + hubCount).toArray()) {
        triples.addAll(
            random.nextBoolean()
                ? LongArrayList.of(hub, other, 1)
                : LongArrayList.of(other, hub, 1));
      }
    }
    return TestGraph.fromTriples(graph.directed(), triples.toLongArray());
  }

  private static TestGraph drawWeights(
      TestGraph graph, long seed, boolean exact, SplittableRandom random) {
    if (exact) {
      return GridGraphs.drawExactWeights(graph, () -> drawDouble(seed, random));
    }
    long[] weights = graph.edges().weights();
    Arrays.setAll(
        weights,
        _ ->
            switch ((int) (seed % INTEGER_STYLE_COUNT)) {
              case 0 -> random.nextInt(2);
              case 1 -> random.nextLong(1000, 2000);
              case 2 -> random.nextLong(1L << 27);
              case 3 -> (long) Math.pow(10, random.nextDouble(-0.5, 12));
              case 4 ->
                  random.nextInt(200) == 0 ? (1L << 30) - random.nextInt(3) : random.nextInt(9);
              default -> random.nextInt(3000) == 0 ? OVERFLOW / 8 : random.nextLong(1L << 22);
            });
    return graph;
  }

  /** Ties and zeros, near ties, sevenths, closed roads, two words of over 104 bits, and three. */
  private static double drawDouble(long seed, SplittableRandom random) {
    return switch ((int) (seed % EXACT_STYLE_COUNT)) {
      case 0 -> random.nextInt(3) / 10.0;
      case 1 -> random.nextInt(1, 3) + random.nextInt(3) * Math.ulp(2.0);
      case 2 -> random.nextInt(25, 1000) / 7.0;
      case 3 -> random.nextInt(50) == 0 ? 1e15 : Math.pow(10, random.nextDouble(-3, 4));
      case 4 -> random.nextInt(20) == 0 ? 1e-9 : random.nextDouble(2e4, 4e4);
      default -> random.nextInt(3) == 0 ? random.nextInt(3) * 1e-20 : random.nextInt(1, 4) / 3.0;
    };
  }

  private static LongArrayList listTriples(TestGraph graph, boolean reversed) {
    EdgeBatch edges = graph.edges();
    long[] tails = reversed ? edges.targets() : edges.sources();
    long[] heads = reversed ? edges.sources() : edges.targets();
    LongArrayList triples = new LongArrayList();
    for (int edge = 0; edge < edges.getEdgeCount(); edge++) {
      triples.addAll(LongArrayList.of(tails[edge], heads[edge], edges.weights()[edge]));
    }
    return triples;
  }
}
