package io.deltaspan.tables.schema;

import io.deltaspan.tables.values.Separator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The header of an exported snapshot. A file that has it is loaded as it was written: quoted ids
 * keep their padding, and no weight is a marker.
 */
public final class ExportHeader {
  /** Says that the weights are fixed point, although they leave no headroom for distances. */
  private static final String FIXED_POINT = "fixed_point";

  /** Says that the weights are doubles, although fixed point could hold their decimal forms. */
  private static final String FLOAT64 = "float64";

  public static final String REVERSE_WEIGHT = "reverse_weight";

  public static final int SOURCE_INDEX = 1;
  public static final int TARGET_INDEX = 2;

  private ExportHeader() {}

  /** Returns the header. A last column states {@code fixedPoint}, unless that is null. */
  public static List<String> listNames(boolean hasReverseWeights, @Nullable Boolean fixedPoint) {
    List<String> names = new ArrayList<>(List.of("edge_id", "source", "target", "weight"));
    if (hasReverseWeights) {
      names.add(REVERSE_WEIGHT);
    }
    if (fixedPoint != null) {
      names.add(fixedPoint ? FIXED_POINT : FLOAT64);
    }
    return names;
  }

  public static boolean isExport(FileLayout layout) {
    List<String> header = layout.header();
    return layout.separator() == Separator.COMMA
        && Stream.of(null, true, false)
            .anyMatch(
                fixedPoint ->
                    header.equals(listNames(header.contains(REVERSE_WEIGHT), fixedPoint)));
  }

  /**
   * Returns whether the file is an export that updates weights. Its endpoints have no role, but
   * tell the row of an isolated vertex from that of an edge.
   */
  public static boolean isUpdate(FileLayout layout) {
    return isExport(layout)
        && !layout.hasColumn(ColumnRole.SOURCE)
        && (layout.hasColumn(ColumnRole.WEIGHT) || layout.hasColumn(ColumnRole.REVERSE_WEIGHT));
  }

  /**
   * Returns whether {@code marker} can state the format of the columns {@code names}. Metadata
   * outlives a replaced column, so each weight column must still have that kind of number.
   */
  public static boolean acceptsMarker(
      List<String> names, String marker, IntPredicate isFloatingColumn) {
    return names.equals(listNames(names.contains(REVERSE_WEIGHT), null))
        && IntStream.range(TARGET_INDEX + 1, names.size())
            .allMatch(index -> marker.equals(isFloatingColumn.test(index) ? FLOAT64 : FIXED_POINT));
  }

  public static boolean marksFixedPoint(FileLayout layout) {
    return isExport(layout) && layout.header().contains(FIXED_POINT);
  }

  public static boolean marksDoubles(FileLayout layout) {
    return isExport(layout)
        && layout.header().contains(FLOAT64)
        && layout.findNote(InputNote.Kind.IGNORED_MARK).isEmpty();
  }

  /**
   * Returns {@code layout} without a mark of doubles, unless {@code hasExportedValues} confirms it
   * for the index of its column.
   */
  public static FileLayout verifyMark(FileLayout layout, IntPredicate hasExportedValues) {
    return marksDoubles(layout) && !hasExportedValues.test(layout.header().size() - 1)
        ? layout.withNote(new InputNote(InputNote.Kind.IGNORED_MARK, 0, 0, ""))
        : layout;
  }
}
