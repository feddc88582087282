package io.deltaspan.engine.mst;

import io.deltaspan.graph.Cell;
import io.deltaspan.graph.CellLayout;
import io.deltaspan.graph.VertexAddress;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Decides most edges of one cell without communication, in one pass of Kruskal's algorithm.
 *
 * <p>A set of vertices is open once it contains a hub or the pass has met one of its cut edges. For
 * each edge inside the cell, in ascending order, with the sets that lighter edges are known to
 * connect:
 *
 * <ul>
 *   <li>Both ends in one set: the edge is the heaviest of a cycle, and is dropped.
 *   <li>One set is not open: the cell holds all edges of that set and this is the lightest to leave
 *       it, so it is a forest edge.
 *   <li>Otherwise the edge is undecided, and is emitted between the labels of the sets' roots.
 * </ul>
 *
 * <p>A cut edge is undecided, and each of its cells supplies the label of one end. Moving an end to
 * its set's root, along lighter edges, changes no decision of Kruskal's algorithm on the whole
 * graph.
 */
final class CellContraction {
  /** The cell index in a hub's label. Its local index is the snapshot-wide hub index. */
  private static final int HUB_CELL = Integer.MAX_VALUE;

  static final long TOP_HUB_LABEL = VertexAddress.pack(HUB_CELL, 0);

  /** Union by rank cannot raise a rank by 32, so a root's rank tells whether its set is open. */
  private static final int OPEN_RANK = 32;

  /** Hubs are preferred as roots: edges that share endpoints need fewer labels and rounds. */
  private static final int HUB_RANK = 64;

  private static final int TOP_HUB_RANK = 96;

  private final Cell cell;
  private final CellLayout layout;
  private final int cellSlot;
  private final ForestMarks marks;
  private final CutEdgeJoin cutEdges;
  private final DisjointSets sets;
  private final EdgeRun undecided = new EdgeRun();

  /** An additional element of {@link #sets} for hub 0, which the cell need not mirror. */
  private final int topHub;

  CellContraction(Cell cell, int cellSlot, ForestMarks marks, CutEdgeJoin cutEdges) {
    this.cell = cell;
    this.layout = cell.layout();
    this.cellSlot = cellSlot;
    this.marks = marks;
    this.cutEdges = cutEdges;
    topHub = layout.getFirstGhost();
    sets = new DisjointSets(topHub + 1);
    sets.setRanks(layout.firstHub(), topHub, HUB_RANK);
    sets.setRanks(topHub, topHub + 1, TOP_HUB_RANK);
  }

  /** Marks the decided forest edges and returns the undecided primary edges. */
  EdgeRun contractCell(HubLevels levels) {
    int[] separateHubs = new int[layout.hubIndexes().length];
    Arrays.setAll(separateHubs, hub -> hub);
    int separateCount = separateHubs.length;
    int start = 0;
    for (int level = 0; level < levels.getLevelCount(); level++) {
      int end = levels.countEdgesWithinLimit(cell, level);
      scanEdges(start, end);
      separateCount = mergeHubs(separateHubs, separateCount, levels.getConnectedHubs(level));
      start = end;
    }
    scanEdges(start, cell.getEdgeCount());
    return undecided;
  }

  /** Merges the connected ones of {@code hubs} with hub 0, and compacts and counts the others. */
  private int mergeHubs(int[] hubs, int hubCount, BitSet connectedHubs) {
    int keptCount = 0;
    for (int index = 0; index < hubCount; index++) {
      if (connectedHubs.get(layout.hubIndexes()[hubs[index]])) {
        sets.mergeSets(topHub, layout.firstHub() + hubs[index]);
      } else {
        hubs[keptCount++] = hubs[index];
      }
    }
    return keptCount;
  }

  private void scanEdges(int start, int end) {
    int firstGhost = layout.getFirstGhost();
    int[] sources = cell.edgeSources();
    int[] targets = cell.edgeTargets();
    for (int edge = start; edge < end; edge++) {
      int source = sources[edge];
      int target = targets[edge];
      if (Math.max(source, target) >= firstGhost) {
        emitCutEdge(edge, source, sets.findRoot(Math.min(source, target)));
      } else {
        int sourceRoot = sets.findRoot(source);
        int targetRoot = sets.findRoot(target);
        if (sourceRoot != targetRoot) {
          linkSets(edge, sourceRoot, targetRoot);
        }
      }
    }
  }

  private void emitCutEdge(int edge, int source, int ownRoot) {
    if (sets.getRank(ownRoot) < OPEN_RANK) {
      sets.setRanks(ownRoot, ownRoot + 1, OPEN_RANK);
    }
    boolean isPrimary = source < layout.getFirstGhost();
    if (isPrimary && ownRoot == topHub) {
      cutEdges.deferEdge(cellSlot, edge, cell.edgeIds()[edge]);
    } else if (isPrimary) {
      emitEdge(edge, getLabel(ownRoot), EdgeRun.UNRESOLVED_LABEL);
    } else if (ownRoot != topHub) {
      long sourceAddress = layout.ghostAddresses()[source - layout.getFirstGhost()];
      cutEdges.reportTarget(
          VertexAddress.getCellIndex(sourceAddress),
          cell.edgeIds()[edge],
          cell.weights()[edge],
          getLabel(ownRoot));
    }
  }

  private void linkSets(int edge, int sourceRoot, int targetRoot) {
    if (Math.min(sets.getRank(sourceRoot), sets.getRank(targetRoot)) < OPEN_RANK) {
      marks.markEdge(ForestMarks.packOrigin(cellSlot, edge), cell.weights()[edge]);
    } else {
      emitEdge(edge, getLabel(sourceRoot), getLabel(targetRoot));
    }
    sets.linkRoots(sourceRoot, targetRoot);
  }

  private void emitEdge(int edge, long sourceLabel, long targetLabel) {
    long origin = ForestMarks.packOrigin(cellSlot, edge);
    undecided.appendEdge(
        cell.weights()[edge], cell.edgeIds()[edge], sourceLabel, targetLabel, origin);
  }

  private long getLabel(int root) {
    if (root == topHub) {
      return TOP_HUB_LABEL;
    }
    return root < layout.firstHub()
        ? VertexAddress.pack(layout.cellIndex(), root)
        : VertexAddress.pack(HUB_CELL, layout.hubIndexes()[root - layout.firstHub()]);
  }
}
