package io.deltaspan.format;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * How a snapshot encodes weights and distances as non-negative longs: fixed point with {@code
 * decimalCount} decimals, or the bits of a double. Both encodings order like the numbers.
 *
 * @param exactSums the words in which doubles are added; null if every addition rounds, and for
 *     fixed point
 */
public record WeightFormat(boolean float64, int decimalCount, @Nullable WordScale exactSums) {
  public static final WeightFormat INTEGER = new WeightFormat(false, 0);
  public static final WeightFormat FLOAT64 = new WeightFormat(true, 0);

  /** The distance of a vertex that no path reaches. */
  public static final long UNREACHABLE = Long.MAX_VALUE;

  /**
   * The saturated value of a sum that is too large. Every valid weight and distance is below it.
   */
  public static final long OVERFLOW = Long.MAX_VALUE - 1;

  public WeightFormat(boolean float64, int decimalCount) {
    this(float64, decimalCount, null);
  }

  /** Returns the format of doubles that are added exactly, for weights within {@code span}. */
  public static WeightFormat ofExactSums(WeightSpan span) {
    return new WeightFormat(true, 0, span.chooseScale());
  }

  /** Returns whether both formats store a weight as the same long, whatever their sums. */
  public boolean hasEncodingOf(WeightFormat other) {
    return float64 == other.float64 && decimalCount == other.decimalCount;
  }

  public DistanceLayout toDistanceLayout() {
    if (exactSums != null) {
      return DistanceLayout.ofExactSums(exactSums.wordCount(), exactSums.unitExponent());
    }
    return float64 ? DistanceLayout.ROUNDED_FLOAT64 : DistanceLayout.FIXED_POINT;
  }

  /** Returns the exact number that {@code value} encodes. */
  public BigDecimal toExactDecimal(long value) {
    return float64
        ? new BigDecimal(Double.longBitsToDouble(value))
        : BigDecimal.valueOf(value, decimalCount);
  }

  /** Prints {@code value} without exponent or trailing zeros; a double in its shortest form. */
  public String format(long value) {
    if (!float64 && decimalCount == 0) {
      return Long.toString(value);
    }
    if (float64) {
      // Most doubles have no exponent, and then need no BigDecimal.
      String text = Double.toString(Double.longBitsToDouble(value));
      if (text.indexOf('E') < 0) {
        return text.endsWith(".0") ? text.substring(0, text.length() - 2) : text;
      }
    }
    return printPlain(
        float64 ? BigDecimal.valueOf(Double.longBitsToDouble(value)) : toExactDecimal(value));
  }

  /** Bounds the printed length of the positive doubles from 1 to {@code value}; else returns 0. */
  public int boundDoubleLength(long value) {
    if (!float64 || value == 0) {
      return 0;
    }
    int exponent = Math.getExponent(Double.longBitsToDouble(value));
    int digitCount = Math.ceilDiv(Math.abs(exponent) * 302, 1000);
    // Up to 17 significant digits follow "0." and the zeros.
    return exponent < 0 ? 19 + digitCount : Math.max(18, digitCount + 1);
  }

  /** Prints an exact sum. A sum of doubles is rounded once, to the nearest double. */
  public String formatSum(BigDecimal sum) {
    boolean rounded = float64 && Double.isFinite(sum.doubleValue());
    return printPlain(rounded ? BigDecimal.valueOf(sum.doubleValue()) : sum);
  }

  /**
   * Prints a lower bound on sums. Every sum of doubles is a multiple of {@link Double#MIN_VALUE},
   * so the bound rises to the next one, instead of being rounded down, possibly to 0.
   */
  public String formatLowerBound(BigDecimal bound) {
    BigDecimal unit = new BigDecimal(Double.MIN_VALUE);
    return formatSum(float64 ? bound.divide(unit, 0, RoundingMode.CEILING).multiply(unit) : bound);
  }

  private static String printPlain(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }
}
