package io.deltaspan.testing;

import io.deltaspan.common.RadixSort;
import io.deltaspan.format.Part;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;

/** Writes cells as release 0.2.0 did. */
public final class ReleasedCells {
  private ReleasedCells() {}

  /** Encodes {@code rows}, none of which is closed. */
  public static byte[] encodeCell(CellRows rows) {
    CellTopology topology = rows.topology();
    int[] order = RadixSort.sortRows(rows.weights().weights());
    Part.Writer part = new Part.Writer();
    topology.layout().write(part.openSection("layout"));
    part.openSection("vertex_ids").putPackedLongs(topology.vertexIds());
    part.openSection("edges")
        .putPackedInts(RadixSort.permute(topology.sources(), order))
        .putPackedInts(RadixSort.permute(topology.targets(), order))
        .putPackedLongs(RadixSort.permute(rows.weights().weights(), order))
        .putPackedLongs(RadixSort.permute(topology.edgeIds(), order));
    long[] arcCodes = rows.weights().arcCodes();
    if (arcCodes != null) {
      part.requireFeature("arc_codes");
      part.openSection("arc_codes").putPackedLongs(RadixSort.permute(arcCodes, order));
    }
    return part.encode();
  }
}
