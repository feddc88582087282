package io.deltaspan.engine.index;

import java.util.Arrays;

/**
 * What determines all distances of one source in one cell, and is therefore all that a job stores.
 *
 * @param coreDistances final distances by core index, mirrors included; may be longer
 * @param sourceLocalIndex the source's local index if the cell owns it, else {@link #NO_SOURCE}
 */
record SweepInput(long[] coreDistances, int sourceLocalIndex) {
  static final int NO_SOURCE = -1;

  /** Returns the stored values: the core's distances and, in the source's cell, its local index. */
  long[] toColumn(SweepProgram program) {
    int inputCount = program.inputCount();
    if (sourceLocalIndex == NO_SOURCE) {
      return Arrays.copyOf(coreDistances, inputCount);
    }
    long[] column = Arrays.copyOf(coreDistances, inputCount + 1);
    column[inputCount] = sourceLocalIndex;
    return column;
  }

  static SweepInput fromColumn(SweepProgram program, long[] column) {
    int inputCount = program.inputCount();
    return new SweepInput(
        column, column.length > inputCount ? (int) column[inputCount] : NO_SOURCE);
  }

  UpwardSearch searchUpward(SweepProgram program) {
    return sourceLocalIndex == NO_SOURCE
        ? UpwardSearch.EMPTY
        : UpwardSearch.runSearch(program, sourceLocalIndex);
  }
}
