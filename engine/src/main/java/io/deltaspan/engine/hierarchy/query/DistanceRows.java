package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The distances of a block of sources, with one row per vertex. That is the order of a sweep's
 * lanes, so distances pass from level to level without a transposition (journal/distance-rows.md).
 * The words of a distance are consecutive, as in {@link DistanceLayout}. An instance is a reusable
 * buffer.
 */
public final class DistanceRows {
  private final DistanceLayout layout;
  private long[] distances = new long[0];
  private int rowCount;
  private int width;

  /** Each source's smallest and largest finite distance; the largest is 0 if there is none. */
  public record Ranges(long[] minima, long[] largestSuccessors) {
    public void addDistance(int source, long distance) {
      minima[source] = Math.min(minima[source], distance);
      // The successor of UNREACHABLE is negative.
      largestSuccessors[source] = Math.max(largestSuccessors[source], distance + 1);
    }

    public long getMinimum(int source) {
      return minima[source];
    }

    public long getMaximum(int source) {
      return Math.max(0, largestSuccessors[source] - 1);
    }
  }

  public DistanceRows(DistanceLayout layout) {
    this.layout = layout;
  }

  /** Leaves all distances undefined. */
  public void resize(int newRowCount, int newWidth) {
    rowCount = newRowCount;
    width = newWidth;
    distances =
        LongArrays.ensureCapacity(
            distances, Math.multiplyExact(rowCount, width * getWordCount()), 0);
  }

  int getRowCount() {
    return rowCount;
  }

  int getWordCount() {
    return layout.getWordCount();
  }

  public int getWidth() {
    return width;
  }

  /** Returns the backing array, in row-major order. */
  public long[] getArray() {
    return distances;
  }

  void setDistance(int row, int source, long[] input, int inputIndex) {
    layout.copyDistance(input, inputIndex, distances, row * width + source);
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

  /** Copies the rows of {@code origin} from {@code firstRow} on to the end of these rows. */
  void copyLastRows(DistanceRows origin, int firstRow) {
    int rowLength = width * getWordCount();
    int length = (origin.rowCount - firstRow) * rowLength;
    System.arraycopy(
        origin.distances, firstRow * rowLength, distances, rowCount * rowLength - length, length);
  }

  /** For distances of one word. */
  public Ranges computeRanges() {
    Ranges ranges = new Ranges(new long[width], new long[width]);
    Arrays.fill(ranges.minima(), WeightFormat.UNREACHABLE);
    for (int start = 0; start < rowCount * width; start += width) {
      for (int source = 0; source < width; source++) {
        ranges.addDistance(source, distances[start + source]);
      }
    }
    return ranges;
  }
}
