package io.deltaspan.tables.schema;

import io.deltaspan.tables.validation.SkipLinesOption;

/** The options of the same names, for the lists, pairs and points of one command. */
public record TableOptions(
    SkipLinesOption skipLines, boolean keepTotals, boolean allowMissingNewline) {
  /** Returns the options of a command that reads one table. */
  public static TableOptions create(
      int skipLineCount, boolean keepTotals, boolean allowMissingNewline) {
    return new TableOptions(
        new SkipLinesOption(skipLineCount, false), keepTotals, allowMissingNewline);
  }

  public static TableOptions createDefault() {
    return create(0, false, false);
  }
}
