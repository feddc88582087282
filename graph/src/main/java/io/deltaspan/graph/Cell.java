package io.deltaspan.graph;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.PackedColumn;
import java.util.Arrays;
import java.util.stream.IntStream;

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
  private static final int SCAN_BATCH_LENGTH = 1024;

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

  /** Decodes the cell with only its edges at hubs, whose weights and ids alone are unpacked. */
  public static Cell decodeHubEdges(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "cell", FORMAT_VERSION);
    CellLayout layout = CellLayout.read(input);
    long[] vertexIds = input.getPackedLongs();
    PackedColumn sources = input.getPackedView();
    PackedColumn targets = input.getPackedView();
    int[] edges = selectHubEdges(layout, sources, targets);
    return new Cell(
        layout,
        vertexIds,
        Arrays.stream(edges).map(edge -> (int) sources.getValue(edge)).toArray(),
        Arrays.stream(edges).map(edge -> (int) targets.getValue(edge)).toArray(),
        Arrays.stream(edges).mapToLong(input.getPackedView()::getValue).toArray(),
        Arrays.stream(edges).mapToLong(input.getPackedView()::getValue).toArray());
  }

  private static int[] selectHubEdges(
      CellLayout layout, PackedColumn sources, PackedColumn targets) {
    int firstHub = layout.firstHub();
    int firstGhost = layout.getFirstGhost();
    int[] sourceBatch = new int[SCAN_BATCH_LENGTH];
    int[] targetBatch = new int[SCAN_BATCH_LENGTH];
    IntStream.Builder edges = IntStream.builder();
    for (int start = 0; start < sources.getLength(); start += SCAN_BATCH_LENGTH) {
      int count = Math.min(SCAN_BATCH_LENGTH, sources.getLength() - start);
      sources.unpackInts(start, count, sourceBatch);
      targets.unpackInts(start, count, targetBatch);
      for (int index = 0; index < count; index++) {
        // A hub has no edge to a ghost, so it is the larger end of its edges.
        int largerEnd = Math.max(sourceBatch[index], targetBatch[index]);
        if (largerEnd >= firstHub && largerEnd < firstGhost) {
          edges.add(start + index);
        }
      }
    }
    return edges.build().toArray();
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
