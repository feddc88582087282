package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.Set;

/**
 * The values of a snapshot whose number grows with its cells.
 *
 * @param vertexCounts the owned vertices of each cell
 * @param rowCounts the stored rows of each cell, closed ones included
 * @param edgeShardFirstIds the ascending first id of each shard of the edge directory
 */
public record CellTable(int[] vertexCounts, int[] rowCounts, long[] edgeShardFirstIds) {
  private static final String CELLS = "cells";
  private static final String EDGE_SHARDS = "edge_shards";

  private static final PartSource.Decoder<CellTable> DECODER =
      new PartSource.Decoder<>(
          CellTable::decode,
          table -> 8L * (table.rowCounts.length + table.edgeShardFirstIds.length));

  /** Returns a snapshot's table, from the node's cache when it is there. */
  public static CellTable load(PartSource parts, SnapshotLayers layers) {
    return parts.getDecoded(layers.cellTablePart(), DECODER);
  }

  public byte[] encode() {
    Part.Writer part = new Part.Writer();
    part.openSection(CELLS).putPackedInts(vertexCounts).putPackedInts(rowCounts);
    PatchedColumn.writeAscendingLongs(part.openSection(EDGE_SHARDS), edgeShardFirstIds);
    return part.encode();
  }

  public static CellTable decode(byte[] content) {
    Part part = new Part(content, "cell table", Set.of());
    ByteReader cells = part.openSection(CELLS);
    return new CellTable(
        cells.getPackedInts(),
        cells.getPackedInts(),
        PatchedColumn.readAscendingLongs(part.openSection(EDGE_SHARDS)));
  }
}
