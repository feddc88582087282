package io.deltaspan.engine.hierarchy.build;

/** A power of two in which a matrix counts the weights of {@link ArcWeights}. */
final class WeightUnit {
  /** Keeps the unit a normal double, and saturates the weights that a handle clamps. */
  private static final int MAX_SHIFT = 990;

  /** What an arc's units need to become an upper bound: 1, or 0 if they are exact. */
  int rounding;

  private final boolean pooled;
  private int shift;
  private double inverse;

  WeightUnit(boolean pooled) {
    this.pooled = pooled;
  }

  /** Makes the unit about 2 to the power of {@code exponent}, and at least 1 for integers. */
  void setShift(int exponent) {
    shift = Math.clamp(exponent, pooled ? -MAX_SHIFT : 0, MAX_SHIFT);
    inverse = Math.scalb(1.0, -shift);
    rounding = pooled || shift > 0 ? 1 : 0;
  }

  /** The weight is below the result plus 1. A handle's may be below the result, by 2^-24 of it. */
  long countUnits(long weight) {
    return pooled ? (long) (ArcWeights.getUpperBound(weight) * inverse) : weight >> shift;
  }
}
