package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.format.Part;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link Cell}, of either version, with a reader at each group of columns.
 *
 * @param edges the packed columns of sources, targets, weights and edge ids
 */
record CellSections(
    CellLayout layout, ByteReader vertexIds, ByteReader edges, @Nullable ByteReader arcCodes) {
  private static final String FORMAT_NAME = "cell";
  private static final String LAYOUT = "layout";
  static final String VERTEX_IDS = "vertex_ids";
  private static final String EDGES = "edges";

  /** Both a section and a feature flag. */
  private static final String ARC_CODES = "arc_codes";

  static CellSections open(byte[] content) {
    if (content[0] == 1) {
      // Version 1 has the three required sections in a row.
      ByteReader input = FormatVersion.openPart(content, FORMAT_NAME, 1);
      CellLayout layout = CellLayout.read(input);
      ByteReader vertexIds = new ByteReader(content, input.getPosition(), input.getRemaining());
      var _ = input.getPackedView();
      return new CellSections(layout, vertexIds, input, null);
    }
    Part part = new Part(content, FORMAT_NAME, Set.of(ARC_CODES));
    return new CellSections(
        CellLayout.read(part.openSection(LAYOUT)),
        part.openSection(VERTEX_IDS),
        part.openSection(EDGES),
        part.hasSection(ARC_CODES) ? part.openSection(ARC_CODES) : null);
  }

  static byte[] encodeCell(Cell cell) {
    Part.Writer part = new Part.Writer();
    cell.layout().write(part.openSection(LAYOUT));
    part.openSection(VERTEX_IDS).putPackedLongs(cell.vertexIds());
    ByteWriter edges = part.openSection(EDGES);
    edges.putPackedInts(cell.edgeSources()).putPackedInts(cell.edgeTargets());
    edges.putPackedLongs(cell.weights()).putPackedLongs(cell.edgeIds());
    if (cell.arcCodes() != null) {
      part.requireFeature(ARC_CODES);
      part.openSection(ARC_CODES).putPackedLongs(cell.arcCodes());
    }
    return part.encode();
  }
}
