package io.deltaspan.tables.schema;

import static io.deltaspan.tables.values.InvalidRowException.quoteText;

/**
 * A decision of the {@link SchemaResolver} that the user should know of.
 *
 * @param lineIndex the zero-based index of the first of the {@code lineCount} lines that it
 *     concerns
 * @param text that line's
 */
public record InputNote(Kind kind, int lineIndex, int lineCount, String text) {
  public enum Kind {
    SKIPPED_BY_OPTION,
    TITLE,
    /** A header whose names the roles in {@code --columns} override. */
    UNUSED_HEADER,
    /** The file has no header, and continues the first file. */
    INHERITED_HEADER,
    /** The first row has no number, so it may have been meant as a header. */
    TEXT_ROW,
    /** The rule of a TNTP network that {@code --ignore-first-thru-node} overrides is the text. */
    IGNORED_RULE
  }

  static InputNote create(Kind kind, HeadLine line) {
    return new InputNote(kind, line.index(), 1, line.text());
  }

  public String format(String fileName) {
    String line = "line %d, %s,".formatted(lineIndex + 1, quoteText(text));
    return fileName
        + ": "
        + switch (kind) {
          case SKIPPED_BY_OPTION ->
              "skipped %d line(s) for --skip-lines, starting with %s"
                  .formatted(lineCount, quoteText(text));
          case TITLE ->
              "skipped %d title line(s) above line %d, starting with %s"
                  .formatted(lineCount, lineIndex + lineCount + 1, quoteText(text));
          case UNUSED_HEADER -> "skipped " + line + " as the header";
          case INHERITED_HEADER -> "has no header, so it takes that of the first file";
          case TEXT_ROW ->
              "read "
                  + line
                  + " as an edge; if it is a header"
                  + ColumnOption.NAME_HINT.replace(';', ',');
          case IGNORED_RULE -> "ignored that " + text;
        };
  }
}
