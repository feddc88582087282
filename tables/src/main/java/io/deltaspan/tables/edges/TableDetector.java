package io.deltaspan.tables.edges;

import io.deltaspan.tables.edges.FileLayout.Dialect;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the separator, the header and the first row of an edge list.
 *
 * <p>A line of recognized column names is the header, and whatever precedes it is a title. Without
 * such a line, the first row of numbers, or else of text ids, gives the separator, and each line
 * above it is classified: one that resembles a row is data, so that a damaged first row is reported
 * and never skipped; one with a name for every column is a header; any other is a title. Titles are
 * reported in a note.
 */
final class TableDetector {
  static final int MAX_PREAMBLE_LINE_COUNT = 100;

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

  private final String fileName;
  private final List<HeadLine> lines;
  private final List<HeadLine> content;
  private final ColumnResolver columns;

  TableDetector(String fileName, List<HeadLine> lines, ColumnResolver columns) {
    this.fileName = fileName;
    this.lines = lines;
    this.columns = columns;
    content = lines.stream().filter(HeadLine::hasContent).limit(MAX_PREAMBLE_LINE_COUNT).toList();
  }

  FileLayout detectLayout() {
    if (content.isEmpty()) {
      return new FileLayout(
          Dialect.EDGE_LIST,
          Separator.COMMA,
          ColumnResolver.DEFAULT_ROLES,
          List.of(),
          false,
          0,
          0,
          FileLayout.UNDECLARED,
          FileLayout.UNDECLARED,
          List.of());
    }
    for (int i = 0; i < content.size(); i++) {
      Optional<Row> header = recognizeHeader(i);
      if (header.isPresent()) {
        return createLayout(header.get(), true);
      }
      Row row = Row.splitBest(content.get(i));
      if (row.isData()) {
        return detectFromRow(row);
      }
    }
    return detectFromRow(
        IntStream.range(0, content.size())
            .filter(this::isTextRow)
            .mapToObj(i -> Row.splitBest(content.get(i)))
            .findFirst()
            .orElseGet(() -> Row.splitBest(content.getLast())));
  }

  /** Returns whether a line has two ids and a number, and the next line the same field count. */
  private boolean isTextRow(int contentIndex) {
    Row row = Row.splitBest(content.get(contentIndex));
    HeadLine next = content.get(Math.min(contentIndex + 1, content.size() - 1));
    return row.countValues() >= 3
        && row.countNumbers() > 0
        && Row.split(next, row.separator()).fields().size() == row.fields().size();
  }

