package io.deltaspan.engine.graph;

import io.deltaspan.common.PackedColumn;
import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.PackedCell;
import io.deltaspan.format.snapshot.SnapshotReader;

/**
 * The edges of a cell in ascending order of (weight, edge id), read in place. It takes about a
 * third of the memory of {@link CellArcs}. An edge is addressed by its index in that order, which
 * is also its bit in a decoded forest. An edge with a weight for each direction is ordered by the
 * smaller.
 */
public final class EdgesByWeight {
  private static final PartSource.DerivedKey<EdgesByWeight> KEY = new PartSource.DerivedKey<>() {};

  private final PackedCell cell;

  private EdgesByWeight(PackedCell cell) {
    this.cell = cell;
  }

  /** Reads a cell past the cache, with one edge per open row of the input. */
  public static EdgesByWeight read(SnapshotReader snapshot, int cellIndex) {
    return new EdgesByWeight(snapshot.readRowsByWeight(cellIndex));
  }

  /** Returns the result of {@link #read}, from the node's cache when it is there. */
  public static EdgesByWeight load(SnapshotReader snapshot, int cellIndex) {
    return snapshot.loadView(
        cellIndex, KEY, () -> read(snapshot, cellIndex), EdgesByWeight::getMemoryBytes);
  }

  /** Packs the edges at the indexes {@code order}. The result has no vertex ids. */
  public static EdgesByWeight packEdges(
      CellLayout layout,
      int[] sources,
      int[] targets,
      long[] weights,
      long[] edgeIds,
      int[] order) {
    return new EdgesByWeight(
        new PackedCell(
            layout,
            PackedColumn.packValues(new long[0]),
            PackedColumn.packPermuted(sources, order),
            PackedColumn.packPermuted(targets, order),
            PackedColumn.packPermuted(weights, order),
            PackedColumn.packPermuted(edgeIds, order),
            null));
  }

  public CellLayout getLayout() {
    return cell.layout();
  }

  public int getEdgeCount() {
    return cell.getEdgeCount();
  }

  public long getMemoryBytes() {
    return cell.getMemoryBytes();
  }

  /** Returns the user's id of the vertex at {@code localIndex}. */
  public long getVertexId(int localIndex) {
    return cell.vertexIds().getValue(localIndex);
  }

  /** Returns the local index that {@code edge} leaves in {@code direction}. */
  public int getSource(int edge, Direction direction) {
    return (int)
        (direction == Direction.FORWARD ? cell.edgeSources() : cell.edgeTargets()).getValue(edge);
  }

  public long getEdgeId(int edge) {
    return cell.edgeIds().getValue(edge);
  }

  /** Returns the weight by which {@code edge} is ordered. */
  public long getWeight(int edge) {
    return cell.weights().getValue(edge);
  }

  /** Returns whether each edge states its directions, and a weight for each. */
  public boolean hasTwoWayRows() {
    return cell.arcCodes() != null;
  }

  /**
   * Returns the weight of {@code edge} in {@code direction}, or {@link EdgeBatch#NO_ARC} if it is
   * closed in it. Without {@link #hasTwoWayRows} that is {@link #getWeight} in both directions.
   */
  public long getArcWeight(int edge, Direction direction) {
    PackedColumn codes = cell.arcCodes();
    return codes == null
        ? getWeight(edge)
        : ArcCodes.decodeWeight(
            getWeight(edge), codes.getValue(edge), direction == Direction.REVERSE);
  }

  /**
   * Unpacks the local indexes of {@code count} edges from {@code start} to the arrays' beginning.
   */
  public void unpackEnds(int start, int count, int[] sources, int[] targets) {
    cell.edgeSources().unpackInts(start, count, sources);
    cell.edgeTargets().unpackInts(start, count, targets);
  }

  /** Returns the number of edges whose (weight, edge id) is at most the given one. */
  public int countEdgesUpTo(long weight, long edgeId) {
    int low = 0;
    int high = getEdgeCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      long middleWeight = getWeight(middle);
      if (middleWeight > weight || (middleWeight == weight && getEdgeId(middle) > edgeId)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
