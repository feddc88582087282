package io.deltaspan.ingest.partition;

import io.deltaspan.format.EdgeBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Reads input chunks in slices of any length, and releases each chunk when it is reached. */
final class BatchReader {
  private final Deque<EdgeChunk> chunks;
  private EdgeBatch batch = new EdgeBatch(new long[0], new long[0], new long[0], new long[0]);
  private int consumedCount;
  private long remainingCount;

  /** Takes over the elements of {@code input} and clears it. */
  BatchReader(List<EdgeChunk> input) {
    chunks = new ArrayDeque<>(input);
    remainingCount = input.stream().mapToLong(EdgeChunk::edgeCount).sum();
    input.clear();
  }

  long getRemainingCount() {
    return remainingCount;
  }

  /** Returns the next {@code maxEdgeCount} edges, or all that remain. */
  EdgeBatch readSlice(int maxEdgeCount) {
    int count = (int) Math.min(maxEdgeCount, remainingCount);
    EdgeBatch slice =
        new EdgeBatch(new long[count], new long[count], new long[count], new long[count]);
    for (int filled = 0; filled < count; ) {
      if (consumedCount == batch.getEdgeCount()) {
        batch = chunks.removeFirst().takeBatch();
        consumedCount = 0;
      }
      int length = Math.min(count - filled, batch.getEdgeCount() - consumedCount);
      System.arraycopy(batch.sources(), consumedCount, slice.sources(), filled, length);
      System.arraycopy(batch.targets(), consumedCount, slice.targets(), filled, length);
      System.arraycopy(batch.weights(), consumedCount, slice.weights(), filled, length);
      System.arraycopy(batch.edgeIds(), consumedCount, slice.edgeIds(), filled, length);
      filled += length;
      consumedCount += length;
    }
    remainingCount -= count;
    return slice;
  }
}
