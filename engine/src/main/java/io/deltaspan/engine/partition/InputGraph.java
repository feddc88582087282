package io.deltaspan.engine.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.graph.EdgeBatch;
import io.deltaspan.graph.VertexRange;
import io.deltaspan.transport.Exchange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.DoubleConsumer;

/**
 * The input after the dictionary pass.
 *
 * @param chunks this worker's edges; every worker has the same number of chunks
 * @param vertexIds the user's id of each vertex that this worker owns
 * @param degrees the number of edge ends at each of those vertices, and 1 for an isolated one
 */
record InputGraph(
    long vertexCount, long edgeCount, Deque<EdgeChunk> chunks, long[] vertexIds, long[] degrees) {

  /**
   * Collective: consumes and clears {@code batches}, and reports the share done to {@code
   * progress}.
   */
  static InputGraph readBatches(
      Exchange exchange,
      List<EdgeBatch> batches,
      VertexRange declaredVertices,
      LoadMemory memory,
      DoubleConsumer progress) {
    BatchReader reader = new BatchReader(batches);
    long[] share = {reader.getRemainingCount()};
    long edgeCount = exchange.allReduce(share, Exchange.Reducer.SUM)[0];
    if (edgeCount == 0) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "the input contains no edges");
    }
    memory.requireCapacity(declaredVertices.vertexCount(), edgeCount);
    long largestShare = exchange.allReduce(share, Exchange.Reducer.MAX)[0];
    int chunkEdgeCount = memory.getChunkEdgeCount(largestShare);
    VertexDictionary dictionary = new VertexDictionary(exchange);
    Deque<EdgeChunk> chunks = new ArrayDeque<>();
    for (long offset = 0; offset < largestShare; offset += chunkEdgeCount) {
      progress.accept((double) offset / largestShare);
      chunks.add(dictionary.translateEdges(reader.readSlice(chunkEdgeCount)));
    }
    dictionary.declareVertices(declaredVertices, chunkEdgeCount);
    long[] vertexIds = new long[dictionary.getTable().getVertexCount()];
    long[] degrees = new long[vertexIds.length];
    dictionary.getTable().copyVertices(vertexIds, degrees);
    long vertexCount = Collectives.sumValue(exchange, vertexIds.length);
    memory.requireCapacity(vertexCount, edgeCount);
    return new InputGraph(vertexCount, edgeCount, chunks, vertexIds, degrees);
  }
}
