package io.deltaspan.engine.path;

import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.util.Arrays;

/**
 * The arcs of a cell by the vertex that they enter, as linked lists over its packed rows. A route
 * needs few of them, so no other column is unpacked, and no arc is moved (journal/point-reads.md).
 * An <em>arc</em> is twice a row's index, plus 1 if it leads from the row's target to its source.
 *
 * @param firstArcs per local index; a list ascends by {@link #getMinWeight}
 * @param nextArcs per arc
 */
record IncomingEdges(EdgesByWeight cell, int[] firstArcs, int[] nextArcs) {
  static final int END = -1;

  /** The rows that a scan unpacks at once. */
  static final int BLOCK_LENGTH = 4096;

  private record CacheKey(boolean directed) implements PartSource.DerivedKey<IncomingEdges> {}

  /** Returns a cell's arcs, from the node's cache when they are there. */
  static IncomingEdges load(PartSource cells, int cellIndex, boolean directed) {
    SnapshotReader snapshot = SnapshotReader.open(cells);
    return snapshot.loadView(
        cellIndex,
        new CacheKey(directed),
        () -> linkArcs(EdgesByWeight.read(snapshot, cellIndex), directed),
        edges ->
            edges.cell.getMemoryBytes() + 4L * (edges.firstArcs.length + edges.nextArcs.length));
  }

  /** Returns whether a row of {@code cell} can have an arc from its target to its source. */
  static boolean hasReverseArcs(EdgesByWeight cell, boolean directed) {
    return !directed || cell.hasTwoWayRows();
  }

  private static IncomingEdges linkArcs(EdgesByWeight cell, boolean directed) {
    int[] firstArcs = new int[cell.getLayout().getLocalCount()];
    Arrays.fill(firstArcs, END);
    IncomingEdges edges = new IncomingEdges(cell, firstArcs, new int[2 * cell.getEdgeCount()]);
    int[] sources = new int[BLOCK_LENGTH];
    int[] targets = new int[BLOCK_LENGTH];
    for (int end = cell.getEdgeCount(); end > 0; ) {
      int start = (end - 1) / BLOCK_LENGTH * BLOCK_LENGTH;
      cell.unpackEnds(start, end - start, sources, targets);
      edges.linkBlock(start, end - start, sources, targets, hasReverseArcs(cell, directed));
      end = start;
    }
    return edges;
  }

  private void linkBlock(int start, int length, int[] sources, int[] targets, boolean isTwoWay) {
    for (int index = length - 1; index >= 0; index--) {
      int arc = 2 * (start + index);
      nextArcs[arc] = firstArcs[targets[index]];
      firstArcs[targets[index]] = arc;
      if (isTwoWay) {
        nextArcs[arc + 1] = firstArcs[sources[index]];
        firstArcs[sources[index]] = arc + 1;
      }
    }
  }

  int getTail(int arc) {
    return cell.getSource(arc / 2, getDirection(arc));
  }

  /** Returns the smaller weight of the arc's row. */
  long getMinWeight(int arc) {
    return cell.getWeight(arc / 2);
  }

  /** Returns {@link EdgeBatch#NO_ARC} if the row cannot be used in the arc's direction. */
  long getWeight(int arc) {
    return cell.getArcWeight(arc / 2, getDirection(arc));
  }

  private static Direction getDirection(int arc) {
    return arc % 2 == 0 ? Direction.FORWARD : Direction.REVERSE;
  }
}
