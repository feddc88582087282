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

  /** Per out-arc of the vertex under test: its matrix column, and its weight in units. */
  private final int[] outColumns = new int[Region.MAX_SIZE];

  private final long[] outUnits = new long[Region.MAX_SIZE];

  /** The same for an estimate: the offset of the column, and a weight that is clamped. */
  private final int[] outOffsets = new int[Region.MAX_SIZE];

  private final int[] clampedOutUnits = new int[Region.MAX_SIZE];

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
    ArcLists in = graph.inArcs;
    ArcLists out = graph.outArcs;
    int outCount = out.sizes[vertex];
    int terminalCount = 0;
    for (int start = out.starts[vertex], arc = start; arc < start + outCount; arc++) {
      // Terminals come last, since an undirected one has only a column.
      boolean isTerminal = graph.terminal[out.neighbors[arc]];
      int index = isTerminal ? outCount - 1 - terminalCount : arc - start - terminalCount;
      terminalCount += isTerminal ? 1 : 0;
      outColumns[index] = indexes[out.neighbors[arc]];
      outOffsets[index] = DistanceMatrix.locateColumn(outColumns[index]);
      clampedOutUnits[index] = matrix.scaleDownToInt(out.weights[arc]);
    }
    // A shortcut between terminals may exist already, which the matrix does not show.
    if (terminalCount > (graph.directed ? 0 : 1)) {
      return scanPairs(vertex, maxCount, false, false);
    }
    if (!graph.directed) {
      return matrix.countUnbeatenPairs(outColumns, outOffsets, clampedOutUnits, outCount);
    }
    int count = 0;
    for (int arc = in.starts[vertex], end = arc + in.sizes[vertex]; arc < end; arc++) {
      count +=
          matrix.countUnbeaten(
              indexes[in.neighbors[arc]],
              matrix.scaleDownToInt(in.weights[arc]),
              outOffsets,
              clampedOutUnits,
              outCount);
    }
    return count;
  }

  /** Returns the number of edges that the shortcuts add, or any number above {@code maxCount}. */
  int countShortcuts(int vertex, long maxCount) {
    return scanPairs(vertex, maxCount, true, false);
  }

  /** Returns the shortcuts that replace {@code vertex}, in a list that the next call reuses. */
  EdgeList findShortcuts(int vertex) {
    shortcuts.size = 0;
    scanPairs(vertex, Long.MAX_VALUE, !tiesRare, true);
    return shortcuts;
  }

  private int scanPairs(int vertex, long maxNewCount, boolean testsTies, boolean collect) {
    ArcLists in = graph.inArcs;
    ArcLists out = graph.outArcs;
    int outCount = scaleOutArcs(vertex);
    int newCount = 0;
    for (int inIndex = 0; inIndex < in.sizes[vertex] && newCount <= maxNewCount; inIndex++) {
      int source = in.neighbors[in.starts[vertex] + inIndex];
      long inWeight = in.weights[in.starts[vertex] + inIndex];
      long inUnits = matrix.scaleDown(inWeight);
      // The row of an undirected terminal is empty, so its pairs are tested from their other end.
      boolean isReversed = !graph.directed && graph.terminal[source];
      int row = indexes[source];
      for (int outIndex = graph.directed ? 0 : inIndex + 1; outIndex < outCount; outIndex++) {
        long units = DistanceLayout.FIXED_POINT.add(inUnits, outUnits[outIndex]);
        int column = outColumns[outIndex];
        if ((isReversed ? matrix.getBound(column, row) : matrix.getBound(row, column)) < units) {
          continue;
        }
        int target = out.neighbors[out.starts[vertex] + outIndex];
        long outWeight = out.weights[out.starts[vertex] + outIndex];
        if (source == target) {
          continue;
        }
        testedPairCount += testsTies ? 1 : 0;
        if (testsTies
            && hasDetour(
                isReversed ? target : source,
                isReversed ? source : target,
                vertex,
                inWeight,
                outWeight)) {
          tiedPairCount++;
        } else {
          if (collect) {
            shortcuts.add(source, target, graph.weights.addWeights(inWeight, outWeight));
          }
          newCount +=
              graph.terminal[source] && graph.terminal[target] && graph.hasFixedEdge(source, target)
                  ? 0
                  : 1;
        }
      }
    }
    return newCount;
  }

  private int scaleOutArcs(int vertex) {
    ArcLists out = graph.outArcs;
    for (int index = 0; index < out.sizes[vertex]; index++) {
      outColumns[index] = indexes[out.neighbors[out.starts[vertex] + index]];
      outUnits[index] = matrix.scaleDown(out.weights[out.starts[vertex] + index]);
    }
    return out.sizes[vertex];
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
