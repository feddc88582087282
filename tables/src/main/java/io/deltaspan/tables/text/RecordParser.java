package io.deltaspan.tables.text;

import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.schema.AttributeColumns;
import io.deltaspan.tables.schema.ColumnNames;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.DeclinedColumn;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.schema.SchemaResolver;
import io.deltaspan.tables.schema.TableKind;
import io.deltaspan.tables.schema.ValueOptions;
import io.deltaspan.tables.values.InvalidRowException;
import io.deltaspan.tables.values.Lines;
import io.deltaspan.tables.values.NullMarkers;
import io.deltaspan.tables.values.NumberParser;
import io.deltaspan.tables.values.Separator;
import io.deltaspan.tables.values.SummaryLabels;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/** Interprets one record as text. It defines what a valid row is, and explains invalid ones. */
final class RecordParser {
  private final FileLayout layout;
  private final ParsedChunk output;
  private final boolean dimacs;
  private final boolean isExport;
  private final boolean marksVertexRows;
  private final boolean refusesFirstLabel;

  /** Negative if the file has no weight column. */
  private final int weightIndex;

  RecordParser(FileLayout layout, ValueOptions options, ParsedChunk output) {
    this.layout = layout;
    this.output = output;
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
    return !layout.isGraphFormat() && layout.roles().getFirst() == ColumnRole.IGNORED;
  }

  /** Returns whether {@code record}, which starts with a comment mark, is a row. */
  boolean isMarkedRow(String record) {
    if (!allowsMarkedRows()) {
      return false;
    }
    List<String> fields = layout.separator().splitLeniently(record);
    Predicate<ColumnRole> hasNumber = role -> NumberParser.isNumeric(getField(fields, role));
    List<ColumnRole> keyRoles =
        layout.hasColumn(ColumnRole.SOURCE)
            ? TableKind.EDGES.listKeyRoles()
            : List.of(ColumnRole.EDGE_ID);
    // Among text ids, a number or a mark without a space after it tells a row from prose.
    return (keyRoles.stream().allMatch(hasNumber) && hasWeightOrNull(fields))
        || (fitsColumns(fields) && hasNumber.test(ColumnRole.WEIGHT))
        || (fitsTextRow(fields)
            && (hasNumber.test(ColumnRole.EDGE_ID) || Lines.isAmbiguousComment(record)));
  }

  /** Returns whether {@code fields} have an edge's roles, and no value beyond the last column. */
  private boolean fitsColumns(List<String> fields) {
    List<ColumnRole> roles = layout.roles();
    return layout.hasColumn(ColumnRole.SOURCE)
        && fields.stream().skip(roles.size()).allMatch(String::isEmpty)
        && roles.stream()
            .skip(fields.size())
            .allMatch(
                role -> role == ColumnRole.IGNORED && layout.separator() != Separator.WHITESPACE);
  }

  /** The endpoints' own names are those of a repeated, commented header. */
  private boolean fitsTextRow(List<String> fields) {
    List<ColumnRole> endpoints = TableKind.EDGES.listKeyRoles();
    return fitsColumns(fields)
        && hasWeightOrNull(fields)
        && endpoints.stream().noneMatch(role -> getField(fields, role).isEmpty())
        && !endpoints.stream()
            .allMatch(role -> getField(fields, role).equalsIgnoreCase(layout.getColumnName(role)));
  }

  /** Returns an empty string if {@code role} has no column, or {@code fields} end before it. */
  private String getField(List<String> fields, ColumnRole role) {
    int column = layout.roles().indexOf(role);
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
    if (allowsMarkedRows()) {
      return fitsTextRow(fields);
    }
    return !layout.isGraphFormat()
        && fields.size() == layout.roles().size()
        && Lines.isAmbiguousComment(comment)
        && hasWeightOrNull(fields)
        && fields.stream().skip(1).anyMatch(field -> !field.isEmpty());
  }

  /** Adds the edge in {@code record}. Returns false for an empty row or a repeated header. */
  boolean parseRecord(String record) {
    List<String> fields = splitRecord(record);
    if (fields.stream().allMatch(String::isEmpty)
        || ColumnNames.repeatsHeader(fields, layout.header())) {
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
    if (!isExport) {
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
        cause = "the " + roles.get(i).getName() + " column is missing: ";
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
              + InvalidRowException.quoteText(record));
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
        ? NumberParser.parseId(field, role)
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
