package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.format.DistanceLayout;

/**
 * Decides from a region's {@link DistanceMatrix} which arcs and shortcuts of its inner vertices are
 * needed.
 *
 * <p>A strictly shorter path is always a witness, wherever it leads. A path of equal length is one
 * only if it starts with another arc of positive weight: its remainder is then strictly shorter, so
 * by induction on the distance it survives, and two equal paths cannot delete each other.
 */
final class WitnessFinder {
  /** The result of the last {@link #findShortcuts}. */
  final EdgeList shortcuts = new EdgeList();

  private final RemainingGraph graph;
  private final int[] indexes;
  private final DistanceMatrix matrix;

  WitnessFinder(RemainingGraph graph, Region region, DistanceMatrix matrix) {
    this.graph = graph;
    this.indexes = region.indexes;
    this.matrix = matrix;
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
        if (matrix.getBound(indexes[source], indexes[target]) < weight) {
          graph.removeArc(lists, vertex, neighbor);
        }
      }
    }
  }

  /** Returns the number of neighbor pairs of {@code vertex} without a strictly shorter path. */
  int estimateShortcuts(int vertex) {
    ArcLists in = graph.inArcs;
    ArcLists out = graph.outArcs;
    int outEnd = out.starts[vertex] + out.sizes[vertex];
    int count = 0;
    for (int inArc = in.starts[vertex], inEnd = inArc + in.sizes[vertex]; inArc < inEnd; inArc++) {
      int row = indexes[in.neighbors[inArc]];
      long inWeight = in.weights[inArc];
      for (int outArc = graph.directed ? out.starts[vertex] : inArc + 1;
          outArc < outEnd;
          outArc++) {
        long weight = inWeight + out.weights[outArc];
        count += (int) (~(matrix.getBound(row, indexes[out.neighbors[outArc]]) - weight) >>> 63);
      }
    }
    return count;
  }

  /**
   * Fills {@link #shortcuts} and returns the number of edges that they add. The list is incomplete
   * if that number exceeds {@code maxNewCount}.
   */
  int findShortcuts(int vertex, long maxNewCount) {
    ArcLists in = graph.inArcs;
    ArcLists out = graph.outArcs;
    int outEnd = out.starts[vertex] + out.sizes[vertex];
    int newCount = 0;
    shortcuts.size = 0;
    for (int inArc = in.starts[vertex], inEnd = inArc + in.sizes[vertex];
        inArc < inEnd && newCount <= maxNewCount;
        inArc++) {
      int source = in.neighbors[inArc];
      for (int outArc = graph.directed ? out.starts[vertex] : inArc + 1;
          outArc < outEnd;
          outArc++) {
        int target = out.neighbors[outArc];
        long weight = DistanceLayout.FIXED_POINT.add(in.weights[inArc], out.weights[outArc]);
        if (matrix.getBound(indexes[source], indexes[target]) >= weight
            && source != target
            && !hasWitness(source, target, vertex, weight)) {
          shortcuts.add(source, target, weight);
          newCount +=
              graph.terminal[source] && graph.terminal[target] && graph.hasFixedEdge(source, target)
                  ? 0
                  : 1;
        }
      }
    }
    return newCount;
  }

  private boolean hasWitness(int source, int target, int avoided, long maxDistance) {
    if (!graph.directed && graph.terminal[source]) {
      return matrix.getBound(indexes[target], indexes[source]) < maxDistance
          || hasDetour(target, source, avoided, maxDistance);
    }
    return hasDetour(source, target, avoided, maxDistance);
  }

  /**
   * Tests for a path of at most {@code maxDistance} whose first arc does not lead to {@code
   * avoided}.
   */
  private boolean hasDetour(int source, int target, int avoided, long maxDistance) {
    ArcLists out = graph.outArcs;
    int column = indexes[target];
    for (int arc = out.starts[source], end = arc + out.sizes[source]; arc < end; arc++) {
      int neighbor = out.neighbors[arc];
      long weight = out.weights[arc];
      int row = indexes[neighbor];
      if (row >= 0
          && matrix.getBound(row, column) <= maxDistance - weight
          && neighbor != avoided
          && (weight > 0 || neighbor == target)) {
        return true;
      }
    }
    return false;
  }
}
