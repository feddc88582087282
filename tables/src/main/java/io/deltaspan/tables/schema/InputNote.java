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
    /** One of the lines that {@code --skip-lines} skipped fits the columns of the rows. */
    SKIPPED_ROW,
    /** Of the several files of a command, this one has its header within {@code --skip-lines}. */
    KEPT_HEADER,
    /**
     * The last column has the name of an export's mark of doubles, but the file is no such export.
     */
    IGNORED_MARK,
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

  String format(String fileName, TableKind tableKind) {
    String line = "line %d, %s,".formatted(lineIndex + 1, quoteText(text));
    return fileName
        + ": "
        + switch (kind) {
          case SKIPPED_BY_OPTION ->
              "skipped %d line(s) for --skip-lines, starting with %s"
                  .formatted(lineCount, quoteText(text));
          case SKIPPED_ROW -> line + " was skipped, although it could be a row";
          case KEPT_HEADER -> "did not apply --skip-lines, which would skip the header";
          case IGNORED_MARK ->
              "the column float64 is not the mark of an exported snapshot, so it does not change the arithmetic";
          case TITLE ->
              "skipped %d title line(s) above line %d, starting with %s"
                  .formatted(lineCount, lineIndex + lineCount + 1, quoteText(text));
          case UNUSED_HEADER -> "skipped " + line + " as the header";
          case INHERITED_HEADER -> "has no header, so it takes that of the first file";
          case TEXT_ROW ->
              "read %s as %s; if it is a header, %s"
                  .formatted(
                      line,
                      tableKind == TableKind.EDGES ? "an edge" : "a row",
                      ColumnOption.describeNaming(ColumnOption.DEFAULT_NAME, tableKind));
          case IGNORED_RULE -> "ignored that " + text;
        };
  }
}
