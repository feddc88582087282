package io.deltaspan.engine.hierarchy.build;

/** Bitsets over the rows of a {@link Region}, each {@link #WORD_COUNT} words of an array. */
final class RowSets {
  static final int WORD_COUNT = Region.MAX_SIZE / Long.SIZE;

  /** The elements that {@link #listBits} may overwrite after the last one that it appends. */
  static final int LIST_PADDING = 8;

  private RowSets() {}

  /** Returns the index of the word of set {@code set} that has {@code row}. */
  static int locateWord(int set, int row) {
    return set * WORD_COUNT + (row >> 6);
  }

  /** Returns the bit of {@code row} if it is in word {@code word} of a set, and else 0. */
  static long getBit(int row, int word) {
    return (long) (((row >> 6 ^ word) - 1) >>> 31) << row;
  }

  static void removeRow(long[] sets, int set, int row) {
    sets[locateWord(set, row)] &= ~(1L << row);
  }

  /** Writes the rows of a set in ascending order, and returns their number. */
  static int listRows(long[] sets, int set, boolean isWide, int[] output) {
    int offset = set * WORD_COUNT;
    int count = listBits(sets[offset + 1], 64, output, listBits(sets[offset], 0, output, 0));
    return isWide
        ? listBits(sets[offset + 3], 192, output, listBits(sets[offset + 2], 128, output, count))
        : count;
  }

  /**
   * Appends {@code base} plus the index of each set bit at {@code count}, and returns the new
   * count. It writes eight elements at a time, so that the loop's exit is predictable.
   */
  static int listBits(long bits, int base, int[] output, int count) {
    long rest = bits;
    int start = count;
    do {
      for (int step = 0; step < LIST_PADDING; step++, rest &= rest - 1) {
        output[start + step] = base + Long.numberOfTrailingZeros(rest);
      }
      start += LIST_PADDING;
    } while (rest != 0);
    return count + Long.bitCount(bits);
  }
}
