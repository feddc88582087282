package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Collects directed arcs for a {@link SearchGraph}. Arcs in row order need no sorting. */
record ArcColumns(IntArrayList sources, IntArrayList targets, LongArrayList weights) {
  ArcColumns(int capacity) {
    this(new IntArrayList(capacity), new IntArrayList(capacity), new LongArrayList(capacity));
  }

  void appendArc(int source, int target, long weight) {
    sources.add(source);
    targets.add(target);
    weights.add(weight);
  }

  /** Returns the same arcs with source and target exchanged, without copying them. */
  ArcColumns reverseArcs() {
    return new ArcColumns(targets, sources, weights);
  }

  /** Unless {@code directed}, each arc also stands for its reverse. */
  SearchGraph buildGraph(CellLayout layout, boolean directed) {
    sources.trim();
    targets.trim();
    weights.trim();
    return SearchGraph.build(
        layout, directed, sources.elements(), targets.elements(), weights.elements());
  }
}
