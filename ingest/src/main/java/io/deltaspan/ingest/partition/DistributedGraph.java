package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One worker's share of an undirected graph without self-loops or parallel edges. The arcs of
 * {@code vertex} have the indexes {@code offsets[vertex]} to {@code offsets[vertex + 1] - 1}. An
 * arc packs the handle of its target, a length class (the binary logarithm of the input weight; 0
 * between adjacent clusters) and its weight, which here is the number of input edges that it stands
 * for.
 *
 * @param longArcs the positions in {@code arcs} of the {@link LongArcs}
 */
record DistributedGraph(int[] offsets, ArcArray arcs, BitSet longArcs) {
  /** Receives the edges of a graph under construction. */
  @FunctionalInterface
  interface EdgeSink {
    void addEdge(long firstHandle, long secondHandle, int lengthClass, int weight);
  }

  static final int LENGTH_BITS = 6;
  static final int WEIGHT_BITS = 15;
  static final int MAX_LENGTH_CLASS = (1 << LENGTH_BITS) - 1;
  private static final int PREFETCH_COUNT = 64;
  private static final int TARGET_SHIFT = WEIGHT_BITS + LENGTH_BITS;
  private static final int MAX_WEIGHT = (1 << WEIGHT_BITS) - 1;

  /**
   * Collective: sends both arcs of each edge to their owners and merges parallel ones.
   *
   * @param maxDegrees an upper bound of the arcs that each vertex of this worker receives
   * @param weightBitCount the bits at which weights saturate, at most {@link #WEIGHT_BITS}
   */
  static DistributedGraph distributeEdges(
      Exchange exchange, int[] maxDegrees, int weightBitCount, Consumer<EdgeSink> producer) {
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    long arcCount = Arrays.stream(maxDegrees).asLongStream().sum();
    if (arcCount > Integer.MAX_VALUE) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "one worker would hold " + arcCount + " edge ends, but at most 2^31 - 1 fit; add nodes");
    }
    int[] offsets = new int[maxDegrees.length + 1];
    System.arraycopy(maxDegrees, 0, offsets, 1, maxDegrees.length);
    Grouping.accumulateCounts(offsets);
    int[] cursors = Arrays.copyOf(offsets, maxDegrees.length);
    long[] lastHandle = {codec.pack(exchange.getRank(), maxDegrees.length)};
    long maxTarget = exchange.allReduce(lastHandle, Exchange.Reducer.MAX)[0];
    ArcArray arcs = new ArcArray(offsets[maxDegrees.length], maxTarget, weightBitCount);
    ArcBuffer buffer = new ArcBuffer();
    long[] loadedWords = new long[ArcBuffer.CAPACITY];
    exchange.exchangeRecords(
        outbox ->
            producer.accept(
                (first, second, lengthClass, weight) -> {
                  sendArc(outbox, codec, first, packArc(second, weight)).putByte(lengthClass);
                  sendArc(outbox, codec, second, packArc(first, weight)).putByte(lengthClass);
                }),
        (_, records) -> {
          while (records.hasRemaining()) {
            int count = buffer.readArcs(records, true);
            int[] positions = buffer.vertices;
            for (int arc = 0; arc < count; arc++) {
              positions[arc] = cursors[buffer.vertices[arc]]++;
            }
            // A write reads its word first, so its cache miss would stall the writes after it.
            for (int arc = 0; arc < count; arc++) {
              loadedWords[arc] = arcs.loadWord(positions[arc]);
            }
            for (int arc = 0; arc < count; arc++) {
              arcs.setArc(positions[arc], buffer.arcs[arc]);
            }
          }
        });
    mergeParallelArcs(offsets, cursors, arcs);
    return LongArcs.markLongArcs(exchange, offsets, arcs, false);
  }

  static long packArc(long target, int weight) {
    return target << TARGET_SHIFT | Math.min(weight, MAX_WEIGHT);
  }

  static long addLength(long arc, int lengthClass) {
    return arc | (long) lengthClass << WEIGHT_BITS;
  }

  static long getTarget(long arc) {
    return arc >>> TARGET_SHIFT;
  }

  /** Returns the length class, less one for each doubling of the weight. */
  static int getLength(long arc) {
    return ((int) (arc >>> WEIGHT_BITS) & MAX_LENGTH_CLASS)
        + Integer.numberOfLeadingZeros(getWeight(arc));
  }

  static int getWeight(long arc) {
    return (int) arc & MAX_WEIGHT;
  }

  /** Writes an arc without its length class; the usual weight of 1 takes one bit. */
  static ByteWriter writeArc(ByteWriter output, long arc) {
    int weight = getWeight(arc);
    output.putVarLong(getTarget(arc) << 1 | (weight == 1 ? 0 : 1));
    return weight == 1 ? output : output.putVarLong(weight);
  }

  static long readArc(ByteReader input) {
    long flaggedTarget = input.getVarLong();
    return packArc(flaggedTarget >>> 1, (flaggedTarget & 1) == 0 ? 1 : input.getVarInt());
  }

  /** Sends the index of vertex {@code handle}, then {@code arc}, to the vertex's owner. */
  static ByteWriter sendArc(Exchange.Outbox outbox, HandleCodec codec, long handle, long arc) {
    return writeArc(
        outbox.beginRecord(codec.getOwner(handle)).putVarLong(codec.getIndex(handle)), arc);
  }

  int getVertexCount() {
    return offsets.length - 1;
  }

  int getArcCount() {
    return offsets[offsets.length - 1];
  }

  int getDegree(int vertex) {
    return offsets[vertex + 1] - offsets[vertex];
  }

  long sumWeights(int vertex) {
    long sum = 0;
    for (int arc = offsets[vertex]; arc < offsets[vertex + 1]; arc++) {
      sum += getWeight(arcs.getArc(arc));
    }
    return sum;
  }

  /** Returns the number of this worker's vertices that have arcs. */
  long countConnectedVertices() {
    return selectConnected().count();
  }

  /** Returns the arcs of a coarse graph that stand for at least one arc that is not long. */
  long countAdjacentArcs() {
    return IntStream.range(0, getArcCount())
        .filter(arc -> (arcs.getArc(arc) >>> WEIGHT_BITS & MAX_LENGTH_CLASS) == 0)
        .count();
  }

  long sumConnectedLoads(int[] loads) {
    return selectConnected().mapToLong(vertex -> loads[vertex]).sum();
  }

  /**
   * Calls {@code action} for each of {@code vertices}, after loading a batch's arcs into the cache.
   */
  void visitVertices(int[] vertices, IntConsumer action) {
    long[] loadedArcs = new long[PREFETCH_COUNT];
    for (int start = 0; start < vertices.length; start += PREFETCH_COUNT) {
      int end = Math.min(vertices.length, start + PREFETCH_COUNT);
      for (int position = start; position < end; position++) {
        int vertex = vertices[position];
        if (getDegree(vertex) > 0) {
          loadedArcs[position - start] =
              arcs.getArc(offsets[vertex]) ^ arcs.getArc(offsets[vertex + 1] - 1);
        }
      }
      for (int position = start; position < end; position++) {
        action.accept(vertices[position]);
      }
    }
  }

  private IntStream selectConnected() {
    return IntStream.range(0, getVertexCount()).filter(vertex -> getDegree(vertex) > 0);
  }

  /** Sends the target of arc number {@code arc} the arc's weight, with {@code label} as target. */
  void sendLabel(Exchange.Outbox outbox, HandleCodec codec, int arc, long label) {
    long packed = arcs.getArc(arc);
    sendArc(outbox, codec, getTarget(packed), packArc(label, getWeight(packed)));
  }

  private static void mergeParallelArcs(int[] offsets, int[] ends, ArcArray arcs) {
    long[] sorted = new long[0];
    int arcCount = 0;
    for (int vertex = 0; vertex < ends.length; vertex++) {
      int degree = ends[vertex] - offsets[vertex];
      sorted = LongArrays.grow(sorted, degree, 0);
      for (int arc = 0; arc < degree; arc++) {
        sorted[arc] = arcs.getArc(offsets[vertex] + arc);
      }
      Arrays.sort(sorted, 0, degree);
      offsets[vertex] = arcCount;
      for (int arc = 0; arc < degree; ) {
        long merged = sorted[arc++];
        while (arc < degree && getTarget(sorted[arc]) == getTarget(merged)) {
          merged += Math.min(getWeight(sorted[arc++]), MAX_WEIGHT - getWeight(merged));
        }
        arcs.setArc(arcCount++, merged);
      }
    }
    offsets[ends.length] = arcCount;
  }
}
