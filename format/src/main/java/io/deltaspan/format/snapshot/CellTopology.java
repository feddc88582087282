package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PackedColumn;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.common.PatchedView;
import io.deltaspan.format.Part;
import java.util.Arrays;
import java.util.Set;
import java.util.UUID;

/**
 * One cluster of vertices with the ends of its edges: the unit of storage, placement and cache
 * blocking.
 *
 * <p>A cell holds every edge, incoming or outgoing, of the non-hub vertices that it owns. So an
 * edge to a ghost is stored in two cells, and the copy whose source is not a ghost is the primary
 * one. An edge of a hub is stored once: with its other endpoint or, between two hubs, in any cell.
 * Rows keep their input orientation. A row's <em>position</em> is its rank by edge id.
 *
 * @param vertexIds the user's id of every local index, mirrors and ghosts included
 * @param edgeIds strictly ascending
 * @param sources the local index of each row's source
 * @param targets the local index of each row's target
 */
public record CellTopology(
    CellLayout layout, long[] vertexIds, long[] edgeIds, int[] sources, int[] targets) {
  static final String LAYOUT = "layout";
  static final String VERTEX_IDS = "vertex_ids";
  static final String EDGE_IDS = "edge_ids";
  private static final String ENDS = "ends";

  /** Receives the ends of {@code length} rows from {@code firstRow}, at the arrays' beginning. */
  public interface EndsConsumer {
    void acceptEnds(int firstRow, int length, long[] sources, long[] targets);
  }

  /** An encoded topology, read in place. */
  public record View(
      CellLayout layout,
      PackedColumn vertexIds,
      PackedColumn edgeIds,
      PatchedView sources,
      PatchedView targetCodes,
      UUID digest,
      long memoryBytes) {
    public static View open(byte[] content) {
      Part part = openPart(content);
      ByteReader ends = part.openSection(ENDS);
      CellLayout layout = CellLayout.read(part.openSection(LAYOUT));
      PackedColumn edgeIds = PackedColumn.packAscending(part.openSection(EDGE_IDS));
      return new View(
          layout,
          part.openSection(VERTEX_IDS).getPackedView(),
          edgeIds,
          new PatchedView(ends),
          new PatchedView(ends),
          part.openSection(Part.DIGEST).getUuid(),
          content.length + edgeIds.getMemoryBytes() + 8L * layout.ghostAddresses().length);
    }

    public int getRowCount() {
      return sources.getLength();
    }

    public int getSource(int row) {
      return (int) sources.getValue(row);
    }

    public int getTarget(int row) {
      return decodeTarget(getSource(row), (int) targetCodes.getValue(row));
    }

    /** Unpacks the ends of all rows to the arrays' beginning. */
    public void unpackEnds(int[] sourceOutput, int[] targetOutput) {
      scanEndsBackward(
          (firstRow, length, sourceBlock, targetBlock) -> {
            for (int index = 0; index < length; index++) {
              sourceOutput[firstRow + index] = (int) sourceBlock[index];
              targetOutput[firstRow + index] = (int) targetBlock[index];
            }
          });
    }

    /** Passes all rows to {@code consumer}, the last block first. */
    public void scanEndsBackward(EndsConsumer consumer) {
      PatchedView.BlockReader sourceReader = sources.new BlockReader();
      PatchedView.BlockReader targetReader = targetCodes.new BlockReader();
      long[] sourceBlock = new long[PatchedView.BLOCK_LENGTH];
      long[] targetBlock = new long[PatchedView.BLOCK_LENGTH];
      for (int block = sources.countBlocks() - 1; block >= 0; block--) {
        int length = sourceReader.unpackBlock(block, sourceBlock);
        var _ = targetReader.unpackBlock(block, targetBlock);
        for (int index = 0; index < length; index++) {
          targetBlock[index] = decodeTarget((int) sourceBlock[index], (int) targetBlock[index]);
        }
        consumer.acceptEnds(block * PatchedView.BLOCK_LENGTH, length, sourceBlock, targetBlock);
      }
    }
  }

  private static int decodeTarget(int source, int code) {
    return source + (code >>> 1 ^ -(code & 1));
  }

  /** Returns the number of rows, closed ones included. */
  public int getRowCount() {
    return edgeIds.length;
  }

  /** Returns the position of the row with {@code edgeId}, which may be closed, or -1. */
  public int findPosition(long edgeId) {
    return Math.max(-1, Arrays.binarySearch(edgeIds, edgeId));
  }

  public long getMemoryBytes() {
    return 8L * (vertexIds.length + layout.ghostAddresses().length) + 16L * getRowCount();
  }

  public byte[] encode() {
    for (int row = 1; row < edgeIds.length; row++) {
      if (edgeIds[row - 1] >= edgeIds[row]) {
        throw new IllegalArgumentException(
            "edgeIds must ascend, but " + edgeIds[row] + " follows " + edgeIds[row - 1]);
      }
    }
    Part.Writer part = new Part.Writer();
    layout.write(part.openSection(LAYOUT));
    part.openSection(VERTEX_IDS).putPackedLongs(vertexIds);
    PatchedColumn.writeAscendingLongs(part.openSection(EDGE_IDS), edgeIds);
    ByteWriter ends = part.openSection(ENDS);
    PatchedColumn.writeInts(ends, sources);
    PatchedColumn.writeBlocks(
        ends,
        sources.length,
        (block, start, length) -> {
          for (int index = 0; index < length; index++) {
            long difference = targets[start + index] - (long) sources[start + index];
            block[index] = difference << 1 ^ difference >> 63;
          }
        });
    var _ = part.addDigest();
    return part.encode();
  }

  public static CellTopology decode(byte[] content) {
    Part part = openPart(content);
    ByteReader ends = part.openSection(ENDS);
    int[] sources = PatchedColumn.readInts(ends);
    int[] targets = PatchedColumn.readInts(ends);
    for (int row = 0; row < targets.length; row++) {
      targets[row] = decodeTarget(sources[row], targets[row]);
    }
    return new CellTopology(
        CellLayout.read(part.openSection(LAYOUT)),
        part.openSection(VERTEX_IDS).getPackedLongs(),
        PatchedColumn.readAscendingLongs(part.openSection(EDGE_IDS)),
        sources,
        targets);
  }

  /** Returns the digest by which a cell's other parts name the encoded topology. */
  public static UUID decodeDigest(byte[] content) {
    return openPart(content).openSection(Part.DIGEST).getUuid();
  }

  private static Part openPart(byte[] content) {
    return new Part(content, "cell topology", Set.of());
  }
}
