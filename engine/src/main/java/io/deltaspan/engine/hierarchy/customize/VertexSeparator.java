package io.deltaspan.engine.hierarchy.customize;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Bisects a connected graph by a small set of vertices, like Inertial Flow (Schild and Sommer,
 * 2015) with hop counts in place of coordinates: it sorts the vertices along an axis, and finds a
 * minimum vertex cut between the first and the last of them.
 */
final class VertexSeparator {
  static final byte FIRST_SIDE = 0;
  static final byte SECOND_SIDE = 1;
  static final byte SEPARATOR = 2;

  /** The share of the vertices that are sources of the flow, and also the share of its sinks. */
  private static final double TERMINAL_SHARE = 0.3;

  private static final int NO_FLOW = -1;
  private static final int FROM_SOURCE = -2;

  private final int[] starts;
  private final int[] neighbors;

  /** The index of each vertex along the axis. */
  private final int[] positions;

  private final int sourceCount;
  private final int firstSink;

  /** The vertex from which flow enters each vertex, or one of the two constants. */
  private final int[] predecessors;

  /** The last phase that reached each vertex before and after its unit of capacity. */
  private final int[] entryPhases;

  private final int[] exitPhases;
  private int phase;

  /** The search path: each vertex that it entered, and the vertex that it then leaves. */
  private final IntArrayList path = new IntArrayList();

  private VertexSeparator(NeighborLists graph, int[] positions) {
    starts = graph.starts();
    neighbors = graph.neighbors();
    this.positions = positions;
    sourceCount = Math.max(1, (int) (TERMINAL_SHARE * positions.length));
    firstSink = positions.length - sourceCount;
    predecessors = new int[positions.length];
    entryPhases = new int[positions.length];
    exitPhases = new int[positions.length];
    Arrays.fill(predecessors, NO_FLOW);
  }

  /** Returns the side of each vertex. Neither side has all of them. */
  static byte[] bisectGraph(NeighborLists graph, Runnable checkAborted) {
    return new VertexSeparator(graph, selectAxis(graph, checkAborted)).findMinimumCut(checkAborted);
  }

  /** Returns the positions along the one of four axes whose median has the fewest neighbors. */
  private static int[] selectAxis(NeighborLists graph, Runnable checkAborted) {
    int count = graph.getVertexCount();
    int[] queue = new int[count];
    var _ = countHops(graph, 0, queue);
    int[] west = countHops(graph, queue[count - 1], queue);
    int[] east = countHops(graph, queue[count - 1], queue);
    checkAborted.run();
    int remotest = 0;
    for (int vertex = 1; vertex < count; vertex++) {
      if (Math.min(west[vertex], east[vertex]) > Math.min(west[remotest], east[remotest])) {
        remotest = vertex;
      }
    }
    int[] south = countHops(graph, remotest, queue);
    int[] north = countHops(graph, queue[count - 1], queue);
    int[] best = queue;
    int bestSize = Integer.MAX_VALUE;
    for (int[] axis : new int[][] {{1, 0}, {0, 1}, {1, 1}, {1, -1}}) {
      checkAborted.run();
      int[] keys = new int[count];
      for (int vertex = 0; vertex < count; vertex++) {
        keys[vertex] =
            axis[0] * (west[vertex] - east[vertex]) + axis[1] * (south[vertex] - north[vertex]);
      }
      replaceKeysWithPositions(keys);
      int size = countMedianNeighbors(graph, keys);
      if (size < bestSize) {
        best = keys;
        bestSize = size;
      }
    }
    return best;
  }

  private static int[] countHops(NeighborLists graph, int source, int[] queue) {
    int[] hopCounts = new int[queue.length];
    var _ = graph.searchFrom(source, hopCounts, queue, 0);
    return hopCounts;
  }

  private static void replaceKeysWithPositions(int[] keys) {
    int maxMagnitude = 0;
    for (int key : keys) {
      maxMagnitude = Math.max(maxMagnitude, Math.abs(key));
    }
    int[] ends = new int[2 * maxMagnitude + 1];
    for (int key : keys) {
      ends[key + maxMagnitude]++;
    }
    for (int index = 1; index < ends.length; index++) {
      ends[index] += ends[index - 1];
    }
    for (int vertex = 0; vertex < keys.length; vertex++) {
      keys[vertex] = --ends[keys[vertex] + maxMagnitude];
    }
  }

