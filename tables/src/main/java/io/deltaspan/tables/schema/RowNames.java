package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.EDGE_ID;
import static io.deltaspan.tables.schema.ColumnRole.SOURCE;
import static io.deltaspan.tables.schema.ColumnRole.TARGET;
import static io.deltaspan.tables.schema.ColumnRole.WEIGHT;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognizes the row names of R's write.table: a unique first field for which the header has no
 * name. Rows that end with a separator have one field more than their header too.
 */
final class RowNames {
  private enum Finding {
    ABSENT,
    PRESENT,
    AMBIGUOUS
  }

  private static final Pattern ROW_WITH_EMPTY_END = Pattern.compile("\"[0-9]+\" [^\"].* ");

  private static final Pattern FRACTION = Pattern.compile("[0-9]+[.,][0-9]+");

  private RowNames() {}

  /**
   * Returns whether every row starts with a unique value, and has one field more than the header.
   * An empty first name already stands for row names.
   */
  private static boolean arePossible(TextTable table) {
    List<HeadRecord> rows = table.getFirstRows();
    return !rows.isEmpty()
        && !table.getHeader().stream().limit(1).anyMatch(String::isEmpty)
        && rows.stream().allMatch(row -> row.fields().size() == table.getHeader().size() + 1)
        && table.listFirstValues(0).stream().distinct().count() == rows.size();
  }

  /** Returns whether {@code table} has row names. Throws if both readings are possible. */
  static boolean arePresent(TextTable table, ColumnResolver columns) {
    ColumnOption option = columns.getOption();
    if (option.getRowNames().isPresent()) {
      return option.getRowNames().get();
    }
    boolean isList = columns.getKind() == TableKind.VERTEX_IDS;
    if (hidesEmptyLastField(table)) {
      throw new InvalidRowException(
          "each row may start with its name and end with an empty field, as R writes it; write the table with write.csv"
              + (isList
                  ? ""
                  : ", or pass %s row_names=false if the header names the first field"
                      .formatted(option.getName())));
    }
    Finding finding =
        arePossible(table) && (table.getHeader().size() > 1 || !table.listFirstValues(1).isEmpty())
            ? inspectTable(table, isList ? List.of() : guessRoles(table, columns), columns)
            : Finding.ABSENT;
    // A list has no option for row names, so only the numbers 1, 2, 3 are taken for them.
    if (finding == Finding.AMBIGUOUS
        && (!isList || table.listFirstValues(0).getFirst().equals("1"))) {
      int nameCount = table.getHeader().size();
      throw new InvalidRowException(
          "the header has %d names, but the rows have %d fields; %s"
              .formatted(
                  nameCount,
                  nameCount + 1,
                  isList
                      ? "write a name for every field in the header"
                      : "pass %s row_names=true if each row starts with its name, as R writes it, or else row_names=false"
                          .formatted(option.getName())));
    }
    return finding == Finding.PRESENT;
  }

  /** Returns the roles of the header's names; none if they do not resolve without row names. */
  private static List<ColumnRole> guessRoles(TextTable table, ColumnResolver columns) {
    try {
      return columns.resolveRoles(table).roles();
    } catch (InvalidRowException _) {
      return List.of();
    }
  }

  /** {@code roles} are those of the names in the header, where they are known. */
  private static Finding inspectTable(
      TextTable table, List<ColumnRole> roles, ColumnResolver columns) {

    List<HeadRecord> rows = table.getFirstRows();
    boolean quoted = rows.stream().allMatch(row -> row.line().startsWithQuote());
    boolean numbered =
        table.listFirstValues(0).stream().allMatch(name -> name.matches("[1-9][0-9]*"));
    if (!table.listFirstValues(table.getHeader().size()).isEmpty()) {
      return quoted ? Finding.PRESENT : Finding.AMBIGUOUS;
    }
    // With row names the last column would be empty, and each role one field further right.
    boolean needsLastColumn =
        !roles.isEmpty()
            && (TableKind.EDGES.defaultRoles().contains(roles.getLast())
                || columns.getValues().attributes().hasName(table.getHeader().getLast()));
    boolean shiftsWeightToText =
        roles.contains(WEIGHT)
            && sampleShifted(table, roles, WEIGHT).stream().noneMatch(NumberParser::isNumeric);
    if (needsLastColumn || shiftsWeightToText || !(quoted || numbered)) {
      return Finding.ABSENT;
    }
    if (quoted && numbered && rows.stream().anyMatch(HeadRecord::hasUnquotedValue)) {
      boolean quotesEndpointsAlike =
          isQuoted(table, roles.indexOf(SOURCE) + 1) == isQuoted(table, roles.indexOf(TARGET) + 1);
      return quotesEndpointsAlike ? Finding.PRESENT : Finding.AMBIGUOUS;
    }
    List<String> edgeIds = sampleShifted(table, roles, EDGE_ID);
    return Set.copyOf(edgeIds).size() < edgeIds.size()
            || (haveEndpointsOfOneKind(table, roles, 0) && !haveEndpointsOfOneKind(table, roles, 1))
        ? Finding.ABSENT
        : Finding.AMBIGUOUS;
  }

  /** Returns whether both endpoints or neither have numbers, and fractions, after a shift. */
  private static boolean haveEndpointsOfOneKind(
      TextTable table, List<ColumnRole> roles, int shift) {
    if (roles.isEmpty()) {
      return false;
    }
    List<String> sources = table.listFirstValues(roles.indexOf(SOURCE) + shift);
    List<String> targets = table.listFirstValues(roles.indexOf(TARGET) + shift);
    return Stream.<Predicate<String>>of(NumberParser::isNumeric, FRACTION.asMatchPredicate())
        .allMatch(kind -> sources.stream().anyMatch(kind) == targets.stream().anyMatch(kind));
  }

  private static List<String> sampleShifted(
      TextTable table, List<ColumnRole> roles, ColumnRole role) {
    return roles.contains(role) ? table.listFirstValues(roles.indexOf(role) + 1) : List.of();
  }

  private static boolean isQuoted(TextTable table, int index) {
    return table.getFirstRows().stream().allMatch(row -> row.isQuoted(index));
  }

  /**
   * Between spaces, R's {@code na = ""} leaves no last field, so a row name seems to have a name.
   */
  private static boolean hidesEmptyLastField(TextTable table) {
    return table.getSeparator() == Separator.WHITESPACE
        && !table.getFirstRows().isEmpty()
        && table.getFirstRows().stream()
            .allMatch(
                row ->
                    row.fields().size() == table.getHeader().size()
                        && ROW_WITH_EMPTY_END.matcher(row.line().text()).matches());
  }
}
