package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import java.util.Arrays;

/**
 * One cluster of vertices with its edges: the unit of storage, placement and cache blocking.
 *
 * <p>A cell holds every edge, incoming or outgoing, of the non-hub vertices that it owns. So an
 * edge to a ghost is stored in two cells, and the copy whose source is not a ghost is the primary
 * one. An edge of a hub is stored once: with its other endpoint or, between two hubs, in a cell
 * chosen by hash. Edges keep their input orientation and are sorted by (weight, edge id).
 *
 * @param vertexIds the user's id of every local index, mirrors and ghosts included
 * @param edgeSources local index of each edge's source
 * @param edgeTargets local index of each edge's target
 */
public record Cell(
    CellLayout layout,
    long[] vertexIds,
    int[] edgeSources,
    int[] edgeTargets,
    long[] weights,
    long[] edgeIds) {

  static final int FORMAT_VERSION = 1;

  public int getEdgeCount() {
    return edgeSources.length;
  }

  public long getMemoryBytes() {
    return 8L * (vertexIds.length + layout.ghostAddresses().length) + 24L * getEdgeCount();
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter(64 + 10 * getEdgeCount()).putByte(FORMAT_VERSION);
    layout.write(output);
    output.putPackedLongs(vertexIds).putPackedInts(edgeSources).putPackedInts(edgeTargets);
    return output.putPackedLongs(weights).putPackedLongs(edgeIds).toByteArray();
  }

  public static Cell decode(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "cell", FORMAT_VERSION);
    return new Cell(
        CellLayout.read(input),
        input.getPackedLongs(),
        input.getPackedInts(),
        input.getPackedInts(),
        input.getPackedLongs(),
        input.getPackedLongs());
  }

  public static CellLayout decodeLayout(byte[] content) {
    return CellLayout.read(FormatVersion.openPart(content, "cell", FORMAT_VERSION));
  }

  /** Decodes only the ids of the owned vertices. */
  public static long[] decodeOwnedIds(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "cell", FORMAT_VERSION);
    int ownedCount = CellLayout.read(input).ownedCount();
    return Arrays.copyOf(input.getPackedLongs(), ownedCount);
  }
}
