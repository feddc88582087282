package io.deltaspan.tables.text;

import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnNames;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.DeclinedColumn;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.SchemaResolver;
import io.deltaspan.tables.schema.SnapOutput;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import io.deltaspan.tables.values.SummaryLabels;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;

/** Interprets one record as text. It defines what a valid row is, and explains invalid ones. */
final class RecordParser {
  private final FileLayout layout;
  private final ParsedChunk output;
  private final TableKind kind;
  private final boolean dimacs;
  private final boolean isSnapped;
  private final boolean isExport;
  private final boolean marksVertexRows;
  private final boolean refusesFirstLabel;

  /** Negative if the file has no weight column. */
  private final int weightIndex;

  /** The columns of the ids or, in a table of points, of the coordinates. */
  private final int[] keyColumns;

  RecordParser(FileLayout layout, ValueOptions options, ParsedChunk output) {
    this.layout = layout;
    this.output = output;
    kind = layout.kind();
    keyColumns =
        kind == TableKind.POINTS
            ? output.getAttributeColumns()
            : kind.listKeyRoles().stream().mapToInt(layout.roles()::indexOf).toArray();
    isSnapped = SnapOutput.findVertexRole(layout) != ColumnRole.IGNORED;
    isExport = ExportHeader.isExport(layout);
    // No export has a label in place of its edge id.
    refusesFirstLabel =
        output.refusesTotals() || (isExport && layout.hasEdgeIds() && !options.keepsTotals());
    marksVertexRows = ExportHeader.isUpdate(layout);
    weightIndex = layout.roles().indexOf(ColumnRole.WEIGHT);
    dimacs = layout.dialect() == FileLayout.Dialect.DIMACS;
  }

  boolean startsWithCommentMark(String line) {
    return Lines.isComment(line) || (dimacs && SchemaResolver.isDimacsComment(line));
  }

  /** Returns whether a row may start with a comment mark, as part of an ignored value. */
  boolean allowsMarkedRows() {
    return !layout.isGraphFormat() && layout.roles().indexOf(ColumnRole.IGNORED) == 0;
  }

  /**
   * Returns whether {@code record}, which starts with a comment mark, is a row. Throws if it may be
   * a row of a list, where users also disable a row with such a mark.
   */
  boolean acceptMarkedRow(String record) {
    if (!allowsMarkedRows()) {
      return false;
    }
    List<String> fields = layout.separator().splitLeniently(record);
    IntPredicate hasNumber = column -> NumberParser.isNumeric(getField(fields, column));
    boolean hasNumericKeys = Arrays.stream(keyColumns).allMatch(hasNumber);
    if (isSnapped && fields.size() == layout.roles().size()) {
      return true;
    }
    if (kind == TableKind.VERTEX_IDS) {
      if (hasNumericKeys && (fitsColumns(fields) || Lines.isAmbiguousComment(record))) {
        throw new InvalidRowException(Lines.COMMENTED_ROW_CAUSE);
      }
      return false;
    }
    // Among text ids, a number or a mark without a space after it tells a row from prose.
    return (hasNumericKeys && hasWeightOrNull(fields))
        || (fitsColumns(fields)
            && (kind.hasCoordinates()
                ? Arrays.stream(output.getAttributeColumns()).allMatch(hasNumber)
                : hasNumber.test(weightIndex)))
        || (fitsTextRow(fields)
            && (hasNumber.test(layout.roles().indexOf(ColumnRole.EDGE_ID))
                || Lines.isAmbiguousComment(record)));
  }

  /**
   * Returns whether {@code fields} have a vertex and its roles, and none is beyond the last column.
   */
  private boolean fitsColumns(List<String> fields) {
    List<ColumnRole> roles = layout.roles();
    return (layout.hasColumn(ColumnRole.SOURCE) || kind == TableKind.POINTS)
        && fields.stream().skip(roles.size()).allMatch(String::isEmpty)
        && roles.stream()
            .skip(fields.size())
            .allMatch(
                role -> role == ColumnRole.IGNORED && layout.separator() != Separator.WHITESPACE);
  }

  /** The names of the keys are those of a repeated, commented header. */
  private boolean fitsTextRow(List<String> fields) {
    return fitsColumns(fields)
        && hasWeightOrNull(fields)
        && Arrays.stream(keyColumns).noneMatch(column -> getField(fields, column).isEmpty())
        && !Arrays.stream(keyColumns)
            .allMatch(
                column ->
                    Lines.stripCommentPrefix(getField(fields, column))
                        .strip()
                        .equalsIgnoreCase(layout.getColumnName(column)));
  }

  /** Returns an empty string if {@code column} is negative, or {@code fields} end before it. */
  private static String getField(List<String> fields, int column) {
    return column >= 0 && column < fields.size() ? fields.get(column) : "";
  }

  private boolean hasWeightOrNull(List<String> fields) {
    return weightIndex < 0
        || (weightIndex < fields.size()
            && (NumberParser.isNumeric(fields.get(weightIndex))
                || NullMarkers.isNull(fields.get(weightIndex))));
  }

  /** Returns whether {@code comment} would be a row if the ids were text. */
  boolean isCommentedRow(String comment) {
    List<String> fields = layout.separator().splitLeniently(comment);
    if (kind == TableKind.VERTEX_IDS
        && Lines.isAmbiguousComment(comment)
        && !isRepeatedHeader(fields)) {
      return true;
    }
    if (allowsMarkedRows()) {
      return fitsTextRow(fields);
    }
    return !layout.isGraphFormat()
        && fields.size() == layout.roles().size()
        && Lines.isAmbiguousComment(comment)
        && hasWeightOrNull(fields)
        && fields.stream().skip(1).anyMatch(field -> !field.isEmpty());
  }

