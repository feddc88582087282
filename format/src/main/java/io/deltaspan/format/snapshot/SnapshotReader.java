package io.deltaspan.format.snapshot;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.legacy.ReleasedSnapshotReader;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * The cells of a snapshot of any release. Thread-safe. Each read decodes new arrays, which belong
 * to the caller; {@link #loadView} caches what is made of them.
 */
public interface SnapshotReader {
  static SnapshotReader open(PartSource parts) {
    if (parts.isReversed()) {
      return new ReversedSnapshotReader(parts, open(parts.orientArcs(true)));
    }
    return parts.hasLayer(SnapshotLayers.TOPOLOGY)
        ? new LayeredSnapshotReader(parts)
        : new ReleasedSnapshotReader(parts);
  }

  PartSource parts();

  CellRows readRows(int cell);

  default CellTopology readTopology(int cell) {
    return readRows(cell).topology();
  }

  default CellWeights readWeights(int cell) {
    return readRows(cell).weights();
  }

  default CellTopology.View openTopology(int cell) {
    return CellTopology.View.open(readTopology(cell).encode());
  }

  default CellWeights.View openWeights(int cell, UUID topologyDigest, boolean directed) {
    return CellWeights.View.open(
        readWeights(cell).encode(topologyDigest), topologyDigest, directed);
  }

  /** Reads only {@link CellTopology#edgeIds}. */
  default long[] readEdgeIds(int cell) {
    return readTopology(cell).edgeIds();
  }

  /** Reads only {@link CellTopology#layout}. */
  CellLayout readLayout(int cell);

  /** Reads only {@link CellTopology#vertexIds}. */
  long[] readVertexIds(int cell);

  /** Returns the open rows in ascending order of (weight, edge id). */
  PackedCell readRowsByWeight(int cell);

  /** Returns a digest of the cell's topology, which no change of weights alters. */
  UUID readTopologyDigest(int cell);

  /**
   * Returns a value that depends only on {@code key} and the cell, from the node's cache when it is
   * there. Snapshots that share the cell share the value.
   */
  default <T> T loadView(
      int cell, PartSource.DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
    // Whatever rewrites a cell's topology rewrites its weights, which are layer 0.
    return parts().getComposed(cell, key, function, sizeInBytes);
  }

  /** Like {@link #loadView}, for a value that depends only on the cell's topology. */
  default <T> T loadTopologyView(
      int cell, PartSource.DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
    boolean isLayered = parts().hasLayer(SnapshotLayers.TOPOLOGY);
    int partId = isLayered ? SnapshotLayers.getTopologyPart(cell) : cell;
    return parts().getComposed(partId, key, function, sizeInBytes);
  }
}
