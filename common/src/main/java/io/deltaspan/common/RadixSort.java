package io.deltaspan.common;

/** Stable radix sort of indexes by 64-bit keys. */
public final class RadixSort {
  private static final int MAX_DIGIT_BITS = 11;
  private static final int MAX_PASS_COUNT = 3;
  private static final int MAX_INSERTION_SORT_LENGTH = 32;

  private RadixSort() {}

  /** Returns the indexes of {@code columns}' rows in lexicographic order of the signed values. */
  public static int[] sortRows(long[]... columns) {
    int[] order = new int[columns[0].length];
    for (int index = 0; index < order.length; index++) {
      order[index] = index;
    }
    for (int column = columns.length - 1; column >= 0; column--) {
      sortRange(order, 0, order.length, columns[column]);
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

  /**
   * Sorts the indexes {@code order[from, to)} by their keys. The leading bits of the keys suffice
   * to separate nearly all of them; each run that they leave tied is sorted again.
   */
  private static void sortRange(int[] order, int from, int to, long[] keys) {
    int count = to - from;
    if (count <= MAX_INSERTION_SORT_LENGTH) {
      sortByInsertion(order, from, to, keys);
      return;
    }
    long[] words = new long[count];
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int position = 0; position < count; position++) {
      long key = keys[order[from + position]];
      words[position] = key;
      minimum = Math.min(minimum, key);
      maximum = Math.max(maximum, key);
    }
    if (minimum == maximum) {
      return;
    }
    int keyBits = countBits(maximum - minimum);
    int indexBits = countBits(order.length);
    int maxDigitBits = Math.min(MAX_DIGIT_BITS, countBits(count));
    int sortedBits =
        Math.min(keyBits, Math.min(MAX_PASS_COUNT * maxDigitBits, Long.SIZE - indexBits));
    for (int position = 0, shift = keyBits - sortedBits; position < count; position++) {
      words[position] = (words[position] - minimum) >>> shift << indexBits | order[from + position];
    }
    words = sortWords(words, indexBits, sortedBits, Math.ceilDiv(sortedBits, maxDigitBits));
    for (int position = 0, mask = (1 << indexBits) - 1; position < count; position++) {
      order[from + position] = (int) words[position] & mask;
    }
    for (int start = 0, end = 1; sortedBits < keyBits && start < count; end++) {
      if (end == count || (words[end] ^ words[start]) >>> indexBits != 0) {
        if (end > start + 1) {
          sortRange(order, from + start, from + end, keys);
        }
        start = end;
      }
    }
  }

  private static void sortByInsertion(int[] order, int from, int to, long[] keys) {
    for (int next = from + 1; next < to; next++) {
      int index = order[next];
      int position = next;
      for (; position > from && keys[order[position - 1]] > keys[index]; position--) {
        order[position] = order[position - 1];
      }
      order[position] = index;
    }
  }

  private static int countBits(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Sorts by the {@code bitCount} highest used bits, which start at {@code firstBit}. */
  private static long[] sortWords(long[] words, int firstBit, int bitCount, int passCount) {
    int digitBits = Math.ceilDiv(bitCount, passCount);
    int[][] cursors = new int[MAX_PASS_COUNT][1 << digitBits];
    countDigits(words, firstBit, digitBits, cursors[0], cursors[1], cursors[2]);
    long[] input = words;
    long[] output = new long[words.length];
    for (int pass = 0; pass < passCount; pass++) {
      scatterWords(input, output, firstBit + pass * digitBits, cursors[pass]);
      long[] sorted = output;
      output = input;
      input = sorted;
    }
    return input;
  }

  private static void countDigits(
      long[] words, int firstBit, int digitBits, int[] low, int[] middle, int[] high) {
    for (long word : words) {
      long key = word >>> firstBit;
      low[(int) key & (low.length - 1)]++;
      middle[(int) (key >>> digitBits) & (middle.length - 1)]++;
      high[(int) (key >>> (2 * digitBits)) & (high.length - 1)]++;
    }
  }

  /** {@code cursors} has the count of each digit at first. */
  private static void scatterWords(long[] input, long[] output, int shift, int[] cursors) {
    for (int digit = 0, start = 0; digit < cursors.length; digit++) {
      start += cursors[digit];
      cursors[digit] = start - cursors[digit];
    }
    for (long word : input) {
      output[cursors[(int) (word >>> shift) & (cursors.length - 1)]++] = word;
    }
  }
}
