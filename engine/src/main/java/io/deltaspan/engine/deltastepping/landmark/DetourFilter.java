package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.engine.graph.GhostValues;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Drops most useless edges of a power-law graph while they are still packed, so that even the
 * landmark's own search needs only the rest. With A(u) the length of any path from u to the
 * landmark and D(v) that of any path from there to v, an arc (u, v) that weighs more than A(u) +
 * D(v) is on no shortest path.
 *
 * <p>A few Bellman-Ford rounds on the lightest edges between hubs give both bounds for the hubs,
 * and one pass over all edges extends them to the other vertices. Poor bounds only keep more edges.
 */
final class DetourFilter {
  /**
   * The filtered graphs of one worker's cells, and the cluster-wide work spent on them.
   *
   * @param reverseGraphs the same cells with every arc reversed; empty in an undirected snapshot
   */
  record Result(List<SearchGraph> graphs, List<SearchGraph> reverseGraphs, WorkCounters work) {}

  private static final int BLOCK_LENGTH = 256;
  private static final int LIGHT_SHARE_DIVISOR = 16;
  private static final int HUB_ROUND_COUNT = 5;

  /** The bound of a vertex without a known path. Two bounds add up without overflow. */
  private static final long NO_BOUND = UNREACHABLE / 2;

  private final int[] sources = new int[BLOCK_LENGTH];
  private final int[] targets = new int[BLOCK_LENGTH];
  private final long[] weights = new long[BLOCK_LENGTH];
  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final boolean directed;
  private long relaxationCount;

  private DetourFilter(Exchange exchange, AssignedSnapshot snapshot) {
    this.exchange = exchange;
    this.snapshot = snapshot;
    directed = snapshot.layout().directed();
  }

  /** Collective: the landmark is hub 0. Removes each of {@code cells} once it is filtered. */
  static Result filterCells(
      Exchange exchange, AssignedSnapshot snapshot, List<EdgesByWeight> cells) {
    DetourFilter filter = new DetourFilter(exchange, snapshot);
    Map<Integer, long[]> potentials = filter.computeBounds(cells, Direction.FORWARD);
    Map<Integer, long[]> offsets =
        filter.directed ? filter.computeBounds(cells, Direction.REVERSE) : potentials;
    List<SearchGraph> graphs = new ArrayList<>();
    List<SearchGraph> reverseGraphs = new ArrayList<>();
    long arcCount = 0;
    while (!cells.isEmpty()) {
      exchange.checkAborted();
      EdgesByWeight cell = cells.removeFirst();
      int cellIndex = cell.getLayout().cellIndex();
      long[] cellOffsets = Objects.requireNonNull(offsets.get(cellIndex));
      ArcColumns kept =
          filter.filterCell(
              cell, cellOffsets, Objects.requireNonNull(potentials.remove(cellIndex)));
      offsets.remove(cellIndex);
      CellLayout layout = kept.dropUnusedCopies(cell.getLayout());
      graphs.add(kept.buildGraph(layout, filter.directed));
      if (filter.directed) {
        reverseGraphs.add(kept.reverseArcs().buildGraph(layout, true));
      }
      arcCount += 2L * cell.getEdgeCount();
    }
    long relaxationCount = filter.relaxationCount + arcCount;
    exchange.recordWork(relaxationCount, 0);
    long totalCount = Reductions.sumValue(exchange, relaxationCount);
    WorkCounters work =
        WorkCounters.ofWork(
                Reductions.maxValue(exchange, relaxationCount),
                totalCount,
                exchange.getWorkerCount())
            .withRelaxations(totalCount, Reductions.sumValue(exchange, arcCount));
    return new Result(graphs, reverseGraphs, work);
  }

  /**
   * Collective: returns per cell index the bounds on the distances from the landmark or, if {@code
   * direction} is REVERSE, to it.
   */
  private Map<Integer, long[]> computeBounds(List<EdgesByWeight> cells, Direction direction) {
    long[] hubBounds = computeHubBounds(cells, direction);
    Map<Integer, long[]> boundsByCell = new HashMap<>();
    for (EdgesByWeight cell : cells) {
      exchange.checkAborted();
      boundsByCell.put(cell.getLayout().cellIndex(), computeCellBounds(cell, hubBounds, direction));
    }
    List<CellLayout> layouts = cells.stream().map(EdgesByWeight::getLayout).toList();
    GhostValues.fetchGhostValues(exchange, snapshot.rankOfCell(), layouts, boundsByCell);
    return boundsByCell;
  }

