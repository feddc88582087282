package io.deltaspan.format;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** An exact sum of encoded weights or distances, so independent of the order of additions. */
public final class ExactSum {
  private static final int FRACTION_BITS = 52;

  private final WeightFormat format;

  /** 128-bit accumulators: one for fixed point, or one per binary exponent. */
  private final long[] lowWords;

  private final long[] highWords;

  private BigInteger partialSums = BigInteger.ZERO;

  public ExactSum(WeightFormat format) {
    this.format = format;
    lowWords = new long[format.float64() ? 2048 : 1];
    highWords = new long[lowWords.length];
  }

  public void add(long value) {
    int exponent = format.float64() ? (int) (value >>> FRACTION_BITS) : 0;
    long significand = exponent == 0 ? value : value - ((exponent - 1L) << FRACTION_BITS);
    lowWords[exponent] += significand;
    if (Long.compareUnsigned(lowWords[exponent], significand) < 0) {
      highWords[exponent]++;
    }
  }

  /** Adds a sum in the unit of {@link #toInteger}. */
  public void add(BigInteger sum) {
    partialSums = partialSums.add(sum);
  }

  public BigDecimal toDecimal() {
    return new BigDecimal(toInteger()).multiply(format.toExactDecimal(1)).stripTrailingZeros();
  }

  /** Returns the sum in units of the encoded value 1: of the last decimal, or of 2^-1074. */
  public BigInteger toInteger() {
    BigInteger total = partialSums;
    for (int exponent = 0; exponent < lowWords.length; exponent++) {
      if ((lowWords[exponent] | highWords[exponent]) != 0) {
        byte[] magnitude =
            ByteBuffer.allocate(16)
                .putLong(highWords[exponent])
                .putLong(lowWords[exponent])
                .array();
        total = total.add(new BigInteger(1, magnitude).shiftLeft(Math.max(0, exponent - 1)));
      }
    }
    return total;
  }
}
