package io.deltaspan.tables.edges;

import static io.deltaspan.tables.edges.InvalidRowException.quoteText;

import io.deltaspan.tables.edges.FileLayout.Dialect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the separator, the header and the first row of an edge list.
 *
 * <p>A line of recognized column names is the header, and whatever precedes it is a title. Without
 * such a line, the first row of numbers, or else of text ids, gives the separator, and each line
 * above it is classified: one that resembles a row is data, so that a damaged first row is reported
 * and never skipped; one with a name for every column is a header; any other is a title. Titles are
 * reported in a note. A part that starts with a row of the first part's table continues that table.
 */
final class TableDetector {
  /** A line as one separator splits it. */
  private record Row(HeadLine line, Separator separator, List<String> fields) {
    static Row split(HeadLine line, Separator separator) {
      return new Row(line, separator, separator.splitLeniently(line.text()));
    }

    /**
     * Splits {@code line} with the separator that yields a row, then the most numbers and fields.
     */
    static Row splitBest(HeadLine line) {
      return Separator.DETECTABLE.stream()
          .map(separator -> split(line, separator))
          .max(
              Comparator.comparing(Row::isData)
                  .thenComparing(Row::isDelimitedTextRow)
                  .thenComparingLong(Row::countNumbers)
                  .thenComparingLong(Row::countValues))
          .orElseThrow();
    }

    long countNumbers() {
      return fields.stream().filter(NumberParser::isNumeric).count();
    }

    long countValues() {
      return fields.stream().filter(field -> !field.isEmpty()).count();
    }

    /** Text ids may contain spaces and numbers, so any other separator takes precedence. */
    boolean isDelimitedTextRow() {
      return separator != Separator.WHITESPACE && countValues() >= 3 && countNumbers() > 0;
    }

    boolean isData() {
      return countNumbers() >= 3
          && (separator != Separator.WHITESPACE || 2 * countNumbers() > countValues());
    }
  }

  /** The header of a table, or its first row if it has none. */
  private record Start(Row row, boolean isHeader) {}

  private final FileHead head;
  private final List<HeadLine> lines;
  private final List<HeadLine> content;
  private final ColumnResolver columns;

  /** Requires a {@code head} with content. */
  TableDetector(FileHead head, ColumnResolver columns) {
    this.head = head;
    this.columns = columns;
    lines = head.getLines();
    content = head.getContent();
  }

  FileLayout detectLayout(@Nullable FileLayout firstPart) {
    Start start = adoptSingleName(findStart());
    if (firstPart != null && continuesTable(firstPart, start)) {
      return FileLayout.createEdgeList(
          firstPart.separator(),
          firstPart.roles(),
          firstPart.header(),
          firstPart.decimalComma() || hasDecimalComma(firstPart.separator(), 0, firstPart.roles()),
          0,
          0,
          List.of(head.getFileName() + ": has no header, so it takes that of the first file"));
    }
    if (!start.isHeader()) {
      UnsupportedFormats.refuseMetis(head, columns.getOption().isOrdered());
      refuseSkippedHeader(start);
    }
    FileLayout layout = head.locateErrors(start.row().line(), () -> createLayout(start));
    if (start.isHeader()) {
      refuseRowAbove(start.row(), layout.roles());
    }
    if (columns.listUniformRoles().equals(List.of(ColumnRole.EDGE_ID))) {
      head.refuseIdsAbove(start.row().line());
    }
    return layout;
  }

  /** Directly above a single column, what seems a title may be the column's name. */
  private Start adoptSingleName(Start start) {
    if (start.isHeader() || createTable(start).getUsedColumnCount() != 1) {
      return start;
    }
    return content.stream()
        .filter(line -> line.index() == start.row().line().index() - 1)
        .map(line -> new Start(Row.split(line, start.row().separator()), true))
        .filter(
            header ->
                columns.mayNameSingleColumn(
                    Row.split(header.row().line(), Separator.COMMA).fields().getFirst()))
        .findFirst()
        .orElse(start);
  }