  /** Unpacks the block of edges that starts at {@code start}, and returns its length. */
  private int unpackBlock(EdgesByWeight cell, int start) {
    int count = Math.min(BLOCK_LENGTH, cell.getEdgeCount() - start);
    cell.unpackEnds(start, count, sources, targets);
    cell.unpackWeights(start, count, weights);
    return count;
  }

  private long[] computeHubBounds(List<EdgesByWeight> cells, Direction direction) {
    ArcColumns lightEdges = new ArcColumns(0);
    cells.forEach(cell -> collectLightHubEdges(cell, lightEdges));
    ArcColumns edges = direction == Direction.REVERSE ? lightEdges.reverseArcs() : lightEdges;
    int hubCount = snapshot.layout().hubCount();
    long[] bounds = new long[hubCount];
    Arrays.fill(bounds, 1, hubCount, NO_BOUND);
    for (int round = 0; round < HUB_ROUND_COUNT; round++) {
      relaxEdges(
          bounds,
          edges.sources().elements(),
          edges.targets().elements(),
          edges.weights().elements(),
          edges.sources().size());
      relaxationCount += (directed ? 1L : 2L) * edges.sources().size();
      bounds = exchange.allReduce(bounds, Exchange.Reducer.MIN);
    }
    return bounds;
  }

  private void collectLightHubEdges(EdgesByWeight cell, ArcColumns edges) {
    int[] hubIndexes = cell.getLayout().hubIndexes();
    int firstHub = cell.getLayout().firstHub();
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

  private long[] computeCellBounds(EdgesByWeight cell, long[] hubBounds, Direction direction) {
    CellLayout layout = cell.getLayout();
    boolean reversed = direction == Direction.REVERSE;
    long[] bounds = new long[layout.getLocalCount()];
    Arrays.fill(bounds, NO_BOUND);
    for (int hub = 0; hub < layout.hubIndexes().length; hub++) {
      bounds[layout.firstHub() + hub] = hubBounds[layout.hubIndexes()[hub]];
    }
    for (int start = 0; start < cell.getEdgeCount(); start += BLOCK_LENGTH) {
      int count = unpackBlock(cell, start);
      relaxEdges(
          bounds, reversed ? targets : sources, reversed ? sources : targets, weights, count);
    }
    return bounds;
  }

  private void relaxEdges(long[] bounds, int[] sources, int[] targets, long[] weights, int count) {
    for (int edge = 0; edge < count; edge++) {
      long weight = Math.min(weights[edge], NO_BOUND);
      long sourceBound = bounds[sources[edge]];
      long targetBound = bounds[targets[edge]];
      long gap = targetBound - sourceBound;
      if ((directed ? gap : Math.abs(gap)) > weight) {
        bounds[sourceBound > targetBound ? sources[edge] : targets[edge]] =
            Math.min(sourceBound, targetBound) + weight;
      }
    }
  }

  private ArcColumns filterCell(EdgesByWeight cell, long[] offsets, long[] potentials) {
    ArcColumns kept = new ArcColumns(cell.getEdgeCount() / 4);
    for (int start = 0; start < cell.getEdgeCount(); start += BLOCK_LENGTH) {
      keepShortEdges(unpackBlock(cell, start), offsets, potentials, kept);
    }
    return kept;
  }

  private void keepShortEdges(int count, long[] offsets, long[] potentials, ArcColumns kept) {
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
          1 - (int) ((offsets[source] + potentials[target] - Math.min(weight, NO_BOUND)) >>> 63);
    }
    kept.sources().addElements(kept.sources().size(), sources, 0, keptCount);
    kept.targets().addElements(kept.targets().size(), targets, 0, keptCount);
    kept.weights().addElements(kept.weights().size(), weights, 0, keptCount);
  }
}
