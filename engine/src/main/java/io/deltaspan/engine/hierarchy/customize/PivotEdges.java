package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.format.index.FrontTree;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A graph's edges, each at its end with the larger plan index, which is eliminated first. */
final class PivotEdges {
  /** By plan index: the index of its first entry, then the entry count. */
  final int[] starts;

  /**
   * Per entry: twice the other end's plan index, plus the side of {@link FrontMatrices}; then the
   * edge's index in the graph.
   */
  final int[] entries;

  /** The edges without a pivot. */
  final IntArrayList topEdges = new IntArrayList();

  PivotEdges(CoreCell graph, FrontTree fronts, int[] planIndexes, boolean directed) {
    int[] sources = graph.sources();
    int[] targets = graph.targets();
    starts = new int[fronts.localIndexes.length + 1];
    for (int edge = 0; edge < sources.length; edge++) {
      int later = Math.max(planIndexes[sources[edge]], planIndexes[targets[edge]]);
      if (later < fronts.topCount) {
        topEdges.add(edge);
      } else if (sources[edge] != targets[edge]) {
        starts[later]++;
      }
    }
    for (int index = 1; index < starts.length; index++) {
      starts[index] += starts[index - 1];
    }
    entries = new int[2 * starts[starts.length - 1]];
    int maxSide = directed ? 1 : 0;
    for (int edge = 0; edge < sources.length; edge++) {
      int source = planIndexes[sources[edge]];
      int target = planIndexes[targets[edge]];
      int difference = source - target;
      int later = source - (difference & difference >> 31);
      if (later >= fronts.topCount && difference != 0) {
        int entry = --starts[later];
        entries[2 * entry] = 2 * (source + target - later) + (difference >>> 31 & maxSide);
        entries[2 * entry + 1] = edge;
      }
    }
  }
}
