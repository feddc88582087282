package io.deltaspan.common;

import java.util.Arrays;

/** Stable least-significant-digit radix sort of indexes by 64-bit keys. */
public final class RadixSort {
  private static final int MAX_DIGIT_BITS = 11;

  private RadixSort() {}

  /** Returns the indexes of {@code columns}' rows in lexicographic order of the signed values. */
  public static int[] sortRows(long[]... columns) {
    int[] order = new int[columns[0].length];
    Arrays.setAll(order, index -> index);
    for (int column = columns.length - 1; column >= 0; column--) {
      order = sortByKey(order, columns[column]);
    }
    return order;
  }

  public static long[] permute(long[] values, int[] order) {
    long[] permuted = new long[order.length];
    for (int index = 0; index < order.length; index++) {
      permuted[index] = values[order[index]];
    }
    return permuted;
  }

  public static int[] permute(int[] values, int[] order) {
    int[] permuted = new int[order.length];
    for (int index = 0; index < order.length; index++) {
      permuted[index] = values[order[index]];
    }
    return permuted;
  }

  /** Sorts words that hold a slice of the key above the index; a wide key takes several slices. */
  private static int[] sortByKey(int[] order, long[] keys) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (long key : keys) {
      minimum = Math.min(minimum, key);
      maximum = Math.max(maximum, key);
    }
    int keyBits = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(order.length);
    int sliceBits = Long.SIZE - indexBits;
    long[] words = new long[order.length];
    for (int shift = 0; shift < keyBits; shift += sliceBits) {
      for (int position = 0; position < order.length; position++) {
        int index = order[position];
        words[position] = (keys[index] - minimum) >>> shift << indexBits | index;
      }
      words = sortWords(words, indexBits, Math.min(sliceBits, keyBits - shift));
      for (int position = 0; position < order.length; position++) {
        order[position] = (int) (words[position] & ((1L << indexBits) - 1));
      }
    }
    return order;
  }

  private static long[] sortWords(long[] words, int firstBit, int bitCount) {
    int digitBits = Math.ceilDiv(bitCount, Math.ceilDiv(bitCount, MAX_DIGIT_BITS));
    int mask = (1 << digitBits) - 1;
    long[] input = words;
    long[] output = new long[words.length];
    for (int shift = firstBit; shift < firstBit + bitCount; shift += digitBits) {
      int[] cursors = new int[mask + 2];
      for (long word : input) {
        cursors[((int) (word >>> shift) & mask) + 1]++;
      }
      for (int digit = 0; digit <= mask; digit++) {
        cursors[digit + 1] += cursors[digit];
      }
      for (long word : input) {
        output[cursors[(int) (word >>> shift) & mask]++] = word;
      }
      long[] sorted = output;
      output = input;
      input = sorted;
    }
    return input;
  }
}