  /** Rows above a header, as after joining two files, must not be skipped as titles. */
  private void refuseRowAbove(Row header, List<ColumnRole> roles) {
    for (HeadLine line : content) {
      if (line.index() >= header.line().index()) {
        return;
      }
      List<String> fields = header.separator().splitLeniently(line.text());
      IntPredicate fitsRole =
          index ->
              switch (roles.get(index)) {
                case SOURCE, TARGET -> !fields.get(index).isEmpty();
                case EDGE_ID, WEIGHT -> NumberParser.isNumeric(fields.get(index));
                default -> true;
              };
      if (fields.size() == roles.size()
          && fields.stream().anyMatch(NumberParser::isNumeric)
          && IntStream.range(0, roles.size()).allMatch(fitsRole)
          && !hasWordsAboveIds(header, roles, fields)) {
        throw head.createError(
            line,
            "the line may be a title or a row; move the header of line %d above it, or start it with '# '"
                .formatted(header.line().index() + 1));
      }
    }
  }

  /** Returns whether {@code fields} has words for both endpoints, whose columns are numbers. */
  private boolean hasWordsAboveIds(Row header, List<ColumnRole> roles, List<String> fields) {
    TextTable table = createTable(new Start(header, true));
    return header.separator() == Separator.WHITESPACE
        && Stream.of(ColumnRole.SOURCE, ColumnRole.TARGET)
            .map(roles::indexOf)
            .allMatch(
                index ->
                    index >= 0
                        && !NumberParser.isNumeric(fields.get(index))
                        && !table.sampleColumn(index).isEmpty()
                        && table.sampleColumn(index).stream().allMatch(NumberParser::isNumeric));
  }

  /** Only a list of roles in {@code --columns} settles that such a table has no header. */
  private void refuseSkippedHeader(Start start) {
    Row row = start.row();
    SkippedHeaders headers = new SkippedHeaders(head, row.line(), row.fields());
    if (!columns.getOption().isOrdered()) {
      headers.refuseDefaultHeader();
      if (SkippedHeaders.mayHaveSeriesHeader(head, () -> createTable(start).sampleColumn(0))) {
        throw head.createError(
            row.line(),
            "'0' may be an edge id or the default header of pandas; if it is the header, replace it with 'edge_id', or else add that header above it");
      }
      List<ColumnRole> roles =
          head.locateErrors(row.line(), () -> columns.assignListedRoles(createTable(start)));
      headers.refuseContradiction(roles, columns);
      if (columns.isWeightOptional() && roles.contains(ColumnRole.WEIGHT)) {
        refuseUnknownWeightName(row);
      }
    } else if (row.fields().getFirst().isEmpty() && !createTable(start).sampleColumn(0).isEmpty()) {
      headers.refuseDefaultHeader();
    }
  }

  /** Under a header, a column of an unknown name is ignored. Without one, it is the weight. */
  private void refuseUnknownWeightName(Row firstRow) {
    Optional<NameList> names =
        findNamesAbove(firstRow, list -> ColumnResolver.recognizesEndpoints(list.names()));
    if (names.isPresent()) {
      HeadLine line = names.get().line();
      throw head.createError(
          line,
          quoteText(line.text())
              + " may be a header without a weight; name the weight with --columns weight=NAME, or give every edge the default weight with weight=-");
    }
  }

  private boolean continuesTable(FileLayout firstPart, Start start) {
    Row row = Row.split(content.getFirst(), firstPart.separator());
    int columnCount = firstPart.header().size();
    if (firstPart.dialect() != Dialect.EDGE_LIST
        || columnCount == 0
        || columns.getOption().listsRoles()
        || row.fields().size() < columnCount
        || row.fields().stream().skip(columnCount).anyMatch(field -> !field.isEmpty())) {
      return false;
    }
    if (!start.isHeader()) {
      return start.row().line().equals(row.line());
    }
    // Text in a first row can resemble a header, but not one with known names.
    List<String> names = start.row().fields();
    int weightIndex = firstPart.roles().indexOf(ColumnRole.WEIGHT);
    return !columns.recognizesHeader(names)
        && !ColumnResolver.recognizesEndpoints(names)
        && !names.equals(firstPart.header())
        && (weightIndex < 0
            ? !hasNumbers()
            : NumberParser.isNumeric(row.fields().get(weightIndex)));
  }

  private Start findStart() {
    for (int i = 0; i < content.size(); i++) {
      Optional<Row> header = recognizeHeader(i, columns::recognizesHeader);
      if (header.isPresent()) {
        return new Start(header.get(), true);
      }
      Row row = Row.splitBest(content.get(i));
      if (row.isData()) {
        return detectFromRow(row);
      }
    }
    return IntStream.range(0, content.size())
        .mapToObj(i -> recognizeHeader(i, ColumnResolver::recognizesEndpoints))
        .flatMap(Optional::stream)
        .findFirst()
        .filter(row -> row.separator() != Separator.WHITESPACE && columns.isWeightOptional())
        .map(row -> new Start(row, true))
        .orElseGet(this::detectFromText);
  }

