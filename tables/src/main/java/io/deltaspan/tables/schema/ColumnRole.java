package io.deltaspan.tables.schema;

import java.util.Locale;
import java.util.regex.Pattern;

/**
 * What a column holds. {@link ColumnNames} has the header names that say so, and {@link TableKind}
 * the label of each role: the single id of a list is a source, and a demand is a weight.
 */
public enum ColumnRole {
  SOURCE,
  TARGET,
  WEIGHT,
  EDGE_ID,
  /** The weight from the target to the source. */
  REVERSE_WEIGHT,
  /** Whether a row is an arc in both directions, forward or backward. */
  DIRECTION,

  /** A column that the load skips. */
  IGNORED;

  private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");

  /** Drops letter case, spaces and punctuation, which do not distinguish column names. */
  public static String normalizeName(String name) {
    return PUNCTUATION.matcher(name.toLowerCase(Locale.ROOT)).replaceAll("");
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
