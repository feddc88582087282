package io.deltaspan.tables.edges;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/** What a column of an edge list holds, and the header names that say so. */
public enum ColumnRole {
  SOURCE(
      "(source|src|from|origin|orig|start|tail)(node|vertex)?(id)?|(node|vertex|id)(1|a|from)|u"),
  TARGET(
      "(target|tgt|dst|dest|destination|to|end|head)(node|vertex)?(id)?|(node|vertex|id)(2|b|to)|v"),
  WEIGHT(
      "(edge|travel)?(weight|cost|length|distance|dist|time|duration)(k?m|mi|s|sec|min|h)?|weights|w|wt|len|value|km|miles|minutes|seconds"),
  EDGE_ID("(edge|link|arc|e|g)?id"),
  /** The weight from the target to the source. */
  REVERSE_WEIGHT("reverseweight"),
  /** Whether a row is an arc in both directions, forward or backward. */
  DIRECTION("direction"),
  /** A column that the load skips. */
  IGNORED("");

  private final Pattern synonyms;

  ColumnRole(String synonyms) {
    this.synonyms = Pattern.compile(synonyms);
  }

  /** Returns the role for which {@code name} is the name or a synonym. */
  static ColumnRole findBySynonym(String name) {
    String normalized = normalizeName(name);
    return Arrays.stream(values())
        .filter(role -> role.synonyms.matcher(normalized).matches())
        .findFirst()
        .orElse(IGNORED);
  }

  /** Drops letter case, spaces and punctuation, which do not distinguish column names. */
  public static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N}]", "");
  }

  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
