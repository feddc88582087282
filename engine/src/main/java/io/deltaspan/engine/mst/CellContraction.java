package io.deltaspan.engine.mst;

import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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
 *
 * <p>The edges are unpacked a block at a time. A branch-free filter drops those whose ends were
 * connected before the block, so its cache misses overlap and only the others reach the
 * unpredictable branches above.
 */
final class CellContraction {
  /** The cell index in a hub's label. Its local index is the snapshot-wide hub index. */
  static final int HUB_CELL = Integer.MAX_VALUE;

  static final long TOP_HUB_LABEL = VertexAddress.pack(HUB_CELL, 0);

  /** Union by rank cannot raise a rank by 32, so a root's rank tells whether its set is open. */
  private static final int OPEN_RANK = 32;

  /** Hubs are preferred as roots: edges that share endpoints need fewer labels and rounds. */
  private static final int HUB_RANK = 64;

  private static final int TOP_HUB_RANK = 96;

  private final int cellSlot;
  private final ForestMarks marks;
  private final HubLevels levels;
  private final DisjointSets sets;

  /** One element of {@link #sets} that represents all ghosts and is never merged. */
  private final int ghost;

  /** An additional element of {@link #sets} for hub 0, which the cell need not mirror. */
  private final int topHub;

  /** The positions, among the cell's hubs, of those that no level has merged with hub 0. */
  private final int[] separateHubs;

  /** Null without hub levels, which alone connect vertices to {@link #topHub}. */
  private final @Nullable TopHubFilter topHubFilter;

  private final EdgeBlock block = new EdgeBlock();
  private int separateHubCount;
  private int nextLevel;
  private int nextEdge;

  CellContraction(CellLayout layout, int cellSlot, ForestMarks marks, HubLevels levels) {
    this.cellSlot = cellSlot;
    this.marks = marks;
    this.levels = levels;
    ghost = layout.getFirstGhost();
    topHub = ghost + 1;
    sets = new DisjointSets(topHub + 1);
    sets.setRanks(layout.firstHub(), ghost, HUB_RANK);
    sets.setRanks(topHub, topHub + 1, TOP_HUB_RANK);
    topHubFilter = levels.getLevelCount() == 0 ? null : new TopHubFilter(ghost);
    separateHubCount = layout.hubIndexes().length;
    separateHubs = new int[separateHubCount];
    Arrays.setAll(separateHubs, hub -> hub);
  }

  /**
   * Continues the pass up to edge index {@code end}: marks the decided forest edges and returns the
   * undecided primary edges.
   */
  EdgeRun contractEdges(EdgesByWeight cell, int end, CutEdgeJoin cutEdges) {
    EdgeRun undecided = new EdgeRun();
    for (; nextLevel < levels.getLevelCount(); nextLevel++) {
      int levelEnd = levels.countEdgesWithinLimit(cell, nextLevel);
      if (levelEnd >= end) {
        break;
      }
      scanEdges(cell, levelEnd, cutEdges, undecided);
      mergeHubs(cell.getLayout(), levels.getConnectedHubs(nextLevel));
    }
    scanEdges(cell, end, cutEdges, undecided);
    return undecided;
  }

  private void mergeHubs(CellLayout layout, BitSet connectedHubs) {
    int keptCount = 0;
    for (int index = 0; index < separateHubCount; index++) {
      int hub = separateHubs[index];
      if (connectedHubs.get(layout.hubIndexes()[hub])) {
        sets.mergeSets(topHub, layout.firstHub() + hub);
        Objects.requireNonNull(topHubFilter).addVertex(layout.firstHub() + hub);
      } else {
        separateHubs[keptCount++] = hub;
      }
    }
    separateHubCount = keptCount;
  }

  private void scanEdges(EdgesByWeight cell, int end, CutEdgeJoin cutEdges, EdgeRun undecided) {
    while (nextEdge < end) {
      nextEdge = block.unpackEdges(cell, nextEdge, end);
      if (topHubFilter != null) {
        topHubFilter.filterEdges(block, cutEdges.getDeferredEdges(cellSlot));
      }
      sets.findAncestors(block.sources, block.length, ghost);
      sets.findAncestors(block.targets, block.length, ghost);
      block.dropLoops();
      decideEdges(cell, cutEdges, undecided);
      if (topHubFilter != null) {
        topHubFilter.addConnectedEnds(sets, topHub);
      }
    }
  }

  private void decideEdges(EdgesByWeight cell, CutEdgeJoin cutEdges, EdgeRun undecided) {
    for (int index = 0; index < block.length; index++) {
      int edge = block.edges[index];
      int source = sets.findRoot(block.sources[index]);
      int target = sets.findRoot(block.targets[index]);
      if (source == ghost) {
        reportCutEdge(cell, edge, target, cutEdges);
      } else if (target == ghost && source == topHub) {
        cutEdges.getDeferredEdges(cellSlot).set(edge);
      } else if (target == ghost) {
        openSet(source);
        emitEdge(cell, edge, source, target, undecided);
      } else if (source != target) {
        if (sets.linkRoots(source, target) < OPEN_RANK) {
          marks.markEdge(ForestMarks.packOrigin(cellSlot, edge), cell.getWeight(edge));
        } else {
          emitEdge(cell, edge, source, target, undecided);
        }
      }
    }
  }

  private void openSet(int root) {
    sets.setRanks(root, root + 1, Math.max(OPEN_RANK, sets.getRank(root)));
  }

  private void reportCutEdge(EdgesByWeight cell, int edge, int targetRoot, CutEdgeJoin cutEdges) {
    if (targetRoot != topHub) {
      openSet(targetRoot);
      int source = cell.getSource(edge, Direction.FORWARD);
      cutEdges.reportTarget(
          VertexAddress.getCellIndex(cell.getLayout().ghostAddresses()[source - ghost]),
          cell.getEdgeId(edge),
          cell.getWeight(edge),
          getLabel(cell.getLayout(), targetRoot));
    }
  }

  private void emitEdge(EdgesByWeight cell, int edge, int sourceRoot, int targetRoot, EdgeRun run) {
    run.appendEdge(
        cell.getWeight(edge),
        cell.getEdgeId(edge),
        getLabel(cell.getLayout(), sourceRoot),
        getLabel(cell.getLayout(), targetRoot),
        ForestMarks.packOrigin(cellSlot, edge));
  }

  private long getLabel(CellLayout layout, int root) {
    if (root >= ghost) {
      return root == topHub ? TOP_HUB_LABEL : EdgeRun.UNRESOLVED_LABEL;
    }
    return root < layout.firstHub()
        ? VertexAddress.pack(layout.cellIndex(), root)
        : VertexAddress.pack(HUB_CELL, layout.hubIndexes()[root - layout.firstHub()]);
  }
}
