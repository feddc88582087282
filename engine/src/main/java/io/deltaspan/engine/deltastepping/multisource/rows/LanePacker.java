package io.deltaspan.engine.deltastepping.multisource.rows;

import static io.deltaspan.common.LittleEndian.LONG;

/**
 * Packs the results of {@link RowStore#packLanes} whose lanes are just below a ceiling, eight bytes
 * at a time. The output is a byte with a number of bits, and then for each lane that many bits of
 * the ceiling less 1 less the lane, low bit first. All arrays need 8 bytes of padding.
 */
public final class LanePacker {
  /** The bits of one word that still fit a long behind an incomplete byte. */
  private static final int MAX_WORD_BITS = Long.SIZE - Byte.SIZE;

  private final int laneBits;
  private final int laneByteShift;
  private final int lanesPerWord;

  /** The lowest bit of each lane of a word. */
  private final long laneOnes;

  /** The largest value in each lane of a word. */
  private final long limits;

  public LanePacker(int laneBits, long ceiling) {
    this.laneBits = laneBits;
    laneByteShift = Integer.numberOfTrailingZeros(laneBits / Byte.SIZE);
    lanesPerWord = Long.SIZE / laneBits;
    laneOnes = Long.divideUnsigned(-1L, -1L >>> -laneBits);
    limits = (ceiling - 1) * laneOnes;
  }

  /**
   * Packs {@code count} of {@code lanes} to the start of {@code output}, and returns the length.
   */
  public int packLanes(byte[] lanes, int count, byte[] output) {
    int length = count << laneByteShift;
    LONG.set(lanes, length, limits);
    long usedBits = 0;
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      usedBits |= limits - (long) LONG.get(lanes, offset);
    }
    for (int shift = Long.SIZE / 2; shift >= laneBits; shift /= 2) {
      usedBits = (usedBits | usedBits >>> shift) & -1L >>> -shift;
    }
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
    bitCount = bitCount * lanesPerWord > MAX_WORD_BITS ? laneBits : bitCount;

    output[0] = (byte) bitCount;
    long mask = computeMask(bitCount);
    int wordBits = bitCount * lanesPerWord;
    long pending = 0;
    for (int offset = 0, bit = Byte.SIZE; offset < length; offset += Long.BYTES, bit += wordBits) {
      pending |= Long.compress(limits - (long) LONG.get(lanes, offset), mask) << (bit & 7);
      LONG.set(output, bit >>> 3, pending);
      // Two shifts, because one of 64 bits has no effect.
      int halfShift = ((bit & 7) + wordBits) >>> 3 << 2;
      pending = pending >>> halfShift >>> halfShift;
    }
    return countBytes(count, bitCount);
  }

  /** Reverses {@link #packLanes} from {@code start} in {@code input}, and returns the length. */
  public int unpackLanes(byte[] input, int start, int count, byte[] lanes) {
    int bitCount = input[start];
    long mask = computeMask(bitCount);
    int wordBits = bitCount * lanesPerWord;
    for (int offset = 0, bit = Byte.SIZE, length = count << laneByteShift;
        offset < length;
        offset += Long.BYTES, bit += wordBits) {
      long word = (long) LONG.get(input, start + (bit >>> 3)) >>> (bit & 7);
      LONG.set(lanes, offset, limits - Long.expand(word, mask));
    }
    return countBytes(count, bitCount);
  }

  private long computeMask(int bitCount) {
    return bitCount == Long.SIZE ? -1L : laneOnes * ((1L << bitCount) - 1);
  }

  private static int countBytes(int count, int bitCount) {
    return 1 + ((count * bitCount + 7) >>> 3);
  }
}