  private Optional<Row> recognizeHeader(int contentIndex) {
    return Separator.DETECTABLE.stream()
        .map(separator -> Row.split(content.get(contentIndex), separator))
        .filter(row -> columns.recognizesHeader(row.fields()))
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

  private FileLayout detectFromRow(Row sample) {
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
        .or(() -> findCommentedHeader(tableStart))
        .map(row -> createLayout(row, true))
        .orElseGet(() -> createLayout(tableStart, false));
  }

  private static boolean resemblesData(Row row, Row sample) {
    Row best = Row.splitBest(row.line());
    boolean sameShape =
        row.separator() == Separator.WHITESPACE
            ? row.fields().size() == sample.fields().size()
            : row.countValues() >= 2;
    return (sameShape && row.countNumbers() > 0) || 2 * best.countNumbers() > best.countValues();
  }

  /** Finds column names in a comment above {@code firstRow}, as NumPy and SNAP write them. */
  private Optional<Row> findCommentedHeader(Row firstRow) {
    for (HeadLine line : lines.subList(0, firstRow.line().index()).reversed()) {
      for (Separator separator : Separator.DETECTABLE) {
        for (String text : List.of(Lines.stripCommentPrefix(line.text()), line.text())) {
          List<String> fields = separator.splitLeniently(text);
          if (fields.size() == firstRow.fields().size() && columns.recognizesHeader(fields)) {
            return Optional.of(new Row(line, firstRow.separator(), fields));
          }
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Creates the layout of the table that starts with {@code first}, its header or its first row.
   */
  private FileLayout createLayout(Row first, boolean isHeader) {
    List<String> header = isHeader ? first.fields() : List.of();
    int fieldCount = first.fields().size();
    while (!columns.isOptionGiven()
        && !isHeader
        && fieldCount > 0
        && first.fields().get(fieldCount - 1).isEmpty()) {
      fieldCount--;
    }
    List<ColumnRole> roles;
    try {
      roles = columns.resolveRoles(header, fieldCount);
    } catch (InvalidRowException e) {
      throw first.line().createError(fileName, e.getMessage());
    }
    HeadLine start = isHeader ? first.line() : findFirstCommentAbove(first.line());
    return new FileLayout(
        Dialect.EDGE_LIST,
        first.separator(),
        roles,
        header,
        hasDecimalComma(first, roles.indexOf(ColumnRole.WEIGHT)),
        isHeader ? start.endOffset() : start.startOffset(),
        start.index() + (isHeader ? 1 : 0),
        FileLayout.UNDECLARED,
        FileLayout.UNDECLARED,
        createNotes(first, header, roles));
  }

  /** A comment above the first row may itself be a row, such as #12,#13,5; the parser decides. */
  private HeadLine findFirstCommentAbove(HeadLine firstRow) {
    return lines.subList(0, firstRow.index()).reversed().stream()
        .takeWhile(line -> line.text().isBlank() || Lines.isComment(line.text()))
        .reduce(firstRow, (_, above) -> above);
  }

  private boolean hasDecimalComma(Row first, int weightIndex) {
    String marker = first.separator() == Separator.COMMA ? "\"" : ",";
    return findWeights(first, weightIndex, marker).anyMatch(NumberParser::requiresDecimalComma);
  }

  /** Returns whether the head has points in its weights, each of which could separate thousands. */
  private boolean mayHaveThousandsPoints(Row first, int weightIndex) {
    List<String> weights =
        findWeights(first, weightIndex, ".")
            .filter(weight -> weight.contains(".") && NumberParser.isNumeric(weight))
            .toList();
    return !weights.isEmpty() && weights.stream().allMatch(NumberParser::isAmbiguous);
  }

  /** Returns the weight fields of the lines from {@code first} on that contain {@code marker}. */
  private Stream<String> findWeights(Row first, int weightIndex, String marker) {
    return lines.subList(first.line().index(), lines.size()).stream()
        .filter(line -> line.text().contains(marker) && line.hasContent())
        .flatMap(
            line ->
                first.separator().splitLeniently(line.text()).stream().skip(weightIndex).limit(1));
  }

  private List<String> createNotes(Row first, List<String> header, List<ColumnRole> roles) {
    List<String> notes = new ArrayList<>();
    long titleCount = content.stream().filter(line -> line.index() < first.line().index()).count();
    if (titleCount > 0) {
      notes.add(
          fileName
              + ": skipped "
              + titleCount
              + " title line(s) above line "
              + (first.line().index() + 1)
              + ", starting with "
              + InvalidRowException.quoteText(content.getFirst().text()));
    }
    if (!header.isEmpty() && columns.isPositional(header)) {
      notes.add(
          "%s: skipped line %d, %s, as the header"
              .formatted(
                  fileName,
                  first.line().index() + 1,
                  InvalidRowException.quoteText(first.line().text())));
    }
    if (first.separator() == Separator.SEMICOLON
        && mayHaveThousandsPoints(first, roles.indexOf(ColumnRole.WEIGHT))) {
      notes.add(
          fileName
              + ": read the point in weights such as 1.234 as a decimal point; if it separates thousands, remove it and load again");
    }
    columns.describeIgnored(fileName, header, roles).ifPresent(notes::add);
    return notes;
  }
}
