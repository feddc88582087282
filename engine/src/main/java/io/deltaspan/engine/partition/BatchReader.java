package io.deltaspan.engine.partition;

import io.deltaspan.graph.EdgeBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Reads input batches in slices of any length, and releases each batch after its last edge. */
final class BatchReader {
  private final Deque<EdgeBatch> batches;
  private int consumedCount;
  private long remainingCount;

  /** Takes over the elements of {@code input} and clears it. */
  BatchReader(List<EdgeBatch> input) {
    batches = new ArrayDeque<>(input);
    remainingCount = input.stream().mapToLong(EdgeBatch::getEdgeCount).sum();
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
      EdgeBatch batch = batches.getFirst();
      int length = Math.min(count - filled, batch.getEdgeCount() - consumedCount);
      System.arraycopy(batch.sources(), consumedCount, slice.sources(), filled, length);
      System.arraycopy(batch.targets(), consumedCount, slice.targets(), filled, length);
      System.arraycopy(batch.weights(), consumedCount, slice.weights(), filled, length);
      System.arraycopy(batch.edgeIds(), consumedCount, slice.edgeIds(), filled, length);
      filled += length;
      consumedCount += length;
      if (consumedCount == batch.getEdgeCount()) {
        batches.removeFirst();
        consumedCount = 0;
      }
    }
    remainingCount -= count;
    return slice;
  }
}
