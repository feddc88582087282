package io.deltaspan.tables.values;

import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/** What programs print instead of a value that they do not have. */
public final class NullMarkers {
  /** Databases, R, pandas, Hive and Snowflake. */
  private static final Pattern NULL =
      Pattern.compile(
          "NaT|(?i)n/?a|<na>|nan|null|[(<\\[]null[)>\\]]|none|nil|undefined|\\\\{1,2}N");

  /** Errors such as #REF!, and #N/A in the languages of Excel, whose code pages are not UTF-8. */
  static final String SPREADSHEET_ERROR =
      "#(N/A|(N/[DB]|NV|I/T|[НΔ\ufffd]/[ДΥ\ufffd]|YOK|HI.NYZIK|NEN._K_DISPOZICI)(?![\\p{L}\\p{N}_])"
          + "|[¡¿]?[\\p{Lu}\ufffd/0]+[!?])";

  /** Placeholders, SAS's missing value, and the errors of spreadsheets. */
  private static final Pattern PLACEHOLDER = Pattern.compile("[-?.]|--|" + SPREADSHEET_ERROR);

  /** Markers that are also codes and names: Namibia, Nadi airport, a town in Thailand. */
  private static final Pattern LIKELY_NAME = Pattern.compile("NA|Na|na|NAN|Nan|NIL|Nil");

  /** What the markers start with, and the length of the longest. */
  private static final String INITIALS = "nNuU<([\\-?.#";

  private static final int MAX_MARKER_BYTES = "undefined".length();

  private NullMarkers() {}

  /** Returns whether {@code field} says that a row has no weight or no direction. */
  public static boolean isNull(String field) {
    return field.isEmpty() || NULL.matcher(field).matches();
  }

  /** Returns whether the vertex id {@code name} may stand for a missing value. */
  public static boolean mayBeMissing(String name) {
    // Parquet keeps the padding of CHAR(n) columns.
    String text = name.stripTrailing();
    return isNull(text) || PLACEHOLDER.matcher(text).matches();
  }

  /** Runs on every text id, so it rejects most of them without decoding. The range is not empty. */
  public static boolean mayBeMissing(byte[] bytes, int start, int end) {
    boolean isPadded = bytes[end - 1] == ' ';
    return (isPadded
            || ((end - start <= MAX_MARKER_BYTES || bytes[start] == '#')
                && INITIALS.indexOf(bytes[start]) >= 0
                && !Character.isDigit(bytes[end - 1])
                && !hasNonZeroDigit(bytes, start, end)))
        && mayBeMissing(new String(bytes, start, end - start, StandardCharsets.UTF_8));
  }

  private static boolean hasNonZeroDigit(byte[] bytes, int start, int end) {
    for (int offset = end - 1; offset >= start; offset--) {
      if (bytes[offset] > '0' && bytes[offset] <= '9') {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the vertex id {@code name} is more likely a missing value than a name. */
  public static boolean isLikelyMissing(String name) {
    return mayBeMissing(name) && !LIKELY_NAME.matcher(name.stripTrailing()).matches();
  }
}
