package io.deltaspan.ingest.partition;

import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.ingest.directory.SnapshotAssembler;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.ingest.records.RecordStore;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The distributed load: from each worker's share of the input edges to stored cells.
 *
 * <ol>
 *   <li>Each id gets an owner and a dense handle, and vertices of high degree become hubs.
 *   <li>Each edge moves to the owner of one of its ends.
 *   <li>The {@link Partitioner} assigns the other vertices to cells, from the topology alone.
 *   <li>Each edge moves on to the writer of its cell.
 *   <li>The writers number the vertices, sort the edges and fill the directories.
 * </ol>
 *
 * <p>The output depends on the workers' shares, but not on the order in which messages arrive.
 */
public final class SnapshotBuilder {
  /** Receives the partition before the edges move to their cells. A collective call. */
  @FunctionalInterface
  public interface PartitionListener {
    /** {@code share} computes this worker's share, for a listener that needs it. */
    void acceptPartition(Supplier<VertexCells> share);
  }

  private record RoutedGraph(
      long vertexCount, Field idField, HubTable hubs, int cellCount, Deque<CellBuilder> builders) {}

  private final Worker worker;
  private final Exchange exchange;
  private final LoadMemory memory;
  private final List<EdgeChunk> chunks;
  private final List<EdgeChunk> skippedRows;
  private final VertexRange declaredVertices;
  private final boolean directed;
  private final WeightFormat weightFormat;
  private final boolean hasTextIds;
  private final Consumer<CellTopology> cellListener;
  private final boolean hasArcCodes;

  /**
   * Collective: prepares a build that consumes {@code chunks}, which are in the store of {@code
   * memory}. It also creates the endpoints of {@code skippedRows} and {@code declaredVertices},
   * which need no edge.
   *
   * @param cellListener receives each cell that this worker writes. The caller writes its names and
   *     columns
   */
  public SnapshotBuilder(
      Worker worker,
      LoadMemory memory,
      List<EdgeChunk> chunks,
      List<EdgeChunk> skippedRows,
      VertexRange declaredVertices,
      boolean directed,
      WeightFormat weightFormat,
      boolean hasTextIds,
      Consumer<CellTopology> cellListener) {
    this.worker = worker;
    this.memory = memory;
    this.chunks = chunks;
    this.skippedRows = skippedRows;
    this.declaredVertices = declaredVertices;
    this.directed = directed;
    this.weightFormat = weightFormat;
    this.hasTextIds = hasTextIds;
    this.cellListener = cellListener;
    exchange = worker.getExchange();
    hasArcCodes =
        directed
            && Reductions.matchAny(
                exchange,
                chunks.stream().anyMatch(chunk -> chunk.columns().size() > EdgeChunk.ARC_CODE));
  }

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
      return new SnapshotBuilder(
              worker,
              memory,
              chunks,
              List.of(),
              VertexRange.EMPTY,
              directed,
              weightFormat,
              false,
              _ -> {})
          .partitionAndWrite(options, _ -> {});
    }
  }

  /** Collective: finds the cells and writes them. */
  public SnapshotLayout partitionAndWrite(PartitionOptions options, PartitionListener listener) {
    return writeCells(partitionGraph(options, listener));
  }

  /**
   * Collective: writes the cells of an earlier partition of the same edges, whose {@code shares}
   * may be divided among the workers in any way.
   */
  public SnapshotLayout writePartition(Iterator<VertexCells> shares) {
    return writeCells(restorePartition(shares));
  }

  private InputGraph numberVertices() {
    worker.reportProgress("numbering vertices", 0);
    return InputGraph.numberVertices(
        exchange,
        chunks,
        skippedRows,
        declaredVertices,
        memory,
        done -> worker.reportProgress("numbering vertices", 0.15 * done));
  }

  private RoutedGraph partitionGraph(PartitionOptions options, PartitionListener listener) {
    InputGraph input = numberVertices();
    HubTable hubs =
        HubTable.selectHubs(exchange, input, options.hubThreshold(), memory.getMaxVertexDegree());
    worker.reportProgress("distributing edges", 0.15);
    RecordStore edges = EdgeRecords.sendToHomes(exchange, input, hubs, memory.store());
    worker.reportProgress("finding cells", 0.25);
    CellAssignment assignment =
        Partitioner.assignCells(
            exchange, input, edges, hubs, weightFormat, hasArcCodes, options, memory);
    int[] cells = assignment.cellOfVertex();
    int[] loads = input.degrees();
    Arrays.setAll(cells, vertex -> loads[vertex] == 0 ? VertexCells.ABSENT : cells[vertex]);
    hubs.forEachOwnHub(
        input.handles().codec(), exchange.getRank(), (vertex, hub) -> cells[vertex] = ~hub);
    listener.acceptPartition(() -> VertexCells.listVertices(input, assignment));
    return routeGraph(input, edges, hubs, assignment);
  }

  private RoutedGraph restorePartition(Iterator<VertexCells> shares) {
    InputGraph input = numberVertices();
    CellAssignment assignment = VertexCells.assignToOwners(exchange, input, shares);
    int[] cells = assignment.cellOfVertex();
    HubTable hubs =
        HubTable.collectHubs(
            exchange,
            input,
            vertex -> cells[vertex] == VertexCells.ABSENT ? HubTable.NOT_A_HUB : ~cells[vertex]);
    worker.reportProgress("distributing edges", 0.55);
    return routeGraph(
        input, EdgeRecords.sendToHomes(exchange, input, hubs, memory.store()), hubs, assignment);
  }

  private RoutedGraph routeGraph(
      InputGraph input, RecordStore edges, HubTable hubs, CellAssignment assignment) {
    worker.reportProgress("moving edges", 0.65);
    return new RoutedGraph(
        input.vertexCount(),
        input.idField(),
        hubs,
        assignment.cellCount(),
        CellRouter.routeGraph(exchange, input, edges, hubs, assignment, memory.store()));
  }

  private SnapshotLayout writeCells(RoutedGraph graph) {

    DirectoryBuilder directory = new DirectoryBuilder(worker, memory.store(), graph.vertexCount());
    SnapshotAssembler assembler =
        new SnapshotAssembler(
            worker,
            memory.store(),
            directed,
            weightFormat,
            graph.cellCount(),
            directory.getShardCount(),
            hasTextIds);
    InteriorOrder interiorOrder = new InteriorOrder();
    for (int position = 0, count = graph.builders().size(); position < count; position++) {
      exchange.checkAborted();
      worker.reportProgress("writing cells", 0.78 + 0.15 * position / count);
      CellRows cell =
          graph.builders().removeFirst().buildCell(graph.hubs(), hasArcCodes, interiorOrder);
      assembler.writeCell(cell);
      directory.addCell(cell.topology());
      cellListener.accept(cell.topology());
    }
    worker.reportProgress("writing the directories", 0.93);
    SnapshotLayout layout = assembler.finishSnapshot();
    directory.writeShards(graph.idField(), layout);
    return layout;
  }
}
