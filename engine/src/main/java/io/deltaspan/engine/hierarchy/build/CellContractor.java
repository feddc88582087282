package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Contracts the interior of one cell: removes its vertices one by one, and adds a shortcut for each
 * path through the removed vertex that has no witness, that is, no other path that is as short.
 * Distances between the remaining vertices never change.
 *
 * <p>Contraction hierarchies (Geisberger et al., 2008) spend nearly all their time in one Dijkstra
 * search per neighbor of every vertex considered. Here a pass instead covers the graph with small
 * {@link Region}s, and computes all distances within each by SIMD Bellman-Ford. Contraction
 * preserves distances, so that one {@link DistanceMatrix} answers every witness query of its
 * region, identifies the arcs that lie on no shortest path, and holds the weights of the others.
 *
 * <p>There is no global priority queue. Each region contracts, lowest priority first, its vertices
 * up to the pass's threshold, which is a percentile of the priorities that the previous pass left.
 * A pass skips each vertex that was blocked and has lost no neighbor since, so an area that cannot
 * be contracted is examined once, not in every pass and on every level. Passes end when they no
 * longer shrink the graph in proportion to their cost.
 */
public final class CellContractor {
  /** The priority of a vertex that must stay unless its arcs change. */
  private static final int BLOCKED = 1023;

  private static final int CONTRACTED = -1;

  /** Makes all priorities positive. */
  private static final int ZERO_PRIORITY = 2 * WitnessFinder.MAX_DEGREE;

  private static final int FIRST_THRESHOLD = ZERO_PRIORITY + 50;
  private static final int THRESHOLD_PERCENTILE = 90;

  /** A vertex whose priority has risen still comes next if it is within this of the lowest. */
  private static final int PRIORITY_SLACK = 8;

  /**
   * The first passes over a sparse graph take most of the time, and their witnesses are short. They
   * use half the region and one sweep less (journal/index-contraction.md).
   */
  private static final int MAX_FAST_PASS_COUNT = 3;

  private static final int MAX_FAST_PASS_DEGREE = 10;

  /** The fraction by which a pass over the whole cell must shrink it; less for a cheaper pass. */
  private static final double MIN_SHRINKAGE = 0.05;

  /** The cost of a core vertex, in arcs. */
  private static final int VERTEX_COST = 6;

  private final RemainingGraph graph;
  private final ContractionOptions options;
  private final Runnable checkAborted;
  private final int boundaryCount;
  private final Region region;
  private final DistanceMatrix matrix;
  private final RegionGraph arcs;
  private final WitnessFinder finder;
  private final IntArrayList order = new IntArrayList();
  private final ArcRecorder inRecorder;
  private final ArcRecorder outRecorder;
  private final short[] priorities;
  private final int[] remaining;
  private int remainingCount;

  /** The length of the longest chain of contracted vertices below each vertex. */
  private final int[] levels;

  /** Marks the vertices that lost a neighbor after their priority was computed. */
  private final boolean[] stale;

  /** Marks the vertices that the current pass has yet to visit. */
  private final boolean[] pending;

  private final BucketQueue queue = new BucketQueue();

  private CellContractor(
      CoreCell cell,
      DistanceLayout arithmetic,
      boolean directed,
      ContractionOptions options,
      Runnable checkAborted) {
    this.options = options;
    this.checkAborted = checkAborted;
    boundaryCount = cell.layout().boundaryCount();
    graph = new RemainingGraph(cell, arithmetic, directed);
    region = new Region(graph);
    matrix = new DistanceMatrix(graph, region);
    arcs = new RegionGraph(graph, region, matrix);
    finder = new WitnessFinder(graph, region, matrix, arcs);
    // A lattice and a road network leave about two arcs per edge.
    int expectedArcCount = (directed ? 1 : 2) * (cell.sources().length + graph.vertexCount / 4);
    inRecorder = new ArcRecorder(graph.weights, expectedArcCount);
    outRecorder = directed ? new ArcRecorder(graph.weights, expectedArcCount) : inRecorder;
    priorities = new short[graph.vertexCount];
    remaining = new int[graph.vertexCount + 1];
    levels = new int[graph.vertexCount];
    stale = new boolean[graph.vertexCount];
    pending = new boolean[graph.vertexCount];
  }

