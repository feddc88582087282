package io.deltaspan.format.snapshot;

import io.deltaspan.format.PartSource;
import java.util.UUID;

/** Swaps the source and the target of every row of {@code forward}. Positions and weights stay. */
record ReversedSnapshotReader(PartSource parts, SnapshotReader forward) implements SnapshotReader {
  @Override
  public CellRows readRows(int cell) {
    CellRows rows = forward.readRows(cell);
    return new CellRows(swapEnds(rows.topology()), rows.weights());
  }

  @Override
  public CellTopology readTopology(int cell) {
    return swapEnds(forward.readTopology(cell));
  }

  private static CellTopology swapEnds(CellTopology rows) {
    return new CellTopology(
        rows.layout(),
        rows.vertexIds(),
        rows.edgeIds(),
        /* sources= */ rows.targets(),
        /* targets= */ rows.sources());
  }

  @Override
  public CellWeights readWeights(int cell) {
    return forward.readWeights(cell);
  }

  /** The views keep the stored ends, and swap the two arcs of each row instead. */
  @Override
  public CellTopology.View openTopology(int cell) {
    return forward.openTopology(cell);
  }

  @Override
  public CellWeights.View openWeights(int cell, UUID topologyDigest, boolean directed) {
    return forward.openWeights(cell, topologyDigest, directed).swapArcs();
  }

  @Override
  public CellLayout readLayout(int cell) {
    return forward.readLayout(cell);
  }

  @Override
  public long[] readVertexIds(int cell) {
    return forward.readVertexIds(cell);
  }

  @Override
  public PackedCell readRowsByWeight(int cell) {
    return readRows(cell).sortByWeight();
  }

  @Override
  public UUID readTopologyDigest(int cell) {
    return forward.readTopologyDigest(cell);
  }
}
