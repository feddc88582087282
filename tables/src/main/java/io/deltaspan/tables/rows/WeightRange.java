package io.deltaspan.tables.rows;

import static io.deltaspan.tables.rows.WeightColumn.ABSENT;
import static io.deltaspan.tables.rows.WeightColumn.INEXACT;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.values.WeightOptions;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The extremes of all weights of a load, which decide whether fixed point can hold them.
 *
 * @param maxMantissas the element-wise maximum of {@link WeightColumn#getMaxMantissas}
 */
public record WeightRange(long[] maxMantissas) {
  /** Scaled decimals of 17 digits are taken for printed doubles, however small the graph is. */
  static final long MAX_SCALED_DECIMAL = 10_000_000_000_000_000L - 1;

  /** A path of this many edges of the largest decimal weight must not overflow. */
  private static final long HEADROOM_EDGE_COUNT = 1 << 17;

  /** Returns the range in which a load would find the non-negative doubles {@code weights}. */
  public static WeightRange measureDoubles(DoubleStream weights) {
    WeightColumn column = new WeightColumn(new WeightOptions(false, null), 0);
    // One inexact weight decides the format.
    weights
        .takeWhile(_ -> !column.hasInexactWeight())
        .forEach(weight -> column.addShortestDecimal(weight, false));
    return new WeightRange(column.getMaxMantissas());
  }

  public WeightRange mergeRange(WeightRange other) {
    long[] merged = new long[maxMantissas.length];
    Arrays.setAll(merged, index -> Math.max(maxMantissas[index], other.maxMantissas[index]));
    return new WeightRange(merged);
  }

  /** Returns the largest decimal count, which is {@link WeightColumn#INEXACT} if any weight is. */
  public int getMaxDecimalCount() {
    return findDecimalCounts().max().orElse(0);
  }

  /** Returns the decimal count of the largest weight. */
  public int getDecimalCountOfLargestWeight() {
    return findDecimalCounts().boxed().max(Comparator.comparing(this::getMaxWeight)).orElse(0);
  }

  /** Returns the largest weight that has {@code decimalCount} decimals. */
  public BigDecimal getMaxWeight(int decimalCount) {
    return decimalCount == INEXACT
        ? BigDecimal.valueOf(Double.longBitsToDouble(maxMantissas[INEXACT]))
        : BigDecimal.valueOf(maxMantissas[decimalCount], decimalCount);
  }

  /**
   * Returns whether fixed point holds every weight. Decimals also need headroom for distances,
   * unless the user chose their count. Integers need none: a job reports an overflow.
   */
  public boolean fitsFixedPoint(WeightOptions options, long edgeCount) {
    int decimalCount = getMaxDecimalCount();
    long limit =
        findMaxMantissa(decimalCount > 0 && options.roundedDecimalCount() == null, edgeCount);
    return decimalCount != INEXACT
        && getMaxWeight(getDecimalCountOfLargestWeight())
                .compareTo(BigDecimal.valueOf(limit, decimalCount))
            <= 0;
  }

  /**
   * Returns the largest scaled weight that fixed point accepts in a graph of {@code edgeCount}
   * edges.
   */
  public static long findMaxMantissa(boolean needsHeadroom, long edgeCount) {
    long limit = WeightFormat.OVERFLOW - 1;
    return needsHeadroom
        ? Math.min(MAX_SCALED_DECIMAL, limit / Math.clamp(edgeCount, 1, HEADROOM_EDGE_COUNT))
        : limit;
  }

  private IntStream findDecimalCounts() {
    return IntStream.rangeClosed(0, INEXACT).filter(count -> maxMantissas[count] != ABSENT);
  }
}
