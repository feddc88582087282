package io.deltaspan.engine.mst;

import java.util.Arrays;

/**
 * One worker's undecided edges, in ascending order, between densely indexed components. Edges never
 * move between workers; only the components' labels change.
 */
final class ResidualGraph {
  private final EdgeRun run;

  /** The index in {@link #run} of each remaining edge. */
  private final int[] runIndexes;

  /** The source component of edge e at index 2e, and its target component at 2e + 1. */
  private final int[] endpoints;

  private int edgeCount;
  private LabelTable components;

  ResidualGraph(EdgeRun run) {
    this.run = run;
    edgeCount = run.getEdgeCount();
    runIndexes = new int[edgeCount];
    endpoints = new int[2 * edgeCount];
    components = new LabelTable(edgeCount);
    for (int edge = 0; edge < edgeCount; edge++) {
      runIndexes[edge] = edge;
      endpoints[2 * edge] = components.addLabel(run.getSourceLabel(edge));
      endpoints[2 * edge + 1] = components.addLabel(run.getTargetLabel(edge));
    }
  }

  /** Drops loops and, if {@code dropsCycles}, every edge that closes a cycle of lighter edges. */
  void dropRedundantEdges(boolean dropsCycles) {
    DisjointSets sets = new DisjointSets(components.getSize());
    int keptCount = 0;
    for (int edge = 0; edge < edgeCount; edge++) {
      int source = endpoints[2 * edge];
      int target = endpoints[2 * edge + 1];
      if (source != target && (!dropsCycles || sets.mergeSets(source, target))) {
        runIndexes[keptCount] = runIndexes[edge];
        endpoints[2 * keptCount] = source;
        endpoints[2 * keptCount + 1] = target;
        keptCount++;
      }
    }
    edgeCount = keptCount;
  }

  /** Gives each component that has an edge the label {@code newLabels[component]}. */
  void relabelComponents(long[] newLabels) {
    LabelTable merged = new LabelTable(newLabels.length / 4);
    int[] newIndexes = new int[newLabels.length];
    Arrays.fill(newIndexes, -1);
    for (int endpoint = 0; endpoint < 2 * edgeCount; endpoint++) {
      int component = endpoints[endpoint];
      if (newIndexes[component] < 0) {
        newIndexes[component] = merged.addLabel(newLabels[component]);
      }
      endpoints[endpoint] = newIndexes[component];
    }
    components = merged;
  }

  void markEdge(int edge, ForestMarks marks) {
    marks.markEdge(run.getOrigin(runIndexes[edge]), getWeight(edge));
  }

  int getEdgeCount() {
    return edgeCount;
  }

  /** Returns the labels by component index. */
  LabelTable getComponents() {
    return components;
  }

  int getComponentCount() {
    return components.getSize();
  }

  int getComponent(int endpoint) {
    return endpoints[endpoint];
  }

  long getLabel(int endpoint) {
    return components.getLabel(endpoints[endpoint]);
  }

  long getWeight(int edge) {
    return run.getWeight(runIndexes[edge]);
  }

  long getEdgeId(int edge) {
    return run.getEdgeId(runIndexes[edge]);
  }
}
