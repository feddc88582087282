package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Hashing;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Moves vertices and edges to the workers that write their cells.
 *
 * <p>A vertex first gets a provisional handle: its cell and its position in the order of arrival.
 * An edge names each end by a reference, whose low bits give the kind of the value above them: an
 * index in the receiving cell, a hub index, or the provisional handle of a ghost.
 */
final class CellRouter {
  static final int KIND_BITS = 2;
  static final int KIND_MASK = (1 << KIND_BITS) - 1;
  static final int OWNED = 0;
  static final int HUB = 1;
  static final int GHOST = 2;

  private final Exchange exchange;
  private final int cellCount;
  private final HandleCodec cellCodec;
  private final int firstCell;
  private final int maxRequestCount;
  private final List<CellBuilder> builders;

  CellRouter(Exchange exchange, int cellCount, int columnCount, LoadMemory memory) {
    maxRequestCount = memory.getMaxRequestCount();
    this.exchange = exchange;
    this.cellCount = cellCount;
    cellCodec = HandleCodec.forOwnerCount(cellCount);
    firstCell = getFirstCell(exchange.getRank());
    builders =
        IntStream.range(firstCell, getFirstCell(exchange.getRank() + 1))
            .mapToObj(cell -> new CellBuilder(cell, cellCount, columnCount, memory.store()))
            .toList();
  }

  /** Returns the cells that this worker writes: consecutive ones, which are near each other. */
  List<CellBuilder> getBuilders() {
    return builders;
  }

  /**
   * Collective: sends the vertices, and returns for each a {@code HUB} or {@code GHOST} reference.
   */
  long[] routeVertices(long[] vertexIds, int[] cells, HubTable hubs) {
    long[] references = new long[vertexIds.length];
    Collectives.forEachSlice(
        exchange,
        vertexIds.length,
        maxRequestCount,
        (start, end) -> routeSlice(vertexIds, cells, hubs, start, end, references));
    builders.forEach(CellBuilder::trimVertices);
    return references;
  }

  private void routeSlice(
      long[] vertexIds, int[] cells, HubTable hubs, int start, int end, long[] references) {
    HandleCodec rankCodec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    IntArrayList nonHubs = new IntArrayList(end - start);
    for (int vertex = start; vertex < end; vertex++) {
      int hubIndex = hubs.findHubIndex(rankCodec.pack(exchange.getRank(), vertex));
      if (hubIndex == HubTable.NOT_A_HUB) {
        nonHubs.add(vertex);
      } else {
        references[vertex] = (long) hubIndex << KIND_BITS | HUB;
      }
    }
    int[] vertices = nonHubs.elements();
    long[] indexes =
        Collectives.queryOwners(
            exchange,
            nonHubs.size(),
            request -> getWriterRank(cells[vertices[request]]),
            (request, output) ->
                output
                    .putVarLong(cells[vertices[request]])
                    .putVarLong(vertexIds[vertices[request]]),
            Collectives.Responder.forEachRequest(
                input -> getBuilder(input.getVarInt()).addVertex(input.getVarLong())));
    for (int request = 0; request < indexes.length; request++) {
      int vertex = vertices[request];
      references[vertex] =
          cellCodec.pack(cells[vertex], (int) indexes[request]) << KIND_BITS | GHOST;
    }
  }

  /** Collective: sends each edge of {@code chunk} to the one or two cells that store it. */
  void routeEdges(EdgeChunk chunk, long[] references) {
    EdgeBatch edges = chunk.takeBatch();
    EndpointKeys endpoints = new EndpointKeys(edges.sources(), edges.targets());
    long[] keyReferences =
        Collectives.fetchValues(
            exchange, endpoints.getKeys(), endpoints.getKeyCount(), vertex -> references[vertex]);
    ByteWriter[] blocks =
        encodeBlocks(
            edges.withEndpoints(
                endpoints.mapSources(keyReferences), endpoints.mapTargets(keyReferences)));
    exchange.exchangeRecords(
        outbox -> {
          for (int step = 0; step < blocks.length; step++) {
            int blockIndex = (2 * firstCell + step) % blocks.length;
            ByteWriter block = blocks[blockIndex];
            if (block != null) {
              outbox
                  .beginRecord(getWriterRank(blockIndex / 2))
                  .putVarLong(blockIndex)
                  .putVarLong(block.getSize())
                  .putBytes(block.getArray(), 0, block.getSize());
            }
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            int blockIndex = records.getVarInt();
            getBuilder(blockIndex / 2).addEdges(records.getByteArray(), blockIndex % 2 == 1);
          }
        });
  }

