package io.deltaspan.format.result;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.format.WeightFormat;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Encodes a column of savings, the non-negative differences from a {@link SourceBatchPart}'s
 * reference. They mostly take a few small values, so each is coded as its rank by frequency in
 * unary, which is within about 0.2 bits of their entropy. Large values are escapes, and are
 * bit-packed. A column for which that does not pay consists of escapes only
 * (journal/source-lanes.md).
 */
public final class SavingCodec {
  /** The symbol of all savings from this value upwards; the other symbols are savings. */
  public static final int ESCAPE = 31;

  private static final int SAMPLE_SIZE = 2048;

  private SavingCodec() {}

  public static void writeSavings(ByteWriter output, long[] savings) {
    int[] codeLengths = writeSymbols(output, savings.length, index -> savings[index]);
    if (codeLengths.length == 0) {
      output.putPackedLongs(savings);
    } else {
      writeCodes(output, savings, codeLengths);
    }
  }

  /**
   * Starts a column: ranks the symbols by a sample of {@code count} savings. Those that it misses
   * get the longest codes. Returns each symbol's code length, or none if only escapes must follow.
   */
  public static int[] writeSymbols(ByteWriter output, int count, IntToLongFunction savings) {
    int[] frequencies = new int[ESCAPE + 1];
    long usedBits = 0;
    int stride = count / SAMPLE_SIZE | 1;
    for (int index = 0; index < count; index += stride) {
      long saving = savings.applyAsLong(index);
      frequencies[toSymbol(saving)]++;
      usedBits |= saving;
    }
    int[] symbols =
        IntStream.rangeClosed(0, ESCAPE)
            .filter(symbol -> stride > 1 || frequencies[symbol] > 0)
            .toArray();
    IntArrays.stableSort(symbols, (left, right) -> frequencies[right] - frequencies[left]);
    int[] codeLengths = new int[ESCAPE + 1];
    long codeBits = 0;
    for (int rank = 0; rank < symbols.length; rank++) {
      codeLengths[symbols[rank]] = rank + 1;
      codeBits += (rank + 1L) * frequencies[symbols[rank]];
    }
    long symbolCount = Math.ceilDiv((long) count, stride) - frequencies[ESCAPE];
    if (codeBits >= symbolCount * (Long.SIZE - Long.numberOfLeadingZeros(usedBits))) {
      output.putPackedInts(new int[0]);
      return new int[0];
    }
    output.putPackedInts(symbols).putVarLong(count);
    return codeLengths;
  }

  /** Writes each rank as that many zero bits and a one, in words, and then the escapes. */
  private static void writeCodes(ByteWriter output, long[] savings, int[] codeLengths) {
    LongArrayList escapes = new LongArrayList();
    long word = 0;
    int lastBit = -1;
    for (long saving : savings) {
      if (saving < ESCAPE) {
        lastBit += codeLengths[(int) saving];
      } else {
        lastBit += codeLengths[ESCAPE];
        escapes.add(saving);
      }
      if (lastBit >= Long.SIZE) {
        output.putLong(word);
        word = 0;
        lastBit -= Long.SIZE;
      }
      word |= 1L << lastBit;
    }
    output.putLong(word).putPackedLongs(escapes.elements(), 0, escapes.size());
  }

  static long[] readSavings(ByteReader input) {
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

  /**
   * Sets each of {@code distances}, which may be {@code savings}, to its {@code reference} plus
   * {@code offset} less its saving. Where the reference is UNREACHABLE, the stored value is instead
   * the distance plus 1, or 0 for UNREACHABLE.
   */
  public static void applySavings(long[] reference, long offset, long[] savings, long[] distances) {
    for (int index = 0; index < reference.length; index++) {
      distances[index] =
          reference[index] == WeightFormat.UNREACHABLE
              ? (savings[index] - 1) & WeightFormat.UNREACHABLE
              : reference[index] + offset - savings[index];
    }
  }

  private static int toSymbol(long saving) {
    return (int) Math.min(saving, ESCAPE);
  }
}
