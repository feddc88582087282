package io.deltaspan.tables.validation;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.InputNote;
import io.deltaspan.tables.schema.SchemaResolver;
import io.deltaspan.tables.values.InvalidRowException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The option {@code --skip-lines} of one command, which applies to all of its text files. A title
 * above one of them must not cost another its first rows.
 */
public final class SkipLinesOption {
  /** The header that pandas writes above unnamed columns. */
  private static final Pattern DEFAULT_HEADER = Pattern.compile("\\W?0(\\W1(\\W2(\\W[0-9]+)*)?)?");

  /** Files agree if they are parts of one table, or all start with the header of pandas. */
  private record SkippedRow(String location, int tableIndex, boolean isDefaultHeader) {
    boolean agreesWith(SkippedRow other) {
      return tableIndex == other.tableIndex || (isDefaultHeader && other.isDefaultHeader);
    }
  }

  private final int lineCount;
  private final boolean isShared;
  private @Nullable SkippedRow firstSkippedRow;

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
          layout
              .findNote(InputNote.Kind.SKIPPED_ROW)
              .map(
                  note ->
                      new SkippedRow(
                          InvalidRowException.describeLine(part.name(), note.lineIndex() + 1L),
                          tableCount,
                          DEFAULT_HEADER.matcher(note.text()).matches()));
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
      } else if (isAffected
          && row.filter(each -> each.agreesWith(Objects.requireNonNull(firstSkippedRow)))
              .isEmpty()) {
        otherFileName = part.name();
      }
    }
    tableCount++;
    if (firstSkippedRow != null && otherFileName != null) {
      throw createError(
          "%s: the line may be a row, and --skip-lines %d, which applies to every file, may be meant only for %s; start this file with a header that names its columns, or delete the lines to skip and omit the option"
              .formatted(firstSkippedRow.location(), lineCount, otherFileName));
    }
  }
}
