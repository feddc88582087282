package io.deltaspan.query.rows;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.PairBlock;
import io.deltaspan.common.Futures;
import io.deltaspan.common.OrderedWindow;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.routes.RouteExecutor;
import io.deltaspan.query.routes.RouteService;
import io.deltaspan.query.rows.PairExporter.CellBlock;
import io.deltaspan.transport.rpc.RpcMethod;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Cuts the pieces of an export of routes again, by their rows. The edges of each piece are counted
 * on another node, so a plan uses the threads of many.
 */
public final class RouteCutter {
  /** The plan counts the edges of every route. */
  private static final int MAX_ROUTE_COUNT = 20_000_000;

  /** More pieces at a time would evict each other's sweeps from the cells' caches. */
  private static final int MAX_WINDOW_SIZE = 16;

  /** A vertex or a source of a block in a call: as JSON, twice. */
  private static final int CALL_BYTES_PER_VALUE = 40;

  /** A prime, so that consecutive pieces go to the nodes of distant cells. */
  private static final long CELL_STRIDE = 7919;

  private static final RouteOptions EDGE_COUNTS =
      new RouteOptions(RouteOptions.Detail.SUMS, List.of(), true);

  /**
   * Asks for the ends of a piece's parts, or unless {@code countsEdges} for its number of routes.
   */
  private record Task(
      UUID planId,
      String jobId,
      ExportPiece piece,
      long pairCount,
      long tableBytes,
      boolean countsEdges) {}

  private record PieceKey(int blockIndex, int index) {}

  private record Response(int blockIndex, long[] values) {}

  private final ResultCatalog results;
  private final VertexResolver resolver;
  private final ScatterGather replicaNodes;
  private final RouteService routes;
  private final ReadResources resources;
  private final ScatterGather.Service<Task, long[]> counting;

  public RouteCutter(
      ResultCatalog results,
      VertexResolver resolver,
      ScatterGather replicaNodes,
      RouteService routes,
      ReadResources resources) {
    this.results = results;
    this.resolver = resolver;
    this.replicaNodes = replicaNodes;
    this.routes = routes;
    this.resources = resources;
    counting =
        replicaNodes.registerService(
            RpcMethod.forJson("routes.count", Task.class, long[].class), this::submitTask);
  }

  /** Returns {@code blocks} with cuts; {@code export} is the request of their pieces. */
  List<CellBlock> cutBlocks(PairSelection selection, ExportRequest export, List<CellBlock> blocks) {
    long pairCount =
        blocks.stream().mapToLong(block -> selection.countPairs(block.cell(), block.block())).sum();
    if (selection.countSlots(pairCount) > MAX_ROUTE_COUNT) {
      // The distances alone tell whether too many of the pairs have a route.
      AtomicLong routeCount = new AtomicLong();
      runTasks(
          selection,
          export,
          blocks,
          false,
          (count, _) ->
              ExportSelection.requireValid(
                  routeCount.addAndGet(count[0]) <= MAX_ROUTE_COUNT,
                  "an export has at most %d routes; select fewer pairs, or export their --predecessors"
                      .formatted(MAX_ROUTE_COUNT)));
    }
    List<LongArrayList> cuts =
        Stream.generate(() -> LongArrayList.of(0)).limit(blocks.size()).toList();
    runTasks(
        selection,
        export,
        blocks,
        true,
        (ends, blockIndex) -> {
          long start = cuts.get(blockIndex).topLong();
          Arrays.stream(ends).forEach(end -> cuts.get(blockIndex).add(start + end));
        });
    return IntStream.range(0, blocks.size())
        .mapToObj(
            index ->
                new CellBlock(
                    blocks.get(index).cell(),
                    blocks.get(index).block().withCuts(cuts.get(index).toLongArray())))
        .toList();
  }