  /**
   * Contracts {@code cell}, whose {@code arithmetic} must be associative. The result is
   * deterministic.
   *
   * @param blockedVertices those that an earlier contraction left although they were interior
   * @param checkAborted called regularly; it ends the contraction by throwing
   */
  public static ContractedCell contractCell(
      CoreCell cell,
      BitSet blockedVertices,
      DistanceLayout arithmetic,
      boolean directed,
      ContractionOptions options,
      Runnable checkAborted) {
    BitSet blocked = (BitSet) blockedVertices.clone();
    CellContractor contractor =
        new CellContractor(
            ZeroComponents.mergeComponents(cell, directed, blocked),
            arithmetic,
            directed,
            options,
            checkAborted);
    blocked.stream().forEach(vertex -> contractor.priorities[vertex] = BLOCKED);
    contractor.contractInterior();
    return contractor.buildResult();
  }

  private void contractInterior() {
    remainingCount = 0;
    for (int vertex = 0; vertex < graph.vertexCount; vertex++) {
      remaining[remainingCount] = vertex;
      remainingCount += graph.terminal[vertex] ? 0 : 1;
    }
    Census census = takeCensus();
    long initialCost = census.cost;
    int threshold = FIRST_THRESHOLD;
    for (int pass = 0; ; pass++) {
      long maxFastCost =
          (VERTEX_COST + (long) graph.directions.length * MAX_FAST_PASS_DEGREE) * remainingCount;
      runPass(threshold, pass < MAX_FAST_PASS_COUNT && census.cost <= maxFastCost);
      Census previous = census;
      census = takeCensus();
      boolean thresholdWasGuess = pass == 0 && census.openCount > previous.candidateCount / 10;
      if (!thresholdWasGuess
          && previous.cost - census.cost
              <= MIN_SHRINKAGE * census.passCost * census.passCost / (initialCost + 1)) {
        return;
      }
      threshold = census.openCount > 0 ? census.threshold : threshold;
    }
  }

  /**
   * What remains between two passes.
   *
   * @param cost of the remaining vertices as a core
   * @param passCost the same for the candidates of the next pass
   * @param openCount the vertices that are not blocked
   * @param threshold the percentile of their priorities
   */
  private record Census(
      long cost, long passCost, int candidateCount, int openCount, int threshold) {}

  /** Drops the contracted vertices from {@link #remaining}, and sets {@link #pending}. */
  private Census takeCensus() {
    int count = 0;
    for (int index = 0; index < remainingCount; index++) {
      remaining[count] = remaining[index];
      count += priorities[remaining[index]] == CONTRACTED ? 0 : 1;
    }
    remainingCount = count;
    int[] histogram = new int[BLOCKED + 1];
    long cost = 0;
    long passCost = 0;
    int candidateCount = 0;
    for (int index = 0; index < count; index++) {
      int vertex = remaining[index];
      int vertexCost = VERTEX_COST + graph.countEdges(vertex);
      cost += vertexCost;
      histogram[priorities[vertex]]++;
      if (priorities[vertex] != BLOCKED || stale[vertex]) {
        passCost += vertexCost;
        candidateCount++;
        pending[vertex] = canSeedRegion(vertex);
        priorities[vertex] = BLOCKED;
      }
    }
    int openCount = count - histogram[BLOCKED];
    int threshold = 0;
    for (long rest = (long) openCount * THRESHOLD_PERCENTILE / 100;
        rest >= histogram[threshold] && threshold < BLOCKED - 1; ) {
      rest -= histogram[threshold++];
    }
    return new Census(cost, passCost, candidateCount, openCount, threshold);
  }

  private void runPass(int threshold, boolean isFast) {
    for (int index = 0; index < remainingCount; index++) {
      int seed = remaining[index];
      // The earlier regions of this pass may have added shortcuts to the seed.
      pending[seed] = pending[seed] && canSeedRegion(seed);
      if (pending[seed]) {
        checkAborted.run();
        region.growFrom(seed, pending, isFast ? Region.MAX_SIZE / 2 : Region.MAX_SIZE);
        matrix.computeBounds(options.sweepCount() - (isFast ? 1 : 0), finder.areNearTiesCommon());
        arcs.loadArcs();
        contractRegion(threshold);
        arcs.storeArcs();
      }
    }
  }

