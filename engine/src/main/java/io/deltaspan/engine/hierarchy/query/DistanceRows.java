package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.BitSet;

/**
 * The distances of a block of sources, with one row per vertex. That is the order of a sweep's
 * lanes, so distances pass from level to level without a transposition (journal/distance-rows.md).
 * The words of a distance are consecutive, as in {@link DistanceLayout}. An instance is a reusable
 * buffer.
 */
public final class DistanceRows {
  /** The sources that a group of the first level sweeps together. */
  public static final int BLOCK_WIDTH = 64;

  static final long MAX_NARROW_DISTANCE = Integer.MAX_VALUE - 1;

  /** Rows of 512 bytes use few sets of the first-level cache, which hold this many. */
  private static final int TILE_ROW_COUNT = 48;

  private final DistanceLayout layout;
  private long[] distances = new long[0];

  /** Replaces {@link #distances} in narrow rows. */
  private int[] codes = new int[0];

  private boolean isNarrow;
  private int rowCount;
  private int width;

  public DistanceRows(DistanceLayout layout) {
    this.layout = layout;
  }

  /** Leaves all distances undefined. */
  public void resize(int newRowCount, int newWidth) {
    rowCount = newRowCount;
    width = newWidth;
    isNarrow = false;
    distances =
        LongArrays.ensureCapacity(
            distances, Math.multiplyExact(rowCount, width * getWordCount()), 0);
  }

  /**
   * Like {@link #resize}, for fixed-point rows that receive a group's sweep and are then encoded.
   * They hold the 32-bit {@link #toCode} of each distance, which halves their memory traffic.
   */
  void resizeNarrow(int newRowCount, int newWidth) {
    rowCount = newRowCount;
    width = newWidth;
    isNarrow = true;
    codes = IntArrays.ensureCapacity(codes, Math.multiplyExact(rowCount, width), 0);
  }

  /** Returns 0 for {@code UNREACHABLE}; exact up to {@link #MAX_NARROW_DISTANCE}. */
  public static int toCode(long distance) {
    return (int) (distance + 1);
  }

  public boolean isNarrow() {
    return isNarrow;
  }

  /** Returns the backing array of narrow rows, in row-major order. */
  public int[] getCodes() {
    return codes;
  }

  /** Returns whether no finite distance of these wide rows exceeds {@link #MAX_NARROW_DISTANCE}. */
  boolean fitsNarrowRows() {
    if (!layout.isFixedPoint()) {
      return false;
    }
    long usedBits = 0;
    for (int index = 0; index < rowCount * width; index++) {
      usedBits |= distances[index] + 1;
    }
    return (usedBits & Long.MAX_VALUE) <= Integer.MAX_VALUE;
  }

  boolean hasDistance(int row, int source, long[] expected, int expectedIndex) {
    return isNarrow
        ? codes[row * width + source] - 1L == expected[expectedIndex]
        : layout.compareDistances(expected, expectedIndex, distances, row * width + source) == 0;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getWordCount() {
    return layout.getWordCount();
  }

  public int getWidth() {
    return width;
  }

  /** Returns the backing array, in row-major order. */
  public long[] getArray() {
    return distances;
  }

  public void setDistance(int row, int source, long[] input, int inputIndex) {
    if (isNarrow) {
      codes[row * width + source] = toCode(input[inputIndex]);
    } else {
      layout.copyDistance(input, inputIndex, distances, row * width + source);
    }
  }

  /** Sets the distances of {@code source} to the first elements of {@code column}. */
  void setColumn(int source, long[] column) {
    for (int row = 0; row < rowCount; row++) {
      setDistance(row, source, column, row);
    }
  }

  long[] copyColumn(int source) {
    long[] column = new long[rowCount * getWordCount()];
    for (int row = 0; row < rowCount; row++) {
      layout.copyDistance(distances, row * width + source, column, row);
    }
    return column;
  }

  /** Returns the sources that have other distances in {@code other}, which has the same shape. */
  BitSet findChangedColumns(DistanceRows other) {
    int rowLength = width * getWordCount();
    long[] changedBits = new long[rowLength];
    for (int start = 0; start < rowCount * rowLength; start += rowLength) {
      for (int word = 0; word < rowLength; word++) {
        changedBits[word] |= distances[start + word] ^ other.distances[start + word];
      }
    }
    BitSet sources = new BitSet();
    for (int word = 0; word < rowLength; word++) {
      if (changedBits[word] != 0) {
        sources.set(word / getWordCount());
      }
    }
    return sources;
  }

  /** Returns consecutive columns. Those of one cache line cost little more than one. */
  long[][] copyColumns(int firstSource, int count) {
    int wordCount = getWordCount();
    long[][] columns = new long[count][rowCount * wordCount];
    for (int firstRow = 0; firstRow < rowCount; firstRow += TILE_ROW_COUNT) {
      int endRow = Math.min(rowCount, firstRow + TILE_ROW_COUNT);
      for (int word = 0; word < count * wordCount; word++) {
        copyWords(firstSource * wordCount + word, firstRow, endRow, columns[word / wordCount]);
      }
    }
    return columns;
  }

  private void copyWords(int wordInRow, int firstRow, int endRow, long[] column) {
    int wordCount = getWordCount();
    int word = wordInRow % wordCount;
    for (int row = firstRow; row < endRow; row++) {
      column[row * wordCount + word] = distances[row * width * wordCount + wordInRow];
    }
  }

  /** Copies the rows of {@code origin} from {@code firstRow} on to the end of these rows. */
  void copyLastRows(DistanceRows origin, int firstRow) {
    int rowLength = width * getWordCount();
    int length = (origin.rowCount - firstRow) * rowLength;
    int start = rowCount * rowLength - length;
    if (isNarrow) {
      for (int index = 0; index < length; index++) {
        codes[start + index] = toCode(origin.distances[firstRow * rowLength + index]);
      }
    } else {
      System.arraycopy(origin.distances, firstRow * rowLength, distances, start, length);
    }
  }
}
