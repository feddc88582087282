package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.format.DistanceLayout;

/**
 * The blocks of a {@link MultiSourceSearch} that fit a memory budget. A smaller budget first has
 * fewer blocks, and then one of fewer lanes.
 *
 * @param blockCount 0 if not even the narrowest block fits
 * @param blockBytes the memory of one block on the worker with the most rows
 * @param copyBytes the memory of the copy of a cell that {@link SourceBlock#visitColumns} makes
 */
record BlockWindow(RowFormat format, long blockCount, long blockBytes, long copyBytes) {
  /** Halves the lanes until a block fits {@code memoryBytes} and one array. */
  static BlockWindow select(
      MultiSourceGraph.Totals totals,
      MultiSourceGraph.Kind kind,
      DistanceLayout layout,
      int maxLaneCount,
      int minLaneBits,
      long memoryBytes) {
    boolean hasGroups = kind == MultiSourceGraph.Kind.GROUPS;
    long rowCount = totals.maxRowCount() + MultiSourceBlock.SCRATCH_ROW_COUNT;
    for (int laneCount = maxLaneCount; ; laneCount = Integer.highestOneBit(laneCount - 1)) {
      RowFormat format = RowFormat.select(layout, laneCount, minLaneBits);
      // Only 32-bit lanes have a kernel for groups, and fewer of them would take as much memory.
      boolean isNarrowest = laneCount == 1;
      if (hasGroups && format.isVectorized() && minLaneBits <= Integer.SIZE) {
        isNarrowest = laneCount <= RowFormat.HALF_LINE_LANE_COUNT;
        format = new RowFormat(layout, laneCount, Integer.SIZE);
      }
      int queueBytes = hasGroups ? GroupQueue.BYTES_PER_ROW : RowQueue.BYTES_PER_ROW;
      long blockBytes = rowCount * (format.countRowBytes() + queueBytes);
      // Rows with potentials are encoded without a copy.
      long copyBytes =
          kind == MultiSourceGraph.Kind.POTENTIALS
              ? 0
              : totals.maxCellSize() * format.countRowBytes();
      long blockCount = Math.max(0, memoryBytes - copyBytes) / blockBytes;
      if ((blockCount > 0 && rowCount <= format.getMaxRowCount()) || isNarrowest) {
        return new BlockWindow(format, blockCount, blockBytes, copyBytes);
      }
    }
  }

  /** Returns the memory of {@code usedCount} of the blocks. */
  long countBytes(int usedCount) {
    return usedCount * blockBytes + copyBytes;
  }
}
