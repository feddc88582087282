package io.deltaspan.format;

import static io.deltaspan.format.DistanceLayout.MIN_UNIT_EXPONENT;
import static io.deltaspan.format.DistanceLayout.WORD_BITS;

import java.math.BigInteger;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The range of bits that exact sums of a graph's doubles need: from the lowest set bit of any
 * weight to a bound on the sum of all weights, which no shortest path exceeds.
 *
 * @param counts per bit above 2^-1074, the weights whose lowest set bit it is; then the same for
 *     the highest set bit. Spans merge by adding their counts.
 */
public record WeightSpan(long[] counts) {
  /** The most bits of a first word, which leaves headroom below the sentinels. */
  private static final int MAX_FIRST_WORD_BITS = 61;

  /** The most bits that two words hold. */
  public static final int PAIR_BITS = MAX_FIRST_WORD_BITS + WORD_BITS;

  private static final int BIT_COUNT = Double.MAX_EXPONENT + 1 - MIN_UNIT_EXPONENT;

  public WeightSpan() {
    this(new long[2 * BIT_COUNT]);
  }

  /** Adds the weights of both directions of each row. */
  public void addEdges(EdgeBatch edges) {
    long[] arcCodes = edges.arcCodes();
    for (int row = 0; row < edges.getEdgeCount(); row++) {
      addRow(edges.weights()[row], arcCodes == null ? 0 : arcCodes[row]);
    }
  }

  /** Adds the weights of a row's one or two arcs. */
  public void addRow(long smallerWeight, long arcCode) {
    addWeight(smallerWeight);
    if (arcCode >>> 1 != 0) {
      addWeight(ArcCodes.decodeLargerWeight(smallerWeight, arcCode));
    }
  }

  /** Returns the counts that are not 0, by their indexes. */
  public SortedMap<Integer, Long> toSparseCounts() {
    SortedMap<Integer, Long> sparse = new TreeMap<>();
    IntStream.range(0, counts.length)
        .filter(index -> counts[index] != 0)
        .forEach(index -> sparse.put(index, counts[index]));
    return sparse;
  }

  public void addSparseCounts(SortedMap<Integer, Long> sparse) {
    sparse.forEach((index, count) -> counts[index] += count);
  }

  /** Adds the bits of a finite, non-negative double. */
  public void addWeight(long weight) {
    if (weight != 0) {
      long significand = DistanceLayout.getSignificand(weight);
      int shift = DistanceLayout.getShift(weight);
      counts[shift + Long.numberOfTrailingZeros(significand)]++;
      counts[BIT_COUNT + shift + Long.SIZE - 1 - Long.numberOfLeadingZeros(significand)]++;
    }
  }

  public int countBits() {
    return findEndBit() - findLowestBit();
  }

  /**
   * Returns the fewest words, but at least two, with the bound at the top of the first one. That
   * word has 52 bits if two words then suffice, so that each is exactly a double.
   */
  public WordScale chooseScale() {
    int bitCount = countBits();
    int lowerWordCount = Math.max(1, Math.ceilDiv(bitCount - MAX_FIRST_WORD_BITS, WORD_BITS));
    int usedBitCount =
        lowerWordCount == 1
            ? Math.max(bitCount, 2 * WORD_BITS)
            : MAX_FIRST_WORD_BITS + lowerWordCount * WORD_BITS;
    // The unit of more than two words may be below that of a subnormal double.
    int unitBit = findEndBit() - usedBitCount;
    return new WordScale(
        1 + lowerWordCount,
        MIN_UNIT_EXPONENT + (lowerWordCount == 1 ? Math.max(0, unitBit) : unitBit));
  }

  /** Returns the smallest positive weight, rounded down to a power of two. */
  public double estimateMinWeight() {
    return listMagnitudes().min().orElse(0);
  }

  /** Returns the largest weight, rounded down to a power of two. */
  public double estimateMaxWeight() {
    return listMagnitudes().max().orElse(0);
  }

  private DoubleStream listMagnitudes() {
    return IntStream.range(0, BIT_COUNT)
        .filter(bit -> counts[BIT_COUNT + bit] > 0)
        .mapToDouble(bit -> Math.scalb(1.0, MIN_UNIT_EXPONENT + bit));
  }

  private int findLowestBit() {
    int bit = 0;
    while (bit < BIT_COUNT && counts[bit] == 0) {
      bit++;
    }
    return bit % BIT_COUNT;
  }

  /** Returns the lowest bit that exceeds the sum of all weights. */
  private int findEndBit() {
    BigInteger bound = BigInteger.ZERO;
    for (int bit = 0; bit < BIT_COUNT; bit++) {
      bound = bound.add(BigInteger.valueOf(counts[BIT_COUNT + bit]).shiftLeft(bit + 1));
    }
    return bound.bitLength();
  }
}
