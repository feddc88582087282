package io.deltaspan.tables.validation;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.InputNote;
import io.deltaspan.tables.schema.SchemaResolver;
import io.deltaspan.tables.values.InvalidRowException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The option {@code --skip-lines} of one command, which applies to all of its text files. A title
 * above one of them must not cost another its first rows.
 */
public final class SkipLinesOption {
  /** Two skipped rows are equal, and so a header, if the parts of one table have the same line. */
  private record SkippedRow(int tableIndex, InputNote line) {}

  private final int lineCount;
  private final boolean isShared;
  private @Nullable SkippedRow firstSkippedRow;
  private String firstLocation = "";

  /** A file with titles, or with other skipped lines than those of {@link #firstSkippedRow}. */
  private @Nullable String otherFileName;

  private int tableCount;

  /** {@code isShared} says whether the command names several files. */
  public SkipLinesOption(int lineCount, boolean isShared) {
    if (lineCount < 0) {
      throw createError("--skip-lines must not be negative, but is " + lineCount);
    }
    this.lineCount = lineCount;
    this.isShared = isShared;
  }

  /** Returns the resolver of the files of one table, which has {@code partCount} of them. */
  public SchemaResolver createResolver(
      ColumnResolver columns, int partCount, boolean ignoresFirstThruNode) {
    return new SchemaResolver(
        columns, lineCount, isShared || partCount > 1, ignoresFirstThruNode, null);
  }

  /** Returns whether the option has skipped a line that could be a row. */
  public boolean hasSkippedRow() {
    return firstSkippedRow != null;
  }

  /** Throws if the option skips a possible row of one file, and may be meant for another. */
  void addTable(List<ParsedTable.Part> parts) {
    for (ParsedTable.Part part : parts) {
      FileLayout layout = part.layout();
      Optional<SkippedRow> row =
          layout.findNote(InputNote.Kind.SKIPPED_ROW).map(note -> new SkippedRow(tableCount, note));
      // The option is not meant for blank lines, or for a header that the table needs.
      boolean isAffected =
          layout
                  .findNote(InputNote.Kind.SKIPPED_BY_OPTION)
                  .filter(note -> !note.text().isEmpty())
                  .isPresent()
              || (layout.findNote(InputNote.Kind.KEPT_HEADER).isPresent()
                  && !layout.kind().needsHeader());
      if (row.isPresent() && firstSkippedRow == null) {
        firstSkippedRow = row.get();
        firstLocation =
            InvalidRowException.describeLine(part.name(), row.get().line().lineIndex() + 1L);
      } else if (isAffected && (row.isEmpty() || !row.get().equals(firstSkippedRow))) {
        otherFileName = part.name();
      }
    }
    tableCount++;
    if (firstSkippedRow != null && otherFileName != null) {
      throw createError(
          "%s: the line may be a row, and --skip-lines %d, which applies to every file, may be meant only for %s; start this file with a header that names its columns, or delete the lines to skip and omit the option"
              .formatted(firstLocation, lineCount, otherFileName));
    }
  }
}
