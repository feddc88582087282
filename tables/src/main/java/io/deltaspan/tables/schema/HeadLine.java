package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.Lines;
import java.util.ArrayList;
import java.util.List;

/** One line of the head of a file, with its byte range. */
public record HeadLine(int index, int startOffset, int endOffset, String text) {

  /**
   * Splits {@code head}; unless it is the {@code wholeFile}, its last line may be cut and is
   * dropped.
   */
  public static List<HeadLine> splitLines(byte[] head, boolean wholeFile) {
    List<HeadLine> lines = new ArrayList<>();
    for (int start = 0; start < head.length; ) {
      int end = Lines.findTerminator(head, start);
      int next = Lines.skipTerminator(head, end);
      if (next < head.length || wholeFile) {
        lines.add(new HeadLine(lines.size(), start, next, Lines.decodeText(head, start, end)));
      }
      start = next;
    }
    return lines;
  }

  /** Returns whether this line is neither a comment nor a row of empty fields. */
  boolean hasContent() {
    return !Lines.isComment(text) && text.chars().anyMatch(Character::isLetterOrDigit);
  }

  HeadLine withText(String otherText) {
    return new HeadLine(index, startOffset, endOffset, otherText);
  }

  boolean startsWithQuote() {
    return text.stripLeading().startsWith("\"");
  }
}
