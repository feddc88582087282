package io.deltaspan.engine.hierarchy.build;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Collects the arcs of the contracted vertices in one direction. */
final class ArcRecorder {
  private final IntArrayList starts = IntArrayList.of(0);
  private final IntArrayList neighbors = new IntArrayList();
  private final LongArrayList weights = new LongArrayList();

  void recordArcs(ArcLists lists, int vertex) {
    neighbors.addElements(
        neighbors.size(), lists.neighbors, lists.starts[vertex], lists.sizes[vertex]);
    weights.addElements(weights.size(), lists.weights, lists.starts[vertex], lists.sizes[vertex]);
    starts.add(neighbors.size());
  }

  Arcs toArcs(ArcWeights encoding) {
    return new Arcs(
        starts.toIntArray(),
        neighbors.toIntArray(),
        encoding.decodeWeights(weights.elements(), weights.size()));
  }
}
