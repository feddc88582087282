package io.deltaspan.format.snapshot;

import io.deltaspan.format.PartSink;
import java.util.UUID;

/** Writes the cells of a snapshot that has {@link SnapshotLayers}. */
public record SnapshotWriter(PartSink sink) {
  public void writeCell(CellRows rows) {
    int cell = rows.topology().layout().cellIndex();
    byte[] topology = rows.topology().encode();
    sink.writePart(SnapshotLayers.getTopologyPart(cell), topology);
    writeWeights(cell, CellTopology.decodeDigest(topology), rows.weights());
  }

  /** Writes new weights for the stored topology that has {@code topologyDigest}. */
  public void writeWeights(int cell, UUID topologyDigest, CellWeights weights) {
    sink.writePart(cell, weights.encode(topologyDigest));
  }
}
