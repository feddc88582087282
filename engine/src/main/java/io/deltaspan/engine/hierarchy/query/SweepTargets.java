package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.index.SweepProgram;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * The vertices whose distances are taken from a sweep. A sweep stores distinct positions in
 * ascending order, while a caller names owned vertices in any order, and repeatedly.
 *
 * @param positions the targets of the {@link SweepTask}
 * @param rows the target row of each requested vertex
 */
record SweepTargets(int[] positions, int[] rows) {
  /** The cache misses of a tile's rows overlap, and the rows then stay cached for all columns. */
  private static final int TILE_ROW_COUNT = 128;

  static SweepTargets create(SweepProgram program, int[] vertices) {
    BitSet requested = new BitSet();
    Arrays.stream(vertices).forEach(requested::set);
    int[] distinctVertices = requested.stream().toArray();
    int[] positions = new int[distinctVertices.length];
    int[] localIndexes = program.localIndexes();
    // With few targets, a search is cheaper than an array over all vertices.
    boolean isDense = vertices.length > localIndexes.length / Long.SIZE;
    int[] rowOfKey = new int[isDense ? localIndexes.length : positions.length];
    IntUnaryOperator findKey =
        vertex -> isDense ? vertex : Arrays.binarySearch(distinctVertices, vertex);
    for (int position = 0, row = 0; row < positions.length; position++) {
      if (requested.get(localIndexes[position])) {
        rowOfKey[findKey.applyAsInt(localIndexes[position])] = row;
        positions[row++] = position;
      }
    }
    return new SweepTargets(
        positions, Arrays.stream(vertices).map(findKey).map(key -> rowOfKey[key]).toArray());
  }

  /** Returns each source's distances to the requested vertices. */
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
