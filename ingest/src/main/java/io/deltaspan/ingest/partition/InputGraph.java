package io.deltaspan.ingest.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.DoubleConsumer;

/**
 * The input after the dictionary pass.
 *
 * @param columnCount the columns of every chunk on every worker
 * @param chunks this worker's edges; every worker has the same number of chunks
 * @param vertexIds the user's id of each vertex that this worker owns, bit-packed
 * @param degrees the number of edge ends at each of those vertices, from 1, for an isolated one, to
 *     {@link CellPlan#MAX_LOAD}
 */
record InputGraph(
    long vertexCount,
    long edgeCount,
    int columnCount,
    Deque<EdgeChunk> chunks,
    SpillBuffer vertexIds,
    int[] degrees) {

  /**
   * Collective: consumes and clears {@code input}, and reports the share done to {@code progress}.
   */
  static InputGraph readChunks(
      Exchange exchange,
      List<EdgeChunk> input,
      VertexRange declaredVertices,
      LoadMemory memory,
      DoubleConsumer progress) {
    long[] ownColumnCount = {
      input.stream().mapToInt(chunk -> chunk.columns().size()).max().orElse(0)
    };
    int columnCount = (int) exchange.allReduce(ownColumnCount, Exchange.Reducer.MAX)[0];
    BatchReader reader = new BatchReader(input, columnCount);
    long[] share = {reader.getRemainingCount()};
    long edgeCount = exchange.allReduce(share, Exchange.Reducer.SUM)[0];
    if (edgeCount == 0) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "the input contains no edges");
    }
    memory.reserveCapacity(declaredVertices.vertexCount(), edgeCount);
    long largestShare = exchange.allReduce(share, Exchange.Reducer.MAX)[0];
    int chunkEdgeCount = memory.getChunkEdgeCount(largestShare);
    VertexDictionary dictionary = new VertexDictionary(exchange);
    Deque<EdgeChunk> chunks = new ArrayDeque<>();
    for (long offset = 0; offset < largestShare; offset += chunkEdgeCount) {
      progress.accept((double) offset / largestShare);
      chunks.add(
          EdgeChunk.storeBatch(
              memory.store(), dictionary.translateEdges(reader.readSlice(chunkEdgeCount))));
      // The table grows with the vertices, whose number is unknown until the end.
      memory.reserveTable(dictionary.getTable().getVertexCount(), edgeCount);
    }
    dictionary.declareVertices(declaredVertices, chunkEdgeCount);
    VertexTable table = dictionary.getTable();
    long vertexCount = Reductions.sumValue(exchange, table.getVertexCount());
    memory.reserveCapacity(vertexCount, edgeCount);
    long[] vertexIds = new long[table.getVertexCount()];
    int[] degrees = new int[vertexIds.length];
    table.takeVertices(vertexIds, degrees);
    return new InputGraph(
        vertexCount, edgeCount, columnCount, chunks, memory.store().storeLongs(vertexIds), degrees);
  }
}
