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

  /** A detour is a near tie if it is longer by at most 2 to the minus this. */
  private static final int NEAR_TIE_BITS = 8;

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
  private long nearTieCount;
  private final RemainingGraph graph;
  private final Region region;
  private final DistanceMatrix matrix;
  private final ExactLengths exactLengths;

  /** The arcs of one direction of the vertex under test, by their index in its tests. */
  private static final class TestedArcs {
    final int[] rows = new int[MAX_DEGREE];
    final long[] weights = new long[MAX_DEGREE];

    /** From {@link DistanceMatrix#describeArc}. */
    final long[] descriptions = new long[MAX_DEGREE];

    int count;
    int terminalCount;
  }

  private final TestedArcs outArcs = new TestedArcs();

  /** The same object as {@link #outArcs} if the graph is undirected. */
  private final TestedArcs inArcs;

  /** Per in-arc, the out-arcs with which it forms a path that no known one is shorter than. */
  private final long[] unbeatenSets = new long[MAX_DEGREE];

  /** Those pairs: an in-arc's index, shifted by 8 bits, and an out-arc's. */
  private final int[] pairs = new int[MAX_DEGREE * MAX_DEGREE + LIST_STEP];

  /** The length of {@link #pairs}, or -1 if they are not listed for the vertex under test. */
  private int pairCount;

  private boolean tiesTested;

  WitnessFinder(RemainingGraph graph, Region region, DistanceMatrix matrix) {
    this.graph = graph;
    this.region = region;
    this.matrix = matrix;
    inArcs = graph.directed ? new TestedArcs() : outArcs;
    exactLengths = new ExactLengths(region, matrix, graph.weights);
  }

  /** Returns whether the last regions had many comparisons that need more than 15 bits. */
  boolean areNearTiesCommon() {
    return PAIRS_PER_TIE * nearTieCount > testedPairCount;
  }

  /** Updates {@link #tiesCommon} from the last regions and from one vertex of the new one. */
  void beginRegion(int sampleVertex) {
    testedPairCount -= testedPairCount / 4;
    tiedPairCount -= tiedPairCount / 4;
    nearTieCount -= nearTieCount / 4;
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
    if (tiesCommon || outArcs.terminalCount > (graph.directed ? 0 : 1)) {
      listPairs();
      return filterPairs(vertex, maxCount, tiesCommon);
    }
    return count;
  }

  /**
   * Decides on the shortcuts of {@code vertex}. It must directly follow a call of {@link
   * #countShortcuts} that stayed within its limit.
   */
  void selectShortcuts(int vertex) {
    if (pairCount < 0) {
      listPairs();
    }
    if (!tiesTested && (!tiesRare || hasClampedArc(outArcs) || hasClampedArc(inArcs))) {
      filterPairs(vertex, Integer.MAX_VALUE, !tiesRare);
    }
  }

  /** Adds the shortcuts of the last {@link #selectShortcuts} to the graph. */
  void addShortcuts() {
    for (int pair = 0; pair != pairCount; pair++) {
      int inIndex = pairs[pair] >> 8;
      int outIndex = pairs[pair] & 0xff;
      int source = inArcs.rows[inIndex];
      int target = outArcs.rows[outIndex];
      if (source != target) {
        graph.putEdge(
            region.vertices[source],
            region.vertices[target],
            graph.weights.addWeights(inArcs.weights[inIndex], outArcs.weights[outIndex]));
      }
    }
  }

  private boolean hasClampedArc(TestedArcs arcs) {
    int maxUnits = 0;
    for (int index = 0; index != arcs.count; index++) {
      maxUnits = Math.max(maxUnits, (int) arcs.descriptions[index]);
    }
    return matrix.isClamped(maxUnits);
  }

  /** Fills {@link #unbeatenSets}, with each undirected pair once, and returns their size. */
  private int findUnbeatenPairs(int vertex) {
    pairCount = -1;
    tiesTested = false;
    listArcs(graph.outArcs, vertex, outArcs);
    if (graph.directed) {
      listArcs(graph.inArcs, vertex, inArcs);
    }
    int count = 0;
    for (int index = 0; index != inArcs.count; index++) {
      unbeatenSets[index] =
          matrix.findAtLeast(
              inArcs.rows[index],
              outArcs.descriptions,
              graph.directed ? 0 : index + 1,
              outArcs.count,
              (int) inArcs.descriptions[index]);
      count += Long.bitCount(unbeatenSets[index]);
    }
    return count;
  }

  /** Terminals come last, since an undirected one has only a column. */
  private void listArcs(ArcLists lists, int vertex, TestedArcs output) {
    int start = lists.starts[vertex];
    int count = lists.sizes[vertex];
    int terminalCount = 0;
    for (int position = 0; position != count; position++) {
      int neighbor = lists.neighbors[start + position];
      int index = position;
      if (region.hasTerminals) {
        boolean isTerminal = graph.terminal[neighbor];
        index = isTerminal ? count - 1 - terminalCount : position - terminalCount;
        terminalCount += isTerminal ? 1 : 0;
      }
      int row = region.rows[neighbor];
      long weight = lists.weights[start + position];
      output.rows[index] = row;
      output.weights[index] = weight;
      output.descriptions[index] = matrix.describeArc(row, weight);
    }
    output.count = count;
    output.terminalCount = terminalCount;
  }

  private void listPairs() {
    int count = 0;
    for (int index = 0; index != inArcs.count; index++) {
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

  /** Removes the pairs that have a witness, and counts the new edges up to {@code maxNewCount}. */
  private int filterPairs(int vertex, int maxNewCount, boolean testsTies) {
    int keptCount = 0;
    int newCount = 0;
    for (int pair = 0; pair != pairCount && newCount <= maxNewCount; pair++) {
      int inIndex = pairs[pair] >> 8;
      int outIndex = pairs[pair] & 0xff;
      int source = region.vertices[inArcs.rows[inIndex]];
      int target = region.vertices[outArcs.rows[outIndex]];
      if (source == target) {
        continue;
      }
      // The matrix alone shows no witness for a pair with a clamped arc.
      if (testsTies
          || matrix.isClamped(
              Math.max((int) inArcs.descriptions[inIndex], (int) outArcs.descriptions[outIndex]))) {
        testedPairCount++;
        if (hasDetour(source, target, vertex, inArcs.weights[inIndex], outArcs.weights[outIndex])) {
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
    int column = region.rows[target];
    long maxUnits =
        DistanceLayout.FIXED_POINT.add(matrix.scaleDown(first), matrix.scaleDown(second));
    long margin = matrix.getMargin(maxUnits);
    long nearMargin = Math.max(margin, maxUnits >> NEAR_TIE_BITS);
    for (int arc = out.starts[source], end = arc + out.sizes[source]; arc < end; arc++) {
      int neighbor = out.neighbors[arc];
      int row = region.rows[neighbor];
      if (row >= 0) {
        long weight = out.weights[arc];
        long bound = row == column ? 0 : matrix.getBound(row, column);
        long maxBound = maxUnits - matrix.scaleUp(weight);
        if (bound - nearMargin > maxBound || neighbor == avoided) {
          continue;
        }
        nearTieCount++;
        if (bound - margin <= maxBound
            && (weight > 0 || neighbor == target || graph.isOneWayZeroArc(source, neighbor))
            && (bound <= maxBound || exactLengths.isAtMost(weight, row, column, first, second))) {
          return true;
        }
      }
    }
    return false;
  }
}
