package io.deltaspan.tables.edges;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A table in the head of a text file, or in all of it. */
final class TextTable implements Table {
  /** A record, which quoted line breaks extend beyond its first line, and its fields. */
  record Row(HeadLine line, List<String> fields) {
    /** Returns whether the field at {@code index}, which is not empty, was written in quotes. */
    boolean isQuoted(int index) {
      int start = 0;
      int end = 0;
      for (String field : fields.subList(0, index + 1)) {
        String written = field.replace("\"", "\"\"");
        start = Math.max(end, line.text().indexOf(written, end));
        end = start + written.length();
      }
      return line.text().startsWith("\"", start - 1);
    }

    boolean hasUnquotedValue() {
      return IntStream.range(0, fields.size())
          .anyMatch(index -> !fields.get(index).isEmpty() && !isQuoted(index));
    }
  }

  private final FileHead head;
  private final Separator separator;
  private final List<String> header;
  private final int firstLineIndex;
  private final List<Row> sample;

  /**
   * @param header the column names, or an empty list
   * @param firstLineIndex the line after the header, or the first row
   */
  TextTable(FileHead head, Separator separator, List<String> header, int firstLineIndex) {
    this.head = head;
    this.separator = separator;
    this.header = header;
    this.firstLineIndex = firstLineIndex;
    sample =
        head.streamRecords(firstLineIndex, separator)
            .map(line -> new Row(line, separator.splitLeniently(line.text())))
            .filter(this::isData)
            .limit(SAMPLE_ROW_COUNT)
            .toList();
  }

  /** Returns this table with an unnamed first column. */
  TextTable addRowNames() {
    List<String> names = Stream.concat(Stream.of(""), header.stream()).toList();
    return new TextTable(head, separator, names, firstLineIndex);
  }

  Separator getSeparator() {
    return separator;
  }

  List<Row> getSample() {
    return sample;
  }

  @Override
  public List<String> getHeader() {
    return header;
  }

  @Override
  public List<String> listPossibleNames() {
    return header.isEmpty() && firstLineIndex > 0
        ? List.of(head.getLines().get(firstLineIndex - 1).text())
        : header;
  }

  @Override
  public int getColumnCount() {
    return header.isEmpty() && !sample.isEmpty()
        ? Math.max(sample.getFirst().fields().size(), Math.min(3, getUsedColumnCount()))
        : header.size();
  }

  /**
   * Counts the fields of the first row, or three, but not those at the end that are always empty.
   */
  @Override
  public int getUsedColumnCount() {
    int count = sample.isEmpty() ? 0 : Math.max(sample.getFirst().fields().size(), 3);
    while (count > 0 && sampleColumn(count - 1).isEmpty()) {
      count--;
    }
    return count;
  }

  @Override
  public List<String> sampleColumn(int index) {
    return sample.stream()
        .flatMap(row -> row.fields().stream().skip(index).limit(1))
        .filter(value -> !value.isEmpty())
        .toList();
  }

  @Override
  public List<String> sampleRows(int index) {
    return separator == Separator.TNTP
        ? List.of()
        : sample.stream()
            .map(row -> index < row.fields().size() ? row.fields().get(index) : "")
            .toList();
  }

  /** An id keeps the white space inside its quotes. */
  @Override
  public List<String> readIds(int index) {
    refuseTotalRow(index);
    int columnCount = Math.max(1, header.size());
    List<String> ids = new ArrayList<>();
    head.streamRecords(
            firstLineIndex, separator, text -> Lines.isComment(text) && !mayBeRow(text, index))
        .forEach(
            line -> {
              if (Lines.isComment(line.text())) {
                throw head.createError(
                    line,
                    "the line may be a comment or a row; quote its first field, or put a space after the comment mark");
              }
              Row row =
                  head.locateErrors(
                      line, () -> new Row(line, separator.splitVerbatim(line.text())));
              List<String> fields = row.fields();
              if (!isData(row)) {
                return;
              }
              if (fields.stream().skip(columnCount).anyMatch(field -> !field.isEmpty())) {
                throw head.createError(
                    line,
                    "expected %d field(s), but found %d; write one id per line, or add a header that names the id column 'vertex'"
                        .formatted(columnCount, fields.size()));
              }
              if (index >= fields.size() || fields.get(index).isEmpty()) {
                throw head.createError(line, "the vertex id is empty");
              }
              if (NullMarkers.isLikelyMissing(fields.get(index)) && !row.isQuoted(index)) {
                throw head.createError(
                    line,
                    "the vertex id %s may mark a missing value or a row of units; remove the row, or quote the id"
                        .formatted(InvalidRowException.quoteText(fields.get(index))));
              }
              ids.add(fields.get(index));
            });
    return ids;
  }

  /**
   * Throws if the head is the whole file, and its last row sums or counts the ids at {@code index}.
   */
  private void refuseTotalRow(int index) {
    Optional<HeadLine> total =
        head.getLines().reversed().stream()
            .filter(HeadLine::hasContent)
            .findFirst()
            .filter(line -> TotalRow.findLabel(separator, line.text()).isPresent());
    if (head.isWholeFile() && total.isPresent() && endsWithSum(index)) {
      throw head.createError(total.get(), TotalRow.MESSAGE);
    }
  }

  private boolean endsWithSum(int index) {
    List<Long> ids =
        head.streamRecords(firstLineIndex, separator)
            .flatMap(line -> separator.splitLeniently(line.text()).stream().skip(index).limit(1))
            .filter(id -> id.matches("-?[0-9]{1,18}(\\.0)?"))
            .map(id -> Long.valueOf(id.replace(".0", "")))
            .toList();
    return ids.size() > 2
        && (ids.stream().mapToLong(Long::longValue).sum() == 2 * ids.getLast()
            || (ids.getLast() == ids.size() - 1 && ids.getFirst() != 0));
  }

  /** Returns whether {@code comment} is a row if a first field such as #12 is only a label. */
  private boolean mayBeRow(String comment, int idIndex) {
    return idIndex > 0
        && !Lines.stripCommentPrefix(comment).startsWith(" ")
        && separator.splitLeniently(comment).stream()
            .skip(idIndex)
            .limit(1)
            .anyMatch(NumberParser::isNumeric);
  }

  /** In a single column, a repeated header may be an id. */
  private boolean isData(Row row) {
    return !row.fields().stream().allMatch(String::isEmpty)
        && !(header.size() > 1
            && row.fields().stream().map(Separator::trimField).toList().equals(header));
  }
}
