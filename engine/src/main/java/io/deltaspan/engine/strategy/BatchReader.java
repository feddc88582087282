package io.deltaspan.engine.strategy;

import io.deltaspan.format.DistanceLayout;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the distances of one stored batch, unrounded, in the words of the snapshot's {@link
 * DistanceLayout}. Sources are indexes in the batch. A read throws {@code DATA_LOST} if a cell's
 * distances do not have the stored checksum. Thread-safe.
 */
public interface BatchReader {
  /** Returns the distances of the cell's owned vertices by local index. */
  long[] readWords(int cellIndex, int source);

  /** Returns {@link #readWords} for each of {@code sources}. */
  default List<long[]> readColumns(int cellIndex, int[] sources) {
    return Arrays.stream(sources).mapToObj(source -> readWords(cellIndex, source)).toList();
  }

  /** Returns {@link #readColumns} of 1 to 64 {@code sources} as rows. */
  default DistanceBlock readRows(DistanceLayout arithmetic, int cellIndex, int[] sources) {
    return DistanceBlock.fromColumns(arithmetic, readColumns(cellIndex, sources));
  }

  /** Returns a number that is equal for the cells that {@link #readTables} reads together. */
  int findGroupIndex(int cellIndex);

  /**
   * Returns the distances from {@code sources[j]} to the vertices {@code localIndexes[i]} of the
   * cell {@code cellIndexes[i]} as element {@code [i][j]}. The cells are of one group. Sources and
   * vertices may be in any order, with duplicates.
   */
  long[][][] readTables(int[] cellIndexes, List<int[]> localIndexes, int[] sources);
}
