package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Selects the column of the vertex ids in a list of depots or targets. */
final class ListColumnResolver extends ColumnResolver {
  /** The normalized headers of one column that are not also plausible as a text id. */
  private static final Pattern CERTAIN_HEADER =
      Pattern.compile("vertex|node|depot|customer|source|target|.*ids?");

  private final @Nullable String idColumn;

  /** {@code idColumn} is the value of {@code --id-column}. */
  ListColumnResolver(@Nullable String idColumn, ValueOptions values, BooleanSupplier idTypeQuery) {
    super(TableKind.VERTEX_IDS, "--id-column", List.of(), values, idTypeQuery);
    this.idColumn = idColumn;
  }

  /** A text id may contain spaces, unless the list quotes its fields. */
  @Override
  boolean splitsRecord(HeadRecord record) {
    return record.separator() != Separator.WHITESPACE
        || record.line().startsWithQuote()
        || !hasTextIds();
  }

  /** Below the first line, a name such as DST or Depot may be one of the text ids. */
  @Override
  boolean recognizesHeader(HeadRecord record, boolean isFirst) {
    List<String> names = record.fields().stream().filter(this::isIdName).toList();
    if (names.isEmpty() && record.fields().size() == 1) {
      String name = record.getField(0);
      return mayNameSingleColumn(name)
          && ColumnNames.matchesName(ColumnNames.QUALIFIED_VERTEX, name)
          && !hasTextIds();
    }
    return !names.isEmpty()
        && ((record.countNumbers() == 0 && !Lines.startsWithId(record.line().text()))
            || (isFirst && names.stream().anyMatch(this::isNamedByOption)))
        && (isFirst
            || record.countValues() > 1
            || isNamedByOption(names.getFirst())
            || names.getFirst().matches("(?i)(vertex|node)([ _]?id)?")
            || !hasTextIds());
  }

  @Override
  public boolean recognizesNames(List<String> names) {
    return names.stream().anyMatch(this::isIdName);
  }

  @Override
  boolean mayNameSingleColumn(String text) {
    return text.matches("\\S+");
  }

  boolean isIdName(String name) {
    return ColumnNames.matchesName(ColumnNames.VERTEX, name)
        || ColumnNames.matchesName(ColumnNames.LIST_KEY, name)
        || isNamedByOption(name);
  }

  boolean isNamedByOption(String name) {
    return idColumn != null && !ColumnNames.findColumns(List.of(name), idColumn).isEmpty();
  }

  @Override
  public TableRoles resolveRoles(Table table) {
    List<String> header = table.getHeader();
    if (header.isEmpty()) {
      return super.resolveRoles(table);
    }
    List<Integer> named = listNamedColumns(header);
    boolean isSingle = header.stream().skip(1).allMatch(String::isEmpty);
    if (isSingle) {
      validateSingleName(header.getFirst(), table instanceof TextTable);
    }
    List<ColumnRole> roles =
        new ArrayList<>(Collections.nCopies(header.size(), ColumnRole.IGNORED));
    roles.set(isSingle ? 0 : selectColumn(table, named), ColumnRole.SOURCE);
    return new TableRoles(roles, Map.of());
  }

  /** Returns the columns that are not the row index of pandas or R. */
  private static List<Integer> listNamedColumns(List<String> header) {
    return ColumnNames.filterColumns(
        header, name -> !ColumnNames.matchesName(ColumnNames.ROW_INDEX, name));
  }

  /** ID in capitals is also the code of a country and of a state. */
  private void validateSingleName(String name, boolean mayBeRow) {
    if (idColumn != null && name.matches("\\S+") && !isIdName(name)) {
      throw new InvalidRowException(
          "there is no column %s; if the column %s has the vertex ids, add it to --id-column, as in 'A|B'"
              .formatted(
                  InvalidRowException.quoteText(idColumn), InvalidRowException.quoteText(name)));
    }
    if (mayBeRow
        && !isNamedByOption(name)
        && (name.matches("IDS?") || !ColumnNames.matchesName(CERTAIN_HEADER, name))
        && hasTextIds()) {
      throw new InvalidRowException(
          "the line may be a header or a text id; start the list with the header 'vertex', above the id or instead of the header");
    }
  }

