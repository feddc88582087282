package io.deltaspan.ingest.partition;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Minimum cuts by Goldberg and Tarjan's push-relabel method, with a FIFO queue and global
 * relabeling. A node with positive excess is a source of that capacity, and one with negative
 * excess a sink.
 */
final class FlowNetwork {
  static final int UNBOUNDED = 1 << 30;

  private static final int RELABELS_PER_SEARCH_PERCENT = 20;

  private final int nodeCount;
  private final int[] excesses;
  private final int[] offsets;
  private final int[] heads;
  private final int[] reverseArcs;
  private final int[] residuals;

  /** A lower bound of the distance to a sink; {@code nodeCount} if there is no path. */
  private final int[] heights;

  /**
   * @param excesses the initial excess of each node; the network takes over the array
   * @param arcs consecutive triples of tail, head and capacity
   */
  FlowNetwork(int[] excesses, IntArrayList arcs) {
    this.excesses = excesses;
    nodeCount = excesses.length;
    heights = new int[nodeCount];
    offsets = new int[nodeCount + 1];
    int[] triples = arcs.elements();
    for (int position = 0; position < arcs.size(); position += 3) {
      offsets[triples[position]]++;
      offsets[triples[position + 1]]++;
    }
    Grouping.accumulateCounts(offsets);
    heads = new int[offsets[nodeCount]];
    reverseArcs = new int[heads.length];
    residuals = new int[heads.length];
    for (int position = 0; position < arcs.size(); position += 3) {
      int forward = --offsets[triples[position]];
      int backward = --offsets[triples[position + 1]];
      heads[forward] = triples[position + 1];
      heads[backward] = triples[position];
      reverseArcs[forward] = backward;
      reverseArcs[backward] = forward;
      residuals[forward] = triples[position + 2];
    }
  }

  /** Pushes until no excess can reach a sink. */
  void maximizeFlow() {
    IntArrayFIFOQueue active = new IntArrayFIFOQueue();
    do {
      computeHeights();
      active.clear();
      for (int node = 0; node < nodeCount; node++) {
        if (excesses[node] > 0 && heights[node] < nodeCount) {
          active.enqueue(node);
        }
      }
      long budget = (long) nodeCount * RELABELS_PER_SEARCH_PERCENT / 100 + 1;
      while (budget > 0 && !active.isEmpty()) {
        budget -= dischargeNode(active.dequeueInt(), active);
      }
    } while (!active.isEmpty());
  }

  /**
   * After {@link #maximizeFlow}, returns one side of a minimum cut: the smallest that contains all
   * those nodes of {@code preferred} that can be on that side.
   */
  BitSet findCutSide(boolean sourceSide, BitSet preferred) {
    BitSet seeds = (BitSet) preferred.clone();
    seeds.andNot(findClosure(!sourceSide, new BitSet()));
    return findClosure(sourceSide, seeds);
  }

  /**
   * Returns the nodes that residual paths reach from a source or seed, or that reach a sink or
   * seed.
   */
  private BitSet findClosure(boolean sourceSide, BitSet seeds) {
    BitSet reached = (BitSet) seeds.clone();
    for (int node = 0; node < nodeCount; node++) {
      if (sourceSide ? excesses[node] > 0 : excesses[node] < 0) {
        reached.set(node);
      }
    }
    for (IntArrayList stack = IntArrayList.toList(reached.stream()); !stack.isEmpty(); ) {
      int node = stack.popInt();
      for (int arc = offsets[node]; arc < offsets[node + 1]; arc++) {
        if (!reached.get(heads[arc]) && residuals[sourceSide ? arc : reverseArcs[arc]] > 0) {
          reached.set(heads[arc]);
          stack.add(heads[arc]);
        }
      }
    }
    return reached;
  }

  /** Pushes the excess of {@code node} downhill, and returns the number of relabelings. */
  private int dischargeNode(int node, IntArrayFIFOQueue active) {
    int relabelCount = 0;
    for (; heights[node] < nodeCount; relabelCount++) {
      int lowest = nodeCount;
      for (int arc = offsets[node]; arc < offsets[node + 1]; arc++) {
        if (residuals[arc] == 0) {
          continue;
        }
        int head = heads[arc];
        if (heights[head] >= heights[node]) {
          lowest = Math.min(lowest, heights[head]);
          continue;
        }
        int amount = Math.min(excesses[node], residuals[arc]);
        residuals[arc] -= amount;
        residuals[reverseArcs[arc]] += amount;
        if (excesses[head] <= 0 && excesses[head] + amount > 0) {
          active.enqueue(head);
        }
        excesses[head] += amount;
        excesses[node] -= amount;
        if (excesses[node] == 0) {
          return relabelCount;
        }
      }
      heights[node] = Math.min(nodeCount, lowest + 1);
    }
    return relabelCount;
  }

  /** Sets the exact heights by a backward breadth-first search from the sinks. */
  private void computeHeights() {
    Arrays.fill(heights, nodeCount);
    int[] queue = new int[nodeCount];
    int queueSize = 0;
    for (int node = 0; node < nodeCount; node++) {
      if (excesses[node] < 0) {
        heights[node] = 0;
        queue[queueSize++] = node;
      }
    }
    for (int position = 0; position < queueSize; position++) {
      int node = queue[position];
      for (int arc = offsets[node]; arc < offsets[node + 1]; arc++) {
        if (heights[heads[arc]] == nodeCount && residuals[reverseArcs[arc]] > 0) {
          heights[heads[arc]] = heights[node] + 1;
          queue[queueSize++] = heads[arc];
        }
      }
    }
  }
}
