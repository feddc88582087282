package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.Arrays;

/**
 * The targets whose table a batch stores, by cell. A cell whose table would exceed a part, or a
 * worker's memory, stores none; its reads sweep it.
 */
final class CellTargets {
  /** The table may take this fraction of a worker's memory. */
  private static final int MEMORY_DIVISOR = 4;

  private final long[] addresses;

  /** Per target: its rows in the sweep and in the table, and the copies of its encoding. */
  private final long targetBytes;

  private final long maxTargetCount;

  /** {@code addresses} are ascending. */
  CellTargets(long[] addresses, SnapshotLayout snapshot, IndexedBatchPlan plan) {
    this.addresses = addresses;
    long rowBytes = SourceBatchPart.getMaxColumnBytes(plan.sourceAddresses().length);
    targetBytes = rowBytes * (3 + snapshot.weightFormat().toDistanceLayout().getWordCount());
    maxTargetCount =
        Math.min(
            SourceBatchPart.MAX_BYTES / 2 / rowBytes,
            plan.workerMemoryBytes() / MEMORY_DIVISOR / targetBytes);
  }

  /** Returns the ascending local indexes of the cell's stored targets. */
  int[] listVertices(int cell) {
    int from = findFirstTarget(cell);
    int to = findFirstTarget(cell + 1);
    return to - from > maxTargetCount
        ? new int[0]
        : Arrays.stream(addresses, from, to).mapToInt(VertexAddress::getLocalIndex).toArray();
  }

  long estimateBytes(int cell) {
    return targetBytes * listVertices(cell).length;
  }

  private int findFirstTarget(int cell) {
    int index = Arrays.binarySearch(addresses, VertexAddress.pack(cell, 0));
    return index >= 0 ? index : -index - 1;
  }
}