  /** Finds the start of a table without a row of three numbers. */
  private Start detectFromText() {
    if (!hasNumbers()) {
      Row first =
          Separator.DETECTABLE.stream()
              .map(separator -> Row.split(content.getFirst(), separator))
              .filter(row -> row.countValues() > 1)
              .findFirst()
              .orElseGet(() -> Row.splitBest(content.getFirst()));
      // Only an option can tell that a first line of unknown words is a row.
      boolean isRow =
          columns.isWeightOptional()
              && columns.getOption().listsRoles()
              && !ColumnResolver.recognizesEndpoints(first.fields());
      return findCommentedHeader(first)
          .map(row -> new Start(row, true))
          .orElse(new Start(first, !isRow));
    }
    return detectFromRow(
        IntStream.range(0, content.size())
            .filter(this::isTextRow)
            .mapToObj(i -> Row.splitBest(content.get(i)))
            .findFirst()
            .orElseGet(() -> Row.splitBest(content.getLast())));
  }

  private boolean hasNumbers() {
    return content.stream().anyMatch(line -> Row.splitBest(line).countNumbers() > 0);
  }

  /** Returns whether a line has two ids and a number, and the next line the same field count. */
  private boolean isTextRow(int contentIndex) {
    Row row = Row.splitBest(content.get(contentIndex));
    HeadLine next = content.get(Math.min(contentIndex + 1, content.size() - 1));
    return row.countValues() >= 3
        && row.countNumbers() > 0
        && Row.split(next, row.separator()).fields().size() == row.fields().size();
  }

  private Optional<Row> recognizeHeader(int contentIndex, Predicate<List<String>> isHeader) {
    return Separator.DETECTABLE.stream()
        .map(separator -> Row.split(content.get(contentIndex), separator))
        .filter(row -> isHeader.test(row.fields()))
        // A sentence can contain "from", "to" and "distance", so the next line must match its
        // shape.
        .filter(
            row ->
                row.separator() != Separator.WHITESPACE
                    || contentIndex + 1 == content.size()
                    || row.fields().size() == ColumnResolver.DEFAULT_ROLES.size()
                    || Row.split(content.get(contentIndex + 1), row.separator()).fields().size()
                        == row.fields().size())
        .findFirst();
  }

  private Start detectFromRow(Row sample) {
    Row header = null;
    Row firstRow = sample;
    for (HeadLine line : content.subList(0, content.indexOf(sample.line()) + 1)) {
      Row row = Row.split(line, sample.separator());
      if (resemblesData(row, sample)) {
        firstRow = row;
        break;
      }
      if (row.countValues() >= 2
          && row.fields().size() >= sample.countValues()
          && (row.separator() != Separator.WHITESPACE
              || row.fields().size() == sample.fields().size())) {
        header = row;
      }
    }
    Row tableStart = firstRow;
    return Optional.ofNullable(header)
        .or(() -> findHeaderWithoutRowName(tableStart))
        .or(() -> findCommentedHeader(tableStart))
        .map(row -> new Start(row, true))
        .orElseGet(() -> new Start(tableStart, false));
  }

  /** Finds a line directly above {@code firstRow} that could name all its fields but the first. */
  private Optional<Row> findHeaderWithoutRowName(Row firstRow) {
    return content.subList(0, content.indexOf(firstRow.line())).reversed().stream()
        .findFirst()
        .map(line -> Row.split(line, firstRow.separator()))
        .filter(row -> RowNames.arePossible(createTable(new Start(row, true))))
        .filter(
            row ->
                columns
                    .getOption()
                    .getRowNames()
                    .orElse(
                        ColumnResolver.recognizesEndpoints(row.fields())
                            || (row.line().startsWithQuote()
                                && firstRow.line().startsWithQuote())));
  }