  private int selectColumn(Table table, List<Integer> named) {
    List<String> header = table.getHeader();
    List<Integer> candidates;
    if (idColumn != null) {
      candidates = ColumnNames.findColumns(header, idColumn);
      // The name of an index may have no letter.
      if (candidates.isEmpty() && header.contains(idColumn)) {
        candidates = List.of(header.indexOf(idColumn));
      }
    } else if (header.size() > 2 && SnapOutput.findVertexColumn(header) >= 0) {
      candidates = List.of(SnapOutput.findVertexColumn(header));
    } else if (named.size() == 1 && isOnlyCandidate(table, named.getFirst())) {
      candidates = named;
    } else {
      candidates = findIdColumns(header, ColumnNames.VERTEX);
      if (candidates.isEmpty()) {
        List<Integer> keys = findIdColumns(header, ColumnNames.LIST_KEY);
        candidates = keys.size() == 1 && mayBeOwnKey(table, keys.getFirst()) ? List.of() : keys;
      }
    }
    if (idColumn != null && idColumn.contains("|") && candidates.size() > 1) {
      throw new InvalidRowException(
          "--id-column matches the columns %s; name one, and that of --targets-file with --target-id-column"
              .formatted(ColumnNames.quoteNames(header, candidates)));
    }
    if (candidates.size() != 1) {
      throw new InvalidRowException(
          "%s; name the column of the vertex ids with --id-column NAME, out of %s"
              .formatted(
                  idColumn != null && candidates.isEmpty()
                      ? "there is no column " + InvalidRowException.quoteText(idColumn)
                      : "several columns could hold the vertex ids",
                  ColumnNames.quoteNames(
                      header,
                      named.size() > 1 ? named : ColumnNames.filterColumns(header, _ -> true))));
    }
    return candidates.getFirst();
  }

  /** Beside a row index, a column holds the ids if it has their name or the index numbers rows. */
  private static boolean isOnlyCandidate(Table table, int index) {
    List<String> header = table.getHeader();
    return findIdColumns(header, ColumnNames.LIST_KEY).contains(index)
        || findIdColumns(header, ColumnNames.VERTEX).contains(index)
        || IntStream.range(0, header.size())
            .filter(other -> other != index && !table.readFirstValue(other).orElse("0").isEmpty())
            .allMatch(
                other ->
                    table.readTexts(other).filter(ListColumnResolver::numbersRows).isPresent());
  }

  /**
   * Returns whether a column such as id or depot may number the table's rows instead of vertices.
   * Unlike a number, a code such as NLRTM is not a vertex by chance.
   */
  private static boolean mayBeOwnKey(Table table, int index) {
    List<String> header = table.getHeader();
    List<String> ids = table.readTexts(index).orElse(List.of());
    return !findColumns(header, ColumnNames.POSSIBLE_VERTEX).isEmpty()
        || (ids.stream().anyMatch(NumberParser::isNumeric)
            && (ColumnRole.normalizeName(header.get(index)).matches("ids?")
                || header.stream().anyMatch(name -> ColumnNames.namesLocation(name, header))
                || numbersRows(ids)));
  }

  private static boolean numbersRows(List<String> ids) {
    return IntStream.of(0, 1)
        .anyMatch(
            first ->
                IntStream.range(0, ids.size())
                    .allMatch(
                        row ->
                            List.of("" + (first + row), (first + row) + ".0")
                                .contains(ids.get(row))));
  }

  /** Among several columns, a plural such as customers is a count. */
  private static List<Integer> findIdColumns(List<String> header, Pattern normalizedName) {
    return findColumns(header, normalizedName).stream()
        .filter(index -> !ColumnNames.matchesName(ColumnNames.PLURAL, header.get(index)))
        .toList();
  }

  private static List<Integer> findColumns(List<String> header, Pattern normalizedName) {
    return ColumnNames.filterColumns(header, name -> ColumnNames.matchesName(normalizedName, name));
  }
}
