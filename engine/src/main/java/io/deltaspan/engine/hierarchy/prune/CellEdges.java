package io.deltaspan.engine.hierarchy.prune;

import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * The remaining edges of a cell between distinct vertices that are not hubs, in the cell's order.
 * Each weight is the nearest float, so the floats before and after it bound the true weight.
 */
final class CellEdges {
  static final int BYTES_PER_EDGE = 12;

  final CellLayout layout;
  final boolean directed;
  int[] sources = new int[0];
  int[] targets = new int[0];
  float[] weights = new float[0];
  int edgeCount;

  /** The pruned edges, by index in the cell. */
  final BitSet prunedEdges = new BitSet();

  private final boolean float64;

  /** The edges in the arrays, by index in the cell. */
  private final BitSet listedEdges = new BitSet();

  /** The arc indexes of the cell's edges. */
  private final BitSet openArcs = new BitSet();

  CellEdges(CellArcs cell, boolean directed, boolean float64, IntPredicate isCellIncluded) {
    this.directed = directed;
    this.float64 = float64;
    layout = cell.layout();
    for (int edge = 0; edge < cell.getArcCount(); edge++) {
      int source = cell.sources()[edge];
      int target = cell.targets()[edge];
      openArcs.set(cell.arcIndexes()[edge]);
      listedEdges.set(
          edge,
          source != target
              && !isHub(source)
              && !isHub(target)
              && isCellIncluded.test(getCellIndex(Math.max(source, target))));
    }
    restoreEdges(cell);
  }

  /** Frees the arrays of the edges until {@link #restoreEdges}. */
  void releaseEdges() {
    sources = new int[0];
    targets = new int[0];
    weights = new float[0];
  }

  void restoreEdges(CellArcs cell) {
    edgeCount = listedEdges.cardinality();
    sources = new int[edgeCount];
    targets = new int[edgeCount];
    weights = new float[edgeCount];
    for (int position = 0, edge = -1; position < edgeCount; position++) {
      edge = listedEdges.nextSetBit(edge + 1);
      sources[position] = cell.sources()[edge];
      targets[position] = cell.targets()[edge];
      weights[position] = convertWeight(cell.weights()[edge]);
    }
  }

  /** Returns the float nearest to an encoded weight. */
  float convertWeight(long weight) {
    return float64 ? (float) Double.longBitsToDouble(weight) : (float) weight;
  }

  boolean isHub(int vertex) {
    return vertex >= layout.firstHub() && vertex < layout.getFirstGhost();
  }

  boolean isGhost(int vertex) {
    return vertex >= layout.firstHub();
  }

  boolean isCut(int edge) {
    return isGhost(getHigherEnd(edge));
  }

  /** Returns the owned end of a cut edge. */
  int getLowerEnd(int edge) {
    return Math.min(sources[edge], targets[edge]);
  }

  /** Returns the ghost of a cut edge. */
  int getHigherEnd(int edge) {
    return Math.max(sources[edge], targets[edge]);
  }

  long getAddress(int vertex) {
    return isGhost(vertex)
        ? layout.ghostAddresses()[vertex - layout.getFirstGhost()]
        : VertexAddress.pack(layout.cellIndex(), vertex);
  }

  int getCellIndex(int vertex) {
    return VertexAddress.getCellIndex(getAddress(vertex));
  }

  /** The inverse of {@link #getAddress}. */
  int findVertex(long address) {
    return VertexAddress.getCellIndex(address) == layout.cellIndex()
        ? VertexAddress.getLocalIndex(address)
        : layout.getFirstGhost() + Arrays.binarySearch(layout.ghostAddresses(), address);
  }

  /** Counts the owned ends of the cut edges. */
  int countBoundaryVertices() {
    BitSet ends = new BitSet();
    for (int edge = 0; edge < edgeCount; edge++) {
      if (isCut(edge)) {
        ends.set(getLowerEnd(edge));
      }
    }
    return ends.cardinality();
  }

  /** Returns {@link #prunedEdges} by arc index. */
  BitSet listPrunedArcs() {
    BitSet pruned = new BitSet();
    for (int edge = 0, arc = -1; edge < prunedEdges.length(); edge++) {
      arc = openArcs.nextSetBit(arc + 1);
      pruned.set(arc, prunedEdges.get(edge));
    }
    return pruned;
  }

  /** Removes the edges at {@code positions} of the arrays. */
  void pruneEdges(BitSet positions) {
    int keptCount = 0;
    for (int position = 0, edge = -1; position < edgeCount; position++) {
      edge = listedEdges.nextSetBit(edge + 1);
      if (positions.get(position)) {
        prunedEdges.set(edge);
      } else {
        sources[keptCount] = sources[position];
        targets[keptCount] = targets[position];
        weights[keptCount++] = weights[position];
      }
    }
    listedEdges.andNot(prunedEdges);
    edgeCount = keptCount;
  }
}
