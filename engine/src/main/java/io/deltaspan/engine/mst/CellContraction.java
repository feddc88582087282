package io.deltaspan.engine.mst;

import io.deltaspan.graph.Cell;
import io.deltaspan.graph.CellLayout;
import io.deltaspan.graph.VertexAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * Reduces one cell to a forest over its terminals, in one pass of Kruskal's algorithm.
 *
 * <p>A terminal is a vertex that other cells also name: a boundary vertex, a hub or a ghost. For
 * each primary edge in ascending order, with the sets that lighter edges are known to connect:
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

  private static final int TOP_HUB_RANK = 96;

  /** The cell index in a hub's label. Its local index is the snapshot-wide hub index. */
  private static final int HUB_CELL = Integer.MAX_VALUE;

  private final Cell cell;
  private final CellLayout layout;
  private final int cellSlot;
  private final ForestMarks marks;
  private final DisjointSets sets;
  private final EdgeRun undecided = new EdgeRun();

  /** An additional element of {@link #sets} for hub 0, which the cell need not mirror. */
  private final int topHub;

  private CellContraction(Cell cell, int cellSlot, ForestMarks marks) {
    this.cell = cell;
    this.layout = cell.layout();
    this.cellSlot = cellSlot;
    this.marks = marks;
    topHub = layout.getLocalCount();
    sets = new DisjointSets(topHub + 1);
    sets.setRanks(0, layout.boundaryCount(), TERMINAL_RANK);
    sets.setRanks(layout.firstHub(), layout.getFirstGhost(), HUB_RANK);
    sets.setRanks(layout.getFirstGhost(), topHub, TERMINAL_RANK);
    sets.setRanks(topHub, topHub + 1, TOP_HUB_RANK);
  }

  /** Marks the decided forest edges of {@code cell} and returns its undecided edges. */
  static EdgeRun contractCell(Cell cell, int cellSlot, HubLevels levels, ForestMarks marks) {
    CellContraction contraction = new CellContraction(cell, cellSlot, marks);
    IntArrayList separateHubs =
        IntArrayList.wrap(IntStream.range(0, cell.layout().hubIndexes().length).toArray());
    int start = 0;
    for (int level = 0; level < levels.getLevelCount(); level++) {
      int end = levels.countEdgesWithinLimit(cell, level);
      contraction.scanEdges(start, end);
      contraction.mergeHubs(separateHubs, levels.getConnectedHubs(level));
      start = end;
    }
    contraction.scanEdges(start, cell.getEdgeCount());
    return contraction.undecided;
  }

  /**
   * Merges the connected ones of {@code separateHubs} with hub 0, and removes them from the list.
   */
  private void mergeHubs(IntArrayList separateHubs, BitSet connectedHubs) {
    int[] hubs = separateHubs.elements();
    int keptCount = 0;
    for (int index = 0; index < separateHubs.size(); index++) {
      if (connectedHubs.get(layout.hubIndexes()[hubs[index]])) {
        sets.mergeSets(topHub, layout.firstHub() + hubs[index]);
      } else {
        hubs[keptCount++] = hubs[index];
      }
    }
    separateHubs.size(keptCount);
  }

  private void scanEdges(int start, int end) {
    int firstGhost = layout.getFirstGhost();
    int[] sources = cell.edgeSources();
    int[] targets = cell.edgeTargets();
    for (int edge = start; edge < end; edge++) {
      if (sources[edge] < firstGhost) {
        int sourceRoot = sets.findRoot(sources[edge]);
        int targetRoot = sets.findRoot(targets[edge]);
        if (sourceRoot != targetRoot) {
          linkSets(edge, sourceRoot, targetRoot);
        }
      }
    }
  }

  private void linkSets(int edge, int sourceRoot, int targetRoot) {
    long origin = ForestMarks.packOrigin(cellSlot, edge);
    long weight = cell.weights()[edge];
    if (Math.min(sets.getRank(sourceRoot), sets.getRank(targetRoot)) < TERMINAL_RANK) {
      marks.markEdge(origin, weight);
    } else {
      undecided.appendEdge(
          weight, cell.edgeIds()[edge], getLabel(sourceRoot), getLabel(targetRoot), origin);
    }
    sets.linkRoots(sourceRoot, targetRoot);
  }

  private long getLabel(int terminal) {
    if (terminal == topHub) {
      return VertexAddress.pack(HUB_CELL, 0);
    }
    if (terminal < layout.firstHub()) {
      return VertexAddress.pack(layout.cellIndex(), terminal);
    }
    return terminal < layout.getFirstGhost()
        ? VertexAddress.pack(HUB_CELL, layout.hubIndexes()[terminal - layout.firstHub()])
        : layout.ghostAddresses()[terminal - layout.getFirstGhost()];
  }
}