  private static boolean resemblesData(Row row, Row sample) {
    Row best = Row.splitBest(row.line());
    boolean sameShape =
        row.separator() == Separator.WHITESPACE
            ? row.fields().size() == sample.fields().size()
            : row.countValues() >= 2;
    // A remark may follow the numbers of a row, as in "17 (bridge)".
    long leadingNumberCount =
        Row.split(row.line(), Separator.WHITESPACE).fields().stream()
            .takeWhile(NumberParser::isNumeric)
            .count();
    return (sameShape && row.countNumbers() > 0)
        || 2 * best.countNumbers() > best.countValues()
        || leadingNumberCount >= sample.countValues();
  }

  /**
   * Finds column names in a comment above {@code firstRow}, as NumPy and SNAP write them. Names
   * after a label may describe something else.
   */
  private Optional<Row> findCommentedHeader(Row firstRow) {
    return findNamesAbove(
            firstRow,
            list ->
                list.label().isEmpty()
                    && columns.recognizesComment(
                        list.names(), list.separator(), firstRow.separator()))
        .map(list -> new Row(list.line(), firstRow.separator(), list.names()));
  }

  /**
   * Finds the last line above {@code firstRow} with its field count that meets {@code condition}.
   */
  private Optional<NameList> findNamesAbove(Row firstRow, Predicate<NameList> condition) {
    return lines.subList(0, firstRow.line().index()).reversed().stream()
        .flatMap(line -> NameList.splitLine(line, firstRow.fields().size()).stream())
        .filter(condition)
        .findFirst();
  }

  private TextTable createTable(Start start) {
    Row row = start.row();
    return start.isHeader()
        ? new TextTable(head, row.separator(), row.fields(), row.line().index() + 1)
        : new TextTable(head, row.separator(), List.of(), row.line().index());
  }

  private FileLayout createLayout(Start start) {
    TextTable table = createTable(start);
    if (start.isHeader() && RowNames.arePresent(table, columns)) {
      table = table.addRowNames();
    }
    List<ColumnRole> roles = columns.resolveRoles(table);
    HeadLine first = start.row().line();
    HeadLine boundary = start.isHeader() ? first : findFirstCommentAbove(first);
    return FileLayout.createEdgeList(
        table.getSeparator(),
        roles,
        table.getHeader(),
        hasDecimalComma(table.getSeparator(), first.index(), roles),
        start.isHeader() ? boundary.endOffset() : boundary.startOffset(),
        boundary.index() + (start.isHeader() ? 1 : 0),
        createNotes(start));
  }

  /** A comment above the first row may itself be a row, such as #12,#13,5; the parser decides. */
  private HeadLine findFirstCommentAbove(HeadLine firstRow) {
    return lines.subList(0, firstRow.index()).reversed().stream()
        .takeWhile(line -> line.text().isBlank() || Lines.isComment(line.text()))
        .reduce(firstRow, (_, above) -> above);
  }

  private boolean hasDecimalComma(Separator separator, int firstLineIndex, List<ColumnRole> roles) {
    String marker = separator == Separator.COMMA ? "\"" : ",";
    return lines.subList(firstLineIndex, lines.size()).stream()
        .filter(line -> line.text().contains(marker) && line.hasContent())
        .map(line -> separator.splitLeniently(line.text()))
        .flatMap(
            fields ->
                Stream.of(ColumnRole.WEIGHT, ColumnRole.REVERSE_WEIGHT)
                    .map(roles::indexOf)
                    .filter(index -> index >= 0 && index < fields.size())
                    .map(fields::get))
        .anyMatch(NumberParser::requiresDecimalComma);
  }

  private List<String> createNotes(Start start) {
    HeadLine first = start.row().line();
    List<String> fields = start.row().fields();
    String line = "line %d, %s,".formatted(first.index() + 1, quoteText(first.text()));
    List<String> notes = new ArrayList<>();
    long titleCount = content.stream().filter(title -> title.index() < first.index()).count();
    if (titleCount > 0) {
      notes.add(
          "skipped %d title line(s) above line %d, starting with %s"
              .formatted(titleCount, first.index() + 1, quoteText(content.getFirst().text())));
    }
    if (start.isHeader()) {
      if (columns.getOption().isOrdered() && !columns.recognizesHeader(fields)) {
        notes.add("skipped " + line + " as the header");
      }
    } else if (start.row().countNumbers() == 0) {
      notes.add(
          "read "
              + line
              + " as an edge; if it is a header"
              + ColumnOption.NAME_HINT.replace(';', ','));
    }
    return notes.stream().map(note -> head.getFileName() + ": " + note).toList();
  }
}
