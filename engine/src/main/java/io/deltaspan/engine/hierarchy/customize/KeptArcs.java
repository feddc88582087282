package io.deltaspan.engine.hierarchy.customize;

import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Growable compressed sparse rows of the matrix entries that lack a witness on some side. An
 * <em>entry</em> has an arc for each side, whose index is {@code sideCount * entry + side}.
 */
final class KeptArcs {
  /** The low bits of a code tell on which sides the entry is kept. */
  static final int SIDE_BITS = 2;

  final int sideCount;

  /** The index of each row's first entry, then the entry count. */
  final int[] starts;

  /** By entry: the column in its row's front, ascending in a row, and the side bits. */
  int[] codes;

  /** By arc. */
  int[] weights;

  /** By arc: the words of its weight, if {@link #weights} are rounded. */
  long[] exactWeights = new long[0];

  int rowCount;

  /** By side: the kept arcs in the rows of pivots. */
  final int[] pivotArcCounts;

  private final boolean rounded;

  KeptArcs(int sideCount, int maxRowCount, int expectedEntryCount, boolean rounded) {
    this.rounded = rounded;
    pivotArcCounts = new int[sideCount];
    this.sideCount = sideCount;
    starts = new int[maxRowCount + 1];
    codes = new int[expectedEntryCount];
    weights = new int[sideCount * expectedEntryCount];
  }

  boolean isRounded() {
    return rounded;
  }

  /** Adds the arcs of the rows from {@code firstRow} on to {@link #pivotArcCounts}. */
  void countPivotArcs(int firstRow) {
    for (int side = 0; side < sideCount; side++) {
      int count = 0;
      for (int entry = starts[firstRow]; entry < getEntryCount(); entry++) {
        count += getSideBit(entry, side);
      }
      pivotArcCounts[side] += count;
    }
  }

  int getEntryCount() {
    return starts[rowCount];
  }

  int getColumn(int entry) {
    return codes[entry] >> SIDE_BITS;
  }

  /** Returns 1 if the entry is kept on {@code side}, and otherwise 0. */
  int getSideBit(int entry, int side) {
    return codes[entry] >> side & 1;
  }

  void reserveEntries(int count) {
    if (codes.length < getEntryCount() + count) {
      codes = IntArrays.grow(codes, getEntryCount() + count);
      weights = IntArrays.ensureCapacity(weights, sideCount * codes.length);
    }
  }
}