  /** Returns whether the smallest region has room for {@code vertex} and its neighbors. */
  private boolean canSeedRegion(int vertex) {
    return graph.countEdges(vertex) < Region.MAX_SIZE / 2;
  }

  private void contractRegion(int threshold) {
    int[] candidates = region.innerRows;
    Arrays.fill(arcs.changedRows, 0);
    finder.beginRegion(candidates[0]);
    for (int index = 0; finder.tiesCommon && index < region.innerCount; index++) {
      finder.pruneTiedArcs(candidates[index]);
    }
    int minPriority = threshold - BucketQueue.MAX_PRIORITY;
    for (int index = 0; index < region.innerCount; index++) {
      int priority = updatePriority(candidates[index], !finder.tiesCommon);
      if (priority <= threshold) {
        queue.addIndex(candidates[index], Math.max(0, priority - minPriority));
      }
    }
    while (!queue.isEmpty()) {
      int row = queue.removeMinIndex();
      int priority = updatePriority(row, false);
      if (priority > threshold) {
        continue;
      }
      if (priority - minPriority <= queue.getMinPriority() + PRIORITY_SLACK) {
        contractRow(row);
      } else {
        queue.addIndex(row, priority - minPriority);
      }
    }
    for (int row = 0; row < region.size; row++) {
      stale[region.vertices[row]] |= RegionGraph.getBit(arcs.changedRows, 0, row) != 0;
    }
  }

  private int updatePriority(int row, boolean mayEstimate) {
    int vertex = region.vertices[row];
    stale[vertex] = false;
    RegionGraph.clearBit(arcs.changedRows, 0, row);
    priorities[vertex] = (short) computePriority(row, mayEstimate);
    return priorities[vertex];
  }

  private int computePriority(int row, boolean mayEstimate) {
    int vertex = region.vertices[row];
    int removedCount = arcs.updateSets(row);
    int maxDegree = Math.min(options.maxDegree(), WitnessFinder.MAX_DEGREE);
    if (vertex < boundaryCount
        || (removedCount > maxDegree && arcs.getDegree(row) > maxDegree)
        || (region.hasFullRows && arcs.hasNeighborIn(row, region.fullRows))) {
      return BLOCKED;
    }
    int maxAddedCount = removedCount + options.maxEdgeGrowth();
    int addedCount = mayEstimate ? finder.estimateShortcuts(row) : Integer.MAX_VALUE;
    if (addedCount > maxAddedCount) {
      addedCount = finder.countShortcuts(row, maxAddedCount);
    }
    return addedCount > maxAddedCount
        ? BLOCKED
        : Math.min(BLOCKED - 1, ZERO_PRIORITY + 4 * addedCount - removedCount + 2 * levels[vertex]);
  }

  /** Contracts the row whose priority was computed last. */
  private void contractRow(int row) {
    int vertex = region.vertices[row];
    order.add(vertex);
    priorities[vertex] = CONTRACTED;
    finder.removePivot();
    inRecorder.recordArcs(finder.inArcs, region.vertices, levels, levels[vertex] + 1);
    if (graph.directed) {
      outRecorder.recordArcs(finder.outArcs, region.vertices, levels, levels[vertex] + 1);
    }
  }

  private ContractedCell buildResult() {
    EdgeList core = graph.drainEdges();
    int wordCount = graph.weights.arithmetic.getWordCount();
    long[] coreWeights = new long[Math.multiplyExact(core.size, wordCount)];
    graph.weights.decodeWeights(core.weights, core.size, coreWeights, 0);
    Arcs inArcs = inRecorder.getArcs();
    return new ContractedCell(
        order.toIntArray(),
        inArcs,
        graph.directed ? outRecorder.getArcs() : inArcs,
        Arrays.copyOf(core.sources, core.size),
        Arrays.copyOf(core.targets, core.size),
        coreWeights,
        wordCount);
  }
}
