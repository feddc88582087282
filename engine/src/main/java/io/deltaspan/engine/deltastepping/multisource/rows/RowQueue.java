package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import java.util.Arrays;

/**
 * The rows that wait for a relaxation: the improved ones of the {@link RowMarks}, and the deferred
 * ones with their priorities. They are taken in the order of the rows, not of the priorities, so
 * that memory accesses are sequential or near. A <em>tile</em> is 64 rows, one word of a bit set.
 */
public final class RowQueue {
  private static final int SAMPLE_SIZE = 64;

  /** Ordering this few rows costs more than it saves. */
  private static final int MAX_UNORDERED_COUNT = 16;

  private final long[] improvedRows;
  private final long[] deferredRows;
  private final long[] rowPriorities;

  /** A lower bound on the priorities of each tile's deferred rows. */
  private final long[] tilePriorities;

  private final long[] sample = new long[SAMPLE_SIZE];

  public RowQueue(RowMarks marks) {
    improvedRows = marks.improvedRows;
    deferredRows = new long[improvedRows.length];
    rowPriorities = new long[marks.changedLanes.length];
    tilePriorities = new long[improvedRows.length];
    clearDeferredRows();
  }

  public int countTiles() {
    return deferredRows.length;
  }

  public void clearDeferredRows() {
    Arrays.fill(deferredRows, 0);
    Arrays.fill(tilePriorities, UNREACHABLE);
  }

  public void deferRow(int row, long priority) {
    deferredRows[row >>> 6] |= 1L << row;
    rowPriorities[row] = priority;
    tilePriorities[row >>> 6] = Math.min(tilePriorities[row >>> 6], priority);
  }

  /** Removes a tile's improved rows and those deferred below {@code limit}; returns their bits. */
  public long takeRows(int tile, long limit) {
    long rows = improvedRows[tile];
    if (rows == 0 && tilePriorities[tile] >= limit) {
      return 0;
    }
    if (tilePriorities[tile] < limit) {
      long minimum = UNREACHABLE;
      for (long rest = deferredRows[tile] & ~rows; rest != 0; rest &= rest - 1) {
        long priority = rowPriorities[tile * Long.SIZE + Long.numberOfTrailingZeros(rest)];
        long dueMask = (priority - limit) >> 63;
        rows |= Long.lowestOneBit(rest) & dueMask;
        minimum = Math.min(minimum, priority | dueMask >>> 1);
      }
      tilePriorities[tile] = minimum;
    }
    improvedRows[tile] = 0;
    deferredRows[tile] &= ~rows;
    if (deferredRows[tile] == 0) {
      tilePriorities[tile] = UNREACHABLE;
    }
    return rows;
  }

  /** Returns a lower bound on the priorities of the deferred rows. */
  public long findMinimum() {
    return Arrays.stream(tilePriorities).min().orElse(UNREACHABLE);
  }

  /**
   * Returns a limit above about {@code share} of the deferred rows of some tiles, or above {@code
   * maxRowCount} of them if that is fewer. At least one of them is below it.
   */
  public long selectLimit(int fromTile, int toTile, double share, double maxRowCount) {
    int count = 0;
    for (int tile = fromTile; tile < toTile; tile++) {
      count += Long.bitCount(deferredRows[tile]);
    }
    if (count <= MAX_UNORDERED_COUNT) {
      return UNREACHABLE;
    }
    int stride = Math.ceilDiv(count, SAMPLE_SIZE);
    int length = 0;
    for (int tile = fromTile, rank = 0; tile < toTile; tile++) {
      long rows = deferredRows[tile];
      for (; rank < Long.bitCount(rows); rank += stride) {
        int offset = Long.numberOfTrailingZeros(Long.expand(1L << rank, rows));
        sample[length++] = rowPriorities[tile * Long.SIZE + offset];
      }
      rank -= Long.bitCount(rows);
    }
    Arrays.sort(sample, 0, length);
    return sample[(int) (length * Math.min(share, maxRowCount / count))] + 1;
  }
}
