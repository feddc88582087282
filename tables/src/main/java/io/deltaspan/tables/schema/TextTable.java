package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.Separator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A table in the head of a text file. */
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
    firstRows = streamRows().limit(FileHead.MAX_PREAMBLE_LINE_COUNT).toList();
  }

  private Stream<HeadRecord> streamRows() {
    return head.streamRecords(firstLineIndex, separator)
        .filter(record -> !isRepeatedHeader(record.fields()));
  }

  /** Returns this table with an unnamed first column. */
  TextTable addRowNames() {
    List<String> names = Stream.concat(Stream.of(""), header.stream()).toList();
    return new TextTable(head, separator, names, firstLineIndex);
  }

  FileLayout createLayout(
      TableKind kind,
      FileLayout.Dialect dialect,
      TableRoles columns,
      long declaredVertexCount,
      long declaredEdgeCount) {
    return new FileLayout(
        kind,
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

  @Override
  public List<String> listFirstValues(int index) {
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
  public Optional<List<String>> readTexts(int index) {
    return Optional.of(streamRows().map(row -> row.getField(index)).toList());
  }

  /** In a single column, a repeated header may be an id. */
  private boolean isRepeatedHeader(List<String> fields) {
    return header.size() > 1 && ColumnNames.repeatsHeader(fields, header);
  }
}
