package io.deltaspan.engine.mst;

import io.deltaspan.engine.graph.EdgesByWeight;

/** The unpacked ends and edge indexes of some ascending edges of a cell. Filters compact it. */
final class EdgeBlock {
  static final int MAX_LENGTH = 2048;

  final int[] sources = new int[MAX_LENGTH];
  final int[] targets = new int[MAX_LENGTH];
  final int[] edges = new int[MAX_LENGTH];
  int length;

  /** Unpacks the edges from {@code start}, up to {@code end}, and returns the next edge's index. */
  int unpackEdges(EdgesByWeight cell, int start, int end) {
    int count = Math.min(MAX_LENGTH, end - start);
    cell.unpackEnds(start, count, sources, targets);
    for (int index = 0; index < count; index++) {
      edges[index] = start + index;
    }
    length = count;
    return start + count;
  }

  /** Removes the edges whose ends are equal, without a branch. */
  void dropLoops() {
    int keptCount = 0;
    for (int index = 0; index < length; index++) {
      int source = sources[index];
      int target = targets[index];
      sources[keptCount] = source;
      targets[keptCount] = target;
      edges[keptCount] = edges[index];
      keptCount += -(source ^ target) >>> 31;
    }
    length = keptCount;
  }

  /** Keeps the edges with both ends in {@code [start, end)}, without a branch. */
  void keepEdgesWithin(int start, int end) {
    int keptCount = 0;
    for (int index = 0; index < length; index++) {
      int source = sources[index];
      int target = targets[index];
      sources[keptCount] = source;
      targets[keptCount] = target;
      edges[keptCount] = edges[index];
      keptCount +=
          (~((source - start) | (target - start)) & (source - end) & (target - end)) >>> 31;
    }
    length = keptCount;
  }
}
