package io.deltaspan.engine.hierarchy.build;

/**
 * The arcs between the rows of a {@link Region}, as an adjacency matrix. Adding, finding and
 * removing an arc take no search, whatever the degree. An undirected edge is two arcs.
 */
final class RegionArcs {
  /** The rows of a matrix are nine cache lines apart, so that they use all sets of a cache. */
  static final int STRIDE = Region.MAX_SIZE + 32;

  static final int ENTRY_COUNT = Region.MAX_SIZE * STRIDE;

  /** Per row, the rows that its arcs enter; see {@link RowSets}. */
  final long[] outSets = new long[Region.MAX_SIZE * RowSets.WORD_COUNT];

  /** Per row, the rows whose arcs enter it; the same array if the graph is undirected. */
  final long[] inSets;

  /** By {@link #locateEntry}. The entry of an absent arc has no meaning. */
  final long[] weights = new long[ENTRY_COUNT];

  RegionArcs(boolean directed) {
    inSets = directed ? new long[outSets.length] : outSets;
  }

  static int locateEntry(int source, int target) {
    return source * STRIDE + target;
  }

  boolean hasArc(int source, int target) {
    return (outSets[RowSets.locateWord(source, target)] & 1L << target) != 0;
  }

  long getWeight(int source, int target) {
    return weights[locateEntry(source, target)];
  }

  /** Adds or replaces an arc, or both arcs of an undirected edge. */
  void putArc(int source, int target, long weight) {
    weights[locateEntry(source, target)] = weight;
    if (inSets == outSets) {
      weights[locateEntry(/* source= */ target, /* target= */ source)] = weight;
    }
    outSets[RowSets.locateWord(source, target)] |= 1L << target;
    inSets[RowSets.locateWord(target, source)] |= 1L << source;
  }

  /** Removes an arc, or both arcs of an undirected edge. */
  void removeArc(int source, int target) {
    RowSets.removeRow(outSets, source, target);
    RowSets.removeRow(inSets, target, source);
  }
}
