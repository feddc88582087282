package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.PackedColumn;

/**
 * One hash partition of a snapshot's map from vertex id to {@link VertexAddress}.
 *
 * @param vertexIds ascending; exactly the ids that {@link SnapshotLayout#getDirectoryPart} maps
 *     here
 */
public record DirectoryShard(long[] vertexIds, int[] cellIndexes, int[] localIndexes) {
  private static final int FORMAT_VERSION = 1;

  /** An encoded shard, searched in place, since a request needs a few of its entries. */
  public record Packed(
      PackedColumn vertexIds,
      PackedColumn cellIndexes,
      PackedColumn localIndexes,
      long memoryBytes) {
    /** Returns the address of {@code vertexId}, or {@link VertexAddress#ABSENT}. */
    public long findAddress(long vertexId) {
      int low = 0;
      int high = vertexIds.getLength();
      while (low < high) {
        int middle = (low + high) >>> 1;
        long middleId = vertexIds.getValue(middle);
        if (middleId == vertexId) {
          return VertexAddress.pack(
              (int) cellIndexes.getValue(middle), (int) localIndexes.getValue(middle));
        }
        if (middleId < vertexId) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return VertexAddress.ABSENT;
    }
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION).putPackedLongs(vertexIds);
    return output.putPackedInts(cellIndexes).putPackedInts(localIndexes).toByteArray();
  }

  public static Packed open(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "directory shard", FORMAT_VERSION);
    return new Packed(
        input.getPackedView(), input.getPackedView(), input.getPackedView(), content.length);
  }
}
