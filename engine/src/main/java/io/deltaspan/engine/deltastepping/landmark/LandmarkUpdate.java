package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.result.LaneFormat;

/**
 * Some lanes of one row of savings, held outside the {@link LandmarkTable} to be relaxed or sent.
 */
final class LandmarkUpdate {
  /** Only the words in {@link #wordMask} are valid. Lanes outside the update are zero. */
  final long[] words = new long[LaneFormat.MAX_LANE_COUNT];

  long wordMask;

  /** The largest saving in the update; not set by {@link #readSavings}. */
  long maximum;

  private final LaneFormat format;

  LandmarkUpdate(LaneFormat format) {
    this.format = format;
  }

  void setSingleLane(int lane, long saving) {
    int wordIndex = lane / format.lanesPerWord;
    words[wordIndex] = saving << (lane % format.lanesPerWord * format.laneBits);
    wordMask = 1L << wordIndex;
    maximum = saving;
  }

  /**
   * Writes the savings less {@code reducedWeight}, which is below {@link #maximum}: the word mask,
   * the bits per lane, and the lanes at that width, padded to a whole byte.
   */
  void writeSavings(ByteWriter output, long reducedWeight) {
    int valueBits = LaneFormat.countBits(maximum - reducedWeight);
    int bitsPerWord = valueBits * format.lanesPerWord;
    long usedBits = format.broadcastValue((1L << valueBits) - 1);
    long weights = format.broadcastValue(reducedWeight);
    output.putVarLong(wordMask).putByte(valueBits);
    long buffer = 0;
    int bufferedBits = 0;
    for (long remaining = wordMask; remaining != 0; remaining &= remaining - 1) {
      long word = words[Long.numberOfTrailingZeros(remaining)];
      long packed = Long.compress(format.subtractSaturated(word, weights), usedBits);
      buffer |= packed << bufferedBits;
      bufferedBits += bitsPerWord;
      if (bufferedBits >= Long.SIZE) {
        output.putLong(buffer);
        bufferedBits -= Long.SIZE;
        buffer = packed >>> (bitsPerWord - bufferedBits);
      }
    }
    for (; bufferedBits > 0; bufferedBits -= Byte.SIZE, buffer >>>= Byte.SIZE) {
      output.putByte((int) buffer);
    }
  }

  void readSavings(ByteReader input) {
    wordMask = input.getVarLong();
    int valueBits = input.getByte();
    int bitsPerWord = valueBits * format.lanesPerWord;
    long usedBits = format.broadcastValue((1L << valueBits) - 1);
    int unreadBytes = Math.ceilDiv(Long.bitCount(wordMask) * bitsPerWord, Byte.SIZE);
    long buffer = 0;
    int bufferedBits = 0;
    for (long remaining = wordMask; remaining != 0; remaining &= remaining - 1) {
      long packed = buffer;
      if (bufferedBits < bitsPerWord) {
        long next = readWord(input, unreadBytes);
        unreadBytes -= Long.BYTES;
        packed |= next << bufferedBits;
        buffer = next >>> (bitsPerWord - bufferedBits);
        bufferedBits += Long.SIZE;
      } else {
        buffer >>>= bitsPerWord;
      }
      bufferedBits -= bitsPerWord;
      words[Long.numberOfTrailingZeros(remaining)] = Long.expand(packed, usedBits);
    }
  }

  private static long readWord(ByteReader input, int unreadBytes) {
    if (unreadBytes >= Long.BYTES) {
      return input.getLong();
    }
    long word = 0;
    for (int index = 0; index < unreadBytes; index++) {
      word |= (long) input.getByte() << (index * Byte.SIZE);
    }
    return word;
  }
}
