package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.common.RadixSort;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One direction of a mutable graph: an unordered list of arcs per vertex, in shared arrays. A list
 * that outgrows its capacity moves to the end of the arrays; when they are full, all lists are
 * packed in place.
 */
final class ArcLists {
  private static final int SPARE_CAPACITY = 2;

  final int[] starts;
  final int[] sizes;

  // reserveArcs may replace these arrays.
  int[] neighbors;
  long[] weights;

  private final int[] capacities;

  /** No list has the first element. */
  private int usedLength = 1;

  /** Takes over {@code degrees}, and creates lists of those sizes for {@link #prependArc}. */
  ArcLists(int[] degrees) {
    sizes = degrees;
    capacities = degrees.clone();
    starts = new int[degrees.length];
    for (int vertex = 0; vertex < degrees.length; vertex++) {
      usedLength = Math.addExact(usedLength, degrees[vertex]);
      starts[vertex] = degrees[vertex] == 0 ? 0 : usedLength;
    }
    // The lists that a first pass moves take about half as much as all lists.
    neighbors = new int[Math.addExact(usedLength, usedLength / 8 * 5)];
    weights = new long[neighbors.length];
  }

  /** Fills a new list from its end. The arcs of a list of size 0 are discarded without a branch. */
  void prependArc(int vertex, int neighbor, long weight) {
    int arc = starts[vertex] + (-starts[vertex] >> 31);
    starts[vertex] = arc;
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
        if (earlier >= start && earlier < keptEnd) {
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

  /** Makes room for {@code count} more arcs, and returns the array index after the last arc. */
  int reserveArcs(int vertex, int count) {
    int size = sizes[vertex] + count;
    if (size > capacities[vertex]) {
      int capacity = size + SPARE_CAPACITY;
      if (capacity > neighbors.length - usedLength) {
        packLists(capacity);
      }
      moveList(vertex, capacity);
    }
    return starts[vertex] + sizes[vertex];
  }

  /** Frees the arcs. The lists must not be used afterwards. */
  void releaseArcs() {
    neighbors = new int[0];
    weights = new long[0];
  }

  /** A second pair of arrays would be the peak of a cell's memory, so the lists move in place. */
  private void packLists(int extraLength) {
    int[] vertices = IntStream.range(0, sizes.length).filter(vertex -> sizes[vertex] > 0).toArray();
    long[] oldStarts = new long[vertices.length];
    Arrays.setAll(oldStarts, index -> starts[vertices[index]]);
    Arrays.fill(capacities, 0);
    usedLength = 1;
    for (int index : RadixSort.sortRows(oldStarts)) {
      moveList(vertices[index], sizes[vertices[index]]);
    }
    int spareLength = (usedLength + sizes.length) / 4;
    if (neighbors.length - usedLength - extraLength <= spareLength) {
      weights = Arrays.copyOf(weights, usedLength + extraLength + 2 * spareLength);
      neighbors = Arrays.copyOf(neighbors, weights.length);
    }
  }

  private void moveList(int vertex, int capacity) {
    int start = starts[vertex];
    if (sizes[vertex] > 0) {
      System.arraycopy(neighbors, start, neighbors, usedLength, sizes[vertex]);
      System.arraycopy(weights, start, weights, usedLength, sizes[vertex]);
    }
    starts[vertex] = usedLength;
    capacities[vertex] = capacity;
    usedLength += capacity;
  }
}