  /**
   * Collective: numbers the boundary vertices, and gives each cell its ghosts' ids and addresses.
   */
  void resolveGhosts() {
    builders.forEach(CellBuilder::numberBoundary);
    // Without locality nearly every edge has a ghost, so a worker resolves one cell at a time.
    int roundCount = Math.ceilDiv(cellCount, exchange.getWorkerCount());
    for (int position = 0; position < roundCount; position++) {
      long[] ghosts =
          position < builders.size() ? builders.get(position).listGhosts() : new long[0];
      long[] ids = queryCells(ghosts, CellBuilder::getVertexId);
      long[] addresses = queryCells(ghosts, CellBuilder::getLocalIndex);
      Arrays.setAll(
          addresses,
          ghost -> VertexAddress.pack(cellCodec.getOwner(ghosts[ghost]), (int) addresses[ghost]));
      if (position < builders.size()) {
        builders.get(position).setGhosts(ghosts, addresses, ids);
      }
    }
  }

  @FunctionalInterface
  private interface VertexProperty {
    long getValue(CellBuilder builder, int provisionalIndex);
  }

  private long[] queryCells(long[] handles, VertexProperty property) {
    return Collectives.queryOwners(
        exchange,
        handles.length,
        request -> getWriterRank(cellCodec.getOwner(handles[request])),
        (request, output) -> output.putVarLong(handles[request]),
        Collectives.Responder.forEachRequest(
            input -> {
              long handle = input.getVarLong();
              return property.getValue(
                  getBuilder(cellCodec.getOwner(handle)), cellCodec.getIndex(handle));
            }));
  }

  /** Returns, at {@code 2 * cell}, the cell's uncut edges, and after them its cut edges. */
  private ByteWriter[] encodeBlocks(EdgeBatch edges) {
    ByteWriter[] blocks = new ByteWriter[2 * cellCount];
    for (int edge = 0; edge < edges.getEdgeCount(); edge++) {
      int sourceCell = findCell(edges.sources()[edge]);
      int targetCell = findCell(edges.targets()[edge]);
      if (sourceCell < 0 && targetCell < 0) {
        appendEdge(blocks, 2 * Hashing.selectBucket(edges.edgeIds()[edge], cellCount), edges, edge);
      } else if (sourceCell == targetCell || sourceCell < 0 || targetCell < 0) {
        appendEdge(blocks, 2 * Math.max(sourceCell, targetCell), edges, edge);
      } else {
        appendEdge(blocks, 2 * sourceCell + 1, edges, edge);
        appendEdge(blocks, 2 * targetCell + 1, edges, edge);
      }
    }
    return blocks;
  }

  private void appendEdge(ByteWriter[] blocks, int blockIndex, EdgeBatch edges, int edge) {
    if (blocks[blockIndex] == null) {
      blocks[blockIndex] = new ByteWriter();
    }
    blocks[blockIndex]
        .putVarLong(localizeReference(edges.sources()[edge], blockIndex / 2))
        .putVarLong(localizeReference(edges.targets()[edge], blockIndex / 2))
        .putVarLong(edges.weights()[edge])
        .putVarLong(edges.edgeIds()[edge]);
    if (edges.arcCodes() != null) {
      blocks[blockIndex].putVarLong(edges.arcCodes()[edge]);
    }
  }

  private long localizeReference(long reference, int cell) {
    return findCell(reference) == cell
        ? (long) cellCodec.getIndex(reference >>> KIND_BITS) << KIND_BITS | OWNED
        : reference;
  }

  /** Returns the cell of a non-hub, or -1 for a hub. */
  private int findCell(long reference) {
    return (reference & KIND_MASK) == HUB ? -1 : cellCodec.getOwner(reference >>> KIND_BITS);
  }

  private CellBuilder getBuilder(int cell) {
    return builders.get(cell - firstCell);
  }

  private int getWriterRank(int cell) {
    return (int) ((long) cell * exchange.getWorkerCount() / cellCount);
  }

  private int getFirstCell(int rank) {
    return (int) Math.ceilDiv((long) rank * cellCount, exchange.getWorkerCount());
  }
}
