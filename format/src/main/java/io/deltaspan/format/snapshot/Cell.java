package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.RadixSort;
import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
 * @param arcCodes as in {@link EdgeBatch}. Only a tree may ignore them; see {@link #decodeArcs}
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

  /**
   * Returns the cell as a search needs it: without arc codes, and with an edge for each direction
   * of a row that had one. Both edges have the row's id.
   */
  public static Cell decodeArcs(byte[] content) {
    Cell rows = decodeRows(content);
    return rows.arcCodes == null ? rows : rows.expandRows(rows.arcCodes);
  }

  /** Returns the number of edges that {@link #decodeArcs} makes of these rows. */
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

  /** Returns the ids of all local indexes, and reads only their section where the cell has one. */
  public static long[] readVertexIds(PartSource cells, int cellIndex) {
    return Part.readSection(cells, cellIndex, CellSections.VERTEX_IDS)
        .orElseGet(() -> CellSections.open(cells.readPart(cellIndex)).vertexIds())
        .getPackedLongs();
  }

  /** Decodes only the ids of the rows. */
  public static long[] decodeEdgeIds(byte[] content) {
    ByteReader edges = CellSections.open(content).edges();
    for (int column = 0; column < 3; column++) {
      var _ = edges.getPackedView();
    }
    return edges.getPackedLongs();
  }

  /**
   * The arcs that have their row's weight are in order, so only the others are sorted and merged
   * in.
   */
  private Cell expandRows(long[] codes) {
    // An arc is twice its row, plus 1 if it leads from the target to the source.
    IntArrayList ordered = new IntArrayList(2 * codes.length);
    IntArrayList heavier = new IntArrayList();
    for (int arc = 0; arc < 2 * codes.length; arc++) {
      long weight = getArcWeight(codes, arc);
      if (weight != EdgeBatch.NO_ARC) {
        (weight == weights[arc / 2] ? ordered : heavier).add(arc);
      }
    }
    long[] heavyWeights = heavier.intStream().mapToLong(arc -> getArcWeight(codes, arc)).toArray();
    long[] heavyIds = heavier.intStream().mapToLong(arc -> edgeIds[arc / 2]).toArray();
    int[] order = RadixSort.sortRows(heavyWeights, heavyIds);
    int count = ordered.size() + order.length;
    Cell arcs =
        new Cell(
            layout, vertexIds, new int[count], new int[count], new long[count], new long[count]);
    for (int position = 0, next = 0; position < count; position++) {
      int arc = position - next < ordered.size() ? ordered.getInt(position - next) : -1;
      if (next < order.length
          && (arc < 0
              || heavyWeights[order[next]] < weights[arc / 2]
              || (heavyWeights[order[next]] == weights[arc / 2]
                  && heavyIds[order[next]] < edgeIds[arc / 2]))) {
        arc = heavier.getInt(order[next++]);
      }
      arcs.edgeSources[position] = (arc % 2 == 0 ? edgeSources : edgeTargets)[arc / 2];
      arcs.edgeTargets[position] = (arc % 2 == 0 ? edgeTargets : edgeSources)[arc / 2];
      arcs.weights[position] = getArcWeight(codes, arc);
      arcs.edgeIds[position] = edgeIds[arc / 2];
    }
    return arcs;
  }

  private long getArcWeight(long[] codes, int arc) {
    return ArcCodes.decodeWeight(weights[arc / 2], codes[arc / 2], arc % 2 == 1);
  }
}
