package io.deltaspan.engine.deltastepping;

import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Collects directed arcs for a {@link SearchGraph}. Arcs in row order need no sorting. */
record ArcColumns(
    IntArrayList sources, IntArrayList targets, LongArrayList weights, int wordCount) {
  ArcColumns(int capacity) {
    this(capacity, 1);
  }

  ArcColumns(int capacity, int wordCount) {
    this(
        new IntArrayList(capacity),
        new IntArrayList(capacity),
        new LongArrayList(Math.multiplyExact(capacity, wordCount)),
        wordCount);
  }

  void appendArc(int source, int target, long[] weight) {
    sources.add(source);
    targets.add(target);
    weights.addElements(weights.size(), weight);
  }

  /** Appends an arc whose weight is one word. */
  void appendArc(int source, int target, long weight) {
    sources.add(source);
    targets.add(target);
    weights.add(weight);
  }

  /** Returns the same arcs with source and target exchanged, without copying them. */
  ArcColumns reverseArcs() {
    return new ArcColumns(targets, sources, weights, wordCount);
  }

  /** Unless {@code directed}, each arc also stands for its reverse. */
  SearchGraph buildGraph(CellLayout layout, boolean directed) {
    sources.trim();
    targets.trim();
    weights.trim();
    return SearchGraph.build(
        layout, directed, sources.elements(), targets.elements(), weights.elements(), wordCount);
  }
}
