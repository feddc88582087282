package io.deltaspan.format.snapshot;

import io.deltaspan.common.RadixSort;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A whole decoded cell, in the order of its edge ids. */
public record CellRows(CellTopology topology, CellWeights weights) {
  /** Sorts the columns of open rows, which are in any order, by {@code edgeIds}. */
  public static CellRows sortByEdgeId(
      CellLayout layout,
      long[] vertexIds,
      long[] edgeIds,
      int[] sources,
      int[] targets,
      long[] weights,
      long @Nullable [] arcCodes) {
    int[] order = RadixSort.sortRows(edgeIds);
    return new CellRows(
        new CellTopology(
            layout,
            vertexIds,
            RadixSort.permute(edgeIds, order),
            RadixSort.permute(sources, order),
            RadixSort.permute(targets, order)),
        new CellWeights(
            RadixSort.permute(weights, order),
            arcCodes == null ? null : RadixSort.permute(arcCodes, order),
            new BitSet()));
  }

  /** Returns the open rows in ascending order of (weight, edge id). */
  public PackedCell sortByWeight() {
    return PackedCell.packRows(topology, weights, weights.sortOpenRows());
  }

  public long getMemoryBytes() {
    return topology.getMemoryBytes() + weights.getMemoryBytes();
  }
}
