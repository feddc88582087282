package io.deltaspan.ingest.partition;

import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * The distributed load: from each worker's share of the input edges to stored cells.
 *
 * <ol>
 *   <li>A hash-partitioned dictionary replaces ids by dense handles and counts degrees.
 *   <li>Vertices of high degree become hubs.
 *   <li>The {@link Partitioner} assigns the other vertices to cells, from the topology alone.
 *   <li>Each edge, with its weight and id, crosses the network once, to the writer of its cell.
 *   <li>The writers number the vertices, sort the edges and fill the directory.
 * </ol>
 *
 * <p>The output depends on the workers' shares, but not on the order in which messages arrive.
 */
public final class SnapshotBuilder {
  private record RoutedGraph(
      long vertexCount,
      long edgeCount,
      HubTable hubs,
      int cellCount,
      Deque<CellBuilder> builders) {}

  private SnapshotBuilder() {}

  /**
   * Collective: writes every part of the snapshot once, and returns the same layout on all workers.
   *
   * @param batches this worker's edges, possibly none; the list is cleared to free their memory
   * @throws DeltaspanException with {@code INVALID_INPUT} if no worker has an edge
   */
  public static SnapshotLayout buildSnapshot(
      Worker worker,
      List<EdgeBatch> batches,
      boolean directed,
      WeightFormat weightFormat,
      PartitionOptions options) {
    try (SpillStore store = SpillStore.openTemporary()) {
      LoadMemory memory = LoadMemory.collectBudgets(worker, store);
      List<EdgeChunk> chunks = new ArrayList<>();
      batches.forEach(batch -> chunks.add(EdgeChunk.storeBatch(store, batch)));
      batches.clear();
      return buildSnapshot(
          worker, memory, chunks, VertexRange.EMPTY, directed, weightFormat, options, _ -> {});
    }
  }

  /**
   * Consumes {@code chunks}, which are in the store of {@code memory}. Also creates {@code
   * declaredVertices}, which need no edge, and passes each cell that this worker writes to {@code
   * cellListener}.
   */
  public static SnapshotLayout buildSnapshot(
      Worker worker,
      LoadMemory memory,
      List<EdgeChunk> chunks,
      VertexRange declaredVertices,
      boolean directed,
      WeightFormat weightFormat,
      PartitionOptions options,
      Consumer<Cell> cellListener) {
    Exchange exchange = worker.getExchange();
    RoutedGraph graph = routeGraph(worker, memory, chunks, declaredVertices, weightFormat, options);
    int cellCount = graph.cellCount();
    DirectoryBuilder directory = new DirectoryBuilder(worker, memory.store(), graph.vertexCount());
    long[] vertexCounts = new long[cellCount];
    long[] edgeCounts = new long[cellCount];
    long boundaryCount = 0;
    long cutCopyCount = 0;
    for (int position = 0, count = graph.builders().size(); position < count; position++) {
      exchange.checkAborted();
      worker.reportProgress("writing cells", 0.8 + 0.15 * position / count);
      CellBuilder builder = graph.builders().removeFirst();
      Cell cell = builder.buildCell(graph.hubs());
      CellLayout layout = cell.layout();
      worker.writePart(layout.cellIndex(), cell.encode());
      directory.addCell(cell);
      cellListener.accept(cell);
      vertexCounts[layout.cellIndex()] = layout.ownedCount();
      edgeCounts[layout.cellIndex()] = cell.getEdgeCount();
      boundaryCount += layout.boundaryCount();
      cutCopyCount += builder.getCutEdgeCount();
    }
    worker.reportProgress("writing the vertex directory", 0.95);
    directory.writeShards(cellCount);
    return new SnapshotLayout(
        directed,
        weightFormat,
        graph.vertexCount(),
        graph.edgeCount(),
        graph.hubs().getHubCount(),
        Reductions.sumValue(exchange, boundaryCount),
        Reductions.sumValue(exchange, cutCopyCount) / 2,
        directory.getShardCount(),
        sumCounts(exchange, vertexCounts),
        sumCounts(exchange, edgeCounts));
  }

  private static RoutedGraph routeGraph(
      Worker worker,
      LoadMemory memory,
      List<EdgeChunk> chunks,
      VertexRange declaredVertices,
      WeightFormat weightFormat,
      PartitionOptions options) {
    Exchange exchange = worker.getExchange();

    InputGraph input =
        InputGraph.readChunks(
            exchange,
            chunks,
            declaredVertices,
            memory,
            done -> worker.reportProgress("numbering vertices", 0.2 * done));
    HubTable hubs = new HubTable(exchange, input, options.hubThreshold());
    worker.reportProgress("finding cells", 0.2);
    CellAssignment assignment =
        Partitioner.assignCells(exchange, input, hubs, weightFormat, options, memory);
    worker.reportProgress("moving edges", 0.65);
    CellRouter router =
        new CellRouter(exchange, assignment.cellCount(), input.columnCount(), memory);
    long[] references =
        router.routeVertices(input.vertexIds().takeLongs(), assignment.cellOfVertex(), hubs);
    for (int chunk = 0, chunkCount = input.chunks().size(); chunk < chunkCount; chunk++) {
      worker.reportProgress("moving edges", 0.65 + 0.15 * chunk / chunkCount);
      router.routeEdges(input.chunks().removeFirst(), references);
    }
    router.resolveGhosts();
    return new RoutedGraph(
        input.vertexCount(),
        input.edgeCount(),
        hubs,
        assignment.cellCount(),
        new ArrayDeque<>(router.getBuilders()));
  }

  private static int[] sumCounts(Exchange exchange, long[] counts) {
    return Arrays.stream(exchange.allReduce(counts, Exchange.Reducer.SUM))
        .mapToInt(Math::toIntExact)
        .toArray();
  }
}
