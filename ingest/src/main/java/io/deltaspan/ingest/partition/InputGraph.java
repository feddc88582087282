package io.deltaspan.ingest.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.function.DoubleConsumer;

/**
 * The input with numbered vertices.
 *
 * @param chunks this worker's edges, whose endpoints {@code numbering} converts to handles
 * @param vertexIds the user's id at each index of this worker, bit-packed
 * @param degrees the number of edge ends at each index, up to {@link CellPlan#MAX_LOAD}; 1 for an
 *     isolated vertex, and 0 where the index has no vertex
 */
record InputGraph(
    long vertexCount,
    long edgeCount,
    Field idField,
    Deque<EdgeChunk> chunks,
    WorkerShares shares,
    VertexNumbering numbering,
    HandleSpace handles,
    SpillBuffer vertexIds,
    int[] degrees) {

  /** Ids count as dense if their range has at most this many per edge, beside declared ones. */
  private static final double MAX_DENSE_IDS_PER_EDGE = 1.25;

  /**
   * Collective: takes over and clears {@code input}, and reports the share done to {@code
   * progress}. The endpoints of {@code skippedRows} become vertices, as the {@code declared} ids
   * do.
   */
  static InputGraph numberVertices(
      Exchange exchange,
      List<EdgeChunk> input,
      List<EdgeChunk> skippedRows,
      VertexRange declared,
      LoadMemory memory,
      DoubleConsumer progress) {
    Deque<EdgeChunk> chunks = new ArrayDeque<>(input);
    input.clear();
    long edgeCount = Reductions.sumValue(exchange, countEdges(chunks));
    if (edgeCount == 0) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "the input contains no edges");
    }
    memory.reserveCapacity(declared.vertexCount(), edgeCount);
    WorkerShares shares = memory.divideShares(edgeCount);
    chunks.addAll(skippedRows);
    Field idField = collectIdRange(exchange, chunks, declared);
    long idCount =
        idField.countBits() < Long.SIZE - 1 ? idField.max() - idField.min() + 1 : Long.MAX_VALUE;
    boolean isDense =
        idCount <= MAX_DENSE_IDS_PER_EDGE * edgeCount + declared.vertexCount()
            && idCount
                <= (long) VertexTable.MAX_VERTEX_COUNT
                    / shares.getMaxWeight()
                    * shares.getSlotCount()
            && memory.hasCapacity(idCount, edgeCount);
    VertexNumbering numbering =
        isDense
            ? new RangeNumbering(
                new VertexRange(idField.min(), idCount),
                shares,
                HandleCodec.forOwnerCount(exchange.getWorkerCount()),
                exchange.getRank())
            : translateChunks(exchange, chunks, declared, edgeCount, memory, progress);
    memory.reserveCapacity(Reductions.sumValue(exchange, numbering.getIndexCount()), edgeCount);

    HandleSpace handles = HandleSpace.collectSizes(exchange, numbering.getIndexCount());
    long[] vertexIds = numbering.takeVertexIds();
    List<EdgeChunk> skipped = chunks.stream().filter(EdgeChunk::hasOnlyEndpoints).toList();
    chunks.removeIf(EdgeChunk::hasOnlyEndpoints);
    int[] degrees =
        DegreeCounter.countDegrees(exchange, chunks, numbering, handles, memory.store());
    if (Reductions.matchAny(exchange, !skipped.isEmpty())) {
      int[] skippedEnds =
          DegreeCounter.countDegrees(exchange, skipped, numbering, handles, memory.store());
      Arrays.setAll(degrees, index -> Math.max(degrees[index], Integer.signum(skippedEnds[index])));
      skipped.forEach(chunk -> chunk.columns().forEach(SpillBuffer::clear));
    }
    long vertexCount = 0;
    for (int index = 0; index < degrees.length; index++) {
      if (degrees[index] == 0
          && Long.compareUnsigned(vertexIds[index] - declared.firstId(), declared.vertexCount())
              < 0) {
        degrees[index] = 1;
      }
      vertexCount += Integer.signum(degrees[index]);
    }
    return new InputGraph(
        Reductions.sumValue(exchange, vertexCount),
        edgeCount,
        idField,
        chunks,
        shares,
        numbering,
        handles,
        memory.store().storeLongs(vertexIds),
        degrees);
  }

  private static long countEdges(Collection<EdgeChunk> chunks) {
    return chunks.stream().mapToLong(EdgeChunk::edgeCount).sum();
  }

  private static Field collectIdRange(
      Exchange exchange, Collection<EdgeChunk> chunks, VertexRange declared) {
    Field sources = EdgeChunk.collectRange(exchange, chunks, EdgeChunk.SOURCE);
    Field targets = EdgeChunk.collectRange(exchange, chunks, EdgeChunk.TARGET);
    long min = Math.min(sources.min(), targets.min());
    long max = Math.max(sources.max(), targets.max());
    return declared.vertexCount() == 0
        ? new Field(min, max)
        : new Field(
            Math.min(min, declared.firstId()),
            Math.max(max, declared.firstId() + declared.vertexCount() - 1));
  }

  /** Replaces the endpoints in {@code chunks} by handles, several chunks per round. */
  private static VertexDictionary translateChunks(
      Exchange exchange,
      Deque<EdgeChunk> chunks,
      VertexRange declared,
      long edgeCount,
      LoadMemory memory,
      DoubleConsumer progress) {
    VertexDictionary dictionary = new VertexDictionary(exchange, memory.divideShares(edgeCount));
    int roundEdgeCount =
        memory.getRoundEdgeCount(Reductions.maxValue(exchange, countEdges(chunks)));
    int chunkCount = chunks.size();
    for (int doneCount = 0; Reductions.matchAny(exchange, doneCount < chunkCount); ) {
      progress.accept((double) doneCount / Math.max(1, chunkCount));
      List<EdgeChunk> round = new ArrayList<>();
      List<long[]> columns = new ArrayList<>();
      for (int size = 0; doneCount < chunkCount && size < roundEdgeCount; doneCount++) {
        EdgeChunk chunk = chunks.removeFirst();
        round.add(chunk);
        columns.add(chunk.columns().get(EdgeChunk.SOURCE).takeLongs());
        columns.add(chunk.columns().get(EdgeChunk.TARGET).takeLongs());
        size += chunk.edgeCount();
      }
      dictionary.translateColumns(columns);
      for (int index = 0; index < round.size(); index++) {
        chunks.add(
            round
                .get(index)
                .replaceColumn(memory.store(), EdgeChunk.SOURCE, columns.get(2 * index))
                .replaceColumn(memory.store(), EdgeChunk.TARGET, columns.get(2 * index + 1)));
      }
      // The table grows with the vertices, whose number is unknown until the end.
      memory.reserveCapacity(Reductions.sumValue(exchange, dictionary.getIndexCount()), edgeCount);
    }
    dictionary.declareVertices(declared, roundEdgeCount);
    return dictionary;
  }
}
