package io.deltaspan.format;

import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arithmetic of a snapshot's distances: their words, addition, comparison and rounding. A
 * snapshot keeps its layout for good, because reads recompute distances.
 *
 * <p>A distance is {@link #getWordCount} non-negative words that compare lexicographically. An
 * array holds the words of each distance consecutively, and every index parameter here counts
 * distances, not words. The first word is the <em>key</em>, which bounds a distance; it also holds
 * the sentinels of {@link WeightFormat}, which are followed by zeros.
 *
 * <p>A distance of one word is encoded like a weight. Several words are an exact sum of doubles: an
 * integer in the unit of a {@link WordScale}, with {@link #WORD_BITS} bits in each word after the
 * first. Only {@link #roundDistance} encodes it like a weight (journal/exact-sums.md).
 */
public final class DistanceLayout {
  /** Integers in the unit of the weights' last decimal. Nothing is rounded. */
  public static final DistanceLayout FIXED_POINT = new DistanceLayout(false, 1, 0);

  /** The bits of a double, which every addition rounds to nearest. */
  public static final DistanceLayout ROUNDED_FLOAT64 = new DistanceLayout(true, 1, 0);

  public static final int WORD_BITS = 52;
  public static final long WORD_MASK = (1L << WORD_BITS) - 1;

  /** The exponent of the smallest subnormal double. */
  static final int MIN_UNIT_EXPONENT = Double.MIN_EXPONENT - WORD_BITS;

  private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

  private final boolean roundsEachSum;
  private final int wordCount;
  private final int unitExponent;

  /** The value of 1 in the last word and in the one before it. */
  private final double unit;

  private final double secondUnit;

  DistanceLayout(boolean roundsEachSum, int wordCount, int unitExponent) {
    this.roundsEachSum = roundsEachSum;
    this.wordCount = wordCount;
    this.unitExponent = unitExponent;
    unit = Math.scalb(1.0, unitExponent);
    secondUnit = Math.scalb(1.0, unitExponent + WORD_BITS);
  }

  /** Returns the layout of a {@link WordScale}. */
  public static DistanceLayout ofExactSums(int wordCount, int unitExponent) {
    return new DistanceLayout(false, wordCount, unitExponent);
  }

  public int getUnitExponent() {
    return unitExponent;
  }

  public int getWordCount() {
    return wordCount;
  }

  /** Returns the value of 1 in the last word of an exact sum of two words. */
  public double getUnit() {
    return unit;
  }

  public boolean isFixedPoint() {
    return wordCount == 1 && !roundsEachSum;
  }

  /** Returns whether sums may be regrouped, as shortcuts and landmark bounds do. */
  public boolean isAssociative() {
    return !roundsEachSum;
  }

  /**
   * Adds two keys of at most {@link WeightFormat#OVERFLOW}, saturating there. With several words,
   * the key of the whole sum may be larger by 1.
   */
  public long add(long distance, long weight) {
    if (!roundsEachSum) {
      long sum = distance + weight;
      return sum < 0 || sum > OVERFLOW ? OVERFLOW : sum;
    }
    return encodeDouble(Double.longBitsToDouble(distance) + Double.longBitsToDouble(weight));
  }

  /** Returns an approximation of a key, for choosing the width of a bucket. */
  public double toDouble(long key) {
    if (!roundsEachSum) {
      return (double) key;
    }
    return key >= OVERFLOW ? Double.MAX_VALUE : Double.longBitsToDouble(key);
  }

  /** The inverse of {@link #toDouble}, which rounds down and saturates. */
  public long fromDouble(double number) {
    return Math.min(roundsEachSum ? Double.doubleToRawLongBits(number) : (long) number, OVERFLOW);
  }

  /** Returns the key of any encoded weight or rounded distance, rounded down and saturated. */
  public long toKey(long encoded) {
    if (wordCount == 1 || encoded >= OVERFLOW) {
      return encoded;
    }
    int keyExponent = unitExponent + (wordCount - 1) * WORD_BITS;
    return fromDouble(Math.scalb(Double.longBitsToDouble(encoded), -keyExponent));
  }

  /**
   * Returns the arithmetic of the priorities by which a search orders its work. They are the
   * rounded distances, and not the keys: with several words, a few huge weights leave most keys at
   * zero.
   */
  public DistanceLayout getPriorityLayout() {
    return wordCount > 1 ? ROUNDED_FLOAT64 : this;
  }

  /** Returns a value of {@link #getPriorityLayout} that does not decrease with the distance. */
  public long getPriority(long[] distances, int index) {
    return roundDistance(distances, index);
  }

  /** Returns a lower bound on the keys of the distances that round to at least {@code rounded}. */
  public long toMinKey(long rounded) {
    return wordCount == 1 || rounded >= OVERFLOW ? rounded : toKey(Math.max(0, rounded - 1));
  }

  /** Returns whether the words are those of a distance that a job can store. */
  public boolean isDistance(long[] distances, int index) {
    long lowerBits = 0;
    for (int word = 1; word < wordCount; word++) {
      lowerBits |= distances[index * wordCount + word];
    }
    long limit = roundsEachSum ? INFINITY_BITS : OVERFLOW;
    return Long.compareUnsigned(distances[index * wordCount], limit) < 0
        && lowerBits >>> WORD_BITS == 0
        && roundDistance(distances, index) < OVERFLOW;
  }

  /** Returns {@code count} distances that are {@link WeightFormat#UNREACHABLE}. */
  public long[] createDistances(int count) {
    long[] distances = new long[Math.multiplyExact(count, wordCount)];
    if (wordCount == 1) {
      Arrays.fill(distances, UNREACHABLE);
    } else {
      for (int offset = 0; offset < distances.length; offset += wordCount) {
        distances[offset] = UNREACHABLE;
      }
    }
    return distances;
  }

  /** Returns a copy of one distance. */
  public long[] getDistance(long[] distances, int index) {
    return Arrays.copyOfRange(distances, index * wordCount, (index + 1) * wordCount);
  }

  /** Returns a copy of the distances at {@code indexes}. */
  public long[] selectDistances(long[] distances, int[] indexes) {
    long[] selected = new long[Math.multiplyExact(indexes.length, wordCount)];
    for (int index = 0; index < indexes.length; index++) {
      copyDistance(distances, indexes[index], selected, index);
    }
    return selected;
  }

  public void copyDistance(long[] input, int inputIndex, long[] output, int outputIndex) {
    if (wordCount == 2) {
      // The most common exact sums. Entering a counted loop costs more than two words do.
      output[2 * outputIndex] = input[2 * inputIndex];
      output[2 * outputIndex + 1] = input[2 * inputIndex + 1];
      return;
    }
    for (int word = 0; word < wordCount; word++) {
      output[outputIndex * wordCount + word] = input[inputIndex * wordCount + word];
    }
  }

  /** Stores an encoded weight of the snapshot as a distance, exactly. */
  public void convertWeight(long weight, long[] output, int index) {
    if (wordCount == 1) {
      output[index] = weight;
      return;
    }
    long significand = getSignificand(weight);
    int shift = getShift(weight) + MIN_UNIT_EXPONENT - unitExponent;
    for (int word = wordCount - 1; word >= 0; word--, shift -= WORD_BITS) {
      long bits = shift < 0 ? significand >>> -shift : significand << shift;
      output[index * wordCount + word] =
          Math.abs(shift) >= Long.SIZE ? 0 : word == 0 ? bits : bits & WORD_MASK;
    }
  }

  /** Returns the snapshot's encoded {@code weights} as distances; with one word, the same array. */
  public long[] convertWeights(long[] weights) {
    if (wordCount == 1) {
      return weights;
    }
    long[] distances = new long[Math.multiplyExact(weights.length, wordCount)];
    for (int index = 0; index < weights.length; index++) {
      convertWeight(weights[index], distances, index);
    }
    return distances;
  }

  /** Stores the sum of two reachable distances, which saturates. The output may be an operand. */
  public void addDistances(
      long[] left, int leftIndex, long[] right, int rightIndex, long[] output, int outputIndex) {
    if (wordCount == 2 && (left[2 * leftIndex] | right[2 * rightIndex]) < 1L << 61) {
      // The most common exact sums, which do not saturate.
      long low = left[2 * leftIndex + 1] + right[2 * rightIndex + 1];
      output[2 * outputIndex] = left[2 * leftIndex] + right[2 * rightIndex] + (low >>> WORD_BITS);
      output[2 * outputIndex + 1] = low & WORD_MASK;
      return;
    }
    int leftOffset = leftIndex * wordCount;
    int rightOffset = rightIndex * wordCount;
    int outputOffset = outputIndex * wordCount;
    long carry = 0;
    for (int word = wordCount - 1; word > 0; word--) {
      long sum = left[leftOffset + word] + right[rightOffset + word] + carry;
      output[outputOffset + word] = sum & WORD_MASK;
      carry = sum >>> WORD_BITS;
    }
    output[outputOffset] = add(left[leftOffset] + carry, right[rightOffset]);
    if (output[outputOffset] == OVERFLOW) {
      Arrays.fill(output, outputOffset + 1, outputOffset + wordCount, 0);
    }
  }

  public int compareDistances(long[] left, int leftIndex, long[] right, int rightIndex) {
    int leftOffset = leftIndex * wordCount;
    int rightOffset = rightIndex * wordCount;
    int word = 0;
    while (word < wordCount - 1 && left[leftOffset + word] == right[rightOffset + word]) {
      word++;
    }
    return Long.compare(left[leftOffset + word], right[rightOffset + word]);
  }

  /** Replaces a distance with a candidate that is smaller, and returns whether it was. */
  public boolean lowerDistance(long[] distances, int index, long[] candidates, int candidateIndex) {
    boolean smaller = compareDistances(candidates, candidateIndex, distances, index) < 0;
    if (smaller) {
      copyDistance(candidates, candidateIndex, distances, index);
    }
    return smaller;
  }

  /**
   * Returns a distance encoded like a weight, or a sentinel. An exact sum becomes the nearest
   * double, ties to even, or {@link WeightFormat#OVERFLOW} if that is infinite.
   */
  public long roundDistance(long[] distances, int index) {
    int offset = index * wordCount;
    long key = distances[offset];
    if (wordCount == 1 || key >= OVERFLOW) {
      return key;
    }
    if (wordCount == 2 && key <= 2 * WORD_MASK) {
      // Both products are exact, so only their sum rounds.
      return encodeDouble((double) key * secondUnit + (double) distances[offset + 1] * unit);
    }
    // Collects the 63 leading bits, and sets the last of them if any later bit is set.
    long leadingBits = key;
    int exponent = unitExponent + (wordCount - 1) * WORD_BITS;
    long laterBits = 0;
    for (int word = 1; word < wordCount; word++) {
      int bitCount = Math.min(WORD_BITS, Long.numberOfLeadingZeros(leadingBits) - 1);
      leadingBits = leadingBits << bitCount | distances[offset + word] >>> (WORD_BITS - bitCount);
      laterBits |= distances[offset + word] & WORD_MASK >>> bitCount;
      exponent -= bitCount;
    }
    // A subnormal sum is exact, so the scaling never rounds a second time.
    return encodeDouble(Math.scalb((double) (leadingBits | Long.signum(laterBits)), exponent));
  }

  /** Rounds the first {@code count} distances; with one word, returns the same, whole array. */
  public long[] roundDistances(long[] distances, int count) {
    if (wordCount == 1) {
      return distances;
    }
    long[] rounded = new long[count];
    for (int index = 0; index < count; index++) {
      rounded[index] = roundDistance(distances, index);
    }
    return rounded;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof DistanceLayout layout
        && roundsEachSum == layout.roundsEachSum
        && wordCount == layout.wordCount
        && unitExponent == layout.unitExponent;
  }

  @Override
  public int hashCode() {
    return 31 * unitExponent + wordCount;
  }

  /** The double with these {@code bits} is its significand times 2^(shift - 1074). */
  static long getSignificand(long bits) {
    return bits - ((long) getShift(bits) << WORD_BITS);
  }

  static int getShift(long bits) {
    return Math.max(0, (int) (bits >>> WORD_BITS) - 1);
  }

  private static long encodeDouble(double number) {
    long bits = Double.doubleToRawLongBits(number);
    return bits < 0 || bits >= INFINITY_BITS ? OVERFLOW : bits;
  }
}
