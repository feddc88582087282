package io.deltaspan.tables.edges;

import io.deltaspan.tables.edges.TextTable.Row;
import java.util.List;

/**
 * Recognizes the row names of R's write.table: a unique first field for which the header has no
 * name. Rows that end with a separator have one field more than their header too.
 */
final class RowNames {
  enum Finding {
    ABSENT,
    PRESENT,
    AMBIGUOUS
  }

  private RowNames() {}

  /**
   * Returns whether every row starts with a unique value, and has one field more than the header.
   */
  static boolean arePossible(TextTable table) {
    List<Row> rows = table.getSample();
    return !rows.isEmpty()
        && rows.stream().allMatch(row -> row.fields().size() == table.getHeader().size() + 1)
        && table.sampleColumn(0).stream().distinct().count() == rows.size();
  }

  /** Returns whether an edge list has row names. Throws if both readings are possible. */
  static boolean arePresent(TextTable table, ColumnResolver columns) {
    ColumnOption option = columns.getOption();
    if (option.getRowNames().isPresent()) {
      return option.getRowNames().get();
    }
    Finding finding =
        arePossible(table) ? inspectTable(table, guessRoles(table, columns)) : Finding.ABSENT;
    if (finding == Finding.AMBIGUOUS) {
      throw new InvalidRowException(
          describeMismatch(table)
              + "; pass --columns row_names=true if each row starts with its name, as R writes it, or else row_names=false");
    }
    return finding == Finding.PRESENT;
  }

  /** Returns the roles of the header's names; none if they do not resolve without row names. */
  private static List<ColumnRole> guessRoles(TextTable table, ColumnResolver columns) {
    try {
      return columns.resolveRoles(table);
    } catch (InvalidRowException _) {
      return List.of();
    }
  }

  static String describeMismatch(TextTable table) {
    int nameCount = table.getHeader().size();
    return "the header has %d names, but the rows have %d fields"
        .formatted(nameCount, nameCount + 1);
  }

  /** {@code roles} are those of the names in the header, where they are known. */
  static Finding inspectTable(TextTable table, List<ColumnRole> roles) {
    if (!arePossible(table)) {
      return Finding.ABSENT;
    }
    List<Row> rows = table.getSample();
    List<String> header = table.getHeader();
    boolean quoted = rows.stream().allMatch(row -> row.line().startsWithQuote());
    boolean numbered = table.sampleColumn(0).stream().allMatch(name -> name.matches("[1-9][0-9]*"));
    if (table.sampleColumn(header.size()).isEmpty()) {
      // With row names the last column would be empty, and a weight would move to the right.
      boolean needsLastColumn =
          !roles.isEmpty() && ColumnResolver.DEFAULT_ROLES.contains(roles.getLast());
      boolean shiftsWeightToText =
          roles.contains(ColumnRole.WEIGHT)
              && table.sampleColumn(roles.indexOf(ColumnRole.WEIGHT) + 1).stream()
                  .noneMatch(NumberParser::isNumeric);
      if (needsLastColumn || shiftsWeightToText || !(quoted || numbered)) {
        return Finding.ABSENT;
      }
      quoted = quoted && numbered && rows.stream().anyMatch(Row::hasUnquotedValue);
    }
    return quoted ? Finding.PRESENT : Finding.AMBIGUOUS;
  }
}
