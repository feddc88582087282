package io.deltaspan.format.legacy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.format.WeightFormat;

/**
 * Reads the columns of savings that releases up to 13cda3d7 stored. Each saving is coded in unary
 * as its rank by frequency, and large ones are bit-packed escapes (docs/formats.md).
 */
public final class RankedSavings {
  /** The symbol of all savings from this value upwards; the other symbols are savings. */
  private static final int ESCAPE = 31;

  private RankedSavings() {}

  /**
   * Returns {@code reference} plus the column's offset less its savings. Where the reference is
   * UNREACHABLE, the stored value is instead the distance plus 1, or 0 for UNREACHABLE.
   */
  public static long[] readDistances(ByteReader input, long[] reference) {
    long offset = input.getVarLong();
    long[] values = readSavings(input);
    for (int index = 0; index < reference.length; index++) {
      values[index] =
          reference[index] == WeightFormat.UNREACHABLE
              ? (values[index] - 1) & WeightFormat.UNREACHABLE
              : reference[index] + offset - values[index];
    }
    return values;
  }

  private static long[] readSavings(ByteReader input) {
    int[] symbols = input.getPackedInts();
    if (symbols.length == 0) {
      return input.getPackedLongs();
    }

    long[] savings = new long[input.getVarInt()];
    int index = 0;
    for (int previousBit = -1; index < savings.length; previousBit -= Long.SIZE) {
      for (long word = input.getLong(); word != 0; word &= word - 1) {
        int bit = Long.numberOfTrailingZeros(word);
        savings[index++] = symbols[bit - previousBit - 1];
        previousBit = bit;
      }
    }

    long[] escapes = input.getPackedLongs();
    for (int position = 0, escape = 0; escape < escapes.length; position++) {
      if (savings[position] == ESCAPE) {
        savings[position] = escapes[escape++];
      }
    }
    return savings;
  }
}
