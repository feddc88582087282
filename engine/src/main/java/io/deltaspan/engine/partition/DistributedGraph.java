package io.deltaspan.engine.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.transport.Exchange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One worker's share of an undirected graph without self-loops or parallel edges. The arcs of
 * {@code vertex} are {@code arcs[offsets[vertex]]} to {@code arcs[offsets[vertex + 1] - 1]}. An arc
 * packs the handle of its target, a length class (the binary logarithm of the input weight; 0
 * between adjacent clusters) and its weight, which here is the number of input edges that it stands
 * for.
 *
 * @param longArcs the positions in {@code arcs} of the {@link LongArcs}
 */
record DistributedGraph(int[] offsets, long[] arcs, BitSet longArcs) {
  /** Receives the edges of a graph under construction. */
  @FunctionalInterface
  interface EdgeSink {
    void addEdge(long firstHandle, long secondHandle, int lengthClass, int weight);
  }

  static final int MAX_LENGTH_CLASS = 63;

  private static final int PREFETCH_COUNT = 64;
  private static final int WEIGHT_BITS = 15;
  private static final int TARGET_SHIFT = WEIGHT_BITS + 6;
  private static final int MAX_WEIGHT = (1 << WEIGHT_BITS) - 1;

  /**
   * Collective: sends both arcs of each edge to their owners and merges parallel ones.
   *
   * @param maxDegrees an upper bound of the arcs that each vertex of this worker receives
   */
  static DistributedGraph distributeEdges(
      Exchange exchange, int[] maxDegrees, Consumer<EdgeSink> producer) {
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    int[] offsets = new int[maxDegrees.length + 1];
    System.arraycopy(maxDegrees, 0, offsets, 1, maxDegrees.length);
    Grouping.accumulateCounts(offsets);
    int[] cursors = Arrays.copyOf(offsets, maxDegrees.length);
    long[] arcs = new long[offsets[maxDegrees.length]];
    ArcBuffer buffer = new ArcBuffer();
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
            for (int arc = 0; arc < count; arc++) {
              arcs[positions[arc]] = buffer.arcs[arc];
            }
          }
        });
    mergeParallelArcs(offsets, cursors, arcs);
    return new DistributedGraph(offsets, arcs, LongArcs.findLongArcs(exchange, offsets, arcs));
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
      sum += getWeight(arcs[arc]);
    }
    return sum;
  }

  /** Returns the number of this worker's vertices that have arcs. */
  long countConnectedVertices() {
    return selectConnected().count();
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
          loadedArcs[position - start] = arcs[offsets[vertex]] ^ arcs[offsets[vertex + 1] - 1];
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
    sendArc(outbox, codec, getTarget(arcs[arc]), packArc(label, getWeight(arcs[arc])));
  }

  private static void mergeParallelArcs(int[] offsets, int[] ends, long[] arcs) {
    int arcCount = 0;
    for (int vertex = 0; vertex < ends.length; vertex++) {
      int start = offsets[vertex];
      Arrays.sort(arcs, start, ends[vertex]);
      offsets[vertex] = arcCount;
      for (int arc = start; arc < ends[vertex]; arc++) {
        long target = getTarget(arcs[arc]);
        if (arc > start && target == getTarget(arcs[arcCount - 1])) {
          long merged = arcs[arcCount - 1];
          arcs[arcCount - 1] += Math.min(getWeight(arcs[arc]), MAX_WEIGHT - getWeight(merged));
        } else {
          arcs[arcCount++] = arcs[arc];
        }
      }
    }
    offsets[ends.length] = arcCount;
  }
}
