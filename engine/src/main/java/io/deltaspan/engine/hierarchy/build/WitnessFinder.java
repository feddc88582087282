package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.format.DistanceLayout;

/**
 * Decides from a region's {@link DistanceMatrix} which arcs and shortcuts of its inner vertices are
 * needed.
 *
 * <p>A strictly shorter path is always a witness, wherever it leads. A path of equal length is one
 * only if it starts with another arc of positive weight: its remainder is then strictly shorter, so
 * by induction on the distance it survives, and two equal paths cannot delete each other.
 *
 * <p>The same rule prunes arcs, in directed graphs too. If an arc of weight w has a witness that
 * starts with another arc of positive weight, the distance from that arc's end to the target is
 * below w. No shortest path between those two uses the pruned arc, so its removal changes no
 * distance. Arcs are removed one at a time, and the first arc is one that still exists, so the
 * matrix is valid for the next test.
 *
 * <p>A first arc of weight zero counts too if it is on no cycle of such arcs: the induction then
 * follows the topological order of the {@link ZeroComponents}.
 */
final class WitnessFinder {
  /** The out-arcs of a vertex under test are the bits of one long. */
  static final int MAX_DEGREE = Long.SIZE;

  /** Ties are common if they are the only witness of one in this many pairs that need a test. */
  private static final int PAIRS_PER_TIE = 5;

  private static final int PAIRS_PER_RARE_TIE = 10;

  /** Pairs are listed this many at a time, so that the loop's exit is mostly predicted. */
  private static final int LIST_STEP = 4;

  /**
   * Whether pruning and priorities should test for ties. That scans an arc list per pair, and pays
   * only where ties are common. One vertex per region is always tested, for the statistics.
   */
  boolean tiesCommon;

  boolean skipsRareTies;

  /** Whether shortcuts are added without a test for ties, which would save few of them. */
  private boolean tiesRare;

  private long testedPairCount;
  private long tiedPairCount;
  private final RemainingGraph graph;
  private final int[] indexes;
  private final DistanceMatrix matrix;
  private final ExactLengths exactLengths;
  private final EdgeList shortcuts = new EdgeList();

  // Per out-arc of the vertex under test: its index in the lists, the row of its target, and its
  // column with a lower bound on its weight, as for DistanceMatrix.findAtLeast.
  private final int[] outArcs = new int[MAX_DEGREE];
  private final int[] outRows = new int[MAX_DEGREE];
  private final long[] outColumns = new long[MAX_DEGREE];

  /** Per in-arc, the out-arcs with which it forms a path that no known one is shorter than. */
  private final long[] unbeatenSets = new long[MAX_DEGREE];

  /** Those pairs: an in-arc's index, shifted by 8 bits, and an out-arc's. */
  private final int[] pairs = new int[MAX_DEGREE * MAX_DEGREE + LIST_STEP];

  /** The length of {@link #pairs}, or -1 if they are not listed for the vertex under test. */
  private int pairCount;

  private boolean tiesTested;
  private int terminalCount;

  WitnessFinder(RemainingGraph graph, Region region, DistanceMatrix matrix) {
    this.graph = graph;
    this.indexes = region.indexes;
    this.matrix = matrix;
    exactLengths = new ExactLengths(matrix, graph.weights);
  }

  /** Updates {@link #tiesCommon} from the last regions and from one vertex of the new one. */
  void beginRegion(int sampleVertex) {
    testedPairCount -= testedPairCount / 4;
    tiedPairCount -= tiedPairCount / 4;
    if (graph.getDegree(sampleVertex) <= MAX_DEGREE) {
      tiesCommon = true;
      countShortcuts(sampleVertex, graph.countEdges(sampleVertex));
    }
    tiesCommon = PAIRS_PER_TIE * tiedPairCount > testedPairCount;
    tiesRare = skipsRareTies && PAIRS_PER_RARE_TIE * tiedPairCount < testedPairCount;
  }

  /** Removes the arcs of {@code vertex} that have a witness of the same length. */
  void pruneTiedArcs(int vertex) {
    for (ArcLists lists : graph.directions) {
      int start = lists.starts[vertex];
      for (int arc = start + lists.sizes[vertex] - 1; arc >= start; arc--) {
        int neighbor = lists.neighbors[arc];
        int source = lists == graph.outArcs ? vertex : neighbor;
        int target = lists == graph.outArcs ? neighbor : vertex;
        if (hasDetour(source, target, target, lists.weights[arc], 0)) {
          graph.removeEdge(source, target);
        }
      }
    }
  }

  /**
   * Returns about the number of edges that the shortcuts around {@code vertex} add, or any number
   * above {@code maxCount}. Its degree must be at most {@link #MAX_DEGREE}.
   */
  int countShortcuts(int vertex, int maxCount) {
    int count = findUnbeatenPairs(vertex);
    // A shortcut between terminals may exist already, which the matrix does not show.
    if (tiesCommon || terminalCount > (graph.directed ? 0 : 1)) {
      listPairs(vertex);
      return filterPairs(vertex, maxCount, tiesCommon);
    }
    return count;
  }

  /**
   * Returns the shortcuts that replace {@code vertex}, in a list that the next call reuses. It must
   * directly follow a call of {@link #countShortcuts} that stayed within its limit.
   */
  EdgeList findShortcuts(int vertex) {
    if (pairCount < 0) {
      listPairs(vertex);
    }
    if (!tiesTested) {
      filterPairs(vertex, Integer.MAX_VALUE, !tiesRare);
    }
    ArcLists in = graph.inArcs;
    ArcLists out = graph.outArcs;
    shortcuts.size = 0;
    for (int pair = 0; pair != pairCount; pair++) {
      int inArc = locateInArc(vertex, pairs[pair] >> 8);
      int outArc = outArcs[pairs[pair] & 0xff];
      shortcuts.add(
          in.neighbors[inArc],
          out.neighbors[outArc],
          graph.weights.addWeights(in.weights[inArc], out.weights[outArc]));
    }
    return shortcuts;
  }

