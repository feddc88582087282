package io.deltaspan.ingest.partition;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.ingest.records.RecordSender;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * One worker's share of an undirected graph without self-loops or parallel edges. The arcs of
 * {@code vertex} have the indexes {@code offsets[vertex]} to {@code offsets[vertex + 1] - 1}. An
 * arc's length class is the binary logarithm of the input weight, or 0 between adjacent clusters.
 * Its weight is the number of the input graph's edges that it stands for.
 *
 * @param longArcs the positions in {@code arcs} of the {@link LongArcs}
 */
record DistributedGraph(HandleSpace handles, int[] offsets, ArcArray arcs, BitSet longArcs) {
  /** Receives the edges of a graph under construction. */
  @FunctionalInterface
  interface EdgeSink {
    void addEdge(long firstHandle, long secondHandle, int lengthClass, int weight);
  }

  /** The fields of a label record: the index of the arc's target, a label and the arc's weight. */
  static final int VERTEX = 0;

  static final int LABEL = 1;
  static final int WEIGHT = 2;

  private static final int PREFETCH_COUNT = 64;

  /**
   * Collective: sends both arcs of each edge to their owners, and keeps the shortest of parallel
   * ones.
   *
   * @param maxDegrees an upper bound of the arcs that each vertex of this worker receives
   * @param weightBitCount weights saturate at 2 to this power
   */
  static DistributedGraph distributeEdges(
      Exchange exchange, int[] maxDegrees, int weightBitCount, Consumer<EdgeSink> producer) {
    long arcCount = Arrays.stream(maxDegrees).asLongStream().sum();
    if (arcCount > Integer.MAX_VALUE - 8) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "one worker would hold " + arcCount + " edge ends, but fewer than 2^31 fit; add nodes");
    }
    HandleSpace handles = HandleSpace.collectSizes(exchange, maxDegrees.length);
    ArcArray arcs = new ArcArray((int) arcCount, handles.getHandleField().max(), weightBitCount);
    int[] offsets =
        receiveArcs(
            exchange, handles, arcs, new ArcSorter(arcs, maxDegrees, (int) arcCount), producer);
    return LongArcs.markLongArcs(
        exchange, new DistributedGraph(handles, offsets, arcs, new BitSet()), false);
  }

  private static int[] receiveArcs(
      Exchange exchange,
      HandleSpace handles,
      ArcArray arcs,
      ArcSorter sorter,
      Consumer<EdgeSink> producer) {
    HandleCodec codec = handles.codec();
    new RecordFormat(handles.getIndexField(), Field.upTo(arcs.getMaxArc()))
        .shuffleRecords(
            exchange,
            sender ->
                producer.accept(
                    (first, second, lengthClass, weight) -> {
                      sender.addRecord(
                          codec.getOwner(first),
                          codec.getIndex(first),
                          arcs.packArc(second, lengthClass, weight));
                      sender.addRecord(
                          codec.getOwner(second),
                          codec.getIndex(second),
                          arcs.packArc(first, lengthClass, weight));
                    }),
            (columns, count) -> sorter.addArcs(columns[0], columns[1], count));
    return sorter.sortArcs();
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
    if (arcs.getMaxWeight() == 1) {
      return getDegree(vertex);
    }
    long sum = 0;
    for (int arc = offsets[vertex]; arc < offsets[vertex + 1]; arc++) {
      sum += arcs.getWeight(arcs.getArc(arc));
    }
    return sum;
  }

  /** Returns the number of this worker's vertices that have arcs. */
  long countConnectedVertices() {
    long count = 0;
    for (int vertex = 0; vertex < getVertexCount(); vertex++) {
      count += Integer.signum(getDegree(vertex));
    }
    return count;
  }

  long sumConnectedLoads(int[] loads) {
    long sum = 0;
    for (int vertex = 0; vertex < loads.length; vertex++) {
      sum += (long) Integer.signum(getDegree(vertex)) * loads[vertex];
    }
    return sum;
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
        loadedArcs[position - start] =
            arcs.getArc(offsets[vertex]) ^ arcs.getArc(offsets[vertex + 1]);
      }
      for (int position = start; position < end; position++) {
        action.accept(vertices[position]);
      }
    }
  }

  RecordFormat createLabelFormat(long maxLabel) {
    return new RecordFormat(
        handles.getIndexField(), Field.upTo(maxLabel), new Field(1, arcs.getMaxWeight()));
  }

  /** Sends a label record to the target of arc number {@code arc}. */
  void sendLabel(RecordSender sender, int arc, long label) {
    long packed = arcs.getArc(arc);
    long target = arcs.getTarget(packed);
    sender.addRecord(
        handles.codec().getOwner(target),
        handles.codec().getIndex(target),
        label,
        arcs.getWeight(packed));
  }

  /** Returns the indexes of the set bits of {@code vertices}, ascending. */
  static int[] listVertices(BitSet vertices) {
    int[] indexes = new int[vertices.cardinality()];
    for (int position = 0, vertex = -1; position < indexes.length; position++) {
      vertex = vertices.nextSetBit(vertex + 1);
      indexes[position] = vertex;
    }
    return indexes;
  }
}
