package io.deltaspan.engine.hierarchy.build;

import java.util.Arrays;

/**
 * One direction of a mutable graph: an unordered list of arcs per vertex, in shared arrays. Each
 * list follows a header, which has its vertex as the neighbor and its capacity as the weight. A
 * full list moves to the end of the arrays; when they are full, all lists are packed in place.
 */
final class ArcLists {
  private static final int SPARE_CAPACITY = 2;

  /** The elements after the last list, which a search may read. */
  private static final int PADDING = ContractionKernels.SEARCH_WIDTH;

  final int[] starts;
  final int[] sizes;

  // putMinimum may replace these arrays.
  int[] neighbors;
  long[] weights;

  /** The largest size that any list has had. */
  int maxSize;

  /** The first element is the header of a list of capacity 0. */
  private int usedLength = 1;

  private final ArcWeights encoding;

  /** Creates empty lists with room for {@code degrees[v]} arcs of each vertex v. */
  ArcLists(int[] degrees, ArcWeights encoding) {
    this.encoding = encoding;
    starts = new int[degrees.length];
    sizes = new int[degrees.length];
    long length =
        Arrays.stream(degrees).asLongStream().sum() + (SPARE_CAPACITY + 1L) * sizes.length;
    neighbors = new int[Math.toIntExact(length + length / 16 + 1 + PADDING)];
    weights = new long[neighbors.length];
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      allocateList(vertex, degrees[vertex] + SPARE_CAPACITY);
    }
  }

  private void allocateList(int vertex, int capacity) {
    neighbors[usedLength] = vertex;
    weights[usedLength] = capacity;
    starts[vertex] = usedLength + 1;
    usedLength += capacity + 1;
  }

  /** Adds an arc to a list that has room for it. */
  void appendArc(int vertex, int neighbor, long weight) {
    int arc = starts[vertex] + sizes[vertex]++;
    neighbors[arc] = neighbor;
    weights[arc] = weight;
  }

  /** Keeps the lightest of the arcs between the same vertices. */
  void mergeParallelArcs() {
    int[] arcOfNeighbor = new int[sizes.length];
    for (int vertex = 0; vertex < sizes.length; vertex++) {
      int start = starts[vertex];
      int keptEnd = start;
      for (int arc = start, end = start + sizes[vertex]; arc != end; arc++) {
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

  /** Returns the array index of the arc from {@code vertex} to {@code neighbor}, or -1. */
  int findArc(int vertex, int neighbor) {
    return ContractionKernels.findValue(neighbors, starts[vertex], sizes[vertex], neighbor);
  }

  /** Adds an arc, or lowers the weight of the existing one. */
  void putMinimum(int vertex, int neighbor, long weight) {
    int arc = findArc(vertex, neighbor);
    if (arc >= 0) {
      weights[arc] = encoding.selectMinimum(weights[arc], weight);
      return;
    }
    int size = sizes[vertex];
    if (size == weights[starts[vertex] - 1]) {
      growList(vertex, size + size / 2 + 2 * SPARE_CAPACITY);
    }
    appendArc(vertex, neighbor, weight);
    maxSize = Math.max(maxSize, size + 1);
  }

  private void growList(int vertex, int capacity) {
    if (usedLength + capacity + PADDING >= neighbors.length) {
      packLists(capacity + PADDING);
    }
    moveList(vertex, capacity);
  }

  /** Removes an existing arc; the last arc of the list takes its index. */
  void removeArc(int vertex, int neighbor) {
    int arc = findArc(vertex, neighbor);
    int last = starts[vertex] + --sizes[vertex];
    neighbors[arc] = neighbors[last];
    weights[arc] = weights[last];
  }

  /** Frees the arcs. The lists must not be used afterwards. */
  void releaseArcs() {
    neighbors = new int[0];
    weights = new long[0];
  }

  /**
   * A second pair of arrays would be the peak of a cell's memory, so the lists move in place. Empty
   * lists share the first header.
   */
  private void packLists(int extraLength) {
    int oldLength = usedLength;
    usedLength = 1;
    for (int header = 1; header < oldLength; ) {
      int vertex = neighbors[header];
      int capacity = (int) weights[header];
      if (starts[vertex] == header + 1) {
        if (sizes[vertex] == 0) {
          starts[vertex] = 1;
        } else {
          moveList(vertex, Math.min(capacity, sizes[vertex] + 2 * SPARE_CAPACITY));
        }
      }
      header += capacity + 1;
    }
    int spareLength = (usedLength + sizes.length) / 8;
    if (neighbors.length - usedLength - extraLength <= spareLength) {
      weights = Arrays.copyOf(weights, usedLength + extraLength + 2 * spareLength + 1);
      neighbors = Arrays.copyOf(neighbors, weights.length);
    }
  }

  private void moveList(int vertex, int capacity) {
    int start = starts[vertex];
    allocateList(vertex, capacity);
    System.arraycopy(neighbors, start, neighbors, starts[vertex], sizes[vertex]);
    System.arraycopy(weights, start, weights, starts[vertex], sizes[vertex]);
  }
}
