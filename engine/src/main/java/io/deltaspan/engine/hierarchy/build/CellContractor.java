package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.common.RadixSort;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Contracts the interior of one cell: removes its vertices one by one, and adds a shortcut for each
 * path through the removed vertex that has no witness, that is, no other path that is as short.
 * Distances between the remaining vertices never change.
 *
 * <p>Contraction hierarchies (Geisberger et al., 2008) spend nearly all their time in one Dijkstra
 * search per neighbor of every vertex considered. Here a pass instead covers the graph with small
 * {@link Region}s, and computes all distances within each by SIMD Bellman-Ford. Contraction
 * preserves distances, so that one {@link DistanceMatrix} answers every witness query of its region
 * by lookup, and also identifies the arcs that lie on no shortest path.
 *
 * <p>There is no global priority queue. Each region contracts, lowest priority first, its vertices
 * up to the pass's threshold, which is a percentile of the priorities that the previous pass left.
 * A pass skips each vertex that was blocked and has lost no neighbor since, so an area that cannot
 * be contracted is examined once, not in every pass and on every level. Passes end when they no
 * longer shrink the graph in proportion to their cost.
 */
public final class CellContractor {
  /** The priority of a vertex that must stay unless its arcs change. */
  private static final int BLOCKED = Integer.MAX_VALUE;

  private static final int CONTRACTED = Integer.MIN_VALUE;
  private static final int FIRST_THRESHOLD = 20;
  private static final int THRESHOLD_PERCENTILE = 75;

  /** A vertex whose priority has risen still comes next if it is within this of the lowest. */
  private static final int PRIORITY_SLACK = 4;

  /**
   * The first passes over a sparse graph take most of the time, and their witnesses are short. They
   * use half the region, one sweep less, and no test for rare ties (journal/index-contraction.md).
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
  private final WitnessFinder finder;
  private final IntArrayList order = new IntArrayList();
  private final ArcRecorder inRecorder = new ArcRecorder();
  private final ArcRecorder outRecorder = new ArcRecorder();
  private final int[] priorities;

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
    finder = new WitnessFinder(graph, region, matrix);
    priorities = new int[graph.vertexCount];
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
    int[] remaining =
        IntStream.range(0, graph.vertexCount).filter(vertex -> !graph.terminal[vertex]).toArray();
    long initialCost = computeCoreCost(remaining);
    long cost = initialCost;
    int threshold = FIRST_THRESHOLD;
    int[] candidates = selectCandidates(remaining);
    for (int pass = 0; ; pass++) {
      int visitedCount = candidates.length;
      long maxFastCost =
          (VERTEX_COST + (long) graph.directions.length * MAX_FAST_PASS_DEGREE) * remaining.length;
      runPass(candidates, threshold, pass < MAX_FAST_PASS_COUNT && cost <= maxFastCost);
      remaining = selectVertices(remaining, vertex -> priorities[vertex] != CONTRACTED);
      int[] open = selectVertices(remaining, vertex -> priorities[vertex] != BLOCKED);
      int[] openPriorities = RadixSort.permute(priorities, open);
      Arrays.sort(openPriorities);
      long previousCost = cost;
      cost = computeCoreCost(remaining);
      candidates = selectCandidates(remaining);
      long passCost = computeCoreCost(candidates);
      boolean thresholdWasGuess = pass == 0 && open.length > visitedCount / 10;
      if (!thresholdWasGuess
          && previousCost - cost <= MIN_SHRINKAGE * passCost * passCost / (initialCost + 1)) {
        return;
      }
      if (open.length > 0) {
        threshold = openPriorities[(int) ((long) open.length * THRESHOLD_PERCENTILE / 100)];
      }
    }
  }

  private long computeCoreCost(int[] remaining) {
    long cost = 0;
    for (int vertex : remaining) {
      cost += VERTEX_COST + graph.countEdges(vertex);
    }
    return cost;
  }

  private int[] selectCandidates(int[] remaining) {
    return selectVertices(remaining, vertex -> priorities[vertex] != BLOCKED || stale[vertex]);
  }

  private static int[] selectVertices(int[] vertices, IntPredicate condition) {
    int[] selected = new int[vertices.length];
    int count = 0;
    for (int vertex : vertices) {
      selected[count] = vertex;
      count += condition.test(vertex) ? 1 : 0;
    }
    return Arrays.copyOf(selected, count);
  }

  private void runPass(int[] candidates, int threshold, boolean isFast) {
    finder.skipsRareTies = isFast;
    for (int vertex : candidates) {
      pending[vertex] = canSeedRegion(vertex);
      priorities[vertex] = BLOCKED;
    }
    for (int seed : candidates) {
      // The earlier regions of this pass may have added shortcuts to the seed.
      pending[seed] = pending[seed] && canSeedRegion(seed);
      if (pending[seed]) {
        checkAborted.run();
        region.growFrom(seed, pending, isFast ? Region.MAX_SIZE / 2 : Region.MAX_SIZE);
        matrix.computeBounds(options.sweepCount() - (isFast ? 1 : 0), finder.areNearTiesCommon());
        contractRegion(threshold);
      }
    }
  }

  /** Returns whether the smallest region has room for {@code vertex} and its neighbors. */
  private boolean canSeedRegion(int vertex) {
    return graph.countEdges(vertex) < Region.MAX_SIZE / 2;
  }

