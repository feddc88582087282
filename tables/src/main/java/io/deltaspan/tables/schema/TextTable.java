package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import io.deltaspan.tables.values.SummaryLabels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A table in the head of a text file, or in all of it. */
final class TextTable implements Table {
  private final FileHead head;
  private final Separator separator;
  private final List<String> header;
  private final int firstLineIndex;
  private final List<HeadRecord> firstRows;

  /**
   * @param header the column names, or an empty list
   * @param firstLineIndex the line after the titles and the header
   */
  TextTable(FileHead head, Separator separator, List<String> header, int firstLineIndex) {
    this.head = head;
    this.separator = separator;
    this.header = header;
    this.firstLineIndex = firstLineIndex;
    firstRows =
        head.streamRecords(firstLineIndex, separator)
            .filter(record -> !isRepeatedHeader(record.fields()))
            .limit(FileHead.MAX_PREAMBLE_LINE_COUNT)
            .toList();
  }

  /** Returns this table with an unnamed first column. */
  TextTable addRowNames() {
    List<String> names = Stream.concat(Stream.of(""), header.stream()).toList();
    return new TextTable(head, separator, names, firstLineIndex);
  }

  FileLayout createLayout(
      FileLayout.Dialect dialect,
      TableRoles columns,
      long declaredVertexCount,
      long declaredEdgeCount) {
    return new FileLayout(
        dialect,
        separator,
        columns.roles(),
        columns.declinedRoles(),
        header,
        false,
        head.getOffset(firstLineIndex),
        firstLineIndex,
        declaredVertexCount,
        declaredEdgeCount,
        head.getNotes());
  }

  Separator getSeparator() {
    return separator;
  }

  int getFirstLineIndex() {
    return firstLineIndex;
  }

  List<HeadRecord> getFirstRows() {
    return firstRows;
  }

  /** Returns the non-empty values of a column in {@link #getFirstRows}. */
  List<String> listFirstValues(int index) {
    return firstRows.stream()
        .map(row -> row.getField(index))
        .filter(value -> !value.isEmpty())
        .toList();
  }

  @Override
  public List<String> getHeader() {
    return header;
  }

  @Override
  public int getColumnCount() {
    return header.isEmpty() && !firstRows.isEmpty()
        ? firstRows.getFirst().fields().size()
        : header.size();
  }

  @Override
  public Optional<String> readFirstValue(int index) {
    return firstRows.stream().findFirst().map(row -> row.getField(index));
  }

  @Override
  public List<String> readIds(int index) {
    return readIds(index, true, () -> false);
  }

  @Override
  public Optional<List<String>> readTexts(int index) {
    return Optional.of(streamRows().map(row -> row.getField(index)).toList());
  }

  /**
   * Streams the rows below a header. A line that starts like a comment is one if it lacks fields.
   */
  Stream<HeadRecord> streamRows() {
    return head.streamRecordLines(
            firstLineIndex,
            separator,
            text -> Lines.isComment(text) && separator.splitLeniently(text).size() != header.size())
        .map(
            line ->
                head.locateErrors(
                    line,
                    () -> new HeadRecord(line, separator, separator.splitVerbatim(line.text()))))
        .filter(row -> row.countValues() > 0 && !isRepeatedHeader(row.fields()));
  }

  /** Reads the ids of a list, which keep the white space inside their quotes. */
  List<String> readIds(int index, boolean keepsTotals, BooleanSupplier hasTextIds) {
    List<String> ids = new ArrayList<>();
    head.streamRecordLines(
            firstLineIndex,
            separator,
            text -> Lines.isComment(text) && !mayBeRow(text, index, hasTextIds))
        .forEach(
            line ->
                head.locateErrors(line, () -> parseId(line, index, keepsTotals))
                    .ifPresent(ids::add));
    return ids;
  }

  private Optional<String> parseId(HeadLine line, int index, boolean keepsTotals) {
    if (Lines.isComment(line.text())) {
      throw new InvalidRowException(
          "the line may be a comment or a row; remove the line, or quote its first field");
    }
    HeadRecord row = new HeadRecord(line, separator, separator.splitVerbatim(line.text()));
    if (row.countValues() == 0 || isRepeatedHeader(row.fields())) {
      return Optional.empty();
    }
    String id = row.getField(index);
    if (!keepsTotals) {
      SummaryLabels.refuseLabel(row.getField(0));
      SummaryLabels.refuseLabel(id);
    }
    int columnCount = Math.max(index + 1, header.size());
    if (row.countColumns() > columnCount) {
      throw new InvalidRowException(
          "expected %d field(s), but found %d; write one id per line, or add a header that names the id column 'vertex'"
              .formatted(columnCount, row.fields().size()));
    }
    if (id.isEmpty()) {
      throw new InvalidRowException("the vertex id is empty");
    }
    if (NullMarkers.isLikelyMissing(id) && !row.isQuoted(index)) {
      throw new InvalidRowException(
          "the vertex id %s may mark a missing value or a row of units; remove the row, or quote the id"
              .formatted(InvalidRowException.quoteText(id)));
    }
    return Optional.of(id);
  }

  /** Returns whether {@code comment} is a row if a first field such as #12 is only a label. */
  private boolean mayBeRow(String comment, int idIndex, BooleanSupplier hasTextIds) {
    List<String> fields = separator.splitLeniently(comment);
    String id = idIndex > 0 && idIndex < fields.size() ? fields.get(idIndex) : "";
    // Between spaces, the mark would be a field of its own, and any short sentence would fit.
    boolean fitsColumns =
        separator != Separator.WHITESPACE
            && fields.stream().skip(header.size()).allMatch(String::isEmpty);
    return NumberParser.isNumeric(id)
        ? fitsColumns || !Lines.stripCommentPrefix(comment).startsWith(" ")
        : fitsColumns
            && !id.isEmpty()
            && !id.equalsIgnoreCase(header.get(idIndex))
            && hasTextIds.getAsBoolean();
  }

  /** In a single column, a repeated header may be an id. */
  boolean isRepeatedHeader(List<String> fields) {
    return header.size() > 1 && ColumnNames.repeatsHeader(fields, header);
  }
}
