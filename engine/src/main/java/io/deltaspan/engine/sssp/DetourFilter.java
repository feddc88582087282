package io.deltaspan.engine.sssp;

import static io.deltaspan.graph.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.graph.CellLayout;
import io.deltaspan.graph.PackedCell;
import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Drops most useless edges of a power-law graph while they are still packed, so that even the
 * landmark's own search needs only the rest. With U the length of any path from the landmark, an
 * undirected edge (u, v) that weighs more than U(u) + U(v) is on no shortest path.
 *
 * <p>A few Bellman-Ford rounds on the lightest edges between hubs give U for the hubs, and one pass
 * over all edges extends it to the other vertices. A poor U only keeps more edges.
 */
final class DetourFilter {
  /** The filtered graphs of one worker's cells, and the cluster-wide work spent on them. */
  record Result(List<SearchGraph> graphs, WorkCounters work) {}

  private static final int BLOCK_LENGTH = 256;
  private static final int LIGHT_SHARE_DIVISOR = 16;
  private static final int HUB_ROUND_COUNT = 5;

  /** The bound of a vertex without a known path. Two bounds add up without overflow. */
  private static final long NO_BOUND = UNREACHABLE / 2;

  private final int[] sources = new int[BLOCK_LENGTH];
  private final int[] targets = new int[BLOCK_LENGTH];
  private final long[] weights = new long[BLOCK_LENGTH];
  private long relaxationCount;

  private DetourFilter() {}

  /** Collective: the landmark is hub 0. Removes each of {@code cells} once it is filtered. */
  static Result filterCells(Exchange exchange, AssignedSnapshot snapshot, List<PackedCell> cells) {
    DetourFilter filter = new DetourFilter();
    long[] hubBounds = filter.computeHubBounds(exchange, cells, snapshot.layout().hubCount());
    Map<Integer, long[]> boundsByCell = new HashMap<>();
    long arcCount = 0;
    for (PackedCell cell : cells) {
      exchange.checkAborted();
      boundsByCell.put(cell.layout().cellIndex(), filter.computeBounds(cell, hubBounds));
      arcCount += 2L * cell.getEdgeCount();
    }
    List<CellLayout> layouts = cells.stream().map(PackedCell::layout).toList();
    GhostValues.fetchGhostValues(exchange, snapshot.rankOfCell(), layouts, boundsByCell);
    List<SearchGraph> graphs = new ArrayList<>();
    while (!cells.isEmpty()) {
      exchange.checkAborted();
      PackedCell cell = cells.removeFirst();
      long[] bounds = Objects.requireNonNull(boundsByCell.remove(cell.layout().cellIndex()));
      graphs.add(filter.filterCell(cell, bounds));
    }
    long relaxationCount = filter.relaxationCount + arcCount;
    exchange.recordWork(relaxationCount, 0);
    long[] totals =
        exchange.allReduce(
            new long[] {relaxationCount, arcCount, relaxationCount},
            (left, right) ->
                new long[] {left[0] + right[0], left[1] + right[1], Math.max(left[2], right[2])});
    double meanWork = (double) totals[0] / exchange.getWorkerCount();
    return new Result(
        graphs, new WorkCounters(0, 0, 0, (double) totals[2], meanWork, totals[0], totals[1], 0));
  }

  /** Unpacks the block of edges that starts at {@code start}, and returns its length. */
  private int unpackBlock(PackedCell cell, int start) {
    int count = Math.min(BLOCK_LENGTH, cell.getEdgeCount() - start);
    cell.edgeSources().unpackInts(start, count, sources);
    cell.edgeTargets().unpackInts(start, count, targets);
    long firstWeight = cell.weights().getValue(start);
    if (firstWeight == cell.weights().getValue(start + count - 1)) {
      Arrays.fill(weights, firstWeight);
    } else {
      for (int index = 0; index < count; index++) {
        weights[index] = cell.weights().getValue(start + index);
      }
    }
    return count;
  }

  private long[] computeHubBounds(Exchange exchange, List<PackedCell> cells, int hubCount) {
    ArcColumns edges = new ArcColumns(0);
    cells.forEach(cell -> collectLightHubEdges(cell, edges));
    long[] bounds = new long[hubCount];
    Arrays.fill(bounds, 1, hubCount, NO_BOUND);
    for (int round = 0; round < HUB_ROUND_COUNT; round++) {
      relaxEdges(
          bounds,
          edges.sources().elements(),
          edges.targets().elements(),
          edges.weights().elements(),
          edges.sources().size());
      relaxationCount += 2L * edges.sources().size();
      bounds = exchange.allReduce(bounds, Exchange.Reducer.MIN);
    }
    return bounds;
  }

