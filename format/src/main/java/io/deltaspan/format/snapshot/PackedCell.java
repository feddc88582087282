package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.PackedColumn;
import org.jspecify.annotations.Nullable;

/**
 * The rows of an encoded {@link Cell}, read in place. It takes about a third of a decoded cell's
 * memory, and suits a single scan in edge order.
 */
public record PackedCell(
    CellLayout layout,
    PackedColumn vertexIds,
    PackedColumn edgeSources,
    PackedColumn edgeTargets,
    PackedColumn weights,
    PackedColumn edgeIds,
    @Nullable PackedColumn arcCodes,
    long memoryBytes) {

  public static PackedCell open(byte[] content) {
    CellSections sections = CellSections.open(content);
    CellLayout layout = sections.layout();
    ByteReader edges = sections.edges();
    return new PackedCell(
        layout,
        sections.vertexIds().getPackedView(),
        edges.getPackedView(),
        edges.getPackedView(),
        edges.getPackedView(),
        edges.getPackedView(),
        sections.arcCodes() == null ? null : sections.arcCodes().getPackedView(),
        content.length + 4L * layout.hubIndexes().length + 8L * layout.ghostAddresses().length);
  }

  /** Returns the packed form of {@link Cell#decodeArcs}. */
  public static PackedCell openArcs(byte[] content) {
    boolean expanded = CellSections.open(content).arcCodes() == null;
    return open(expanded ? content : Cell.decodeArcs(content).encode());
  }

  public int getEdgeCount() {
    return edgeSources.getLength();
  }
}
