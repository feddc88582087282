package io.deltaspan.tables.edges;

import java.util.ArrayList;
import java.util.List;

/**
 * The header of an exported snapshot. A file that has it is loaded as it was written: quoted ids
 * keep their padding, and no weight is a marker.
 */
public final class ExportHeader {
  /** Says that the weights are fixed point, although they leave no headroom for distances. */
  private static final String FIXED_POINT = "fixed_point";

  private static final String REVERSE_WEIGHT = "reverse_weight";

  private ExportHeader() {}

  public static List<String> listNames(boolean hasReverseWeights, boolean marksFixedPoint) {
    List<String> names = new ArrayList<>(List.of("edge_id", "source", "target", "weight"));
    if (hasReverseWeights) {
      names.add(REVERSE_WEIGHT);
    }
    if (marksFixedPoint) {
      names.add(FIXED_POINT);
    }
    return names;
  }

  public static boolean isExport(FileLayout layout) {
    List<String> header = layout.header();
    return layout.separator() == Separator.COMMA
        && header.equals(listNames(header.contains(REVERSE_WEIGHT), header.contains(FIXED_POINT)));
  }

  public static boolean marksFixedPoint(FileLayout layout) {
    return isExport(layout) && layout.header().contains(FIXED_POINT);
  }
}
