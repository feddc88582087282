package io.deltaspan.tables;

import io.deltaspan.tables.values.Separator;
import java.util.regex.Pattern;

/** Turns a user's text id into a CSV field. */
public final class CsvText {
  /**
   * Text that starts with a sign can call nothing without operators or parentheses, so {@code
   * -12#0} and {@code -33.9,+18.4} are left alone, but {@code -A1} reads a cell. Leading
   * apostrophes are skipped, or an id would print like the escaped form of another.
   */
  private static final Pattern FORMULA =
      Pattern.compile(
          "['\\s]*+([=@]|[-+][A-Za-z]{1,3}[1-9][0-9]*+(?![^:])|[-+](?:[\\p{L}\\p{M}\\p{N}_.#:/°-]|[,; ]\\+?)*+.).*",
          Pattern.DOTALL);

  private static final String QUOTED_CHARACTERS = ",\";\t\r\n";
  private static final boolean[] IS_QUOTED = new boolean[256];

  static {
    QUOTED_CHARACTERS.chars().forEach(character -> IS_QUOTED[character] = true);
  }

  private CsvText() {}

  /** Returns true only if {@link #encodeField} would leave the UTF-8 text as it is. */
  static boolean isPlain(byte[] bytes, int offset, int length) {
    boolean special = length == 0;
    for (int index = offset; index < offset + length; index++) {
      special |= IS_QUOTED[bytes[index] & 0xff];
    }
    // A negative byte belongs to a character that may be padding, such as a no-break space.
    return !special
        && bytes[offset] > ' '
        && "=@+-'".indexOf(bytes[offset]) < 0
        && bytes[offset + length - 1] > ' '
        && !(length == 2 && bytes[offset] == 'N' && bytes[offset + 1] == 'A');
  }

  public static boolean needsApostrophe(String text) {
    // The first test only saves time.
    return !text.isEmpty()
        && !Character.isLetterOrDigit(text.charAt(0))
        && FORMULA.matcher(text).matches();
  }

  /**
   * Quotes {@code text} as RFC 4180 does. Unless {@code verbatim}, text that a spreadsheet would
   * run as a formula gets a leading apostrophe.
   */
  public static String encodeField(String text, boolean verbatim) {
    return encodeField(text, verbatim, false);
  }

  /** An edge list also quotes what a load would trim, or take for R's missing value. */
  static String encodeField(String text, boolean verbatim, boolean isEdgeList) {
    String field = !verbatim && needsApostrophe(text) ? "'" + text : text;
    boolean quoted =
        field.isEmpty()
            || field.startsWith(" ")
            || field.endsWith(" ")
            || (isEdgeList && (field.equals("NA") || !Separator.trimField(field).equals(field)));
    for (int index = 0; index < field.length() && !quoted; index++) {
      quoted = field.charAt(index) < IS_QUOTED.length && IS_QUOTED[field.charAt(index)];
    }
    return quoted ? '"' + field.replace("\"", "\"\"") + '"' : field;
  }
}
