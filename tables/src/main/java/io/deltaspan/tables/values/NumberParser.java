package io.deltaspan.tables.values;

import static io.deltaspan.tables.values.InvalidRowException.quoteText;

import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.TableKind;
import java.math.BigDecimal;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/** Converts fields to ids and weights, and explains why a field is neither. */
public final class NumberParser {
  private static final int MAX_WEIGHT_LENGTH = 1100;
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final Pattern NUMERIC =
      Pattern.compile("[-+]?[.,]?[0-9]([0-9.,]*[0-9])?([eE][-+]?[0-9]+)?");
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?([0-9]+(\\.[0-9]*)?|\\.[0-9]+)([eE][-+]?[0-9]{1,4})?");
  private static final Pattern NOT_FINITE = Pattern.compile("(?i)[-+]?(nan|inf|infinity)");

  /** Reads as a decimal and as a grouped integer alike. */
  private static final Pattern AMBIGUOUS = Pattern.compile("[1-9][0-9]{0,2}[.,][0-9]{3}");

  private static final Pattern COMMA_DECIMAL =
      Pattern.compile("-?[0-9. '\u00a0\u202f]*,[0-9]+([eE][-+]?[0-9]+)?");
  private static final Pattern GROUPED =
      Pattern.compile("-?[1-9][0-9]{0,2}([, '\u00a0\u202f][0-9]{3}){1,9}(\\.[0-9]*)?");

  private static final Pattern PRINTED_DOUBLE = Pattern.compile("(0|-?[1-9][0-9]{0,14})\\.0");
  private static final Pattern PLAIN_INTEGER = Pattern.compile("-?[0-9]+");

  /** Has digits of any script, such as the full-width ones of a Japanese keyboard. */
  private static final Pattern UNICODE_INTEGER = Pattern.compile("-?\\p{Nd}+");

  private NumberParser() {}

  /**
   * Returns whether the vertex id {@code name} could be a missing value or a reformatted integer.
   */
  public static boolean isAmbiguousId(String name) {
    return PRINTED_DOUBLE.matcher(name).matches()
        || NullMarkers.mayBeMissing(name)
        || (!PLAIN_INTEGER.matcher(name).matches()
            && (DECIMAL.matcher(name).matches()
                || GROUPED.matcher(name).matches()
                || UNICODE_INTEGER.matcher(name).matches()));
  }

  /** Returns the id that {@code name} stands for if it is an integer printed as a double: 12.0. */
  public static OptionalLong findPrintedDoubleId(String name) {
    return PRINTED_DOUBLE.matcher(name).matches()
        ? OptionalLong.of(Long.parseLong(name, 0, name.length() - 2, 10))
        : OptionalLong.empty();
  }

  /** Returns the id that {@code name}, such as 12.0, stands for. From 2^53 on it may be rounded. */
  public static OptionalLong findIntegralId(String name) {
    if (PLAIN_INTEGER.matcher(name).matches()
        || isAmbiguous(name)
        || !DECIMAL.matcher(name).matches()) {
      return OptionalLong.empty();
    }
    BigDecimal value = new BigDecimal(name).stripTrailingZeros();
    return value.scale() <= 0 && Math.abs(value.doubleValue()) < 0x1p53
        ? OptionalLong.of(value.longValueExact())
        : OptionalLong.empty();
  }

  /** Returns whether {@code field} looks like a number, valid or not, rather than like a name. */
  public static boolean isNumeric(String field) {
    return NUMERIC.matcher(field).matches();
  }

  /** Returns whether {@code bytes[start, end)} has an ASCII character where no number has it. */
  public static boolean hasWordCharacter(byte[] bytes, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      int value = bytes[offset];
      if (value == '#' || (value > '9' && (offset == start || (value != 'e' && value != 'E')))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code bytes[start, end)} ends with a digit and has only a number's characters.
   */
  public static boolean resemblesNumber(byte[] bytes, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      int value = bytes[offset];
      if ((value < '+' || value > '9' || value == '/')
          && (offset == start || (value != 'e' && value != 'E'))) {
        return false;
      }
    }
    return end > start && bytes[end - 1] >= '0' && bytes[end - 1] <= '9';
  }

