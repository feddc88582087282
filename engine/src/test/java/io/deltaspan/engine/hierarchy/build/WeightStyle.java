package io.deltaspan.engine.hierarchy.build;

import java.util.SplittableRandom;

/** Weights that are hard for rounded comparisons. */
public enum WeightStyle {
  SMALL_TIES,
  LARGE_TIES,
  LARGE_NEAR_TIES,
  SEVENTHS,
  ONE_ULP_APART,
  WIDE_RANGE,
  SUBNORMAL,
  HUGE;

  public boolean isFixedPoint() {
    return this == SMALL_TIES || this == LARGE_TIES || this == LARGE_NEAR_TIES;
  }

  public long drawWeight(SplittableRandom random) {
    long steps = random.nextInt(4);
    return switch (this) {
      case SMALL_TIES -> steps;
      case LARGE_TIES -> steps * 1_000_000_000_003L;
      case LARGE_NEAR_TIES -> steps * 1_000_000_000_003L + random.nextInt(2);
      case SEVENTHS -> Double.doubleToLongBits(3.0 * steps / 7);
      case ONE_ULP_APART -> Double.doubleToLongBits(0.1 * (1 + steps)) + random.nextInt(2);
      case WIDE_RANGE -> Double.doubleToLongBits(steps * Math.pow(10, 20 * random.nextInt(-2, 3)));
      case SUBNORMAL -> steps << (27 * random.nextInt(2));
      case HUGE -> Double.doubleToLongBits(Double.MAX_VALUE / 4 * steps);
    };
  }
}
