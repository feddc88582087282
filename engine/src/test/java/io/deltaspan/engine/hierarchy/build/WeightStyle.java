package io.deltaspan.engine.hierarchy.build;

import java.util.SplittableRandom;

/** Weights that are hard for rounded comparisons. */
public enum WeightStyle {
  SMALL_TIES,
  LARGE_TIES,
  LARGE_NEAR_TIES,
  NEAR_SHORT_LIMIT,
  RARELY_HEAVY,
  SEVENTHS,
  ONE_ULP_APART,
  WIDE_RANGE,
  SUBNORMAL,
  HUGE;

  public boolean isFixedPoint() {
    return compareTo(SEVENTHS) < 0;
  }

  public long drawWeight(SplittableRandom random) {
    long steps = random.nextInt(4);
    return switch (this) {
      case SMALL_TIES -> steps;
      case LARGE_TIES -> steps * 1_000_000_000_003L;
      case LARGE_NEAR_TIES -> steps * 1_000_000_000_003L + random.nextInt(2);
      case NEAR_SHORT_LIMIT ->
          (random.nextInt(40) == 0 ? 16_383 : 2_048) * steps + random.nextInt(2);
      case RARELY_HEAVY -> steps << (random.nextInt(30) == 0 ? random.nextInt(12, 32) : 0);
      case SEVENTHS -> Double.doubleToLongBits(3.0 * steps / 7);
      case ONE_ULP_APART -> Double.doubleToLongBits(0.1 * (1 + steps)) + random.nextInt(2);
      case WIDE_RANGE -> Double.doubleToLongBits(steps * Math.pow(10, 20 * random.nextInt(-2, 3)));
      case SUBNORMAL -> steps << (27 * random.nextInt(2));
      case HUGE -> Double.doubleToLongBits(Double.MAX_VALUE / 4 * steps);
    };
  }
}
