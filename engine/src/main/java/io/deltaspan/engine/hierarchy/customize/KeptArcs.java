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

  /** By entry: the plan index of the other end, ascending in a row, and the side bits. */
  int[] codes;

  /** By arc. */
  int[] weights;

  /** By arc: the words of its weight, if {@link #weights} are rounded. */
  long[] exactWeights = new long[0];

  int rowCount;

  KeptArcs(int sideCount, int maxRowCount, int expectedEntryCount) {
    this.sideCount = sideCount;
    starts = new int[maxRowCount + 1];
    codes = new int[expectedEntryCount];
    weights = new int[sideCount * expectedEntryCount];
  }

  int getEntryCount() {
    return starts[rowCount];
  }

  int getHead(int entry) {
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
