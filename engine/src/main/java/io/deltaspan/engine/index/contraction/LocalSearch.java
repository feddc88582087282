package io.deltaspan.engine.index.contraction;

import io.deltaspan.graph.WeightFormat;
import java.util.Arrays;

/**
 * A reusable bounded Dijkstra search whose cost does not depend on the size of the graph. Every
 * distance, settled or not, is the length of a real path.
 */
final class LocalSearch {
  /** {@code UNREACHABLE} for a vertex that the search has not reached. */
  final long[] distances;

  private final int[] reached;
  private int reachedCount;
  private long[] heapKeys = new long[256];
  private int[] heapVertices = new int[256];
  private int heapSize;

  LocalSearch(int vertexCount) {
    distances = new long[vertexCount];
    reached = new int[vertexCount];
    Arrays.fill(distances, WeightFormat.UNREACHABLE);
  }

  void clear() {
    for (int index = 0; index < reachedCount; index++) {
      distances[reached[index]] = WeightFormat.UNREACHABLE;
    }
    reachedCount = 0;
    heapSize = 0;
  }

  /** Lowers the distance of {@code vertex} without queueing it. */
  void setDistance(int vertex, long distance) {
    if (distances[vertex] == WeightFormat.UNREACHABLE) {
      reached[reachedCount++] = vertex;
    }
    distances[vertex] = distance;
  }

  void addSource(int vertex, long distance) {
    setDistance(vertex, distance);
    push(vertex, distance);
  }

  /** Settles at most {@code settleLimit} vertices, and ignores paths above {@code maxDistance}. */
  void settleVertices(ArcLists lists, long maxDistance, int settleLimit) {
    int[] neighbors = lists.neighbors;
    long[] weights = lists.weights;
    for (int settledCount = 0; heapSize > 0 && settledCount < settleLimit; ) {
      long distance = heapKeys[0];
      int vertex = heapVertices[0];
      pop();
      if (distance != distances[vertex]) {
        continue;
      }
      settledCount++;
      for (int arc = lists.starts[vertex], end = arc + lists.sizes[vertex]; arc < end; arc++) {
        long candidate = RemainingGraph.addWeights(distance, weights[arc]);
        if (candidate <= maxDistance && candidate < distances[neighbors[arc]]) {
          addSource(neighbors[arc], candidate);
        }
      }
    }
  }

  private void push(int vertex, long key) {
    if (heapSize == heapKeys.length) {
      heapKeys = Arrays.copyOf(heapKeys, 2 * heapSize);
      heapVertices = Arrays.copyOf(heapVertices, 2 * heapSize);
    }
    siftUp(heapSize++, vertex, key);
  }

  private void siftUp(int index, int vertex, long key) {
    while (index > 0 && heapKeys[(index - 1) >> 1] > key) {
      int parent = (index - 1) >> 1;
      heapKeys[index] = heapKeys[parent];
      heapVertices[index] = heapVertices[parent];
      index = parent;
    }
    heapKeys[index] = key;
    heapVertices[index] = vertex;
  }

  /** Moves the hole at the root down to a leaf, which needs no unpredictable branch. */
  private void pop() {
    int last = --heapSize;
    int index = 0;
    for (int child = 1; child < last; child = 2 * index + 1) {
      child += (int) ((heapKeys[child + 1] - heapKeys[child]) >>> 63);
      heapKeys[index] = heapKeys[child];
      heapVertices[index] = heapVertices[child];
      index = child;
    }
    siftUp(index, heapVertices[last], heapKeys[last]);
  }
}
