package io.deltaspan.format.legacy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.PackedCell;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot from before 0.3.0. Each of its cells is one part of packed columns, with the
 * rows in ascending order of (weight, edge id).
 */
public record ReleasedSnapshotReader(PartSource parts) implements SnapshotReader {
  private static final String FORMAT_NAME = "cell";
  private static final String VERTEX_IDS = "vertex_ids";

  /** Both a section and a feature flag. */
  private static final String ARC_CODES = "arc_codes";

  /** A reader at each group of columns; {@code edges} has sources, targets, weights and ids. */
  private record Sections(
      CellLayout layout, ByteReader vertexIds, ByteReader edges, @Nullable ByteReader arcCodes) {}

  @Override
  public CellRows readRows(int cell) {
    Sections sections = readSections(cell);
    int[] sources = sections.edges.getPackedInts();
    int[] targets = sections.edges.getPackedInts();
    long[] weights = sections.edges.getPackedLongs();
    return CellRows.sortByEdgeId(
        sections.layout,
        sections.vertexIds.getPackedLongs(),
        sections.edges.getPackedLongs(),
        sources,
        targets,
        weights,
        sections.arcCodes == null ? null : sections.arcCodes.getPackedLongs());
  }

  @Override
  public CellLayout readLayout(int cell) {
    return readSections(cell).layout;
  }

  @Override
  public long[] readVertexIds(int cell) {
    return Part.readSection(parts, cell, VERTEX_IDS)
        .orElseGet(() -> readSections(cell).vertexIds)
        .getPackedLongs();
  }

  @Override
  public PackedCell readRowsByWeight(int cell) {
    Sections sections = readSections(cell);
    return new PackedCell(
        sections.layout,
        sections.vertexIds.getPackedView(),
        sections.edges.getPackedView(),
        sections.edges.getPackedView(),
        sections.edges.getPackedView(),
        sections.edges.getPackedView(),
        sections.arcCodes == null ? null : sections.arcCodes.getPackedView());
  }

  @Override
  public UUID readTopologyDigest(int cell) {
    return CellTopology.decodeDigest(readTopology(cell).encode());
  }

  private Sections readSections(int cell) {
    byte[] content = parts.readPart(cell);
    if (content[0] == 1) {
      // Version 1 has the three required sections in a row.
      ByteReader input = FormatVersion.openPart(content, FORMAT_NAME, 1);
      CellLayout layout = CellLayout.read(input);
      ByteReader vertexIds = new ByteReader(content, input.getPosition(), input.getRemaining());
      var _ = input.getPackedView();
      return new Sections(layout, vertexIds, input, null);
    }
    Part part = new Part(content, FORMAT_NAME, Set.of(ARC_CODES));
    return new Sections(
        CellLayout.read(part.openSection("layout")),
        part.openSection(VERTEX_IDS),
        part.openSection("edges"),
        part.hasSection(ARC_CODES) ? part.openSection(ARC_CODES) : null);
  }
}