  /** In a list of one column, a line that repeats the header may be a text id. */
  private boolean isRepeatedHeader(List<String> fields) {
    return (kind != TableKind.VERTEX_IDS || layout.header().size() > 1)
        && ColumnNames.repeatsHeader(fields, layout.header());
  }

  /** Adds the row in {@code record}. Returns false for an empty row or a repeated header. */
  boolean parseRecord(String record) {
    List<String> fields = splitRecord(record);
    if (fields.stream().allMatch(String::isEmpty) || isRepeatedHeader(fields)) {
      return false;
    }
    if (dimacs && !fields.removeFirst().equalsIgnoreCase("a")) {
      throw new InvalidRowException(
          "expected a DIMACS arc, 'a SOURCE TARGET WEIGHT', but found "
              + InvalidRowException.quoteText(record));
    }
    if (refusesFirstLabel) {
      SummaryLabels.refuseLabel(fields.getFirst());
    }
    checkFieldCount(fields, record);
    long source = parseId(record, fields, ColumnRole.SOURCE);
    long target = parseId(record, fields, ColumnRole.TARGET);
    long edgeId = layout.hasEdgeIds() ? parseId(record, fields, ColumnRole.EDGE_ID) : 0;
    for (int column = 0; column < layout.roles().size(); column++) {
      ColumnRole role = layout.roles().get(column);
      DeclinedColumn declined = output.getDeclinedColumn(column);
      if (role == ColumnRole.WEIGHT || role == ColumnRole.REVERSE_WEIGHT) {
        output.getWeightReader(role).addText(fields.get(column));
      } else if (role == ColumnRole.DIRECTION) {
        output.addDirection(output.getDirectionReader().parseValue(fields.get(column)));
      } else if (declined != null && column < fields.size()) {
        byte[] value = fields.get(column).getBytes(StandardCharsets.UTF_8);
        declined.validateValue(value, 0, value.length);
      }
    }
    int[] attributeColumns = output.getAttributeColumns();
    for (int attribute = 0; attribute < attributeColumns.length; attribute++) {
      int column = attributeColumns[attribute];
      if (column != AttributeColumns.NO_COLUMN) {
        output
            .getAttributeReaders()
            .get(attribute)
            .addText(column < fields.size() ? fields.get(column) : "");
      }
    }
    if (marksVertexRows
        && output.getMissingRows().get(output.getRowCount())
        && fields.size() > ExportHeader.TARGET_INDEX
        && fields.get(ExportHeader.SOURCE_INDEX).equals(fields.get(ExportHeader.TARGET_INDEX))) {
      output.getVertexRows().set(output.getRowCount());
    }
    output.addRow(source, target, edgeId);
    return true;
  }

  private List<String> splitRecord(String record) {
    // The ids of an export, and of a list that may refer to them, keep the padding in their quotes.
    if (!isExport && kind != TableKind.VERTEX_IDS) {
      return layout.separator().splitRecord(record);
    }
    List<String> fields = layout.separator().splitVerbatim(record);
    for (int column = 0; column < Math.min(fields.size(), layout.roles().size()); column++) {
      if (!TableKind.EDGES.listKeyRoles().contains(layout.roles().get(column))) {
        fields.set(column, Separator.trimField(fields.get(column)));
      }
    }
    return fields;
  }

  private void checkFieldCount(List<String> fields, String record) {
    List<ColumnRole> roles = layout.roles();
    String cause = null;
    for (int i = Math.min(fields.size(), roles.size());
        i < Math.max(fields.size(), roles.size());
        i++) {
      if (i < fields.size()) {
        cause = fields.get(i).isEmpty() ? cause : "";
      } else if (roles.get(i) != ColumnRole.IGNORED) {
        cause = "the " + kind.getLabel(roles.get(i)) + " column is missing: ";
      } else if (cause == null && layout.separator() == Separator.WHITESPACE) {
        // White space cannot show which field is empty.
        cause = "";
      }
    }
    if (cause != null) {
      throw new InvalidRowException(
          cause
              + "expected "
              + roles.size()
              + " fields separated by "
              + layout.separator().name().toLowerCase(Locale.ROOT)
              + ", but found "
              + fields.size()
              + " in "
              + InvalidRowException.quoteText(record)
              + kind.describeFieldCountRemedy());
    }
  }

  private long parseId(String record, List<String> fields, ColumnRole role) {
    int column = layout.roles().indexOf(role);
    // A table of changes has no endpoints.
    if (column < 0) {
      return 0;
    }
    String field = fields.get(column);
    return role == ColumnRole.EDGE_ID || layout.isGraphFormat()
        ? NumberParser.parseId(field, role, kind)
        : output.getEndpoints().encodeId(field, role, isQuoted(record, field, column));
  }

  /** The CSV library drops the quotes, but only a quoted field changes with the text in them. */
  private boolean isQuoted(String record, String field, int column) {
    String quoted = '"' + field.replace("\"", "\"\"") + '"';
    if (!record.contains(quoted) || !field.equals("NA")) {
      return record.contains(quoted);
    }
    return !layout
        .separator()
        .splitRecord(record.replace(quoted, "\"na\""))
        .get(column)
        .equals(field);
  }
}
