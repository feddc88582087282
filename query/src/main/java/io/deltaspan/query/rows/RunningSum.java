package io.deltaspan.query.rows;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import java.math.BigDecimal;
import java.util.Arrays;

/** The sum of the weights or of an attribute along a route, from its first edge on. */
public final class RunningSum {
  private final WeightFormat format;
  private final DistanceLayout arithmetic;

  /** Whether doubles are added exactly although the snapshot rounds each of its sums. */
  private final boolean usesDecimals;

  private final long[] words;
  private final long[] summand;
  private BigDecimal decimal = BigDecimal.ZERO;

  /** A route that {@code isReversed} has another order of additions than its distance. */
  public RunningSum(WeightFormat format, boolean isReversed) {
    this.format = format;
    arithmetic = format.toDistanceLayout();
    usesDecimals = isReversed && !arithmetic.isAssociative();
    words = new long[arithmetic.getWordCount()];
    summand = new long[words.length];
  }

  void reset() {
    Arrays.fill(words, 0);
    decimal = BigDecimal.ZERO;
  }

  /** Adds an encoded value, and returns the sum, rounded once. */
  public long addValue(long value) {
    if (usesDecimals) {
      decimal = decimal.add(format.toExactDecimal(value));
      return Double.doubleToLongBits(decimal.doubleValue());
    }
    arithmetic.convertWeight(value, summand, 0);
    arithmetic.addDistances(words, 0, summand, 0, words, 0);
    return arithmetic.roundDistance(words, 0);
  }

  /** Returns false if the sum of a whole route cannot be that of {@code distance}. */
  boolean matchesDistance(long distance) {
    return usesDecimals || arithmetic.roundDistance(words, 0) == distance;
  }
}
