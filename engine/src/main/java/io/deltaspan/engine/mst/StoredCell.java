package io.deltaspan.engine.mst;

import io.deltaspan.common.PackedColumn;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.CellWeights;
import io.deltaspan.format.snapshot.SnapshotReader;

/** The encoded rows of a cell, by position, and so in ascending order of their edge ids. */
record StoredCell(CellTopology.View topology, CellWeights.View weights) {
  private static final PartSource.DerivedKey<CellTopology.View> TOPOLOGY_KEY =
      new PartSource.DerivedKey<>() {};
  private static final PartSource.DerivedKey<CellWeights.View> WEIGHTS_KEY =
      new PartSource.DerivedKey<>() {};

  /** Reads a cell past the cache. */
  static StoredCell read(SnapshotReader snapshot, int cellIndex) {
    CellTopology.View topology = snapshot.openTopology(cellIndex);
    return new StoredCell(topology, snapshot.openWeights(cellIndex, topology.digest(), false));
  }

  /** Returns the result of {@link #read}, from the node's cache when it is there. */
  static StoredCell load(SnapshotReader snapshot, int cellIndex) {
    CellTopology.View topology =
        snapshot.loadTopologyView(
            cellIndex,
            TOPOLOGY_KEY,
            () -> snapshot.openTopology(cellIndex),
            CellTopology.View::memoryBytes);
    return new StoredCell(
        topology,
        snapshot.loadView(
            cellIndex,
            WEIGHTS_KEY,
            () -> snapshot.openWeights(cellIndex, topology.digest(), false),
            CellWeights.View::memoryBytes));
  }

  CellLayout getLayout() {
    return topology.layout();
  }

  int getRowCount() {
    return topology.getRowCount();
  }

  long getWeight(int position) {
    return weights.weights().getValue(position);
  }

  long getEdgeId(int position) {
    return topology.edgeIds().getValue(position);
  }

  /**
   * Returns the number of rows whose id is at most {@code edgeId}, which is at least {@code
   * minCount}. The cost grows with the logarithm of the difference.
   */
  int countRowsUpTo(long edgeId, int minCount) {
    PackedColumn edgeIds = topology.edgeIds();
    int rowCount = edgeIds.getLength();
    int count = minCount;
    int step = 64;
    for (; step <= rowCount - count && edgeIds.getValue(count + step - 1) <= edgeId; step *= 2) {
      count += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (step <= rowCount - count) {
        count += edgeIds.getValue(count + step - 1) <= edgeId ? step : 0;
      }
    }
    return count;
  }
}