  /** Fills {@link #unbeatenSets}, with each undirected pair once, and returns their size. */
  private int findUnbeatenPairs(int vertex) {
    pairCount = -1;
    tiesTested = false;
    int outCount = listOutArcs(vertex);
    int count = 0;
    if (!graph.directed) {
      for (int index = 0; index != outCount; index++) {
        unbeatenSets[index] =
            matrix.findAtLeast(
                outRows[index], outColumns, index + 1, outCount, (int) outColumns[index]);
        count += Long.bitCount(unbeatenSets[index]);
      }
      return count;
    }
    ArcLists in = graph.inArcs;
    for (int index = 0, arc = in.starts[vertex]; index != in.sizes[vertex]; index++, arc++) {
      int row = indexes[in.neighbors[arc]];
      int inUnits = matrix.scaleDownToInt(in.weights[arc]);
      unbeatenSets[index] = matrix.findAtLeast(row, outColumns, 0, outCount, inUnits);
      count += Long.bitCount(unbeatenSets[index]);
    }
    return count;
  }

  private int listOutArcs(int vertex) {
    ArcLists out = graph.outArcs;
    int outCount = out.sizes[vertex];
    int lastCount = 0;
    for (int start = out.starts[vertex], arc = start; arc != start + outCount; arc++) {
      // Terminals come last, since an undirected one has only a column.
      boolean isTerminal = graph.terminal[out.neighbors[arc]];
      int index = isTerminal ? outCount - 1 - lastCount : arc - start - lastCount;
      lastCount += isTerminal ? 1 : 0;
      outArcs[index] = arc;
      outRows[index] = indexes[out.neighbors[arc]];
      outColumns[index] =
          (long) DistanceMatrix.locateColumn(outRows[index]) << 32
              | matrix.scaleDownToInt(out.weights[arc]);
    }
    terminalCount = lastCount;
    return outCount;
  }

  private void listPairs(int vertex) {
    int count = 0;
    for (int index = 0, inCount = graph.inArcs.sizes[vertex]; index != inCount; index++) {
      long rest = unbeatenSets[index];
      int start = count;
      count += Long.bitCount(rest);
      do {
        for (int step = 0; step < LIST_STEP; step++, rest &= rest - 1) {
          pairs[start + step] = index << 8 | Long.numberOfTrailingZeros(rest);
        }
        start += LIST_STEP;
      } while (rest != 0);
    }
    pairCount = count;
  }

  private int locateInArc(int vertex, int index) {
    return graph.directed ? graph.inArcs.starts[vertex] + index : outArcs[index];
  }

  /** Removes the pairs that have a witness, and counts the new edges up to {@code maxNewCount}. */
  private int filterPairs(int vertex, int maxNewCount, boolean testsTies) {
    ArcLists in = graph.inArcs;
    ArcLists out = graph.outArcs;
    int keptCount = 0;
    int newCount = 0;
    for (int pair = 0; pair != pairCount && newCount <= maxNewCount; pair++) {
      int inArc = locateInArc(vertex, pairs[pair] >> 8);
      int outArc = outArcs[pairs[pair] & 0xff];
      int source = in.neighbors[inArc];
      int target = out.neighbors[outArc];
      if (source == target) {
        continue;
      }
      // The matrix clamps weights to MAX_INT_UNITS, so a pair with such an arc needs hasDetour.
      if (testsTies
          || Math.max(
                  (int) outColumns[pairs[pair] & 0xff], matrix.scaleDownToInt(in.weights[inArc]))
              == DistanceMatrix.MAX_INT_UNITS) {
        testedPairCount++;
        if (hasDetour(source, target, vertex, in.weights[inArc], out.weights[outArc])) {
          tiedPairCount++;
          continue;
        }
      }
      pairs[keptCount++] = pairs[pair];
      boolean joinsTerminals = graph.terminal[source] && graph.terminal[target];
      newCount += joinsTerminals && graph.hasFixedEdge(source, target) ? 0 : 1;
    }
    pairCount = keptCount;
    tiesTested = testsTies;
    return newCount;
  }

  /**
   * Tests for a path of at most {@code first} plus {@code second} whose first arc does not lead to
   * {@code avoided}.
   */
  private boolean hasDetour(int source, int target, int avoided, long first, long second) {
    ArcLists out = graph.outArcs;
    int column = indexes[target];
    long maxUnits =
        DistanceLayout.FIXED_POINT.add(matrix.scaleDown(first), matrix.scaleDown(second));
    long margin = matrix.getMargin(maxUnits);
    for (int arc = out.starts[source], end = arc + out.sizes[source]; arc < end; arc++) {
      int neighbor = out.neighbors[arc];
      int row = indexes[neighbor];
      if (row >= 0) {
        long weight = out.weights[arc];
        long bound = matrix.getBound(row, column);
        long maxBound = maxUnits - matrix.scaleUp(weight);
        if (bound - margin <= maxBound
            && neighbor != avoided
            && (weight > 0 || neighbor == target || graph.isOneWayZeroArc(source, neighbor))
            && (bound <= maxBound || exactLengths.isAtMost(weight, row, column, first, second))) {
          return true;
        }
      }
    }
    return false;
  }
}
