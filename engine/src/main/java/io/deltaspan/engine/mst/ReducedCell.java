package io.deltaspan.engine.mst;

import io.deltaspan.engine.graph.EdgesByWeight;
import java.math.BigInteger;
import java.util.BitSet;

/**
 * A cell after the {@link CellReducer} has contracted some of its forest edges.
 *
 * @param edges the other edges, between one vertex of each component
 * @param positions the stored position of each of {@code edges}
 * @param forestPositions the positions of the contracted edges
 * @param forestWeight their total weight, as an {@code ExactSum}'s integer
 */
record ReducedCell(
    EdgesByWeight edges, int[] positions, BitSet forestPositions, BigInteger forestWeight) {

  long getMemoryBytes() {
    return edges.getMemoryBytes() + 4L * positions.length + forestPositions.size() / Byte.SIZE;
  }

  /** Returns the positions of the contracted edges and of {@code markedEdges}. */
  BitSet collectPositions(BitSet markedEdges) {
    BitSet marked = (BitSet) forestPositions.clone();
    markedEdges.stream().forEach(edge -> marked.set(positions[edge]));
    return marked;
  }
}
