package io.deltaspan.ingest.partition;

import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntIntBiConsumer;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/**
 * The hubs of the graph, replicated on every worker and numbered roughly by descending degree.
 *
 * <p>The automatic threshold is the lowest one that is well above the mean degree and keeps the
 * number of hubs within a fraction of one worker's vertices, because jobs replicate per-hub state.
 */
public final class HubTable {
  static final int NOT_A_HUB = HandleMap.ABSENT;

  private static final int MIN_HUB_DEGREE = 64;
  private static final int MEAN_DEGREE_FACTOR = 4;
  private static final int MIN_HUB_LIMIT = 1 << 10;
  private static final int MAX_HUB_LIMIT = 1 << 19;

  /** A degree class is the exponent and the first three fraction bits of the degree as a float. */
  private static final int CLASS_SHIFT = 20;

  private static final int FIRST_CLASS = Float.floatToRawIntBits(1) >>> CLASS_SHIFT;
  private static final int CLASS_COUNT = 8 * Long.SIZE;
  private static final int HANDLE_BITS = 40;

  private final HandleMap indexOfHandle;
  private final long[] handles;
  private final long[] vertexIds;

  /**
   * Collective. Each of {@code keys} has the order of one of this worker's hubs above its handle.
   */
  private HubTable(Exchange exchange, InputGraph input, long[] keys) {
    handles =
        Arrays.stream(Collectives.gatherSorted(exchange, keys))
            .map(key -> key & ((1L << HANDLE_BITS) - 1))
            .toArray();
    indexOfHandle = new HandleMap(handles.length, input.handles().getHandleField().max());
    indexOfHandle.putKeys(handles, 0);
    HandleCodec codec = input.handles().codec();
    long[] inputIds = keys.length == 0 ? new long[0] : input.vertexIds().readLongs();
    long[] ownIds = new long[handles.length];
    for (int hub = 0; hub < handles.length; hub++) {
      if (codec.getOwner(handles[hub]) == exchange.getRank()) {
        ownIds[hub] = inputIds[codec.getIndex(handles[hub])];
      }
    }
    vertexIds = exchange.allReduce(ownIds, Exchange.Reducer.SUM);
  }

  /**
   * Collective: makes hubs of the vertices whose degree exceeds the threshold. An automatic one is
   * at most {@code maxDegree}, so that the edges of any other vertex fit a cell.
   */
  static HubTable selectHubs(
      Exchange exchange, InputGraph input, long requestedThreshold, long maxDegree) {
    long threshold =
        requestedThreshold == PartitionOptions.AUTOMATIC
            ? Math.min(chooseThreshold(exchange, input), maxDegree)
            : requestedThreshold;
    int[] degrees = input.degrees();
    return collectHubs(
        exchange,
        input,
        vertex ->
            degrees[vertex] > threshold
                ? CLASS_COUNT - classifyDegree(degrees[vertex])
                : NOT_A_HUB);
  }

  /**
   * Collective: numbers the vertices by ascending {@code orderOfVertex}, unless that is negative.
   */
  static HubTable collectHubs(Exchange exchange, InputGraph input, IntUnaryOperator orderOfVertex) {
    LongArrayList keys = new LongArrayList();
    for (int vertex = 0; vertex < input.degrees().length; vertex++) {
      long order = orderOfVertex.applyAsInt(vertex);
      if (order >= 0) {
        keys.add(order << HANDLE_BITS | input.handles().codec().pack(exchange.getRank(), vertex));
      }
    }
    return new HubTable(exchange, input, keys.toLongArray());
  }

  /** Calls {@code action} with the index on {@code rank} of each of its hubs, and the hub index. */
  void forEachOwnHub(HandleCodec codec, int rank, IntIntBiConsumer action) {
    for (int hub = 0; hub < handles.length; hub++) {
      if (codec.getOwner(handles[hub]) == rank) {
        action.accept(codec.getIndex(handles[hub]), hub);
      }
    }
  }

  int getHubCount() {
    return vertexIds.length;
  }

  /** Returns the hub index of a vertex handle, or {@link #NOT_A_HUB}. */
  int findHubIndex(long handle) {
    return indexOfHandle.findValue(handle);
  }

  long getVertexId(int hubIndex) {
    return vertexIds[hubIndex];
  }

  private static long chooseThreshold(Exchange exchange, InputGraph input) {
    long[] histogram = new long[CLASS_COUNT];
    for (int degree : input.degrees()) {
      histogram[classifyDegree(Math.max(1, degree))] += Integer.signum(degree);
    }
    histogram = exchange.allReduce(histogram, Exchange.Reducer.SUM);
    long hubLimit = computeHubLimit(input.vertexCount(), exchange.getWorkerCount());
    int lowestClass = CLASS_COUNT;
    for (long hubCount = 0;
        lowestClass > 0 && hubCount + histogram[lowestClass - 1] <= hubLimit; ) {
      hubCount += histogram[--lowestClass];
    }
    long lowestDegree =
        (long) Math.ceil(Float.intBitsToFloat((FIRST_CLASS + lowestClass) << CLASS_SHIFT));
    return Math.max(lowestDegree - 1, computeMinThreshold(input.vertexCount(), input.edgeCount()));
  }

  /** Returns a threshold that keeps the hubs within their limit for any distribution of degrees. */
  public static long boundThreshold(long vertexCount, long edgeCount, LoadMemory memory) {
    long degree = 2 * edgeCount / computeHubLimit(vertexCount, memory.workerCount());
    return Math.min(
        Math.max(degree, computeMinThreshold(vertexCount, edgeCount)), memory.getMaxVertexDegree());
  }

  private static long computeHubLimit(long vertexCount, int workerCount) {
    return Math.clamp(vertexCount / (2L * workerCount), MIN_HUB_LIMIT, MAX_HUB_LIMIT);
  }

  private static long computeMinThreshold(long vertexCount, long edgeCount) {
    return Math.max(MIN_HUB_DEGREE, MEAN_DEGREE_FACTOR * (2 * edgeCount / vertexCount));
  }

  private static int classifyDegree(long degree) {
    return (Float.floatToRawIntBits((float) degree) >>> CLASS_SHIFT) - FIRST_CLASS;
  }
}
