package io.deltaspan.engine.index;

import io.deltaspan.engine.sssp.WavePart;
import java.util.Arrays;

/**
 * What a {@link WavePart} holds of one source in one cell: the distances by core index and, in the
 * source's own cell, its local index, from which a read repeats the upward search.
 */
final class StoredColumn {
  static final int NO_SOURCE = -1;

  private StoredColumn() {}

  static void appendColumn(
      WavePart part,
      SweepProgram program,
      long[] coreDistances,
      int sourceLocalIndex,
      int checksum) {
    int inputCount = program.inputCount();
    if (sourceLocalIndex == NO_SOURCE) {
      part.appendColumn(coreDistances, inputCount, checksum);
    } else {
      long[] column = Arrays.copyOf(coreDistances, inputCount + 1);
      column[inputCount] = sourceLocalIndex;
      part.appendColumn(column, column.length, checksum);
    }
  }

  static SweepInput decodeColumn(SweepProgram program, long[] column) {
    int inputCount = program.inputCount();
    return new SweepInput(
        column,
        column.length > inputCount
            ? UpwardSearch.runSearch(program, (int) column[inputCount])
            : UpwardSearch.EMPTY);
  }
}
