package io.deltaspan.tables.edges;

import io.deltaspan.common.DeltaspanException;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The first lines of a text file, or all of them. */
final class FileHead {
  /** The non-empty lines within which a table must start. */
  static final int MAX_PREAMBLE_LINE_COUNT = 100;

  private final String fileName;
  private final byte[] bytes;
  private final boolean wholeFile;
  private final List<HeadLine> lines;
  private final List<HeadLine> content;

  FileHead(String fileName, byte[] bytes, boolean wholeFile) {
    this.fileName = fileName;
    this.bytes = bytes;
    this.wholeFile = wholeFile;
    lines = HeadLine.splitLines(bytes, wholeFile);
    content = lines.stream().filter(HeadLine::hasContent).limit(MAX_PREAMBLE_LINE_COUNT).toList();
  }

  String getFileName() {
    return fileName;
  }

  boolean isWholeFile() {
    return wholeFile;
  }

  List<HeadLine> getLines() {
    return lines;
  }

  /** Returns the first lines that are neither comments nor empty rows. */
  List<HeadLine> getContent() {
    return content;
  }

  /** Returns the records from a line on, without comments. Each has the index of its first line. */
  Stream<HeadLine> streamRecords(int firstLineIndex, Separator separator) {
    return streamRecords(firstLineIndex, separator, Lines::isComment);
  }

  Stream<HeadLine> streamRecords(
      int firstLineIndex, Separator separator, Predicate<String> isComment) {
    int[] endOffset = {0};
    return lines.subList(firstLineIndex, lines.size()).stream()
        .mapMulti(
            (line, output) -> {
              if (line.startOffset() < endOffset[0] || isComment.test(line.text())) {
                return;
              }
              int start = line.startOffset();
              endOffset[0] = Lines.findRecordEnd(bytes, start, separator);
              output.accept(
                  endOffset[0] <= line.endOffset()
                      ? line
                      : new HeadLine(
                          line.index(),
                          start,
                          endOffset[0],
                          Lines.decodeText(bytes, start, endOffset[0])));
            });
  }

  /** Throws if a line above the {@code start} of a list of ids may be a row, and not a title. */
  void refuseIdsAbove(HeadLine start) {
    for (HeadLine line : content) {
      if (line.index() < start.index() && Lines.startsWithId(line.text())) {
        throw createError(
            line,
            "the line may be a title or a row with an id or a missing value; write only the id, below any header, or start the line with '# '");
      }
    }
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
