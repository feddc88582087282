package io.deltaspan.tables.edges;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/**
 * Parses one chunk of a file's rows, assuming that it starts at a record boundary.
 *
 * <p>The assumption holds if the chunk before it leaves no {@linkplain ParsedChunk#getRemainder
 * remainder}. Otherwise, as when a cut falls inside a quoted field, the caller must discard the
 * result and parse the chunk again with that remainder in front.
 */
public final class ChunkParser {
  public static final int MAX_RECORD_SIZE_BYTES = 1 << 20;
  private static final int MIN_ROW_SIZE_BYTES = "0 0 0\n".length();

  private static final String BACKSLASH_HINT =
      "; the row has a backslash escape, \\\", but a quote in a quoted field must be doubled: in Spark, write with .option(\"escape\", \"\\\"\"), or write Parquet";

  private final byte[] bytes;
  private final FileLayout layout;
  private final boolean endsFile;
  private final ParsedChunk output;
  private final RecordParser recordParser;

  /** Prepares to parse {@code bytes}, which lie after the layout's data offset. */
  public ChunkParser(byte[] bytes, boolean endsFile, FileLayout layout, ValueOptions options) {
    this.bytes = bytes;
    this.layout = layout;
    this.endsFile = endsFile;
    int capacity =
        Math.min(FastRowScanner.countLineFeeds(bytes), bytes.length / MIN_ROW_SIZE_BYTES);
    output = new ParsedChunk(layout, options, capacity);
    recordParser = new RecordParser(layout, output);
  }

  /** Parses up to the end of the chunk or its first bad line. */
  public ParsedChunk parseChunk() {
    FastRowScanner scanner = new FastRowScanner(bytes, layout, output);
    int offset = scanner.scanRows(0);
    try {
      while (offset < bytes.length) {
        offset = scanner.scanRows(parseRecord(offset));
      }
      inspectLastRows();
      if (endsFile && output.getRowCount() > 0 && !Lines.isTerminator(bytes[bytes.length - 1])) {
        output.markMissingNewline(lacksFilledColumn());
      }
    } catch (InvalidRowException e) {
      boolean hasEscape =
          Lines.decodeText(bytes, offset, Lines.findTerminator(bytes, offset)).contains("\\\"");
      output.setError(e.getMessage() + (hasEscape ? BACKSLASH_HINT : ""));
      guessRemainder();
    }
    return output.finishRows();
  }

  /**
   * Marks the labels of the last rows, which include all rows of a table too short for its sums.
   */
  private void inspectLastRows() {
    int row = output.getRowCount();
    for (int start : findLastRowStarts(TotalRow.MIN_UNLABELLED_ROW_COUNT)) {
      row--;
      String line = Lines.decodeText(bytes, start, Lines.findTerminator(bytes, start));
      OptionalInt fieldIndex = TotalRow.findLabel(layout.separator(), line);
      if (fieldIndex.isPresent()) {
        output.markTotalLabel(row, fieldIndex.getAsInt());
      }
    }
  }

  /**
   * Returns whether the bytes end in a row without a column that a sample of rows before it fills.
   */
  private boolean lacksFilledColumn() {
    int[] starts = findLastRowStarts(1 + Table.SAMPLE_ROW_COUNT);
    if (starts.length <= Table.SAMPLE_ROW_COUNT
        || Lines.findRecordEnd(bytes, starts[0], layout.separator()) < bytes.length) {
      return false;
    }
    List<List<String>> rows =
        Arrays.stream(starts)
            .mapToObj(
                start ->
                    Lines.decodeText(
                        bytes, start, Lines.findRecordEnd(bytes, start, layout.separator())))
            .map(layout.separator()::splitLeniently)
            .toList();
    return IntStream.range(rows.getFirst().size(), layout.roles().size())
        .anyMatch(
            index ->
                rows.stream()
                    .skip(1)
                    .allMatch(row -> row.size() > index && !row.get(index).isEmpty()));
  }

  /** Returns the offsets of up to {@code rowCount} rows, from the last one backwards. */
  private int[] findLastRowStarts(int rowCount) {
    int[] starts = new int[Math.min(rowCount, output.getRowCount())];
    int lineIndex = output.getLineCount();
    int start = bytes.length - output.getRemainder().length;
    for (int index = 0; index < starts.length; index++) {
      for (; lineIndex > output.getLineIndex(output.getRowCount() - 1 - index); lineIndex--) {
        start = Lines.findLineStart(bytes, start);
      }
      starts[index] = start;
    }
    return starts;
  }

  /**
   * Takes the bytes after the last line as the remainder. If the error came from a wrong start, the
   * next chunk can then be repaired in the same round as this one instead of after it.
   */
  private void guessRemainder() {
    int start = bytes.length;
    while (start > 0 && !Lines.isTerminator(bytes[start - 1])) {
      start--;
    }
    if (!endsFile && bytes.length - start <= MAX_RECORD_SIZE_BYTES) {
      output.setRemainder(Arrays.copyOfRange(bytes, start, bytes.length));
    }
  }

  /** Parses the record at {@code start} as text and returns the offset of the next one. */
  private int parseRecord(int start) {
    int lineEnd = Lines.findTerminator(bytes, start);
    boolean comment =
        lineEnd - start <= MAX_RECORD_SIZE_BYTES
            && recordParser.isComment(Lines.decodeText(bytes, start, lineEnd));
    int end = comment ? lineEnd : Lines.findRecordEnd(bytes, start, layout.separator());
    if (end - start > MAX_RECORD_SIZE_BYTES) {
      throw new InvalidRowException(
          "the row is longer than "
              + MAX_RECORD_SIZE_BYTES
              + " bytes, or a quoted field in it is not closed");
    }
    boolean terminated = end < bytes.length - 1 || (end < bytes.length && bytes[end] == '\n');
    if (!terminated && !endsFile) {
      output.setRemainder(Arrays.copyOfRange(bytes, start, bytes.length));
      return bytes.length;
    }
    String record = Lines.decodeText(bytes, start, end);
    if (comment && recordParser.isCommentedRow(record)) {
      output.markCommentedRow();
    }
    if (comment || !recordParser.parseRecord(record)) {
      output.skipLine();
    }
    for (;
        lineEnd < end;
        lineEnd = Lines.findTerminator(bytes, Lines.skipTerminator(bytes, lineEnd))) {
      output.skipLine();
    }
    return Lines.skipTerminator(bytes, end);
  }
}
