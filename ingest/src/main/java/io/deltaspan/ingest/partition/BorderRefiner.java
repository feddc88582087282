package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToLongFunction;

/**
 * Improves all borders between cells at once.
 *
 * <p>A breadth-first search from the border vertices assigns each nearby vertex to the nearest
 * other cell. That gives one band per pair of adjacent cells, and the bands are disjoint. One
 * worker gathers a band and bisects it again, with everything outside fixed. A cell's spare
 * capacity is divided among its bands, so concurrent moves cannot overload it.
 */
final class BorderRefiner {
  /** The method that bisects the bands, with its band size and its stop rule. */
  enum Strategy {
    /** Local search on a coarse level, where rounds are cheap. */
    COARSE_SEARCH(0.6, 10, 0.05),
    /** The exact minimum of boundary vertices in each band of the input graph. */
    FINE_FLOW(0.08, 6, 0.3);

    /** The bands stop growing at this share of the vertices. */
    private final double bandShare;

    private final int maxRoundCount;

    /** A round that shrinks the border by a smaller share is the last. */
    private final double minRoundGain;

    Strategy(double bandShare, int maxRoundCount, double minRoundGain) {
      this.bandShare = bandShare;
      this.maxRoundCount = maxRoundCount;
      this.minRoundGain = minRoundGain;
    }
  }

  private record Totals(long vertexCount, long cutWeight) {}

  private static final int MAX_BAND_DEPTH = 48;

  /** A larger band gets a local search instead of a flow, whose time is not linear. */
  private static final int MAX_FLOW_ARCS = 1 << 20;

  /** With more border vertices than this share, the graph has too little locality to gain. */
  private static final double MAX_BORDER_SHARE = 0.5;

  /** A cell does not shrink below this share of the load limit. */
  private static final double MIN_FILL_RATIO = 0.8;

  private final Exchange exchange;
  private final DistributedGraph graph;
  private final int[] loads;
  private final CellAssignment assignment;
  private final long maxCellLoad;
  private final WorkerShares shares;
  private final long vertexCount;
  private final int maxContactCount;

  BorderRefiner(
      Exchange exchange,
      DistributedGraph graph,
      int[] loads,
      CellAssignment assignment,
      long maxCellLoad,
      WorkerShares shares,
      int maxContactCount) {
    this.maxContactCount = maxContactCount;
    this.shares = shares;
    this.exchange = exchange;
    this.graph = graph;
    this.loads = loads;
    this.assignment = assignment;
    this.maxCellLoad = maxCellLoad;
    vertexCount = Reductions.sumValue(exchange, graph.countConnectedVertices());
  }

  /**
   * Collective: moves vertices between the cells of the assignment. Both {@code candidates} and the
   * result contain at least one end of every cut edge.
   */
  BitSet refineBorders(BitSet candidates, Strategy strategy) {
    BitSet current = candidates;
    double previousSize = Double.POSITIVE_INFINITY;
    for (int round = 0; round < strategy.maxRoundCount; round++) {
      Border border =
          Border.findBorder(exchange, graph, assignment, current, maxContactCount).orElse(null);
      if (border == null) {
        break;
      }
      current = border.toBitSet();
      Totals totals =
          Reductions.reduceRecord(
              exchange,
              new Totals(border.vertices().length, Arrays.stream(border.cutWeights()).sum()),
              Exchange.Reducer.SUM);
      long borderCount = totals.vertexCount();
      long size = strategy == Strategy.FINE_FLOW ? borderCount : totals.cutWeight();
      if (borderCount == 0
          || borderCount > MAX_BORDER_SHARE * vertexCount
          || size > (1 - strategy.minRoundGain) * previousSize) {
        break;
      }
      previousSize = (double) size;
      Long2ObjectMap<IntArrayList> bands = findBands(border, borderCount, strategy.bandShare);
      current.or(bisectBands(border, bands, strategy, round));
    }
    return current;
  }

  /** Returns the vertices by the cells of their band, the lower above the higher. */
  private Long2ObjectMap<IntArrayList> findBands(
      Border border, long borderCount, double bandShare) {
    RegionGrowth growth = new RegionGrowth(exchange, graph);
    for (int position = 0; position < border.vertices().length; position++) {
      growth.addSeed(border.vertices()[position], border.partnerCells()[position]);
    }
    double sizeLimit = Math.max(bandShare * vertexCount, 2.0 * borderCount);
    long senderCount = 0;
    long frontierSize = borderCount;
    for (int depth = 0;
        depth < MAX_BAND_DEPTH && frontierSize > 0 && senderCount + frontierSize < sizeLimit;
        depth++) {
      frontierSize = growth.growOneHop((_, _, _, _) -> {});
      senderCount += frontierSize;
    }
    return SubgraphBisections.groupMembers(
        graph.getVertexCount(),
        vertex -> {
          long partner = growth.getLabel(vertex);
          long cell = assignment.cellOfVertex()[vertex];
          return partner == RegionGrowth.UNLABELED
              ? SubgraphBisections.NO_SUBGRAPH
              : Math.min(cell, partner) << 32 | Math.max(cell, partner);
        });
  }

