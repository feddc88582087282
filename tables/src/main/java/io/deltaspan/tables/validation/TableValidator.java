package io.deltaspan.tables.validation;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.ColumnResolver;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * The final check of a table of any kind, by the rules of docs/input.md. On workers, each method is
 * a collective call that throws the same error on all.
 *
 * @param values the options with which the rows were parsed
 */
public record TableValidator(
    ParsedTable table, ColumnResolver columns, ValueOptions values, Options options) {
  private static final int MAX_NOTED_FILE_COUNT = 5;
  private static final int MAX_TITLE_COUNT = 5;

  /** The options of the same names, which are equal for all tables of a command. */
  public record Options(
      SkipLinesOption skipLines, boolean allowMissingNewline, boolean allPartitions) {}

  /**
   * Runs all checks, and returns the notes on the skipped lines and the columns.
   *
   * @param notePrefix tells this table from the others of the command
   */
  public List<String> validateTable(String notePrefix) {
    boolean mayHaveFinding =
        table.mayHaveFinding(
            () -> {
              validateRows();
              var _ = validateNotations();
            });
    if (mayHaveFinding) {
      validateRows();
    }
    validateRowCounts();
    InputColumns inputColumns = validateColumns();
    List<String> notes = listLayoutNotes();
    if (inputColumns.hasLayout(_ -> true)) {
      notes.addAll(mayHaveFinding ? validateNotations() : List.of());
      // A list of one column leaves no choice.
      if (columns.getKind() != TableKind.VERTEX_IDS
          || inputColumns.hasLayout(layout -> layout.roles().size() > 1)) {
        notes.add(
            notePrefix + inputColumns.describeColumns(columns.getKind(), values.attributes()));
      }
    }
    return notes;
  }

  /** Throws for the first row that is invalid or cut short. The rows need not be all. */
  public void validateRows() {
    refuseRow(
        table.locateRow(
            (partIndex, chunk) ->
                chunk.lacksFinalNewline()
                        && !options.allowMissingNewline()
                        && (chunk.endsInsideRow() || table.getParts().get(partIndex).isStreamed())
                    ? OptionalInt.of(chunk.getRowCount() - 1)
                    : OptionalInt.empty()),
        "the text does not end with a newline, so it may be truncated; check the program that wrote it, or pass --allow-missing-newline");
    Optional<String> error = table.findFirst(this::describeRowError);
    if (error.isPresent()) {
      throw createError(error.get());
    }
    // An edge list has this check once the type of its ids is chosen.
    if (columns.getKind() != TableKind.EDGES) {
      refuseRow(
          table
              .locateLine((_, chunk) -> chunk.getFirstCommentedRow())
              .filter(_ -> columns.hasTextIds()),
          Lines.COMMENTED_ROW_CAUSE);
    }
    if (columns.getKind().hasCoordinates()) {
      refuseMissingCoordinates();
    }
  }

  private Optional<String> describeRowError(int partIndex, long lineOffset, ParsedChunk chunk) {
    if (chunk.getError() == null) {
      return Optional.empty();
    }
    ParsedTable.Part part = table.getParts().get(partIndex);
    FileLayout layout = part.layout();
    long lineIndex = lineOffset + chunk.getLineCount();
    String message = layout.describeLine(part.name(), lineIndex) + ": " + chunk.getError();
    // The first row may be a title, a row of units or an underline, which no rule skips.
    // Without a header, an earlier title may have passed as a row of text ids.
    boolean hasHeader = !layout.header().isEmpty();
    boolean mayPrecedeRows =
        hasHeader
            ? chunk.getRowCount() == 0 && layout.kind().acceptsOrderedRoles()
            : chunk.getRowCount() < MAX_TITLE_COUNT
                && chunk.getEndpoints().findRowWithTextCount(0).isEmpty();
    if (lineOffset == 0 && mayPrecedeRows && layout.dialect() == FileLayout.Dialect.EDGE_LIST) {
      message +=
          "; if the line is above the %s, pass --skip-lines %d%s"
              .formatted(
                  hasHeader ? "rows" : "table",
                  layout.preambleLineCount() + lineIndex + 1,
                  hasHeader ? " and the roles in order with " + columns.getOption().getName() : "");
    }
    return Optional.of(message);
  }

  /** A vertex may lack both coordinates, which makes its position unknown. */
  private void refuseMissingCoordinates() {
    boolean isVertex = columns.getKind() == TableKind.VERTICES;
    for (int axis : new int[] {0, 1}) {
      refuseRow(
          table.locateRow(
              (_, chunk) -> {
                BitSet otherAxis = chunk.getAttributeReaders().get(1 - axis).getMissingRows();
                return chunk.getAttributeReaders().get(axis).getMissingRows().stream()
                    .filter(row -> !(isVertex && otherAxis.get(row)))
                    .findFirst();
              }),
          "the %s is missing; add it, or remove the row"
              .formatted(values.attributes().getLabel(axis)));
    }
  }

  private static void refuseRow(Optional<String> location, String cause) {
    if (location.isPresent()) {
      throw createError(location.get() + ": " + cause);
    }
  }

  private void validateRowCounts() {
    for (ParsedTable.Part part : table.getParts()) {
      FileLayout layout = part.layout();
      if (layout.declaredEdgeCount() != FileLayout.UNDECLARED
          && layout.declaredEdgeCount() != part.rowCount()) {
        throw createError(
            "%s: the file declares %d %s, but has %d"
                .formatted(
                    layout.isGraphFormat()
                        ? InvalidRowException.describeLine(part.name(), layout.preambleLineCount())
                        : part.name(),
                    layout.declaredEdgeCount(),
                    layout.kind() == TableKind.EDGES ? "edges" : "rows",
                    part.rowCount()));
      }
    }
  }

  /** Throws unless the files agree, and have all their columns and rows. Needs only their heads. */
  public InputColumns validateColumns() {
    options.skipLines().addTable(table.getParts());
    InputColumns inputColumns = new InputColumns(table.getParts());
    if (columns.getKind() == TableKind.ATTRIBUTE_UPDATES) {
      inputColumns.validateLayouts(
          layout -> values.attributes().refuseMarkedColumns(layout.header()));
    }
    inputColumns.validateLayouts(
        layout ->
            values
                .attributes()
                .validateHeader(layout.header(), columns.getKind() != TableKind.ATTRIBUTE_UPDATES));
    inputColumns.validateAgreement(columns, values.attributes());
    if (!options.allPartitions()) {
      inputColumns.validatePartitions(columns);
    }
    return inputColumns;
  }

  /** No coordinate has a thousands separator or a unit. */
  private List<String> validateNotations() {
    List<String> notes = new ArrayList<>();
    if (columns.getKind().hasRole(ColumnRole.WEIGHT)) {
      new NotationValidator(table, values, columns.getKind()).validateNotations(notes);
    }
    if (!columns.getKind().hasCoordinates()) {
      NotationValidator.listForAttributes(table, values)
          .forEach(each -> each.validateNotations(notes));
    }
    return notes;
  }

  /** Returns the layout notes of the first few files that have any. */
  private List<String> listLayoutNotes() {
    List<List<String>> notesByFile =
        table.getParts().stream()
            .map(part -> part.layout().formatNotes(part.name()))
            .filter(notes -> !notes.isEmpty())
            .toList();
    List<String> notes = new ArrayList<>();
    notesByFile.stream().limit(MAX_NOTED_FILE_COUNT).forEach(notes::addAll);
    if (notesByFile.size() > MAX_NOTED_FILE_COUNT) {
      notes.add("further files have notes on their titles or headers");
    }
    return notes;
  }
}