  /** Counts the vertices of the first half that have a neighbor in the second. */
  private static int countMedianNeighbors(NeighborLists graph, int[] positions) {
    int count = 0;
    for (int vertex = 0; vertex < positions.length; vertex++) {
      if (positions[vertex] < positions.length / 2) {
        count +=
            hasNeighborFrom(
                    graph.starts(), graph.neighbors(), positions, vertex, positions.length / 2)
                ? 1
                : 0;
      }
    }
    return count;
  }

  private static boolean hasNeighborFrom(
      int[] starts, int[] neighbors, int[] positions, int vertex, int firstPosition) {
    int maxPosition = 0;
    for (int arc = starts[vertex], end = starts[vertex + 1]; arc != end; arc++) {
      maxPosition = Math.max(maxPosition, positions[neighbors[arc]]);
    }
    return maxPosition >= firstPosition;
  }

  /** Each phase augments along disjoint paths. The last one finds none, and so marks a side. */
  private byte[] findMinimumCut(Runnable checkAborted) {
    IntArrayList sources = new IntArrayList();
    for (int vertex = 0; vertex < positions.length; vertex++) {
      if (positions[vertex] < sourceCount) {
        entryPhases[vertex] = Integer.MAX_VALUE;
        if (hasNeighborFrom(starts, neighbors, positions, vertex, sourceCount)) {
          sources.add(vertex);
        } else {
          exitPhases[vertex] = Integer.MAX_VALUE;
        }
      }
    }
    for (boolean augmented = true; augmented; ) {
      checkAborted.run();
      phase++;
      augmented = false;
      for (int index = 0; index < sources.size(); index++) {
        int source = sources.getInt(index);
        augmented |= predecessors[source] == NO_FLOW && augmentFrom(source);
      }
    }
    byte[] sides = new byte[positions.length];
    for (int vertex = 0; vertex < sides.length; vertex++) {
      sides[vertex] =
          exitPhases[vertex] >= phase
              ? FIRST_SIDE
              : entryPhases[vertex] >= phase ? SEPARATOR : SECOND_SIDE;
    }
    return sides;
  }

  /** Searches depth-first, toward the sinks, among the vertices that this phase has not reached. */
  private boolean augmentFrom(int source) {
    path.clear();
    enterVertex(source);
    while (!path.isEmpty() && positions[path.topInt()] < firstSink) {
      int next = selectNextVertex(path.topInt());
      if (next < 0) {
        path.size(path.size() - 2);
      } else {
        entryPhases[next] = phase;
        enterVertex(next);
      }
    }
    for (int index = 0; index < path.size(); index += 2) {
      int entered = path.getInt(index);
      int previous = index == 0 ? FROM_SOURCE : path.getInt(index - 1);
      predecessors[entered] = previous == entered ? NO_FLOW : previous;
    }
    return !path.isEmpty();
  }

  /** A path passes through a vertex without flow, and otherwise follows its flow backward. */
  private void enterVertex(int vertex) {
    int exit = predecessors[vertex] == NO_FLOW ? vertex : predecessors[vertex];
    if (exitPhases[exit] < phase) {
      exitPhases[exit] = phase;
      path.push(vertex);
      path.push(exit);
    }
  }

  private int selectNextVertex(int vertex) {
    int best = -1;
    int bestPosition = -1;
    for (int arc = starts[vertex], end = starts[vertex + 1]; arc != end; arc++) {
      int neighbor = neighbors[arc];
      if (entryPhases[neighbor] < phase) {
        int position = predecessors[neighbor] == NO_FLOW ? positions[neighbor] : 0;
        if (position > bestPosition) {
          best = neighbor;
          bestPosition = position;
        }
      }
    }
    // The vertex itself is the way back against its own flow.
    return best < 0 && entryPhases[vertex] < phase ? vertex : best;
  }
}
