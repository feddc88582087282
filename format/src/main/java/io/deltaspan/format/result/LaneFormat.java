package io.deltaspan.format.result;

/**
 * Packs one non-negative value per source into the lanes of 64-bit words, and computes on all lanes
 * of a word at once (SIMD within a register). The top bit of each lane is zero in a stored word, so
 * that a subtraction can borrow from it.
 *
 * <p>Unlike vector registers, this gives every lane width with the same code, and it is fast from
 * the first call, before the optimizing compiler has run (journal/source-lanes.md).
 */
public final class LaneFormat {
  /** The lanes of a row are tracked in one 64-bit mask. */
  public static final int MAX_LANE_COUNT = Long.SIZE;

  public final int lanesPerWord;
  public final int laneBits;
  private final long valueMask;

  /** The lowest and the highest bit of every lane. */
  private final long lowBits;

  private final long guardBits;

  /** Creates the narrowest format for values up to {@code maxValue}. */
  public LaneFormat(long maxValue) {
    laneBits = 1 + countBits(maxValue | 1);
    lanesPerWord = Long.SIZE / laneBits;
    valueMask = (1L << (laneBits - 1)) - 1;
    long bits = 0;
    for (int lane = 0; lane < lanesPerWord; lane++) {
      bits |= 1L << (lane * laneBits);
    }
    lowBits = bits;
    guardBits = bits << (laneBits - 1);
  }

  public static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  public int countWords(int laneCount) {
    return Math.ceilDiv(laneCount, lanesPerWord);
  }

  public long broadcastValue(long value) {
    return value * lowBits;
  }

  public long getLane(long word, int laneInWord) {
    return word >>> (laneInWord * laneBits) & valueMask;
  }

  /** Returns the guard bits of the lanes in which {@code left} exceeds {@code right}. */
  public long compareGreater(long left, long right) {
    return ~((right | guardBits) - left) & guardBits;
  }

  /** Returns the value bits of the lanes whose guard bit is set in {@code guards}. */
  public long expandGuards(long guards) {
    return guards - (guards >>> (laneBits - 1));
  }

  /** Returns each lane's difference, or 0 where it is negative. */
  public long subtractSaturated(long left, long right) {
    long difference = (left | guardBits) - right;
    return difference & expandGuards(difference & guardBits);
  }

  public long selectMaxima(long left, long right) {
    return right + subtractSaturated(left, right);
  }

  public long reduceMaximum(long word) {
    long maximum = 0;
    for (int laneInWord = 0; laneInWord < lanesPerWord; laneInWord++) {
      maximum = Math.max(maximum, getLane(word, laneInWord));
    }
    return maximum;
  }

  /** Converts the guard bits of a row's word to a mask of the row's lanes. */
  public long toLaneMask(long guards, int wordIndex) {
    return Long.compress(guards, guardBits) << (wordIndex * lanesPerWord);
  }

  /** Returns the value bits of a row's word that belong to the lanes in {@code laneMask}. */
  public long toValueMask(long laneMask, int wordIndex) {
    return expandGuards(Long.expand(laneMask >>> (wordIndex * lanesPerWord), guardBits));
  }
}
