package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One cluster of vertices with its edges: the unit of storage, placement and cache blocking.
 *
 * <p>A cell holds every edge, incoming or outgoing, of the non-hub vertices that it owns. So an
 * edge to a ghost is stored in two cells, and the copy whose source is not a ghost is the primary
 * one. An edge of a hub is stored once: with its other endpoint or, between two hubs, in any cell.
 * Edges keep their input orientation and are sorted by (weight, edge id).
 *
 * @param vertexIds the user's id of every local index, mirrors and ghosts included
 * @param edgeSources local index of each edge's source
 * @param edgeTargets local index of each edge's target
 * @param arcCodes as in {@link EdgeBatch}
 */
public record Cell(
    CellLayout layout,
    long[] vertexIds,
    int[] edgeSources,
    int[] edgeTargets,
    long[] weights,
    long[] edgeIds,
    long @Nullable [] arcCodes) {

  /** Creates a cell whose edges have one weight each. */
  public Cell(
      CellLayout layout,
      long[] vertexIds,
      int[] edgeSources,
      int[] edgeTargets,
      long[] weights,
      long[] edgeIds) {
    this(layout, vertexIds, edgeSources, edgeTargets, weights, edgeIds, null);
  }

  public int getEdgeCount() {
    return edgeSources.length;
  }

  public long getMemoryBytes() {
    return 8L * (vertexIds.length + layout.ghostAddresses().length)
        + (arcCodes == null ? 24L : 32L) * getEdgeCount();
  }

  /** Returns the largest {@link WeightFormat#boundDoubleLength} of all arcs' weights. */
  public int boundWeightLength(WeightFormat format) {
    int length = 0;
    for (int arc = 0; format.float64() && arc < 2 * weights.length; arc++) {
      long weight = arcCodes == null ? weights[arc / 2] : getArcWeight(arcCodes, arc);
      length = Math.max(length, weight == EdgeBatch.NO_ARC ? 0 : format.boundDoubleLength(weight));
    }
    return length;
  }

  public byte[] encode() {
    return CellSections.encodeCell(this);
  }

  /** Returns the cell with one edge per row of the input. */
  public static Cell decodeRows(byte[] content) {
    CellSections sections = CellSections.open(content);
    ByteReader edges = sections.edges();
    return new Cell(
        sections.layout(),
        sections.vertexIds().getPackedLongs(),
        edges.getPackedInts(),
        edges.getPackedInts(),
        edges.getPackedLongs(),
        edges.getPackedLongs(),
        sections.arcCodes() == null ? null : sections.arcCodes().getPackedLongs());
  }

  /** Returns the number of arcs of these rows. */
  public int countDecodedEdges() {
    if (arcCodes == null) {
      return getEdgeCount();
    }
    int edgeCount = 0;
    for (int arc = 0; arc < 2 * arcCodes.length; arc++) {
      edgeCount += getArcWeight(arcCodes, arc) == EdgeBatch.NO_ARC ? 0 : 1;
    }
    return edgeCount;
  }

  public static CellLayout decodeLayout(byte[] content) {
    return CellSections.open(content).layout();
  }

  /** Decodes only the ids of the owned vertices. */
  public static long[] decodeOwnedIds(byte[] content) {
    CellSections sections = CellSections.open(content);
    return Arrays.copyOf(sections.vertexIds().getPackedLongs(), sections.layout().ownedCount());
  }

  /** Decodes only the ids of the rows. */
  public static long[] decodeEdgeIds(byte[] content) {
    ByteReader edges = CellSections.open(content).edges();
    for (int column = 0; column < 3; column++) {
      var _ = edges.getPackedView();
    }
    return edges.getPackedLongs();
  }

  private long getArcWeight(long[] codes, int arc) {
    return ArcCodes.decodeWeight(weights[arc / 2], codes[arc / 2], arc % 2 == 1);
  }
}
