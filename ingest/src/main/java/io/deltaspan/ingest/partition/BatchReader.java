package io.deltaspan.ingest.partition;

import io.deltaspan.format.EdgeBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/** Reads input chunks in slices of any length, and releases each chunk when it is reached. */
final class BatchReader {
  private final Deque<EdgeChunk> chunks;
  private EdgeBatch batch = new EdgeBatch(new long[0], new long[0], new long[0], new long[0]);
  private int consumedCount;
  private long remainingCount;
  private final int columnCount;

  /**
   * Takes over the elements of {@code input} and clears it. Every slice has {@code columnCount}
   * columns, with zeros where a chunk lacks one.
   */
  BatchReader(List<EdgeChunk> input, int columnCount) {
    this.columnCount = columnCount;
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
    List<long[]> slice = Stream.generate(() -> new long[count]).limit(columnCount).toList();
    for (int filled = 0; filled < count; ) {
      if (consumedCount == batch.getEdgeCount()) {
        batch = chunks.removeFirst().takeBatch();
        consumedCount = 0;
      }
      int length = Math.min(count - filled, batch.getEdgeCount() - consumedCount);
      List<long[]> columns = batch.listColumns();
      for (int column = 0; column < columns.size(); column++) {
        System.arraycopy(columns.get(column), consumedCount, slice.get(column), filled, length);
      }
      filled += length;
      consumedCount += length;
    }
    remainingCount -= count;
    return EdgeBatch.fromColumns(slice);
  }
}
