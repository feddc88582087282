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
 * matrix is valid for the next test. An arc of weight zero never has a witness.
 */
final class WitnessFinder {
  /** All pairs of a smaller index and, from bit 8, a larger one, in the order of the larger. */
  private static final char[] ALL_PAIRS = new char[Region.MAX_SIZE * Region.MAX_SIZE / 2];

  static {
    for (int second = 1, pair = 0; second < Region.MAX_SIZE; second++) {
      for (int first = 0; first < second; first++) {
        ALL_PAIRS[pair++] = (char) (second << 8 | first);
      }
    }
  }

  /** Ties are common if they are the only witness of one in this many pairs that need a test. */
  private static final int PAIRS_PER_TIE = 5;

  private static final int PAIRS_PER_RARE_TIE = 10;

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

  // Per out-arc of the vertex under test: its index in the lists, the row of its target, the offset
  // of that target's column, and a lower bound on its weight in units.
  private final int[] outArcs = new int[Region.MAX_SIZE];
  private final int[] outRows = new int[Region.MAX_SIZE];
  private final int[] outOffsets = new int[Region.MAX_SIZE];
  private final int[] outUnits = new int[Region.MAX_SIZE];

  /** The pairs without a strictly shorter path: an in-arc's index and, from bit 8, an out-arc's. */
  private final char[] pairs = new char[Region.MAX_SIZE * Region.MAX_SIZE];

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
    countShortcuts(sampleVertex, graph.countEdges(sampleVertex));
    tiesCommon = PAIRS_PER_TIE * tiedPairCount > testedPairCount;
    tiesRare = skipsRareTies && PAIRS_PER_RARE_TIE * tiedPairCount < testedPairCount;
  }

  /** Removes the arcs of {@code vertex} that have a witness. */
  void pruneArcs(int vertex) {
    for (ArcLists lists : graph.directions) {
      int start = lists.starts[vertex];
      for (int arc = start + lists.sizes[vertex] - 1; arc >= start; arc--) {
        int neighbor = lists.neighbors[arc];
        int source = lists == graph.outArcs ? vertex : neighbor;
        int target = lists == graph.outArcs ? neighbor : vertex;
        long weight = lists.weights[arc];
        if (matrix.getBound(indexes[source], indexes[target]) < matrix.scaleDown(weight)
            || (tiesCommon && hasDetour(source, target, target, weight, 0))) {
          graph.removeArc(lists, vertex, neighbor);
        }
      }
    }
  }

  /** Returns the number of neighbor pairs of {@code vertex} without a strictly shorter path. */
  int estimateShortcuts(int vertex, long maxCount) {
    int pairCount = listPairs(vertex);
    // A shortcut between terminals may exist already, which the matrix does not show.
    return terminalCount > (graph.directed ? 0 : 1)
        ? scanPairs(vertex, pairCount, maxCount, false, false)
        : pairCount;
  }

  /** Returns the number of edges that the shortcuts add, or any number above {@code maxCount}. */
  int countShortcuts(int vertex, long maxCount) {
    return scanPairs(vertex, listPairs(vertex), maxCount, true, false);
  }

  /** Returns the shortcuts that replace {@code vertex}, in a list that the next call reuses. */
  EdgeList findShortcuts(int vertex) {
    shortcuts.size = 0;
    scanPairs(vertex, listPairs(vertex), Long.MAX_VALUE, !tiesRare, true);
    return shortcuts;
  }

  /** Fills {@link #pairs} without a branch per pair, and returns their number. */
  private int listPairs(int vertex) {
    ArcLists out = graph.outArcs;
    int outCount = out.sizes[vertex];
    int lastCount = 0;
    for (int start = out.starts[vertex], arc = start; arc < start + outCount; arc++) {
      // Terminals come last, since an undirected one has only a column.
      boolean isTerminal = graph.terminal[out.neighbors[arc]];
      int index = isTerminal ? outCount - 1 - lastCount : arc - start - lastCount;
      lastCount += isTerminal ? 1 : 0;
      outArcs[index] = arc;
      outRows[index] = indexes[out.neighbors[arc]];
      outOffsets[index] = DistanceMatrix.locateColumn(outRows[index]);
      outUnits[index] = matrix.scaleDownToInt(out.weights[arc]);
    }
    terminalCount = lastCount;
    int count = 0;
    if (!graph.directed) {
      for (int pair = 0, end = outCount * (outCount - 1) / 2; pair < end; pair++) {
        int first = ALL_PAIRS[pair] & 0xff;
        int second = ALL_PAIRS[pair] >> 8;
        pairs[count] = ALL_PAIRS[pair];
        count +=
            matrix.countIfAtLeast(
                outRows[first], outOffsets[second], outUnits[first] + outUnits[second]);
      }
      return count;
    }
    ArcLists in = graph.inArcs;
    for (int first = 0, arc = in.starts[vertex]; first < in.sizes[vertex]; first++, arc++) {
      int row = indexes[in.neighbors[arc]];
      int inUnits = matrix.scaleDownToInt(in.weights[arc]);
      for (int second = 0; second < outCount; second++) {
        pairs[count] = (char) (second << 8 | first);
        count += matrix.countIfAtLeast(row, outOffsets[second], inUnits + outUnits[second]);
      }
    }
    return count;
  }

  private int scanPairs(
      int vertex, int pairCount, long maxNewCount, boolean testsTies, boolean collect) {
    ArcLists in = graph.inArcs;
    ArcLists out = graph.outArcs;
    int newCount = 0;
    for (int pair = 0; pair < pairCount && newCount <= maxNewCount; pair++) {
      int first = pairs[pair] & 0xff;
      int inArc = graph.directed ? in.starts[vertex] + first : outArcs[first];
      int outArc = outArcs[pairs[pair] >> 8];
      int source = in.neighbors[inArc];
      int target = out.neighbors[outArc];
      if (source == target) {
        continue;
      }
      boolean joinsTerminals = graph.terminal[source] && graph.terminal[target];
      // The matrix clamps weights to MAX_INT_UNITS, so a pair with such an arc needs hasDetour.
      if (testsTies
          || Math.max(outUnits[pairs[pair] >> 8], matrix.scaleDownToInt(in.weights[inArc]))
              == DistanceMatrix.MAX_INT_UNITS) {
        testedPairCount++;
        if (hasDetour(source, target, vertex, in.weights[inArc], out.weights[outArc])) {
          tiedPairCount++;
          continue;
        }
      }
      if (collect) {
        shortcuts.add(
            source, target, graph.weights.addWeights(in.weights[inArc], out.weights[outArc]));
      }
      newCount += joinsTerminals && graph.hasFixedEdge(source, target) ? 0 : 1;
    }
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
            && (weight > 0 || neighbor == target)
            && (bound <= maxBound || exactLengths.isAtMost(weight, row, column, first, second))) {
          return true;
        }
      }
    }
    return false;
  }
}
