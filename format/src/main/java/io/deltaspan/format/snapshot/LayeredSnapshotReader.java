package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.UUID;

/** Reads a snapshot that has {@link SnapshotLayers}. */
record LayeredSnapshotReader(PartSource parts) implements SnapshotReader {
  @Override
  public CellRows readRows(int cell) {
    byte[] topology = parts.readPart(SnapshotLayers.getTopologyPart(cell));
    return new CellRows(
        CellTopology.decode(topology),
        CellWeights.decode(parts.readPart(cell), CellTopology.decodeDigest(topology)));
  }

  @Override
  public CellTopology readTopology(int cell) {
    return CellTopology.decode(parts.readPart(SnapshotLayers.getTopologyPart(cell)));
  }

  @Override
  public CellWeights readWeights(int cell) {
    return CellWeights.decode(parts.readPart(cell), readTopologyDigest(cell));
  }

  @Override
  public CellTopology.View openTopology(int cell) {
    return CellTopology.View.open(parts.readPart(SnapshotLayers.getTopologyPart(cell)));
  }

  @Override
  public CellWeights.View openWeights(int cell, UUID topologyDigest, boolean directed) {
    return CellWeights.View.open(parts.readPart(cell), topologyDigest, directed);
  }

  @Override
  public long[] readEdgeIds(int cell) {
    return PatchedColumn.readAscendingLongs(readTopologySection(cell, CellTopology.EDGE_IDS));
  }

  @Override
  public CellLayout readLayout(int cell) {
    return CellLayout.read(readTopologySection(cell, CellTopology.LAYOUT));
  }

  @Override
  public long[] readVertexIds(int cell) {
    return readTopologySection(cell, CellTopology.VERTEX_IDS).getPackedLongs();
  }

  @Override
  public PackedCell readRowsByWeight(int cell) {
    return readRows(cell).sortByWeight();
  }

  @Override
  public UUID readTopologyDigest(int cell) {
    return readTopologySection(cell, Part.DIGEST).getUuid();
  }

  private ByteReader readTopologySection(int cell, String name) {
    return Part.readSection(parts, SnapshotLayers.getTopologyPart(cell), name).orElseThrow();
  }
}
