package io.deltaspan.tables.rows;

import static io.deltaspan.format.EdgeBatch.NO_ARC;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.tables.values.WeightOptions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The weights of one chunk, kept exact until all chunks have been seen and a format is chosen. A
 * weight is a mantissa and a decimal count without trailing zeros; one that has no such form is the
 * bits of its nearest double, with the decimal count {@link #INEXACT}.
 */
public final class WeightColumn {
  public static final int MAX_DECIMAL_COUNT = 18;
  public static final int INEXACT = MAX_DECIMAL_COUNT + 1;

  /** The largest mantissa of a decimal count that no weight has. */
  public static final long ABSENT = -1;

  public static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> 10 * power).limit(MAX_DECIMAL_COUNT + 1).toArray();

  /** No two decimals of this many digits round to the same float, or to the same double. */
  private static final int FLOAT_DIGIT_COUNT = 6;

  private static final int DOUBLE_DIGIT_COUNT = 15;

  private final int decimalLimit;
  private final boolean rounding;

  /** Whether the snapshot is known to store doubles, so that decimal forms are not needed. */
  private boolean storesDoubles;

  /** The decimal count at which the last double was found to have a short decimal form. */
  private int recentDecimalCount;

  private final LongColumn mantissaColumn;
  private final LongArrayList mantissas;
  private ByteWriter decimalCounts;
  private @Nullable SpillBuffer storedDecimalCounts;
  private final long[] maxMantissas = new long[INEXACT + 1];
  private final int[] maxMantissaRows = new int[INEXACT + 1];
  private int roundedCount;

  WeightColumn(WeightOptions options, int capacity) {
    storesDoubles = options.float64();
    rounding = options.roundedDecimalCount() != null;
    decimalLimit = Objects.requireNonNullElse(options.roundedDecimalCount(), MAX_DECIMAL_COUNT);
    mantissaColumn = new LongColumn(capacity);
    mantissas = mantissaColumn.getValues();
    decimalCounts = new ByteWriter(capacity);
    Arrays.fill(maxMantissas, ABSENT);
  }

  /** Adds {@code mantissa / 10^decimalCount}, with at most {@link #MAX_DECIMAL_COUNT} decimals. */
  public void addWeight(long mantissa, int decimalCount) {
    long digits = mantissa;
    int count = decimalCount;
    if (count > decimalLimit) {
      long divisor = POWERS_OF_TEN[count - decimalLimit];
      long remainder = digits % divisor;
      roundedCount += remainder == 0 ? 0 : 1;
      digits = digits / divisor + (2 * remainder >= divisor ? 1 : 0);
      count = decimalLimit;
    }
    for (; count > 0 && digits % 10 == 0; count--) {
      digits /= 10;
    }
    append(digits, count);
  }

  /** Adds {@code count} non-negative integers from {@code values[start]} on. */
  void addIntegers(long[] values, int start, int count) {
    for (int row = 0; row < count; row++) {
      if (values[start + row] > maxMantissas[0]) {
        maxMantissas[0] = values[start + row];
        maxMantissaRows[0] = mantissas.size() + row;
      }
    }
    mantissas.addElements(mantissas.size(), values, start, count);
    decimalCounts.putZeros(count);
  }

  public void addWeight(BigDecimal weight) {
    BigDecimal value = weight;
    if (rounding && value.scale() > decimalLimit) {
      value = weight.setScale(decimalLimit, RoundingMode.HALF_UP);
      roundedCount += value.compareTo(weight) == 0 ? 0 : 1;
    }
    value = value.stripTrailingZeros();
    value = value.setScale(Math.max(0, value.scale()), RoundingMode.UNNECESSARY);
    if (value.scale() <= MAX_DECIMAL_COUNT && value.unscaledValue().bitLength() < Long.SIZE) {
      append(value.unscaledValue().longValueExact(), value.scale());
    } else {
      append(Double.doubleToRawLongBits(value.doubleValue()), INEXACT);
    }
  }

  /** Adds the shortest decimal that rounds to {@code value}, a finite, non-negative number. */
  public void addShortestDecimal(double value, boolean isFloat) {
    if (storesDoubles && !isFloat) {
      append(Double.doubleToRawLongBits(Math.abs(value)), INEXACT);
      return;
    }
    long limit = POWERS_OF_TEN[isFloat ? FLOAT_DIGIT_COUNT : DOUBLE_DIGIT_COUNT];
    for (int attempt = -1; attempt <= MAX_DECIMAL_COUNT; attempt++) {
      int decimalCount = attempt < 0 ? recentDecimalCount : attempt;
      double power = (double) POWERS_OF_TEN[decimalCount];
      double mantissa = Math.rint(value * power);
      double nearest = isFloat ? (float) (mantissa / power) : mantissa / power;
      if (mantissa < limit && nearest == value) {
        recentDecimalCount = decimalCount;
        addWeight((long) mantissa, decimalCount);
        return;
      }
      if (mantissa >= limit && attempt >= 0) {
        break;
      }
    }
    BigDecimal decimal =
        isFloat ? new BigDecimal(Float.toString((float) value)) : BigDecimal.valueOf(value);
    addWeight(decimal);
    int decimalCount = decimalCounts.getArray()[getCount() - 1];
    storesDoubles |=
        !rounding && decimalCount > 0 && mantissas.topLong() > WeightRange.MAX_SCALED_DECIMAL;
  }

  /** Adds a row whose arc does not exist. */
  public void addNoArc() {
    append(NO_ARC, 0);
  }

  /** Fills an empty column with {@code rowCount} copies of {@code weight}. */
  void fillWeights(BigDecimal weight, int rowCount) {
    if (rowCount > 0) {
      addWeight(weight);
      roundedCount *= rowCount;
    }
    while (getCount() < rowCount) {
      append(mantissas.getLong(0), decimalCounts.getArray()[0]);
    }
  }

  /** Returns whether a weight is not the shortest decimal form of a double, and so not exported. */
  public boolean hasWeightThatDoublesRound() {
    long limit = POWERS_OF_TEN[DOUBLE_DIGIT_COUNT];
    if (Arrays.stream(maxMantissas, 0, INEXACT).allMatch(mantissa -> mantissa < limit)) {
      return false;
    }
    LongArrayList values = mantissaColumn.getValues();
    byte[] counts =
        storedDecimalCounts == null ? decimalCounts.toByteArray() : storedDecimalCounts.readBytes();
    return IntStream.range(0, values.size())
        .anyMatch(
            row -> {
              long mantissa = values.getLong(row);
              int count = counts.length == 0 ? 0 : counts[row];
              return mantissa >= limit
                  && count != INEXACT
                  && BigDecimal.valueOf(convertToDouble(mantissa, count))
                          .compareTo(BigDecimal.valueOf(mantissa, count))
                      != 0;
            });
  }

  IntStream findRowsWithoutArc() {
    LongArrayList values = mantissaColumn.getValues();
    return IntStream.range(0, values.size()).filter(row -> values.getLong(row) == NO_ARC);
  }

  public int getCount() {
    return mantissas.size();
  }

  /** Returns the largest mantissa of each decimal count, from 0 to {@link #INEXACT}. */
  public long[] getMaxMantissas() {
    return maxMantissas.clone();
  }

  boolean hasInexactWeight() {
    return maxMantissas[INEXACT] != ABSENT;
  }

  /** Returns the first row that has the largest mantissa of {@code decimalCount}. */
  public int getMaxMantissaRow(int decimalCount) {
    return maxMantissaRows[decimalCount];
  }

  /** Returns how many weights {@code --weight-decimals} changed. */
  public int getRoundedCount() {
    return roundedCount;
  }

  void moveToStore(SpillStore store) {
    mantissaColumn.moveToStore(store);
    if (Arrays.stream(maxMantissas).skip(1).anyMatch(mantissa -> mantissa != ABSENT)) {
      storedDecimalCounts = store.storeBytes(decimalCounts);
    }
    decimalCounts = new ByteWriter(0);
  }

  void discardRows() {
    var _ = mantissaColumn.takeValues();
    var _ = takeDecimalCounts();
  }

  /** Returns an empty array if the column is in a store and has only integers. */
  private byte[] takeDecimalCounts() {
    return storedDecimalCounts == null ? decimalCounts.getArray() : storedDecimalCounts.takeBytes();
  }

  /** Removes the weights and returns them in {@code format}, which must fit all of them. */
  public long[] encodeWeights(WeightFormat format) {
    long[] weights = mantissaColumn.takeValues();
    byte[] counts = takeDecimalCounts();
    if (!format.equals(WeightFormat.INTEGER)) {
      for (int row = 0; row < weights.length; row++) {
        if (weights[row] == NO_ARC) {
          continue;
        }
        int decimalCount = counts.length == 0 ? 0 : counts[row];
        weights[row] =
            format.float64()
                ? Double.doubleToRawLongBits(convertToDouble(weights[row], decimalCount))
                : Math.multiplyExact(
                    weights[row], POWERS_OF_TEN[format.decimalCount() - decimalCount]);
      }
    }
    return weights;
  }

  /** Returns the double nearest to a weight. */
  public static double convertToDouble(long mantissa, int decimalCount) {
    if (decimalCount == INEXACT) {
      return Double.longBitsToDouble(mantissa);
    }
    // Both operands are exact doubles up to 2^53 and 10^22, so the quotient is rounded once.
    double power = (double) POWERS_OF_TEN[decimalCount];
    double high = (double) mantissa;
    double quotient = high / power;
    if (mantissa <= 1L << 53) {
      return quotient;
    }
    // The remainder of a division is a double, so the correction has a relative error of 2^-52.
    double correction = (Math.fma(-quotient, power, high) + (mantissa - (long) high)) / power;
    double result = quotient + correction * (1 + 0x1p-40);
    return mantissa < 1L << 62 && result == quotient + correction * (1 - 0x1p-40)
        ? result
        : BigDecimal.valueOf(mantissa, decimalCount).doubleValue();
  }

  private void append(long mantissa, int decimalCount) {
    if (mantissa > maxMantissas[decimalCount]) {
      maxMantissas[decimalCount] = mantissa;
      maxMantissaRows[decimalCount] = mantissas.size();
    }
    mantissas.add(mantissa);
    decimalCounts.putByte(decimalCount);
  }
}
