package io.deltaspan.engine.hierarchy.build;

import java.util.Arrays;

/**
 * One direction of a mutable graph: an unordered list of arcs per vertex, in shared arrays. A full
 * list moves to the end of the arrays; when they are full, all lists are packed in place. {@link
 * #append} may replace {@link #neighbors} and {@link #weights}.
 */
final class ArcLists {
  private static final int SPARE_CAPACITY = 2;

  final int[] starts;
  final int[] sizes;
  int[] neighbors;
  long[] weights;

  /** The largest size that any list has had. */
  int maxSize;

  private final int[] capacities;
  private final ArcWeights encoding;
  private int usedLength;

  /** Creates empty lists with room for {@code degrees[v]} arcs of each vertex v. */
  ArcLists(int[] degrees, ArcWeights encoding) {
    this.encoding = encoding;
    starts = new int[degrees.length];
    sizes = new int[degrees.length];
    capacities = new int[degrees.length];
    int length = assignRanges(degrees);
    neighbors = new int[length];
    weights = new long[length];
  }

  /** Returns the array index of the arc from {@code vertex} to {@code neighbor}, or -1. */
  int findArc(int vertex, int neighbor) {
    for (int arc = starts[vertex], end = arc + sizes[vertex]; arc < end; arc++) {
      if (neighbors[arc] == neighbor) {
        return arc;
      }
    }
    return -1;
  }

  /** Adds an arc, or lowers the weight of the existing one. */
  void putMinimum(int vertex, int neighbor, long weight) {
    int arc = findArc(vertex, neighbor);
    if (arc < 0) {
      append(vertex, neighbor, weight);
    } else {
      weights[arc] = encoding.selectMinimum(weights[arc], weight);
    }
  }

  /** Removes an existing arc; the last arc of the list takes its index. */
  void remove(int vertex, int neighbor) {
    int arc = findArc(vertex, neighbor);
    int last = starts[vertex] + --sizes[vertex];
    neighbors[arc] = neighbors[last];
    weights[arc] = weights[last];
  }

  /** Keeps the lightest of the arcs that {@link #append} has added between the same vertices. */
  void mergeParallelArcs() {
    int[] arcOfNeighbor = new int[sizes.length];
    Arrays.fill(arcOfNeighbor, -1);
    for (int vertex = 0; vertex < sizes.length; vertex++) {
      int start = starts[vertex];
      int keptEnd = start;
      for (int arc = start; arc < start + sizes[vertex]; arc++) {
        int earlier = arcOfNeighbor[neighbors[arc]];
        if (earlier >= start) {
          weights[earlier] = encoding.selectMinimum(weights[earlier], weights[arc]);
        } else {
          arcOfNeighbor[neighbors[arc]] = keptEnd;
          neighbors[keptEnd] = neighbors[arc];
          weights[keptEnd++] = weights[arc];
        }
      }
      sizes[vertex] = keptEnd - start;
    }
  }

  void append(int vertex, int neighbor, long weight) {
    int size = sizes[vertex];
    if (size == capacities[vertex]) {
      int capacity = size + size / 2 + SPARE_CAPACITY;
      if (usedLength + capacity > neighbors.length) {
        pack(capacity);
      }
      moveList(vertex, usedLength);
      capacities[vertex] = capacity;
      usedLength += capacity;
    }
    neighbors[starts[vertex] + size] = neighbor;
    weights[starts[vertex] + size] = weight;
    maxSize = Math.max(maxSize, ++sizes[vertex]);
  }

  /** Frees the arcs. The lists must not be used afterwards. */
  void releaseArcs() {
    neighbors = new int[0];
    weights = new long[0];
  }

  /** A second pair of arrays would be the peak of a cell's memory, so the lists move in place. */
  private void pack(int extraLength) {
    long[] keys = new long[sizes.length];
    int listCount = 0;
    for (int vertex = 0; vertex < sizes.length; vertex++) {
      if (sizes[vertex] > 0) {
        keys[listCount++] = (long) starts[vertex] << 32 | vertex;
      } else {
        starts[vertex] = 0;
        capacities[vertex] = 0;
      }
    }
    Arrays.sort(keys, 0, listCount);
    int arcCount = 0;
    for (int list = 0; list < listCount; list++) {
      moveList((int) keys[list], arcCount);
      arcCount += sizes[(int) keys[list]];
    }
    usedLength = arcCount + SPARE_CAPACITY * listCount;
    int spareLength = computeSpareLength();
    int freeLength = neighbors.length - usedLength - extraLength;
    if (freeLength < spareLength / 2 || freeLength > 4 * spareLength) {
      weights = Arrays.copyOf(weights, usedLength + extraLength + spareLength);
      neighbors = Arrays.copyOf(neighbors, weights.length);
    }
    for (int list = listCount - 1; list >= 0; list--) {
      int vertex = (int) keys[list];
      moveList(vertex, starts[vertex] + SPARE_CAPACITY * list);
      capacities[vertex] = sizes[vertex] + SPARE_CAPACITY;
    }
  }

  private void moveList(int vertex, int start) {
    System.arraycopy(neighbors, starts[vertex], neighbors, start, sizes[vertex]);
    System.arraycopy(weights, starts[vertex], weights, start, sizes[vertex]);
    starts[vertex] = start;
  }

  private int computeSpareLength() {
    return (usedLength + sizes.length) / 8;
  }

  /** Lays out the lists and returns an array length that leaves room for them to grow. */
  private int assignRanges(int[] degrees) {
    usedLength = 0;
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      starts[vertex] = usedLength;
      capacities[vertex] = degrees[vertex] == 0 ? 0 : degrees[vertex] + SPARE_CAPACITY;
      usedLength += capacities[vertex];
    }
    return usedLength + computeSpareLength();
  }
}