  /** Returns whether {@code field} is a number only if its comma is a decimal mark. */
  public static boolean requiresDecimalComma(String field) {
    return COMMA_DECIMAL.matcher(field).matches() && !isAmbiguous(field);
  }

  public static boolean isAmbiguous(String field) {
    return AMBIGUOUS.matcher(field).matches();
  }

  /** Parses an id that must be an integer. */
  public static long parseId(String field, ColumnRole role, TableKind kind) {
    if (role == ColumnRole.EDGE_ID
        && !field.startsWith("-")
        && PRINTED_DOUBLE.matcher(field).matches()) {
      return findPrintedDoubleId(field).orElseThrow();
    }
    String cause;
    if (!DIGITS.matcher(field).matches()) {
      cause = "is not a non-negative integer" + (isNumeric(field) ? " in plain digits" : "");
    } else if (field.length() > 1 && field.charAt(0) == '0') {
      cause = "has a leading zero, so it is text";
    } else {
      try {
        return Long.parseLong(field);
      } catch (NumberFormatException _) {
        cause = "exceeds the largest id, " + Long.MAX_VALUE;
      }
    }
    throw new InvalidRowException(
        kind.getLabel(role)
            + (field.isEmpty() ? " is empty" : " " + quoteText(field) + " " + cause)
            + kind.describeIdRemedy(role));
  }

  /**
   * Returns the exact value of {@code field}, which is finite as a double. An error starts with the
   * quoted field. Only if {@code isMarkGiven} by the user is a single thousands separator accepted.
   */
  public static BigDecimal parseNumber(String field, boolean decimalComma, boolean isMarkGiven) {
    if (field.length() > MAX_WEIGHT_LENGTH) {
      throw new InvalidRowException(
          quoteText(field) + " is longer than " + MAX_WEIGHT_LENGTH + " characters");
    }
    String text = decimalComma ? swapPointAndComma(field) : field;
    if (!DECIMAL.matcher(text).matches()) {
      if (!GROUPED.matcher(text).matches() || (isAmbiguous(text) && !isMarkGiven)) {
        throw new InvalidRowException(
            isMarkGiven
                ? "%s is not a number with the --decimal-separator '%s'"
                    .formatted(quoteText(field), decimalComma ? "," : ".")
                : explainSyntax(field, decimalComma));
      }
      text = text.replaceAll("[^-0-9.]", "");
    }
    BigDecimal number = new BigDecimal(text);
    double nearest = number.doubleValue();
    if (Double.isInfinite(nearest) || (nearest == 0 && number.signum() != 0)) {
      throw new InvalidRowException(quoteText(field) + " is outside the range of float64");
    }
    return number;
  }

  /** Quotes {@code field}, and says why it is not a number. */
  public static String explainSyntax(String field, boolean decimalComma) {
    String text = decimalComma ? swapPointAndComma(field) : field;
    String cause = "is not a number";
    if (NOT_FINITE.matcher(text).matches()) {
      cause = "is not a finite number";
    } else if (isAmbiguous(text)) {
      cause =
          "is ambiguous: the %s may be a decimal mark or a thousands separator; name the decimal mark with --decimal-separator"
              .formatted(decimalComma ? "point" : "comma");
    } else if (COMMA_DECIMAL.matcher(text).matches()
        || GROUPED.matcher(swapPointAndComma(text)).matches()) {
      cause =
          decimalComma
              ? "has a decimal point, but other rows have a decimal comma"
              : "needs a decimal comma, but the table is read with decimal points; pass --decimal-separator ','";
    }
    return quoteText(field) + " " + cause;
  }

  private static String swapPointAndComma(String field) {
    char[] characters = field.toCharArray();
    for (int i = 0; i < characters.length; i++) {
      characters[i] =
          switch (characters[i]) {
            case '.' -> ',';
            case ',' -> '.';
            default -> characters[i];
          };
    }
    return new String(characters);
  }
}
