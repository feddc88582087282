package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.DistanceLayout;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;

/**
 * The uncontracted vertices of a cell with their edges and shortcuts, without loops.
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
    weights =
        new ArcWeights(arithmetic, cell.weights(), (long) WEIGHTS_PER_EDGE * cell.sources().length);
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
    outArcs = new ArcLists(outDegrees);
    inArcs = directed ? new ArcLists(inDegrees) : outArcs;
    directions = directed ? new ArcLists[] {outArcs, inArcs} : new ArcLists[] {outArcs};
    fixedIndexes.defaultReturnValue(-1);
    appendEdges(cell);
  }

  private void appendEdges(CoreCell cell) {
    int[] sources = cell.sources();
    int[] targets = cell.targets();
    for (int edge = 0; edge < sources.length; edge++) {
      int source = sources[edge];
      int target = targets[edge];
      long weight = weights.encodeInput(cell.weights(), edge);
      if (Math.max(source, target) >= vertexCount) {
        putFixedEdge(source, target, weight);
      } else if (source != target) {
        if ((outArcs.starts[source] | inArcs.starts[target]) == 0) {
          putFixedEdge(source, target, weight);
        }
        outArcs.prependArc(source, target, weight);
        inArcs.prependArc(target, source, weight);
      }
    }
  }

  /** Returns the number of edges at {@code vertex}, which is not a terminal. */
  int countEdges(int vertex) {
    return outArcs.sizes[vertex] + (directed ? inArcs.sizes[vertex] : 0);
  }

  /** Returns every edge once. The graph must not be used afterwards. */
  EdgeList drainEdges() {
    for (ArcLists lists : directions) {
      lists.mergeParallelArcs(weights);
    }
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

  void putFixedEdge(int source, int target, long weight) {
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
