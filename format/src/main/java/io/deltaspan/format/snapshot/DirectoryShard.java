package io.deltaspan.format.snapshot;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.PackedColumn;
import io.deltaspan.format.PartSource;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;

/**
 * One hash partition of a snapshot's map from vertex id to {@link VertexAddress}.
 *
 * @param vertexIds ascending; exactly the ids that {@link SnapshotLayout#getDirectoryPart} maps
 *     here
 */
public record DirectoryShard(long[] vertexIds, int[] cellIndexes, int[] localIndexes) {
  private static final int FORMAT_VERSION = 1;

  private static final PartSource.Decoder<Packed> DECODER =
      new PartSource.Decoder<>(DirectoryShard::open, Packed::memoryBytes);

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

  /**
   * Returns the function from the vertex ids of one shard to their addresses.
   *
   * @param overlayPart as in {@link SnapshotLayout#directoryOverlayPart}
   */
  public static LongUnaryOperator openLookup(PartSource parts, int shardPart, int overlayPart) {
    Packed shard = parts.getDecoded(shardPart, DECODER);
    if (overlayPart == 0) {
      return shard::findAddress;
    }
    Packed overlay = parts.getDecoded(overlayPart, DECODER);
    return vertexId -> {
      long address = overlay.findAddress(vertexId);
      return address == VertexAddress.ABSENT ? shard.findAddress(vertexId) : address;
    };
  }

  /** The inverse of {@link #decodeEntries}. */
  public static DirectoryShard fromEntries(Long2LongOpenHashMap addresses) {
    long[] ids = addresses.keySet().longStream().sorted().toArray();
    return new DirectoryShard(
        ids,
        Arrays.stream(ids).map(addresses::get).mapToInt(VertexAddress::getCellIndex).toArray(),
        Arrays.stream(ids).map(addresses::get).mapToInt(VertexAddress::getLocalIndex).toArray());
  }

  /** Returns the address of each vertex id of an encoded shard. */
  public static Long2LongOpenHashMap decodeEntries(byte[] content) {
    Packed shard = open(content);
    Long2LongOpenHashMap addresses = new Long2LongOpenHashMap(shard.vertexIds.getLength());
    for (int entry = 0; entry < shard.vertexIds.getLength(); entry++) {
      addresses.put(
          shard.vertexIds.getValue(entry),
          VertexAddress.pack(
              (int) shard.cellIndexes.getValue(entry), (int) shard.localIndexes.getValue(entry)));
    }
    return addresses;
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
