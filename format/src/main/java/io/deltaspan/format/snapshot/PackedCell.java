package io.deltaspan.format.snapshot;

import io.deltaspan.common.PackedColumn;
import org.jspecify.annotations.Nullable;

/**
 * The open rows of a cell in ascending order of (weight, edge id), read in place. It takes about a
 * third of a decoded cell's memory, and suits a single scan in that order.
 */
public record PackedCell(
    CellLayout layout,
    PackedColumn vertexIds,
    PackedColumn edgeSources,
    PackedColumn edgeTargets,
    PackedColumn weights,
    PackedColumn edgeIds,
    @Nullable PackedColumn arcCodes) {

  /** Packs the rows at the positions {@code order}. */
  static PackedCell packRows(CellTopology topology, CellWeights weights, int[] order) {
    return new PackedCell(
        topology.layout(),
        PackedColumn.packValues(topology.vertexIds()),
        PackedColumn.packPermuted(topology.sources(), order),
        PackedColumn.packPermuted(topology.targets(), order),
        PackedColumn.packPermuted(weights.weights(), order),
        PackedColumn.packPermuted(topology.edgeIds(), order),
        weights.arcCodes() == null ? null : PackedColumn.packPermuted(weights.arcCodes(), order));
  }

  public int getEdgeCount() {
    return edgeSources.getLength();
  }

  public long getMemoryBytes() {
    return vertexIds.getMemoryBytes()
        + edgeSources.getMemoryBytes()
        + edgeTargets.getMemoryBytes()
        + weights.getMemoryBytes()
        + edgeIds.getMemoryBytes()
        + (arcCodes == null ? 0 : arcCodes.getMemoryBytes())
        + 4L * layout.hubIndexes().length
        + 8L * layout.ghostAddresses().length;
  }
}
