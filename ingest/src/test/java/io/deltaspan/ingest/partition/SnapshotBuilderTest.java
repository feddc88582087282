package io.deltaspan.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SnapshotBuilderTest {
  static LongStream listSeeds() {
    return LongStream.range(0, 80);
  }

  @ParameterizedTest
  @org.junit.jupiter.params.provider.MethodSource("listSeeds")
  void randomGraphsKeepEveryInvariant(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph graph = RandomGraphs.createMixedGraph(seed, seed % 8 == 0 ? 12_000 : 400);
    long[] thresholds = {PartitionOptions.AUTOMATIC, PartitionOptions.NO_HUBS, 1, 5, 20};
    int[] cellSizes = seed % 8 == 0 ? new int[] {300, 3000} : new int[] {0, 1, 2, 7, 40, 150};
    PartitionOptions options =
        new PartitionOptions(
            thresholds[random.nextInt(thresholds.length)],
            cellSizes[random.nextInt(cellSizes.length)]);
    LoadedSnapshot snapshot =
        LoadedSnapshot.loadGraph(graph, 1 + random.nextInt(9), seed, options).checkInvariants();
    if (options.maxCellVertexCount() != PartitionOptions.AUTOMATIC) {
      assertThat(snapshot.getCells())
          .allMatch(cell -> cell.layout().firstHub() <= options.maxCellVertexCount());
    }
  }

  /** Dense ids are numbered without a dictionary; this range has gaps and starts below zero. */
  @ParameterizedTest
  @ValueSource(longs = {-700, Long.MIN_VALUE, Long.MAX_VALUE - 3000})
  void denseIdsKeepEveryInvariant(long firstId) {
    SplittableRandom random = new SplittableRandom(firstId);
    long[] triples =
        IntStream.range(0, 4000)
            .boxed()
            .flatMapToLong(
                edge ->
                    LongStream.of(
                        firstId + (edge % 9 == 0 ? 6 : 3L * random.nextInt(1001)),
                        firstId + 3L * random.nextInt(1001),
                        random.nextInt(50)))
            .toArray();
    LoadedSnapshot snapshot =
        LoadedSnapshot.loadGraph(
            TestGraph.fromTriples(true, triples),
            6,
            5,
            new PartitionOptions(PartitionOptions.AUTOMATIC, 100));
    assertThat(snapshot.checkInvariants().layout().hubCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void restoredPartitionGivesTheSameCellsOnOtherWorkers(long seed) {
    TestGraph graph = RandomGraphs.createMixedGraph(seed, 2000);
    List<VertexCells> shares = new CopyOnWriteArrayList<>();
    LoadedSnapshot first =
        buildCells(
            graph,
            new long[] {1 << 30, 1 << 30, 1 << 30, 1 << 30},
            (builder, _) ->
                builder.partitionAndWrite(
                    new PartitionOptions(8, 100), share -> shares.add(share.get())));
    LoadedSnapshot second =
        buildCells(
            graph,
            new long[] {1 << 30, 1 << 30, 1 << 30},
            (builder, rank) ->
                builder.writePartition((rank == 1 ? shares : List.<VertexCells>of()).iterator()));
    assertThat(Json.toTree(second.checkInvariants().layout()))
        .isEqualTo(Json.toTree(first.layout()));
  }

  /** The last worker has a fifth of the memory that an equal share needs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unequalBudgetsGetUnequalShares(boolean hasDenseIds) {
    TestGraph hashed = new ShapedGraphs().addGrid(200).buildGraph();
    long[] ids = hashed.listVertexIds();
    UnaryOperator<long[]> renumber =
        ends ->
            Arrays.stream(ends)
                .map(id -> hasDenseIds ? Arrays.binarySearch(ids, id) : id)
                .toArray();
    EdgeBatch edges = hashed.edges();
    TestGraph graph =
        new TestGraph(
            edges.withEndpoints(renumber.apply(edges.sources()), renumber.apply(edges.targets())),
            false,
            hashed.weightFormat());
    long bytes = LoadMemory.estimateBytes(ids.length, edges.getEdgeCount());
    int[] vertexCounts = new int[3];
    buildCells(
            graph,
            new long[] {bytes, bytes / 2, bytes / 15},
            (builder, rank) ->
                builder.partitionAndWrite(
                    PartitionOptions.DEFAULT,
                    share -> vertexCounts[rank] = share.get().cells().length))
        .checkInvariants();
    assertThat(vertexCounts[0]).isBetween(19 * vertexCounts[1] / 10, 21 * vertexCounts[1] / 10);
    assertThat(vertexCounts[2]).isBetween(1, ids.length / 15);
  }

  private static LoadedSnapshot buildCells(
      TestGraph graph, long[] budgets, BiFunction<SnapshotBuilder, Integer, SnapshotLayout> build) {
    int workerCount = budgets.length;
    MemoryArtifact parts = new MemoryArtifact();
    List<SnapshotLayout> layouts =
        TestWorkers.runWorkers(
            workerCount,
            1,
            parts,
            worker -> {
              int rank = worker.getExchange().getRank();
              try (SpillStore store = SpillStore.openTemporary()) {
                List<EdgeChunk> chunks =
                    new ArrayList<>(
                        List.of(EdgeChunk.storeBatch(store, graph.selectShare(rank, workerCount))));
                return build.apply(
                    new SnapshotBuilder(
                        worker,
                        new LoadMemory(rank, budgets, store),
                        chunks,
                        List.of(),
                        VertexRange.EMPTY,
                        graph.directed(),
                        graph.weightFormat(),
                        false,
                        _ -> {}),
                    rank);
              }
            });
    return new LoadedSnapshot(graph, layouts.getFirst(), parts);
  }

  /** The store has no heap, lookups take several slices, and the cells are smaller. */
  @Test
  void smallestBudgetKeepsEveryInvariant() {
    int vertexCount = 160_000;
    TestGraph graph =
        new ShapedGraphs()
            .addEdges(
                4 * vertexCount,
                edge -> edge / 4,
                edge -> (edge / 4 + 1 + 133 * (edge % 4)) % vertexCount)
            .buildGraph();
    long budgetBytes = LoadMemory.estimateBytes(vertexCount, 4L * vertexCount) / 2;
    LoadedSnapshot snapshot =
        LoadedSnapshot.loadGraph(graph, 2, 0, PartitionOptions.DEFAULT, budgetBytes)
            .checkInvariants();
    assertThat(snapshot.layout().countCells()).isGreaterThan(6);
  }

  /** Both graphs have 10,000 edges; the budget suffices for 1,000 vertices but not for 20,000. */
  @Test
  void refusesGraphWhoseVerticesExceedMemoryBudget() {
    TestGraph dense =
        new ShapedGraphs().addEdges(10_000, edge -> edge % 1000, edge -> edge / 10).buildGraph();
    TestGraph sparse =
        new ShapedGraphs().addEdges(10_000, edge -> edge, edge -> edge + 10_000L).buildGraph();

    assertThat(loadWithinBudget(dense, 500_000).vertexCount()).isEqualTo(1000);
    assertThatThrownBy(() -> loadWithinBudget(sparse, 500_000))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INSUFFICIENT_CAPACITY));
  }

  private static SnapshotLayout loadWithinBudget(TestGraph graph, long budgetBytes) {
    return TestWorkers.runWorkers(
            1,
            0,
            budgetBytes,
            new MemoryArtifact(),
            worker ->
                SnapshotBuilder.buildSnapshot(
                    worker,
                    new ArrayList<>(List.of(graph.edges())),
                    false,
                    graph.weightFormat(),
                    PartitionOptions.DEFAULT))
        .getFirst();
  }

  @Test
  void emptyGraphIsInvalidInput() {
    TestGraph graph = TestGraph.fromTriples(false);
    assertThatThrownBy(() -> LoadedSnapshot.loadGraph(graph, 3, 1, PartitionOptions.DEFAULT))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_INPUT));
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "0, 9223372036854775807", "9223372036854775807, 9223372036854775807"})
  void singleEdgeMakesOneCell(long source, long target) {
    TestGraph graph = TestGraph.fromTriples(true, source, target, WeightFormat.OVERFLOW - 1);
    LoadedSnapshot snapshot = LoadedSnapshot.loadGraph(graph, 5, 3, PartitionOptions.DEFAULT);
    assertThat(snapshot.checkInvariants().layout().countCells()).isEqualTo(1);
  }
}
