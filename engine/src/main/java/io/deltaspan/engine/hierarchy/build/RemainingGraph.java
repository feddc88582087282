package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The uncontracted vertices of a cell with their edges and shortcuts, without loops or parallel
 * edges.
 *
 * <p>Hubs and other vertices of a very high degree are <em>terminals</em>: they are never
 * contracted and have no arc lists, so that no search crosses them and no update scans their arcs.
 * An arc of a terminal is listed only at its other end. Edges between two terminals, and cut edges,
 * are <em>fixed</em>: they go to the core without being pruned or serving as witnesses, so the two
 * cells of a cut edge always agree on it.
 */
final class RemainingGraph {
  /** Bounds the cost of one list scan. */
  static final int MAX_LIST_SIZE = 256;

  /** A contraction adds one to three shortcuts per edge. */
  private static final int WEIGHTS_PER_EDGE = 3;

  final boolean directed;
  final ArcWeights weights;
  final int vertexCount;
  final boolean[] terminal;
  final ArcLists outArcs;

  /** The same object as {@link #outArcs} if the graph is undirected. */
  final ArcLists inArcs;

  /** The distinct ones of {@link #outArcs} and {@link #inArcs}. */
  final ArcLists[] directions;

  private final EdgeList fixedEdges = new EdgeList();
  private final Long2IntOpenHashMap fixedIndexes = new Long2IntOpenHashMap();

  RemainingGraph(CoreCell cell, DistanceLayout arithmetic, boolean directed) {
    weights = new ArcWeights(arithmetic, (long) WEIGHTS_PER_EDGE * cell.sources().length);
    this.directed = directed;
    vertexCount = cell.layout().getFirstGhost();
    int[] sources = cell.sources();
    int[] targets = cell.targets();
    int[] outDegrees = new int[vertexCount];
    int[] inDegrees = directed ? new int[vertexCount] : outDegrees;
    for (int edge = 0; edge < sources.length; edge++) {
      if (Math.max(sources[edge], targets[edge]) < vertexCount && sources[edge] != targets[edge]) {
        outDegrees[sources[edge]]++;
        inDegrees[targets[edge]]++;
      }
    }
    terminal = new boolean[vertexCount];
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      if (vertex >= cell.layout().firstHub()
          || Math.max(outDegrees[vertex], inDegrees[vertex]) > MAX_LIST_SIZE) {
        terminal[vertex] = true;
        outDegrees[vertex] = 0;
        inDegrees[vertex] = 0;
      }
    }
    outArcs = new ArcLists(outDegrees, weights);
    inArcs = directed ? new ArcLists(inDegrees, weights) : outArcs;
    directions = directed ? new ArcLists[] {outArcs, inArcs} : new ArcLists[] {outArcs};
    fixedIndexes.defaultReturnValue(-1);
    for (int edge = 0; edge < sources.length; edge++) {
      if (Math.max(sources[edge], targets[edge]) >= vertexCount) {
        putFixedEdge(sources[edge], targets[edge], weights.encodeWeight(cell.weights(), edge));
      } else if (sources[edge] != targets[edge]) {
        appendEdge(sources[edge], targets[edge], weights.encodeWeight(cell.weights(), edge));
      }
    }
    for (ArcLists lists : directions) {
      lists.mergeParallelArcs();
    }
  }

  /** The edges are in no local order, so a search of the lists would wait for each cache miss. */
  private void appendEdge(int source, int target, long weight) {
    if (terminal[source] && terminal[target]) {
      putFixedEdge(source, target, weight);
    }
    if (!terminal[source]) {
      outArcs.appendArc(source, target, weight);
    }
    if (!terminal[target]) {
      inArcs.appendArc(target, source, weight);
    }
  }

  /** Returns the number of edges at {@code vertex}, which is not a terminal. */
  int countEdges(int vertex) {
    return outArcs.sizes[vertex] + (directed ? inArcs.sizes[vertex] : 0);
  }

  int getDegree(int vertex) {
    return Math.max(outArcs.sizes[vertex], inArcs.sizes[vertex]);
  }

  /** Tests whether a shortcut around {@code vertex} could extend a list that is too long. */
  boolean hasFullNeighbor(int vertex) {
    if (Math.max(outArcs.maxSize, inArcs.maxSize) <= MAX_LIST_SIZE) {
      return false;
    }
    for (ArcLists lists : directions) {
      int[] reverseSizes = getReverse(lists).sizes;
      for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
        if (reverseSizes[lists.neighbors[arc]] > MAX_LIST_SIZE) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Tests whether the arc of weight zero from {@code source} to {@code target} is on no cycle of
   * them.
   */
  boolean isOneWayZeroArc(int source, int target) {
    if (!directed) {
      return false;
    }
    // ZeroComponents leaves only stars, and their shortcuts also come in opposite pairs.
    int reverse = inArcs.findArc(source, target);
    return reverse < 0 || inArcs.weights[reverse] != 0;
  }

  boolean hasFixedEdge(int source, int target) {
    return fixedIndexes.containsKey(packEnds(source, target));
  }

  /** Adds an edge, or lowers the weight of the existing one. */
  void putEdge(int source, int target, long weight) {
    if (terminal[source] && terminal[target]) {
      putFixedEdge(source, target, weight);
    }
    if (!terminal[source]) {
      outArcs.putMinimum(source, target, weight);
    }
    if (!terminal[target]) {
      inArcs.putMinimum(target, source, weight);
    }
  }

  /** Removes an edge that is not fixed, if it still exists. */
  void removeEdge(int source, int target) {
    if (terminal[source]
        ? inArcs.findArc(target, source) < 0
        : outArcs.findArc(source, target) < 0) {
      return;
    }
    if (!terminal[source]) {
      outArcs.removeArc(source, target);
    }
    if (!terminal[target]) {
      inArcs.removeArc(target, source);
    }
  }

  /** Removes all arcs of {@code vertex} in {@code lists}, and their reverses. */
  void removeArcs(ArcLists lists, int vertex) {
    ArcLists reverse = getReverse(lists);
    for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
      if (!terminal[lists.neighbors[arc]]) {
        reverse.removeArc(lists.neighbors[arc], vertex);
      }
    }
    lists.sizes[vertex] = 0;
  }

  private ArcLists getReverse(ArcLists lists) {
    return lists == outArcs ? inArcs : outArcs;
  }

  /** Returns every edge once. The graph must not be used afterwards. */
  EdgeList drainEdges() {
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      for (int arc = outArcs.starts[vertex], end = arc + outArcs.sizes[vertex]; arc < end; arc++) {
        int target = outArcs.neighbors[arc];
        if (directed || vertex < target || terminal[target]) {
          fixedEdges.add(vertex, target, outArcs.weights[arc]);
        }
      }
      for (int arc = inArcs.starts[vertex], end = arc + inArcs.sizes[vertex]; arc < end; arc++) {
        if (directed && terminal[inArcs.neighbors[arc]]) {
          fixedEdges.add(inArcs.neighbors[arc], vertex, inArcs.weights[arc]);
        }
      }
    }
    for (ArcLists lists : directions) {
      lists.releaseArcs();
    }
    return fixedEdges;
  }

  private void putFixedEdge(int source, int target, long weight) {
    int index = fixedIndexes.putIfAbsent(packEnds(source, target), fixedEdges.size);
    if (index < 0) {
      fixedEdges.add(source, target, weight);
    } else {
      fixedEdges.weights[index] = weights.selectMinimum(fixedEdges.weights[index], weight);
    }
  }

  private long packEnds(int source, int target) {
    return directed || source < target
        ? (long) source << 32 | target
        : (long) target << 32 | source;
  }
}
