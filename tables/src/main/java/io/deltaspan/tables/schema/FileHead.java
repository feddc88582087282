package io.deltaspan.tables.schema;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.Separator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The first lines of a text file, or all of them. Those that the user skips appear as blank. */
final class FileHead {
  /** The non-empty records within which a table must start. */
  static final int MAX_PREAMBLE_LINE_COUNT = 100;

  private final String fileName;
  private final byte[] bytes;
  private final boolean wholeFile;
  private final List<HeadLine> lines;
  private final List<HeadLine> content;
  private final List<HeadLine> skippedLines;
  private final List<InputNote> notes = new ArrayList<>();

  FileHead(String fileName, byte[] bytes, boolean wholeFile, int skipLineCount) {
    this.fileName = fileName;
    this.bytes = bytes;
    this.wholeFile = wholeFile;
    lines = HeadLine.splitLines(bytes, wholeFile);
    int skippedLineCount = Math.min(skipLineCount, lines.size());
    skippedLines = List.copyOf(lines.subList(0, skippedLineCount));
    if (skippedLineCount > 0) {
      notes.add(
          new InputNote(
              InputNote.Kind.SKIPPED_BY_OPTION,
              0,
              skippedLineCount,
              skippedLines.stream()
                  .map(HeadLine::text)
                  .dropWhile(String::isBlank)
                  .findFirst()
                  .orElse("")));
    }
    lines.subList(0, skippedLineCount).replaceAll(line -> line.withText(""));
    content = lines.stream().filter(HeadLine::hasContent).limit(MAX_PREAMBLE_LINE_COUNT).toList();
  }

  boolean isWholeFile() {
    return wholeFile;
  }

  int getSkippedLineCount() {
    return skippedLines.size();
  }

  /** Returns the lines that the user skips, with their text. */
  List<HeadLine> getSkippedLines() {
    return skippedLines;
  }

  List<HeadLine> getLines() {
    return lines;
  }

  /** Returns the first lines that are neither comments nor empty rows. */
  List<HeadLine> getContent() {
    return content;
  }

  /** Returns the notes on this file, to which the caller may add. */
  List<InputNote> getNotes() {
    return notes;
  }

  /** Returns the byte offset of a line, or of the end of the last for the index after it. */
  int getOffset(int lineIndex) {
    return lineIndex == 0 ? 0 : lines.get(lineIndex - 1).endOffset();
  }

  /** Returns the index of the line after {@code record}. */
  int findNextLineIndex(HeadLine record) {
    int index = record.index();
    while (index < lines.size() && lines.get(index).startOffset() < record.endOffset()) {
      index++;
    }
    return index;
  }

  /** Returns the records from a line on that are neither comments nor empty. */
  Stream<HeadRecord> streamRecords(int firstLineIndex, Separator separator) {
    return streamRecords(firstLineIndex, separator, Lines::isComment);
  }

  /** Also returns records whose first field is #, as spreadsheets name a column of row numbers. */
  Stream<HeadRecord> streamPossibleHeaders(int firstLineIndex, Separator separator) {
    String prefix = "#" + separator.getCharacter();
    return streamRecords(
        firstLineIndex,
        separator,
        text ->
            Lines.isComment(text)
                && (separator == Separator.WHITESPACE || !text.startsWith(prefix)));
  }

  private Stream<HeadRecord> streamRecords(
      int firstLineIndex, Separator separator, Predicate<String> isComment) {
    return streamRecordLines(firstLineIndex, separator, isComment)
        .map(line -> HeadRecord.split(line, separator))
        .filter(record -> record.countValues() > 0);
  }

  /** Joins the lines of each record. A line with a quote that is not closed stays one record. */
  Stream<HeadLine> streamRecordLines(
      int firstLineIndex, Separator separator, Predicate<String> isComment) {
    int[] endOffset = {0};
    return lines.subList(firstLineIndex, lines.size()).stream()
        .mapMulti(
            (line, output) -> {
              if (line.startOffset() >= endOffset[0] && !isComment.test(line.text())) {
                HeadLine record = line.text().contains("\"") ? extendLine(line, separator) : line;
                endOffset[0] = record.endOffset();
                output.accept(record);
              }
            });
  }

  private HeadLine extendLine(HeadLine line, Separator separator) {
    int start = line.startOffset();
    int end = Lines.findRecordEnd(bytes, start, separator);
    if (end <= line.endOffset()) {
      return line;
    }
    String text = Lines.decodeText(bytes, start, end);
    try {
      var _ = separator.splitRecord(text);
    } catch (InvalidRowException _) {
      return line;
    }
    return new HeadLine(line.index(), start, Lines.skipTerminator(bytes, end), text);
  }

  /** Returns the result of {@code step}, whose errors concern {@code line}. */
  <T> T locateErrors(HeadLine line, Supplier<T> step) {
    try {
      return step.get();
    } catch (InvalidRowException e) {
      throw createError(line, e.getMessage());
    }
  }

  DeltaspanException createError(HeadLine line, String cause) {
    return InvalidRowException.createError(fileName, line.index() + 1L, cause);
  }
}
