package io.deltaspan.benchmarks;

import java.math.BigDecimal;

/** The count and the exact sum of non-negative numbers. Adding an integer allocates nothing. */
final class ExactSum {
  private long count;
  private long integerSum;
  private BigDecimal remainder = BigDecimal.ZERO;

  void addInteger(long value) {
    count++;
    if (value > Long.MAX_VALUE - integerSum) {
      remainder = remainder.add(BigDecimal.valueOf(value));
    } else {
      integerSum += value;
    }
  }

  void addDouble(double value) {
    count++;
    remainder = remainder.add(new BigDecimal(value));
  }

  void addDecimal(String value) {
    count++;
    remainder = remainder.add(new BigDecimal(value));
  }

  void addAll(ExactSum other) {
    count += other.count;
    remainder = remainder.add(other.getValue());
  }

  long getCount() {
    return count;
  }

  BigDecimal getValue() {
    return remainder.add(BigDecimal.valueOf(integerSum));
  }
}
