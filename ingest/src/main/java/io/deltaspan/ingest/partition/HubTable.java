package io.deltaspan.ingest.partition;

import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The hubs of the graph, replicated on every worker and numbered roughly by descending degree.
 *
 * <p>The automatic threshold is the lowest one that is well above the mean degree and keeps the
 * number of hubs within a fraction of one worker's vertices, because jobs replicate per-hub state.
 */
final class HubTable {
  static final int NOT_A_HUB = -1;

  private static final int MIN_HUB_DEGREE = 64;
  private static final int MEAN_DEGREE_FACTOR = 4;
  private static final int MIN_HUB_LIMIT = 1 << 10;
  private static final int MAX_HUB_LIMIT = 1 << 19;

  /** A degree class is the exponent and the first three fraction bits of the degree as a float. */
  private static final int CLASS_SHIFT = 20;

  private static final int FIRST_CLASS = Float.floatToRawIntBits(1) >>> CLASS_SHIFT;
  private static final int CLASS_COUNT = 8 * Long.SIZE;
  private static final int HANDLE_BITS = 48;

  private final Long2IntOpenHashMap indexOfHandle;
  private final long[] vertexIds;

  /** Collective. */
  HubTable(Exchange exchange, InputGraph input, long requestedThreshold) {
    long threshold =
        requestedThreshold == PartitionOptions.AUTOMATIC
            ? chooseThreshold(exchange, input)
            : requestedThreshold;
    HandleCodec codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
    LongArrayList ownKeys = new LongArrayList();
    for (int vertex = 0; vertex < input.degrees().length; vertex++) {
      if (input.degrees()[vertex] > threshold) {
        long descendingClass = (long) CLASS_COUNT - classifyDegree(input.degrees()[vertex]);
        ownKeys.add(descendingClass << HANDLE_BITS | codec.pack(exchange.getRank(), vertex));
      }
    }
    long[] keys = Collectives.gatherSorted(exchange, ownKeys.toLongArray());
    indexOfHandle = new Long2IntOpenHashMap(keys.length + 256);
    indexOfHandle.defaultReturnValue(NOT_A_HUB);
    long[] inputIds = input.vertexIds().readLongs();
    long[] ownIds = new long[keys.length];
    for (int hub = 0; hub < keys.length; hub++) {
      long handle = keys[hub] & ((1L << HANDLE_BITS) - 1);
      indexOfHandle.put(handle, hub);
      if (codec.getOwner(handle) == exchange.getRank()) {
        ownIds[hub] = inputIds[codec.getIndex(handle)];
      }
    }
    vertexIds = exchange.allReduce(ownIds, Exchange.Reducer.SUM);
  }

  int getHubCount() {
    return vertexIds.length;
  }

  /** Returns the hub index of a vertex handle, or {@link #NOT_A_HUB}. */
  int findHubIndex(long handle) {
    return indexOfHandle.get(handle);
  }

  long getVertexId(int hubIndex) {
    return vertexIds[hubIndex];
  }

  private static long chooseThreshold(Exchange exchange, InputGraph input) {
    long[] histogram = new long[CLASS_COUNT];
    for (int degree : input.degrees()) {
      histogram[classifyDegree(degree)]++;
    }
    histogram = exchange.allReduce(histogram, Exchange.Reducer.SUM);
    long hubLimit =
        Math.clamp(
            input.vertexCount() / (2L * exchange.getWorkerCount()), MIN_HUB_LIMIT, MAX_HUB_LIMIT);
    int lowestClass = CLASS_COUNT;
    for (long hubCount = 0;
        lowestClass > 0 && hubCount + histogram[lowestClass - 1] <= hubLimit; ) {
      hubCount += histogram[--lowestClass];
    }
    long lowestDegree =
        (long) Math.ceil(Float.intBitsToFloat((FIRST_CLASS + lowestClass) << CLASS_SHIFT));
    long meanDegree = 2 * input.edgeCount() / input.vertexCount();
    return Math.max(lowestDegree - 1, Math.max(MIN_HUB_DEGREE, MEAN_DEGREE_FACTOR * meanDegree));
  }

  private static int classifyDegree(long degree) {
    return (Float.floatToRawIntBits((float) degree) >>> CLASS_SHIFT) - FIRST_CLASS;
  }
}
