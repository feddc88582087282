package io.deltaspan.engine.hierarchy.prune;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.Arrays;

/** Dijkstra's algorithm, one node at a time. Every distance is an upper bound of a real walk. */
final class BoundSearch {
  static final int NONE = -1;

  final float[] distances;

  /** The source from which each reached node has its distance. */
  final int[] origins;

  private final BoundGraph graph;
  private final IntArrayList reached = new IntArrayList();

  /** An entry has the bits of a distance above a node. */
  private final LongHeapPriorityQueue queue = new LongHeapPriorityQueue();

  BoundSearch(BoundGraph graph) {
    this.graph = graph;
    distances = new float[graph.getNodeCount()];
    origins = new int[distances.length];
    Arrays.fill(distances, Float.POSITIVE_INFINITY);
  }

  void addSource(int node) {
    lowerDistance(node, 0, node);
  }

  /** Returns the nearest open node, or {@link #NONE}, and relaxes its arcs below {@code radius}. */
  int settleNode(float radius) {
    while (!queue.isEmpty()) {
      long entry = queue.dequeueLong();
      int node = (int) entry;
      float distance = distances[node];
      if (Float.floatToRawIntBits(distance) == (int) (entry >>> 32)) {
        int[] targets = graph.targets();
        float[] weights = graph.weights();
        for (int arc = graph.starts()[node], end = graph.starts()[node + 1]; arc < end; arc++) {
          float sum = distance + weights[arc];
          if (sum < distances[targets[arc]] && sum < radius) {
            lowerDistance(targets[arc], Math.nextUp(sum), origins[node]);
          }
        }
        return node;
      }
    }
    return NONE;
  }

  void clearSearch() {
    queue.clear();
    while (!reached.isEmpty()) {
      distances[reached.popInt()] = Float.POSITIVE_INFINITY;
    }
  }

  private void lowerDistance(int node, float distance, int origin) {
    if (distance < distances[node]) {
      reached.add(node);
      distances[node] = distance;
      origins[node] = origin;
      if (graph.getDegree(node) > 0) {
        queue.enqueue((long) Float.floatToRawIntBits(distance) << 32 | node);
      }
    }
  }
}
