package io.deltaspan.graph;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import java.util.Arrays;

/**
 * One hash partition of a snapshot's map from vertex id to {@link VertexAddress}.
 *
 * @param vertexIds ascending; exactly the ids that {@link SnapshotLayout#getDirectoryPart} maps
 *     here
 */
public record DirectoryShard(long[] vertexIds, int[] cellIndexes, int[] localIndexes) {
  private static final int FORMAT_VERSION = 1;

  /** Returns the address of {@code vertexId}, or {@link VertexAddress#ABSENT}. */
  public long findAddress(long vertexId) {
    int index = Arrays.binarySearch(vertexIds, vertexId);
    return index < 0
        ? VertexAddress.ABSENT
        : VertexAddress.pack(cellIndexes[index], localIndexes[index]);
  }

  public byte[] encode() {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION).putPackedLongs(vertexIds);
    return output.putPackedInts(cellIndexes).putPackedInts(localIndexes).toByteArray();
  }

  public static DirectoryShard decode(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "directory shard", FORMAT_VERSION);
    return new DirectoryShard(input.getPackedLongs(), input.getPackedInts(), input.getPackedInts());
  }
}
