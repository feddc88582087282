package io.deltaspan.tables.text;

import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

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

  /** Whether the file ends, without a newline, in a row with fewer fields than columns. */
  private boolean lacksFields;

  private @Nullable Consumer<List<String>> fieldListener;

  /** Prepares to parse {@code bytes}, which lie after the layout's data offset. */
  public ChunkParser(byte[] bytes, boolean endsFile, FileLayout layout, ValueOptions options) {
    this.bytes = bytes;
    this.layout = layout;
    this.endsFile = endsFile;
    int capacity =
        Math.min(FastRowScanner.countLineFeeds(bytes), bytes.length / MIN_ROW_SIZE_BYTES);
    output = new ParsedChunk(layout, options, capacity);
    recordParser = new RecordParser(layout, options, output);
  }

  /** Parses up to the end of the chunk or its first bad line. */
  public ParsedChunk parseChunk() {
    return parseRecords(new FastRowScanner(bytes, layout, output)::scanRows);
  }

  /** Also passes all fields of each row to {@code listener}, and so requires them to be UTF-8. */
  public ParsedChunk parseChunk(Consumer<List<String>> listener) {
    fieldListener = listener;
    // The chunk may end inside a character.
    if (!Lines.isUtf8(bytes, 0, findLastLineStart())) {
      // Only the record parser finds the line.
      return parseRecords(offset -> offset);
    }
    FastRowScanner scanner = new FastRowScanner(bytes, layout, output);
    return parseRecords(
        start -> {
          int end = scanner.scanRows(start);
          // Each plain row is one line.
          for (int offset = start; offset < end; ) {
            int lineEnd = Lines.findTerminator(bytes, offset);
            listener.accept(
                layout.separator().splitVerbatim(Lines.decodeText(bytes, offset, lineEnd)));
            offset = Lines.skipTerminator(bytes, lineEnd);
          }
          return end;
        });
  }

  /** {@code scanner} adds the plain rows from an offset on, and returns that of the next record. */
  private ParsedChunk parseRecords(IntUnaryOperator scanner) {
    int offset = scanner.applyAsInt(0);
    try {
      while (offset < bytes.length) {
        offset = scanner.applyAsInt(parseRecord(offset));
      }

      if (endsFile && output.getRowCount() > 0 && !Lines.isTerminator(bytes[bytes.length - 1])) {
        output.markMissingNewline(lacksFields);
      }
    } catch (InvalidRowException e) {
      String line = Lines.decodeText(bytes, offset, Lines.findTerminator(bytes, offset));
      output.setError(e.getMessage() + explainQuoting(line));
      guessRemainder();
    }
    return output.finishRows();
  }

  /** Names a way to quote fields that {@code line} has, and that is not supported. */
  private String explainQuoting(String line) {
    return line.contains("\\\"")
        ? BACKSLASH_HINT
        : layout.separator().explainSingleQuotes(line).map(cause -> "; " + cause).orElse("");
  }

  /**
   * Takes the bytes after the last line as the remainder. If the error came from a wrong start, the
   * next chunk can then be repaired in the same round as this one instead of after it.
   */
  private void guessRemainder() {
    int start = findLastLineStart();
    if (!endsFile && bytes.length - start <= MAX_RECORD_SIZE_BYTES) {
      output.setRemainder(Arrays.copyOfRange(bytes, start, bytes.length));
    }
  }

  private int findLastLineStart() {
    int start = bytes.length;
    while (start > 0 && !Lines.isTerminator(bytes[start - 1])) {
      start--;
    }
    return start;
  }

  /** Parses the record at {@code start} as text and returns the offset of the next one. */
  private int parseRecord(int start) {
    int lineEnd = Lines.findTerminator(bytes, start);
    boolean isMarked =
        lineEnd - start <= MAX_RECORD_SIZE_BYTES
            && recordParser.startsWithCommentMark(Lines.decodeText(bytes, start, lineEnd));
    int end =
        isMarked && !recordParser.allowsMarkedRows()
            ? lineEnd
            : Lines.findRecordEnd(bytes, start, layout.separator());
    // A quote in a comment need not be closed.
    end = isMarked && end - start > MAX_RECORD_SIZE_BYTES ? lineEnd : end;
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
    if (isMarked && !recordParser.acceptMarkedRow(record)) {
      if (recordParser.isCommentedRow(record)) {
        output.markCommentedRow();
      }
      output.skipRecord();
      return Lines.skipTerminator(bytes, lineEnd);
    }
    if (fieldListener != null) {
      Lines.requireUtf8(bytes, start, end, "the row");
    }
    if (!recordParser.parseRecord(record)) {
      output.skipRecord();
    } else {
      if (end == bytes.length && !layout.isGraphFormat()) {
        lacksFields = layout.separator().splitRecord(record).size() < layout.roles().size();
      }
      if (fieldListener != null) {
        fieldListener.accept(layout.separator().splitVerbatim(record));
      }
    }
    for (;
        lineEnd < end;
        lineEnd = Lines.findTerminator(bytes, Lines.skipTerminator(bytes, lineEnd))) {
      output.skipLine();
    }
    return Lines.skipTerminator(bytes, end);
  }
}