  private void collectLightHubEdges(PackedCell cell, ArcColumns edges) {
    int[] hubIndexes = cell.layout().hubIndexes();
    int firstHub = cell.layout().firstHub();
    int end = Math.ceilDiv(cell.getEdgeCount(), LIGHT_SHARE_DIVISOR);
    for (int start = 0; start < end; start += BLOCK_LENGTH) {
      for (int index = 0, count = unpackBlock(cell, start); index < count; index++) {
        int source = sources[index] - firstHub;
        int target = targets[index] - firstHub;
        if (Math.min(source, target) >= 0 && Math.max(source, target) < hubIndexes.length) {
          edges.appendArc(hubIndexes[source], hubIndexes[target], weights[index]);
        }
      }
    }
  }

  private long[] computeBounds(PackedCell cell, long[] hubBounds) {
    CellLayout layout = cell.layout();
    long[] bounds = new long[layout.getLocalCount()];
    Arrays.fill(bounds, NO_BOUND);
    for (int hub = 0; hub < layout.hubIndexes().length; hub++) {
      bounds[layout.firstHub() + hub] = hubBounds[layout.hubIndexes()[hub]];
    }
    for (int start = 0; start < cell.getEdgeCount(); start += BLOCK_LENGTH) {
      relaxEdges(bounds, sources, targets, weights, unpackBlock(cell, start));
    }
    return bounds;
  }

  private static void relaxEdges(
      long[] bounds, int[] sources, int[] targets, long[] weights, int count) {
    for (int edge = 0; edge < count; edge++) {
      long weight = Math.min(weights[edge], NO_BOUND);
      long sourceBound = bounds[sources[edge]];
      long targetBound = bounds[targets[edge]];
      if (Math.abs(sourceBound - targetBound) > weight) {
        bounds[sourceBound > targetBound ? sources[edge] : targets[edge]] =
            Math.min(sourceBound, targetBound) + weight;
      }
    }
  }

  private SearchGraph filterCell(PackedCell cell, long[] bounds) {
    ArcColumns kept = new ArcColumns(cell.getEdgeCount() / 4);
    for (int start = 0; start < cell.getEdgeCount(); start += BLOCK_LENGTH) {
      keepShortEdges(unpackBlock(cell, start), bounds, kept);
    }
    return kept.buildGraph(dropUnusedCopies(cell.layout(), kept), false);
  }

  private void keepShortEdges(int count, long[] bounds, ArcColumns kept) {
    // Compacts the block without a branch, so that the loads of the bounds overlap.
    int keptCount = 0;
    for (int index = 0; index < count; index++) {
      int source = sources[index];
      int target = targets[index];
      long weight = weights[index];
      sources[keptCount] = source;
      targets[keptCount] = target;
      weights[keptCount] = weight;
      keptCount +=
          1 - (int) ((bounds[source] + bounds[target] - Math.min(weight, NO_BOUND)) >>> 63);
    }
    kept.sources().addElements(kept.sources().size(), sources, 0, keptCount);
    kept.targets().addElements(kept.targets().size(), targets, 0, keptCount);
    kept.weights().addElements(kept.weights().size(), weights, 0, keptCount);
  }

  /**
   * Returns the layout without the mirrors and ghosts of no edge, and renumbers the edges to it.
   */
  private static CellLayout dropUnusedCopies(CellLayout layout, ArcColumns edges) {
    boolean[] used = new boolean[layout.getLocalCount()];
    Arrays.fill(used, 0, layout.ownedCount(), true);
    for (int edge = 0; edge < edges.sources().size(); edge++) {
      used[edges.sources().getInt(edge)] = true;
      used[edges.targets().getInt(edge)] = true;
    }
    int[] newIndexes = new int[used.length];
    IntArrayList hubIndexes = new IntArrayList();
    LongArrayList ghostAddresses = new LongArrayList();
    int usedCount = 0;
    for (int index = 0; index < used.length; index++) {
      if (used[index]) {
        newIndexes[index] = usedCount++;
        if (index >= layout.getFirstGhost()) {
          ghostAddresses.add(layout.ghostAddresses()[index - layout.getFirstGhost()]);
        } else if (index >= layout.firstHub()) {
          hubIndexes.add(layout.hubIndexes()[index - layout.firstHub()]);
        }
      }
    }
    edges.sources().replaceAll((int index) -> newIndexes[index]);
    edges.targets().replaceAll((int index) -> newIndexes[index]);
    return new CellLayout(
        layout.cellIndex(),
        layout.boundaryCount(),
        layout.firstHub(),
        layout.ownedCount(),
        hubIndexes.toIntArray(),
        ghostAddresses.toLongArray());
  }
}
