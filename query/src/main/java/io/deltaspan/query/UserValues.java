package io.deltaspan.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.WeightFormat;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.regex.Pattern;

/** Parses the ids and numbers of requests. */
public final class UserValues {
  private static final Pattern ID = Pattern.compile("0|-?[1-9]\\d{0,18}");
  private static final Pattern NUMBER =
      Pattern.compile("(\\d{1,400}\\.?\\d{0,400}|\\.\\d{1,400})([eE][-+]?\\d{1,3})?");

  private UserValues() {}

  /** Returns whether {@code text} is an integer id. */
  public static boolean isId(String text) {
    return ID.matcher(text).matches()
        && (text.length() <= 18 || new BigInteger(text).bitLength() < Long.SIZE);
  }

  /** Parses an integer id; {@code role} names it in errors. */
  public static long parseId(String role, String text) {
    if (!isId(text)) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "unknown %s '%s': the snapshot's vertex ids are integers from -2^63 to 2^63 - 1, without leading zeros"
              .formatted(role, text));
    }
    return Long.parseLong(text);
  }

  /** Returns the largest encoded distance that prints as at most {@code text}. */
  public static long parseDistance(String name, String text, WeightFormat format) {
    if (!NUMBER.matcher(text).matches()) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, name + " must be a non-negative number, not '" + text + "'");
    }
    BigDecimal number = new BigDecimal(text);
    if (format.float64()) {
      double nearest = Math.min(number.doubleValue(), Double.MAX_VALUE);
      boolean printsLarger = BigDecimal.valueOf(nearest).compareTo(number) > 0;
      return Double.doubleToLongBits(printsLarger ? Math.nextDown(nearest) : nearest);
    }
    return number
        .movePointRight(format.decimalCount())
        .min(BigDecimal.valueOf(WeightFormat.OVERFLOW - 1))
        .longValue();
  }
}
