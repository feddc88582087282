package io.deltaspan.engine.graph;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;

/**
 * The decoded arcs of a cell: one for each direction in which a row of the input can be used. In an
 * undirected snapshot an arc also stands for its reverse. The order of the arcs is a function of
 * the stored cell; code that needs them by weight reads {@link EdgesByWeight}. Only these two
 * classes of the engine know how a cell is stored (journal/cell-views.md).
 *
 * @param vertexIds the user's id of every local index, mirrors and ghosts included
 * @param sources the local index that each arc leaves, in the view's {@link Direction}
 * @param targets the local index that each arc enters
 * @param edgeIds the id of each arc's row
 */
public record CellArcs(
    CellLayout layout,
    long[] vertexIds,
    int[] sources,
    int[] targets,
    long[] weights,
    long[] edgeIds) {
  private static final PartSource.Decoder<CellArcs> DECODER =
      new PartSource.Decoder<>(
          content -> decode(content, Direction.FORWARD), CellArcs::getMemoryBytes);

  /** Decodes a snapshot's part. */
  public static CellArcs decode(byte[] content, Direction direction) {
    Cell cell = Cell.decodeArcs(content);
    return new CellArcs(
            cell.layout(),
            cell.vertexIds(),
            cell.edgeSources(),
            cell.edgeTargets(),
            cell.weights(),
            cell.edgeIds())
        .orientArcs(direction);
  }

  /** Returns a cell's arcs, from the node's cache when they are there. */
  public static CellArcs load(PartSource snapshotParts, int cellIndex, Direction direction) {
    return snapshotParts.getDecoded(cellIndex, DECODER).orientArcs(direction);
  }

  public int getArcCount() {
    return sources.length;
  }

  private CellArcs orientArcs(Direction direction) {
    return direction == Direction.FORWARD
        ? this
        : new CellArcs(
            layout, vertexIds, /* sources= */ targets, /* targets= */ sources, weights, edgeIds);
  }

  private long getMemoryBytes() {
    return 8L * (vertexIds.length + layout.ghostAddresses().length) + 24L * getArcCount();
  }
}
