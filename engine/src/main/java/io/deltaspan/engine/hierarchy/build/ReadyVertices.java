package io.deltaspan.engine.hierarchy.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * Kahn's topological sort of a cell's contracted vertices, with a stack. A vertex is ready when all
 * its contracted neighbors of higher rank are emitted.
 */
final class ReadyVertices {
  private static final int EMITTED = -1;

  /** By local index: the arcs to vertices that are not emitted yet, or {@link #EMITTED}. */
  private final int[] missingCounts;

  /** By local index, in compressed sparse rows: the neighbors of lower rank, the lowest last. */
  private final int[] successorStarts;

  private final int[] successors;
  private final IntArrayList stack = new IntArrayList();

  /** {@code ranks} has the index in {@code order} of each vertex; negative for a core vertex. */
  ReadyVertices(int[] order, int[] ranks, List<Arcs> arcSets) {
    missingCounts = new int[ranks.length];
    successorStarts = new int[ranks.length + 1];
    for (Arcs arcs : arcSets) {
      for (int neighbor : arcs.neighbors()) {
        successorStarts[neighbor]++;
      }
    }
    for (int vertex = 0; vertex < ranks.length; vertex++) {
      successorStarts[vertex + 1] += successorStarts[vertex];
    }
    successors = new int[successorStarts[ranks.length]];
    for (int rank = 0; rank < order.length; rank++) {
      for (Arcs arcs : arcSets) {
        for (int arc = arcs.starts()[rank]; arc < arcs.starts()[rank + 1]; arc++) {
          int neighbor = arcs.neighbors()[arc];
          successors[--successorStarts[neighbor]] = order[rank];
          missingCounts[order[rank]] += ranks[neighbor] < 0 ? 0 : 1;
        }
      }
    }
  }

  boolean isEmitted(int vertex) {
    return missingCounts[vertex] == EMITTED;
  }

  boolean isReady(int vertex) {
    return missingCounts[vertex] == 0;
  }

  /** Appends the ready vertex {@code first} and every vertex that thereby becomes ready. */
  void emitWithSuccessors(int first, IntArrayList output) {
    stack.push(first);
    while (!stack.isEmpty()) {
      int vertex = stack.popInt();
      missingCounts[vertex] = EMITTED;
      output.add(vertex);
      for (int index = successorStarts[vertex]; index < successorStarts[vertex + 1]; index++) {
        if (--missingCounts[successors[index]] == 0) {
          stack.push(successors[index]);
        }
      }
    }
  }
}
