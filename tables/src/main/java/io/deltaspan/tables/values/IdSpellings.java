package io.deltaspan.tables.values;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** The ways in which programs respell a vertex id. */
public final class IdSpellings {
  /**
   * An id that {@code form} finds may be a respelling of the id that {@code normalizer} returns.
   */
  private record Rule(Pattern form, UnaryOperator<String> normalizer) {
    Rule(String form, UnaryOperator<String> normalizer) {
      this(Pattern.compile(form), normalizer);
    }
  }

  private static final String INVISIBLE = "[\\u00ad\\u200b\\u200e\\u200f\\u2060\\ufeff]";
  private static final String NO_BREAK_SPACE = "[\\u00a0\\u202f]";
  private static final int UUID_LENGTH = 36;

  private static final List<Rule> RULES =
      List.of(
          // Text that was copied from a page or a document.
          new Rule(INVISIBLE, id -> id.replaceAll(INVISIBLE, "")),
          new Rule(NO_BREAK_SPACE, id -> id.replaceAll(NO_BREAK_SPACE, " ")),
          // The padding of CHAR(n) columns, which Parquet keeps.
          new Rule("^\\s|\\s$", String::strip),
          // Decomposed accents, as in the file names of macOS.
          new Rule("\\P{ASCII}", id -> Normalizer.normalize(id, Normalizer.Form.NFC)),
          // Integers as doubles or decimals: pandas' 2.0, R's 1e+05, Spark's 1.2345678E7. Not
          // 1.000.
          new Rule(
              "^-?(?![1-9][0-9]{0,2}\\.000$)((0|[1-9][0-9]{0,18})\\.0{1,20}|[1-9](\\.[0-9]{1,20})?e\\+[0-9]{2}|[1-9]\\.[0-9]{1,20}E[0-9]{1,2})$",
              IdSpellings::printInteger),
          new Rule("^-?[1-9][0-9]{0,2}(,[0-9]{3}){1,6}$", id -> id.replace(",", "")),
          // SQL Server prints UUIDs in upper case.
          new Rule(
              "^\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}$",
              id -> id.toLowerCase(Locale.ROOT)));

  /**
   * How a spreadsheet in any locale, and printf's %g and %e, abbreviate a long integer. LibreOffice
   * writes three digits of exponent. R's 1e+05 is exact.
   */
  private static final Pattern ABBREVIATED =
      Pattern.compile(
          "-?[1-9](([.,][0-9]+E|[.,][0-9]{5,}e)\\+0?[0-9]{2}|E\\+0?(1[1-9]|[2-9][0-9]))");

  private IdSpellings() {}

  /** Returns the one form that all spellings of {@code id} share. */
  public static String normalizeId(String id) {
    String normalized = id;
    for (Rule rule : RULES) {
      normalized =
          rule.form().matcher(normalized).find() ? rule.normalizer().apply(normalized) : normalized;
    }
    return normalized.isEmpty() ? id : normalized;
  }

  /** Returns false only if {@link #normalizeId} keeps the id in {@code bytes[start, end)}. */
  public static boolean mayBeRespelled(byte[] bytes, int start, int end) {
    boolean isNumber = bytes[start] == '-' || Character.isDigit(bytes[start]);
    boolean isUuid = end - start == UUID_LENGTH;
    for (int offset = start; offset < end; offset++) {
      byte value = bytes[offset];
      if (value < 0
          || (isNumber && (value == '.' || value == ',' || value == '+'))
          || (isUuid && value >= 'A' && value <= 'F')) {
        return true;
      }
    }
    return bytes[start] <= ' ' || bytes[end - 1] <= ' ';
  }

  /** Returns whether the id is a number such as 1.23457E+11, whose last digits are lost. */
  public static boolean isRounded(byte[] bytes, int start, int end) {
    if (end - start < "1E+11".length() || (bytes[end - 3] != '+' && bytes[end - 4] != '+')) {
      return false;
    }
    String id = new String(bytes, start, end - start, StandardCharsets.US_ASCII);
    return ABBREVIATED.matcher(id).matches() && new BigDecimal(id.replace(',', '.')).scale() < 0;
  }

  private static String printInteger(String id) {
    BigDecimal value = new BigDecimal(id).stripTrailingZeros();
    return value.scale() <= 0 ? value.toPlainString() : id;
  }
}
