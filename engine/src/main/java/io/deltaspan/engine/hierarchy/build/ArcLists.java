package io.deltaspan.engine.hierarchy.build;

import java.util.Arrays;

/**
 * One direction of a mutable graph: an unordered list of arcs per vertex, in shared arrays. Each
 * list follows a header, which has its vertex as the neighbor and its capacity as the weight. A
 * full list moves to the end of the arrays; when they are full, all lists are packed in place.
 */
final class ArcLists {
  private static final int SPARE_CAPACITY = 2;

  final int[] starts;
  final int[] sizes;

  // extendList may replace these arrays.
  int[] neighbors;
  long[] weights;

  /** The first element is the header of a list of capacity 0. */
  private int usedLength = 1;

  /** Creates empty lists with room for {@code degrees[v]} arcs of each vertex v. */
  ArcLists(int[] degrees) {
    starts = new int[degrees.length];
    sizes = new int[degrees.length];
    long length =
        Arrays.stream(degrees).asLongStream().sum() + (SPARE_CAPACITY + 1L) * sizes.length;
    neighbors = new int[Math.toIntExact(length + length / 16 + 1)];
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

  /** Adds one of the arcs for which the constructor has left room. */
  void appendInitialArc(int vertex, int neighbor, long weight) {
    int arc = starts[vertex] + sizes[vertex]++;
    neighbors[arc] = neighbor;
    weights[arc] = weight;
  }

  /** Keeps the lightest of the arcs between the same vertices. */
  void mergeParallelArcs(ArcWeights encoding) {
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

  /** Appends {@code count} arcs for the caller to fill, and returns the index of the first. */
  int extendList(int vertex, int count) {
    int size = sizes[vertex];
    if (size + count > weights[starts[vertex] - 1]) {
      int capacity = size + count + size / 4 + SPARE_CAPACITY;
      if (usedLength + capacity >= neighbors.length) {
        packLists(capacity);
      }
      moveList(vertex, capacity);
    }
    sizes[vertex] = size + count;
    return starts[vertex] + size;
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
