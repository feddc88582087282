package io.deltaspan.engine.mst;

import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Which hubs are connected to hub 0 below each of a few edge keys, replicated on every worker.
 *
 * <p>In a power-law graph each cell mirrors most hubs but holds few edges of each, so it sees few
 * cycles. The lightest hub-to-hub edges of all cells together already connect most hubs. A cell
 * that knows this treats those hubs as one vertex for all heavier edges, which filters them as in
 * Filter-Kruskal. Level k uses about 2^k edges per hub. The search need not be complete: a hub that
 * it misses only costs filtering.
 */
final class HubLevels {
  /** By level, the all-reduces of its search. More gained under 1% (journal/first-tree.md). */
  private static final int[] SWEEP_COUNTS = {3, 2, 2, 1, 1};

  private static final int LEVEL_COUNT = SWEEP_COUNTS.length;

  private static final Exchange.Reducer UNION =
      Exchange.Reducer.forEachElement((left, right) -> left | right);

  /** The weight of level k's heaviest edge at index 2k, and its edge id at 2k + 1. */
  private long[] limits = new long[2 * LEVEL_COUNT];

  /** For each level, a bitmap of the hubs that it connects to hub 0. */
  private final List<BitSet> connectedHubs = new ArrayList<>();

  private HubLevels() {}

  /** Returns levels that connect nothing. */
  static HubLevels createEmpty() {
    return new HubLevels();
  }

  /** Returns whether mirrors are numerous enough to leave many edges undecided. */
  static boolean isWorthwhile(SnapshotLayout layout) {
    return (long) layout.hubCount() * (layout.countCells() - 1) > layout.edgeCount() / 32;
  }

  /** Collective. The snapshot must have a hub. */
  static HubLevels searchHubs(
      Exchange exchange,
      SnapshotLayout layout,
      int slotCount,
      IntFunction<EdgesByWeight> cellReader) {
    HubLevels levels = new HubLevels();
    int hubCount = layout.hubCount();
    List<LongArrayList> edgesByLevel =
        Stream.generate(LongArrayList::new).limit(LEVEL_COUNT).toList();
    for (int slot = 0; slot < slotCount; slot++) {
      EdgesByWeight cell = cellReader.apply(slot);
      levels.sampleEdges(cell, Math.ceilDiv(hubCount, layout.countCells()), edgesByLevel);
    }
    levels.limits = exchange.allReduce(levels.limits, HubLevels::selectHeavierLimits);
    long[] connected = new long[Math.ceilDiv(hubCount, Long.SIZE)];
    connected[0] = 1;
    LongArrayList pendingEdges = new LongArrayList();
    for (int level = 0; level < LEVEL_COUNT; level++) {
      pendingEdges.addAll(edgesByLevel.get(level));
      for (int sweep = 0; sweep < SWEEP_COUNTS[level]; sweep++) {
        connectNeighbors(pendingEdges, connected);
        connected = exchange.allReduce(connected, UNION);
      }
      levels.connectedHubs.add(BitSet.valueOf(connected));
    }
    return levels;
  }

  /** Adds the cell's lightest hub-to-hub edges, as pairs of hub indexes, and raises the limits. */
  private void sampleEdges(
      EdgesByWeight cell, long firstLevelLength, List<LongArrayList> edgesByLevel) {
    int firstHub = cell.getLayout().firstHub();
    int[] hubIndexes = cell.getLayout().hubIndexes();
    long[] cellLimits = new long[limits.length];
    // Most cells have no hub-to-hub edge; without this bound they would be scanned to the end.
    int end = (int) Math.min(cell.getEdgeCount(), firstLevelLength << LEVEL_COUNT);
    EdgeBlock block = new EdgeBlock();
    int nextEdge = 0;
    int index = 0;
    int sampledCount = 0;
    int lastSampled = -1;
    for (int level = 0; level < LEVEL_COUNT; level++) {
      LongArrayList edges = edgesByLevel.get(level);
      while (sampledCount < firstLevelLength << level && (index < block.length || nextEdge < end)) {
        if (index == block.length) {
          nextEdge = block.unpackEdges(cell, nextEdge, end);
          block.keepEdgesWithin(firstHub, firstHub + hubIndexes.length);
          index = 0;
          continue;
        }
        long source = hubIndexes[block.sources[index] - firstHub];
        edges.add(source << 32 | hubIndexes[block.targets[index] - firstHub]);
        lastSampled = block.edges[index++];
        sampledCount++;
      }
      if (lastSampled >= 0) {
        cellLimits[2 * level] = cell.getWeight(lastSampled);
        cellLimits[2 * level + 1] = cell.getEdgeId(lastSampled);
      }
    }
    selectHeavierLimits(limits, cellLimits);
  }

  private static long[] selectHeavierLimits(long[] limits, long[] others) {
    for (int index = 0; index < limits.length; index += 2) {
      if (EdgeRun.isLighter(limits[index], limits[index + 1], others[index], others[index + 1])) {
        System.arraycopy(others, index, limits, index, 2);
      }
    }
    return limits;
  }

  /** Connects both ends of each edge that has a connected end, and removes those edges. */
  private static void connectNeighbors(LongArrayList edges, long[] connected) {
    long[] pairs = edges.elements();
    int keptCount = 0;
    for (int edge = 0; edge < edges.size(); edge++) {
      int source = (int) (pairs[edge] >>> 32);
      int target = (int) pairs[edge];
      long bit = (connected[source >>> 6] >>> source | connected[target >>> 6] >>> target) & 1;
      connected[source >>> 6] |= bit << source;
      connected[target >>> 6] |= bit << target;
      pairs[keptCount] = pairs[edge];
      keptCount += 1 - (int) bit;
    }
    edges.size(keptCount);
  }

  int getLevelCount() {
    return connectedHubs.size();
  }

  /** Returns the hubs that the edges up to the limit of {@code level} connect to hub 0. */
  BitSet getConnectedHubs(int level) {
    return connectedHubs.get(level);
  }

  /** Returns the number of edges of {@code cell} that are not heavier than the level's limit. */
  int countEdgesWithinLimit(EdgesByWeight cell, int level) {
    return cell.countEdgesUpTo(limits[2 * level], limits[2 * level + 1]);
  }
}
