package io.deltaspan.engine.index.contraction;

import io.deltaspan.graph.WeightFormat;

/** Finds the shortcuts that the contraction of a vertex needs. */
final class ShortcutFinder {
  /** The result of the last {@link #findShortcuts}. */
  final EdgeList shortcuts = new EdgeList();

  private final RemainingGraph graph;
  private final LocalSearch search;

  ShortcutFinder(RemainingGraph graph, LocalSearch search) {
    this.graph = graph;
    this.search = search;
  }

  /** Fills {@link #shortcuts} and returns how many of them are not parallel to an existing edge. */
  int findShortcuts(int vertex, int settleLimit) {
    ArcLists in = graph.inArcs;
    ArcLists out = graph.outArcs;
    long[] distances = search.distances;
    int outEnd = out.starts[vertex] + out.sizes[vertex];
    int newCount = 0;
    shortcuts.size = 0;
    for (int inArc = in.starts[vertex], inEnd = inArc + in.sizes[vertex]; inArc < inEnd; inArc++) {
      int source = in.neighbors[inArc];
      int firstOutArc = graph.directed ? out.starts[vertex] : inArc + 1;
      if (firstOutArc == outEnd) {
        break;
      }
      long maxWeight = 0;
      for (int outArc = firstOutArc; outArc < outEnd; outArc++) {
        maxWeight = Math.max(maxWeight, out.weights[outArc]);
      }
      search.clear();
      search.setDistance(vertex, -1);
      search.addSource(source, 0);
      search.settleVertices(
          out, RemainingGraph.addWeights(in.weights[inArc], maxWeight), settleLimit);
      distances[vertex] = WeightFormat.UNREACHABLE;
      for (int outArc = firstOutArc; outArc < outEnd; outArc++) {
        int target = out.neighbors[outArc];
        long weight = RemainingGraph.addWeights(in.weights[inArc], out.weights[outArc]);
        if (distances[target] > weight && !hasWitnessArc(target, weight)) {
          shortcuts.add(source, target, weight);
          newCount += hasEdge(source, target) ? 0 : 1;
        }
      }
    }
    return newCount;
  }

  private boolean hasWitnessArc(int target, long maxDistance) {
    ArcLists in = graph.inArcs;
    for (int arc = in.starts[target], end = arc + in.sizes[target]; arc < end; arc++) {
      if (search.distances[in.neighbors[arc]] <= maxDistance - in.weights[arc]) {
        return true;
      }
    }
    return false;
  }

  private boolean hasEdge(int source, int target) {
    if (!graph.terminal[source]) {
      return graph.outArcs.findArc(source, target) >= 0;
    }
    return graph.terminal[target]
        ? graph.hasFixedEdge(source, target)
        : graph.inArcs.findArc(target, source) >= 0;
  }
}
