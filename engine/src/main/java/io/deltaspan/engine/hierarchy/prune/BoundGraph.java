package io.deltaspan.engine.hierarchy.prune;

import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Adjacency arrays with a bound as each arc's weight. Bounds are floats that every operation rounds
 * outward, so that one arithmetic is valid for all weight formats and cannot overflow.
 */
record BoundGraph(int[] starts, int[] targets, float[] weights) {
  /** Collects arcs in any order. */
  static final class Builder {
    private final IntArrayList sources;
    private final IntArrayList targets;
    private final FloatArrayList weights;

    Builder(int capacity) {
      sources = new IntArrayList(capacity);
      targets = new IntArrayList(capacity);
      weights = new FloatArrayList(capacity);
    }

    void addArc(int source, int target, float weight) {
      sources.add(source);
      targets.add(target);
      weights.add(weight);
    }

    void addEdge(int source, int target, float weight, boolean directed) {
      addArc(source, target, weight);
      if (!directed) {
        addArc(target, source, weight);
      }
    }

    /** The arcs of each node are in the reverse order of their addition. */
    BoundGraph buildGraph(int nodeCount) {
      return groupArcs(nodeCount, sources.elements(), targets.elements());
    }

    BoundGraph buildReverseGraph(int nodeCount) {
      return groupArcs(nodeCount, targets.elements(), sources.elements());
    }

    private BoundGraph groupArcs(int nodeCount, int[] tails, int[] heads) {
      int arcCount = weights.size();
      BoundGraph graph =
          new BoundGraph(new int[nodeCount + 1], new int[arcCount], new float[arcCount]);
      for (int arc = 0; arc < arcCount; arc++) {
        graph.starts[tails[arc]]++;
      }
      for (int node = 0; node < nodeCount; node++) {
        graph.starts[node + 1] += graph.starts[node];
      }
      for (int arc = 0; arc < arcCount; arc++) {
        int position = --graph.starts[tails[arc]];
        graph.targets[position] = heads[arc];
        graph.weights[position] = weights.getFloat(arc);
      }
      return graph;
    }
  }

  /** Returns an upper bound of the sum. */
  static float addUp(float left, float right) {
    return Math.nextUp(left + right);
  }

  int getNodeCount() {
    return starts.length - 1;
  }

  int getArcCount() {
    return starts[getNodeCount()];
  }

  int getDegree(int node) {
    return starts[node + 1] - starts[node];
  }

  /** Keeps only the lightest of parallel arcs, in place, and returns this graph. */
  BoundGraph mergeParallelArcs() {
    int[] positionOfTarget = new int[getNodeCount()];
    Arrays.fill(positionOfTarget, -1);
    int keptCount = 0;
    for (int node = 0, arc = 0; node < getNodeCount(); node++) {
      starts[node] = keptCount;
      for (; arc < starts[node + 1]; arc++) {
        int position = positionOfTarget[targets[arc]];
        if (position < starts[node]) {
          positionOfTarget[targets[arc]] = keptCount;
          targets[keptCount] = targets[arc];
          weights[keptCount++] = weights[arc];
        } else if (weights[arc] < weights[position]) {
          weights[position] = weights[arc];
        }
      }
    }
    starts[getNodeCount()] = keptCount;
    return this;
  }
}
