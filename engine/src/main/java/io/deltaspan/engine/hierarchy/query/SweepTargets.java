package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.index.SweepProgram;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * The positions whose distances a read takes from a sweep. A sweep stores distinct owned positions
 * in ascending order, while a read asks for them in any order, repeatedly, and for mirrors too.
 *
 * @param positions the targets of the {@link SweepTask}
 * @param rows per requested position, its target row, or the complement of a mirror's core index
 */
record SweepTargets(int[] positions, int[] rows) {
  /** The cache misses of a tile's rows overlap, and the rows then stay cached for all columns. */
  private static final int TILE_ROW_COUNT = 128;

  static SweepTargets create(SweepProgram program, int[] requestedPositions) {
    int ownedCount = program.getPositionCount();
    int[] rowOfPosition = new int[ownedCount];
    for (int position : requestedPositions) {
      if (position < ownedCount) {
        rowOfPosition[position] = 1;
      }
    }
    IntArrayList positions = new IntArrayList();
    for (int position = 0; position < ownedCount; position++) {
      if (rowOfPosition[position] != 0) {
        rowOfPosition[position] = positions.size();
        positions.add(position);
      }
    }
    int[] rows = new int[requestedPositions.length];
    for (int index = 0; index < rows.length; index++) {
      int position = requestedPositions[index];
      rows[index] =
          position < ownedCount ? rowOfPosition[position] : ~program.getCoreIndex(position);
    }
    return new SweepTargets(positions.toIntArray(), rows);
  }

  /** Fills all rows of {@code output} with the requested positions from {@code firstIndex} on. */
  void gatherRows(
      int firstIndex, DistanceRows coreRows, DistanceRows targetRows, DistanceRows output) {
    int length = output.getWidth() * output.getWordCount();
    for (int index = 0; index < output.getRowCount(); index++) {
      int row = rows[firstIndex + index];
      System.arraycopy(
          (row < 0 ? coreRows : targetRows).getArray(),
          (row < 0 ? ~row : row) * length,
          output.getArray(),
          index * length,
          length);
    }
  }

  /** Returns each source's distances to the requested positions, none of which is a mirror. */
  long[][] gatherColumns(DistanceRows targetRows) {
    int wordCount = targetRows.getWordCount();
    long[] distances = targetRows.getArray();
    int rowLength = targetRows.getWidth() * wordCount;
    long[][] columns = new long[targetRows.getWidth()][rows.length * wordCount];
    for (int start = 0; start < rows.length; start += TILE_ROW_COUNT) {
      int end = Math.min(rows.length, start + TILE_ROW_COUNT);
      for (int offset = 0; offset < rowLength; offset++) {
        long[] column = columns[offset / wordCount];
        int word = offset % wordCount;
        for (int index = start; index < end; index++) {
          column[index * wordCount + word] = distances[rows[index] * rowLength + offset];
        }
      }
    }
    return columns;
  }
}