  /** Passes each piece's response to {@code consumer} in order, with the index of its block. */
  private void runTasks(
      PairSelection selection,
      ExportRequest export,
      List<CellBlock> blocks,
      boolean countsEdges,
      ObjIntConsumer<long[]> consumer) {
    Iterator<PieceKey> pieces =
        IntStream.range(0, blocks.size())
            .boxed()
            .flatMap(
                blockIndex ->
                    IntStream.range(
                            0,
                            selection.countPieces(
                                blocks.get(blockIndex).cell(), blocks.get(blockIndex).block()))
                        .mapToObj(index -> new PieceKey(blockIndex, index)))
            .iterator();
    ResultCatalog.Result result = selection.getResult();
    long maxValueCount =
        blocks.stream()
            .mapToLong(
                block ->
                    selection.countVertices(block.cell(), block.block())
                        + selection.listSources(block.block()).length)
            .max()
            .orElse(0);
    int windowSize =
        resources.fitWindow(
            SplitService.estimateCallBytes(export) + CALL_BYTES_PER_VALUE * maxValueCount,
            MAX_WINDOW_SIZE);
    ScatterGather.Read read = replicaNodes.startRead(ScatterGather.Workload.PLAN);
    UUID planId = UUID.randomUUID();
    AtomicInteger taskCount = new AtomicInteger();
    try {
      OrderedWindow.runTasks(
          pieces,
          () -> windowSize,
          key -> {
            CellBlock block = blocks.get(key.blockIndex());
            long pairCount = selection.countPiecePairs(block.cell(), block.block(), key.index());
            Task task =
                new Task(
                    planId,
                    result.job().jobId(),
                    new ExportPiece(export, block.cell(), key.index(), null, null, block.block()),
                    pairCount,
                    selection.estimateTableBytes(pairCount),
                    countsEdges);
            int cell =
                (int)
                    ((block.cell() + CELL_STRIDE * taskCount.getAndIncrement())
                        % result.layout().countCells());
            return Futures.mapResult(
                read.scatterRequests(
                    counting, List.of(new ScatterGather.Request<>(result.getBlobId(cell), task))),
                responses -> new Response(key.blockIndex(), responses.getFirst()));
          },
          response -> consumer.accept(response.values(), response.blockIndex()));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
  }

  private CompletableFuture<long[]> submitTask(Task task) {
    ExportPiece piece = task.piece();
    PairBlock block = Objects.requireNonNull(piece.block());
    return routes
        .getExecutor()
        .submitTask(
            task.planId(),
            task.pairCount(),
            task.tableBytes(),
            memory ->
                results.readResult(
                    task.jobId(),
                    result -> {
                      PairSelection selection =
                          PairSelection.parseSplit(results, resolver, result, piece);
                      PairTable table =
                          new PairTable(
                              routes, resolver, selection, piece.cell(), block, piece.index());
                      return task.countsEdges()
                          ? cutTable(table, memory)
                          : new long[] {table.rows.length};
                    }));
  }

  /** Returns the end of each part of {@code table}, as a number of its pairs. */
  private static long[] cutTable(PairTable table, RouteExecutor.TaskMemory memory) {
    long[] rowCounts = new long[table.sources.length / table.slotsPerPair];
    Arrays.stream(table.rows)
        .filter(slot -> !table.isReached(slot))
        .forEach(slot -> rowCounts[slot / table.slotsPerPair]++);
    table.traceRoutes(
        EDGE_COUNTS,
        memory,
        (tree, slots) -> {
          long[] edgeCounts = tree.computeSums(0);
          for (int target = 0; target < slots.length; target++) {
            rowCounts[slots[target] / table.slotsPerPair] += edgeCounts[tree.getTargetNode(target)];
          }
        });
    table.selection.checkPieceRows(
        Arrays.stream(rowCounts).max().orElse(0), memory.getCapacityBytes());
    int maxRowCount = table.selection.getMaxRowCount();
    LongArrayList ends = new LongArrayList();
    long rowCount = 0;
    for (int pair = 0; pair < rowCounts.length; pair++) {
      if (pair > 0 && rowCount + rowCounts[pair] > maxRowCount) {
        ends.add(pair);
        rowCount = 0;
      }
      rowCount += rowCounts[pair];
    }
    ends.add(rowCounts.length);
    return ends.toLongArray();
  }
}