  /** Returns the vertices that moved. */
  private BitSet bisectBands(
      Border border, Long2ObjectMap<IntArrayList> bands, Strategy strategy, int round) {
    int[] cells = assignment.cellOfVertex();
    byte[] sides = new byte[cells.length];
    long[] ownBandLoads = new long[assignment.cellCount()];
    bands.forEach(
        (band, vertices) ->
            vertices.forEach(
                (int vertex) -> {
                  sides[vertex] = (byte) (cells[vertex] == (int) band ? 1 : 0);
                  ownBandLoads[cells[vertex]] += loads[vertex];
                }));
    long[] cellLoads = assignment.sumLoads(exchange, loads);
    long[] bandLoads = exchange.allReduce(ownBandLoads, Exchange.Reducer.SUM);
    BitSet onBorder = border.toBitSet();
    IntToLongFunction signedWeights =
        vertex -> {
          long towardOwnCell = graph.sumWeights(vertex);
          if (onBorder.get(vertex)) {
            int position = Arrays.binarySearch(border.vertices(), vertex);
            towardOwnCell -= border.cutWeights()[position] + border.partnerWeights()[position];
          }
          return sides[vertex] == 1 ? towardOwnCell : -towardOwnCell;
        };
    new SubgraphBisections(graph, loads, bands, sides, signedWeights)
        .bisectSubgraphs(
            exchange,
            band -> new int[] {shares.selectRank(band)},
            (band, subgraph, oldSides) ->
                new SubgraphBisections.Solution(
                    bisectBand(
                        subgraph,
                        oldSides,
                        computeRange(band, subgraph, oldSides, cellLoads, bandLoads),
                        strategy,
                        Hashing.mixBits(band) + round),
                    0));
    BitSet moved = new BitSet();
    bands.forEach(
        (band, vertices) ->
            vertices.forEach(
                (int vertex) -> {
                  int cell = (int) (sides[vertex] == 0 ? band >>> 32 : band);
                  if (cell != cells[vertex]) {
                    cells[vertex] = cell;
                    moved.set(vertex);
                  }
                }));
    return moved;
  }

  /** Gives a band the share of each cell's spare load that it has of all that cell's bands. */
  private Bisection.LoadRange computeRange(
      long band, LocalGraph subgraph, byte[] sides, long[] cellLoads, long[] bandLoads) {
    int[] cells = {(int) (band >>> 32), (int) band};
    long firstSideLoad = subgraph.sumFirstSide(sides);
    long[] sideLoads = {firstSideLoad, subgraph.sumLoads() - firstSideLoad};
    long[] maxGains = new long[2];
    long[] maxLosses = new long[2];
    for (int side = 0; side < 2; side++) {
      double share = (double) sideLoads[side] / Math.max(1, bandLoads[cells[side]]);
      long cellLoad = cellLoads[cells[side]];
      maxGains[side] = (long) Math.floor(share * (maxCellLoad - cellLoad));
      maxLosses[side] = (long) (share * Math.max(0, cellLoad - MIN_FILL_RATIO * maxCellLoad));
    }
    // An overloaded cell has a negative gain: it must shed load where its neighbor has capacity.
    long maxChange = Math.min(maxGains[0], maxLosses[1]);
    long minChange = -Math.min(maxGains[1], maxLosses[0]);
    if (minChange > maxChange) {
      minChange = Math.clamp(0, maxChange, minChange);
      maxChange = minChange;
    }
    return new Bisection.LoadRange(firstSideLoad + minChange, firstSideLoad + maxChange);
  }

  /** The biases arrive as signed weights over all arcs; those inside the band are subtracted. */
  private static byte[] bisectBand(
      LocalGraph band, byte[] sides, Bisection.LoadRange range, Strategy strategy, long seed) {
    for (int vertex = 0; vertex < sides.length; vertex++) {
      band.biases()[vertex] -= band.sumSignedWeights(vertex, sides);
    }
    if (strategy == Strategy.FINE_FLOW && band.offsets()[sides.length] <= MAX_FLOW_ARCS) {
      return BoundaryFlow.minimizeBoundary(band, sides, range).orElse(sides);
    }
    return new MultilevelBisector(range, seed).improveBisection(band, sides).getSides();
  }
}
