package io.deltaspan.engine.index.contraction;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Removes arcs that a strictly shorter path replaces. Such an arc lies on no shortest path, so any
 * number of them can be removed at once.
 */
final class ArcPruner {
  /** The searches from all terminals together settle at most this many times the vertex count. */
  private static final int TERMINAL_SEARCH_FACTOR = 8;

  private static final int MAX_SETTLED_PER_TERMINAL_ARC = 64;

  private final RemainingGraph graph;
  private final LocalSearch search;

  ArcPruner(RemainingGraph graph, LocalSearch search) {
    this.graph = graph;
    this.search = search;
  }

  /** Prunes the arcs of {@code vertex} with one search per direction. */
  void pruneArcs(int vertex, int settleLimit) {
    pruneList(graph.outArcs, vertex, settleLimit);
    if (graph.directed) {
      pruneList(graph.inArcs, vertex, settleLimit);
    }
  }

  /** Prunes the arcs of all terminals with one search per terminal and direction. */
  void pruneTerminalArcs(int remainingCount) {
    pruneTerminalLists(graph.outArcs, remainingCount);
    if (graph.directed) {
      pruneTerminalLists(graph.inArcs, remainingCount);
    }
  }

  private void pruneList(ArcLists lists, int vertex, int settleLimit) {
    int start = lists.starts[vertex];
    int end = start + lists.sizes[vertex];
    long maxWeight = 0;
    for (int arc = start; arc < end; arc++) {
      maxWeight = Math.max(maxWeight, lists.weights[arc]);
    }
    search.clear();
    search.addSource(vertex, 0);
    search.settleVertices(lists, maxWeight, settleLimit);
    for (int arc = end - 1; arc >= start; arc--) {
      if (search.distances[lists.neighbors[arc]] < lists.weights[arc]) {
        graph.removeArc(lists, vertex, lists.neighbors[arc]);
      }
    }
  }

  private void pruneTerminalLists(ArcLists lists, int remainingCount) {
    LongArrayList pairs = new LongArrayList();
    for (int vertex = 0; vertex < graph.vertexCount; vertex++) {
      for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
        if (graph.terminal[lists.neighbors[arc]]) {
          pairs.add((long) lists.neighbors[arc] << 32 | vertex);
        }
      }
    }
    long[] sorted = pairs.toLongArray();
    Arrays.sort(sorted);
    long settledPerArc =
        Math.min(
            MAX_SETTLED_PER_TERMINAL_ARC,
            (long) TERMINAL_SEARCH_FACTOR * remainingCount / (sorted.length + 1));
    for (int start = 0, end = 0; start < sorted.length; start = end) {
      int terminal = (int) (sorted[start] >>> 32);
      long maxWeight = 0;
      search.clear();
      for (; end < sorted.length && sorted[end] >>> 32 == terminal; end++) {
        long weight = lists.weights[lists.findArc((int) sorted[end], terminal)];
        maxWeight = Math.max(maxWeight, weight);
        search.addSource((int) sorted[end], weight);
      }
      int settleLimit = (int) Math.min(remainingCount, settledPerArc * (end - start));
      search.settleVertices(graph.getReverse(lists), maxWeight, settleLimit);
      for (int index = start; index < end; index++) {
        int vertex = (int) sorted[index];
        if (search.distances[vertex] < lists.weights[lists.findArc(vertex, terminal)]) {
          lists.remove(vertex, terminal);
        }
      }
    }
  }
}