  private void contractRegion(int threshold) {
    int[] candidates = region.innerVertices;
    finder.beginRegion(candidates[0]);
    matrix.pruneArcs();
    for (int index = 0; finder.tiesCommon && index < region.innerCount; index++) {
      finder.pruneTiedArcs(candidates[index]);
    }
    int minPriority = threshold - BucketQueue.MAX_PRIORITY;
    for (int index = 0; index < region.innerCount; index++) {
      int priority = updatePriority(candidates[index]);
      if (priority <= threshold) {
        queue.addIndex(index, Math.max(0, priority - minPriority));
      }
    }
    while (!queue.isEmpty()) {
      int index = queue.removeMinIndex();
      int priority = updatePriority(candidates[index]);
      if (priority > threshold) {
        continue;
      }
      if (priority - minPriority <= queue.getMinPriority() + PRIORITY_SLACK) {
        contractVertex(candidates[index]);
      } else {
        queue.addIndex(index, priority - minPriority);
      }
    }
  }

  private int updatePriority(int vertex) {
    stale[vertex] = false;
    priorities[vertex] = computePriority(vertex);
    return priorities[vertex];
  }

  private int computePriority(int vertex) {
    if (vertex < boundaryCount
        || graph.getDegree(vertex) > Math.min(options.maxDegree(), WitnessFinder.MAX_DEGREE)
        || graph.hasFullNeighbor(vertex)) {
      return BLOCKED;
    }
    int removedCount = graph.countEdges(vertex);
    int maxAddedCount = removedCount + options.maxEdgeGrowth();
    int addedCount = finder.countShortcuts(vertex, maxAddedCount);
    return addedCount > maxAddedCount
        ? BLOCKED
        : 4 * addedCount - removedCount + 2 * levels[vertex];
  }

  /** Contracts the vertex whose priority was computed last. */
  private void contractVertex(int vertex) {
    finder.selectShortcuts(vertex);
    order.add(vertex);
    priorities[vertex] = CONTRACTED;
    detachArcs(graph.inArcs, vertex, inRecorder);
    if (graph.directed) {
      detachArcs(graph.outArcs, vertex, outRecorder);
    }
    finder.addShortcuts();
  }

  private void detachArcs(ArcLists lists, int vertex, ArcRecorder recorder) {
    recorder.recordArcs(lists, vertex);
    for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
      int neighbor = lists.neighbors[arc];
      stale[neighbor] = true;
      levels[neighbor] = Math.max(levels[neighbor], levels[vertex] + 1);
    }
    graph.removeArcs(lists, vertex);
  }

  private ContractedCell buildResult() {
    EdgeList core = graph.drainEdges();
    int wordCount = graph.weights.arithmetic.getWordCount();
    long[] coreWeights = new long[Math.multiplyExact(core.size, wordCount)];
    graph.weights.decodeWeights(core.weights, core.size, coreWeights, 0);
    Arcs inArcs = inRecorder.drainArcs(graph.weights);
    return new ContractedCell(
        order.toIntArray(),
        inArcs,
        graph.directed ? outRecorder.drainArcs(graph.weights) : inArcs,
        Arrays.copyOf(core.sources, core.size),
        Arrays.copyOf(core.targets, core.size),
        coreWeights,
        wordCount);
  }
}
