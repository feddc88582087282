package io.deltaspan.tables.schema;

import static io.deltaspan.tables.schema.ColumnRole.IGNORED;

import io.deltaspan.tables.CsvText;
import java.util.Collections;
import java.util.List;

/** The two columns that {@code snap} adds to a table, and how other tables read their vertex. */
public final class SnapOutput {
  static final String VERTEX = "vertex";
  static final String SNAP_DISTANCE = "snap_distance";
  static final List<String> NAMES = List.of(VERTEX, SNAP_DISTANCE);

  private SnapOutput() {}

  /** Returns the index of the first of the two columns, or -1 if {@code header} lacks them. */
  static int findVertexColumn(List<String> header) {
    return Collections.lastIndexOfSubList(header, NAMES);
  }

  /**
   * Returns the role of the snapped vertex in a list or in pairs, or else {@code IGNORED}. It is
   * empty in the row of a point that is beyond {@code --max-snap-distance}.
   */
  public static ColumnRole findVertexRole(FileLayout layout) {
    int index = findVertexColumn(layout.header());
    return index >= 0
            && List.of(TableKind.VERTEX_IDS, TableKind.PAIRS, TableKind.DEMANDS)
                .contains(layout.kind())
        ? layout.roles().get(index)
        : IGNORED;
  }

  /** Returns whether {@code field} is an id with the apostrophe that CSV puts before a formula. */
  static boolean isEscaped(String field) {
    return field.startsWith("'") && CsvText.needsApostrophe(field);
  }

  static String unescapeField(String field) {
    return isEscaped(field) ? field.substring(1) : field;
  }

  static String describeSkippedPoints(String location, int count) {
    return "%s: skipped %d point(s) without a vertex".formatted(location, count);
  }
}
