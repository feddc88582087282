package io.deltaspan.format.result;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/**
 * The checksum of one source's distances in one cell: the sum modulo 2^32, over the reached owned
 * vertices, of {@code getVertexKey(localIndex) * foldDistance(distance)}. It verifies the decoding
 * of a result; the stored bytes have a checksum of their own.
 *
 * <p>The sum is independent of the order of vertices. For distances below 2^32 - 1 a term is {@code
 * key * (distance + 1)}, so a sweep with sources as 32-bit SIMD lanes needs one broadcast key and
 * one masked multiply-add per vertex.
 */
public final class DistanceChecksum {
  /** The factor of the high half of a distance in {@link #foldDistance}. */
  public static final int HIGH_FACTOR = 0xc2b2ae35;

  private DistanceChecksum() {}

  /** Returns an odd key, so that any change of a single folded distance changes the sum. */
  public static int getVertexKey(int localIndex) {
    int bits = (localIndex + 1) * 0x9e3779b1;
    bits = (bits ^ bits >>> 15) * 0x85ebca6b;
    return (bits ^ bits >>> 13) | 1;
  }

  /** Maps an encoded distance to 32 bits, and {@link WeightFormat#UNREACHABLE} to 0. */
  public static int foldDistance(long distance) {
    long value = (distance + 1) & Long.MAX_VALUE;
    return (int) value + (int) (value >>> 32) * HIGH_FACTOR;
  }

  /** Returns the checksum of the first {@code ownedCount} of {@code distances}. */
  public static int computeChecksum(long[] distances, int ownedCount) {
    int checksum = 0;
    for (int localIndex = 0; localIndex < ownedCount; localIndex++) {
      checksum += getVertexKey(localIndex) * foldDistance(distances[localIndex]);
    }
    return checksum;
  }

  /**
   * Throws {@code DATA_LOST} unless {@code distances}, of all owned vertices, have this checksum.
   */
  public static void verifyChecksum(
      long[] distances, int expectedChecksum, int cellIndex, int sourceIndex) {
    verifyChecksum(
        computeChecksum(distances, distances.length), expectedChecksum, cellIndex, sourceIndex);
  }

  /** Throws {@code DATA_LOST} unless the two checksums are equal. */
  public static void verifyChecksum(
      int checksum, int expectedChecksum, int cellIndex, int sourceIndex) {
    if (checksum != expectedChecksum) {
      throw new DeltaspanException(
          ErrorCode.DATA_LOST,
          "the distances of source %d of a batch in cell %d have checksum %08x; expected %08x"
              .formatted(sourceIndex, cellIndex, checksum, expectedChecksum));
    }
  }
}
