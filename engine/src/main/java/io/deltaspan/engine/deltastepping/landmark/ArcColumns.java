package io.deltaspan.engine.deltastepping.landmark;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Collects directed arcs for a {@link SearchGraph}. Arcs in row order need no sorting. */
record ArcColumns(IntArrayList sources, IntArrayList targets, LongArrayList weights) {
  ArcColumns() {
    this(new IntArrayList(), new IntArrayList(), new LongArrayList());
  }

  void appendArc(int source, int target, long weight) {
    sources.add(source);
    targets.add(target);
    weights.add(weight);
  }

  SearchGraph buildGraph(CellLayout layout) {
    sources.trim();
    targets.trim();
    weights.trim();
    return SearchGraph.build(
        layout, true, sources.elements(), targets.elements(), weights.elements());
  }

  /**
   * Returns the layout without the mirrors and ghosts of no edge, and renumbers the edges to it.
   */
  CellLayout dropUnusedCopies(CellLayout layout) {
    boolean[] used = new boolean[layout.getLocalCount()];
    Arrays.fill(used, 0, layout.ownedCount(), true);
    for (int edge = 0; edge < sources.size(); edge++) {
      used[sources.getInt(edge)] = true;
      used[targets.getInt(edge)] = true;
    }
    int[] newIndexes = new int[used.length];
    IntArrayList hubIndexes = new IntArrayList();
    LongArrayList ghostAddresses = new LongArrayList();
    int usedCount = 0;
    for (int index = 0; index < used.length; index++) {
      if (used[index]) {
        newIndexes[index] = usedCount++;
        if (index >= layout.getFirstGhost()) {
          ghostAddresses.add(layout.ghostAddresses()[index - layout.getFirstGhost()]);
        } else if (index >= layout.firstHub()) {
          hubIndexes.add(layout.hubIndexes()[index - layout.firstHub()]);
        }
      }
    }
    sources.replaceAll((int index) -> newIndexes[index]);
    targets.replaceAll((int index) -> newIndexes[index]);
    return new CellLayout(
        layout.cellIndex(),
        layout.boundaryCount(),
        layout.firstHub(),
        layout.ownedCount(),
        hubIndexes.toIntArray(),
        ghostAddresses.toLongArray());
  }
}
