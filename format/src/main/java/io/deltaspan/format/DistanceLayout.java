package io.deltaspan.format;

import static io.deltaspan.format.WeightFormat.OVERFLOW;

/**
 * The arithmetic of a snapshot's distances: their words, addition, comparison and rounding. A
 * snapshot keeps its layout for good, because reads recompute distances.
 *
 * <p>In both layouts a distance is one non-negative word, encoded like a weight, and words compare
 * as the distances do.
 */
public enum DistanceLayout {
  /** Integers in the unit of the weights' last decimal. Nothing is rounded. */
  FIXED_POINT,

  /** The bits of a double, which every addition rounds to nearest. */
  ROUNDED_FLOAT64;

  private static final long INFINITY_BITS = Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);

  /** Adds two values of at most {@link WeightFormat#OVERFLOW}, saturating there. */
  public long add(long distance, long weight) {
    if (this == FIXED_POINT) {
      long sum = distance + weight;
      return sum < 0 || sum > OVERFLOW ? OVERFLOW : sum;
    }
    long bits =
        Double.doubleToRawLongBits(
            Double.longBitsToDouble(distance) + Double.longBitsToDouble(weight));
    return bits < 0 || bits >= INFINITY_BITS ? OVERFLOW : bits;
  }

  /** Returns whether sums may be regrouped, as shortcuts and landmark bounds do. */
  public boolean isAssociative() {
    return this == FIXED_POINT;
  }

  /** Returns the smallest word that encodes no distance. */
  public long getLimit() {
    return this == FIXED_POINT ? OVERFLOW : INFINITY_BITS;
  }

  /** Returns an approximation of {@code distance}, for choosing the width of a bucket. */
  public double toDouble(long distance) {
    if (this == FIXED_POINT) {
      return (double) distance;
    }
    return distance >= OVERFLOW ? Double.MAX_VALUE : Double.longBitsToDouble(distance);
  }

  /** The inverse of {@link #toDouble}, which rounds down and saturates. */
  public long fromDouble(double number) {
    return Math.min(
        this == FIXED_POINT ? (long) number : Double.doubleToRawLongBits(number), OVERFLOW);
  }
}
