package io.deltaspan.engine.mst;

import io.deltaspan.graph.Cell;
import io.deltaspan.graph.CellLayout;
import io.deltaspan.graph.VertexAddress;

/**
 * Reduces one cell to a forest over its terminals, in one pass of Kruskal's algorithm.
 *
 * <p>A terminal is a vertex that other cells also name: a boundary vertex, a hub or a ghost. For
 * each primary edge in ascending order, with the sets that the lighter edges connect:
 *
 * <ul>
 *   <li>Both ends in one set: the edge is the heaviest of a cycle, and is dropped.
 *   <li>One set has no terminal: the cell holds all edges of that set and this is the lightest to
 *       leave it, so it is a forest edge.
 *   <li>Otherwise the edge is undecided, and is emitted between one terminal of each set. Moving an
 *       endpoint along lighter edges changes no decision of Kruskal's algorithm on the whole graph.
 * </ul>
 */
final class CellContraction {
  /** Union by rank cannot raise a rank by 32, so a set with a terminal has one as its root. */
  private static final int TERMINAL_RANK = 32;

  /** Hubs are preferred as roots: edges that share endpoints need fewer labels and rounds. */
  private static final int HUB_RANK = 64;

  /** The cell index in a hub's label. Its local index is the snapshot-wide hub index. */
  private static final int HUB_CELL = Integer.MAX_VALUE;

  private CellContraction() {}

  /** Marks the decided forest edges of {@code cell} and returns its undecided edges. */
  static EdgeRun contractCell(Cell cell, int cellSlot, ForestMarks marks) {
    CellLayout layout = cell.layout();
    int firstGhost = layout.getFirstGhost();
    DisjointSets sets = new DisjointSets(layout.getLocalCount());
    sets.setRanks(0, layout.boundaryCount(), TERMINAL_RANK);
    sets.setRanks(layout.firstHub(), firstGhost, HUB_RANK);
    sets.setRanks(firstGhost, layout.getLocalCount(), TERMINAL_RANK);
    int[] sources = cell.edgeSources();
    int[] targets = cell.edgeTargets();
    EdgeRun undecided = new EdgeRun();
    for (int edge = 0; edge < sources.length; edge++) {
      if (sources[edge] >= firstGhost) {
        continue;
      }
      int sourceRoot = sets.findRoot(sources[edge]);
      int targetRoot = sets.findRoot(targets[edge]);
      if (sourceRoot == targetRoot) {
        continue;
      }
      long origin = ForestMarks.packOrigin(cellSlot, edge);
      if (Math.min(sets.getRank(sourceRoot), sets.getRank(targetRoot)) < TERMINAL_RANK) {
        marks.markEdge(origin, cell.weights()[edge]);
      } else {
        undecided.appendEdge(
            cell.weights()[edge],
            cell.edgeIds()[edge],
            getLabel(layout, sourceRoot),
            getLabel(layout, targetRoot),
            origin);
      }
      sets.linkRoots(sourceRoot, targetRoot);
    }
    return undecided;
  }

  private static long getLabel(CellLayout layout, int terminal) {
    if (terminal < layout.firstHub()) {
      return VertexAddress.pack(layout.cellIndex(), terminal);
    }
    return terminal < layout.getFirstGhost()
        ? VertexAddress.pack(HUB_CELL, layout.hubIndexes()[terminal - layout.firstHub()])
        : layout.ghostAddresses()[terminal - layout.getFirstGhost()];
  }
}
