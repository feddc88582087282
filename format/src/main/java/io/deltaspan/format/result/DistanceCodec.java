package io.deltaspan.format.result;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;

/**
 * Bit-packs a column of distances. Trailing zero bits that all share are removed, and {@link
 * WeightFormat#UNREACHABLE} becomes the largest value plus one, so neither widens the packing.
 */
public final class DistanceCodec {
  private DistanceCodec() {}

  /** Writes the elements of {@code distances} from {@code from} to {@code to}, exclusive. */
  public static void writeDistances(ByteWriter output, long[] distances, int from, int to) {
    long usedBits = 0;
    long maxDistance = 0;
    boolean allReached = true;
    for (int index = from; index < to; index++) {
      long distance = distances[index] == UNREACHABLE ? 0 : distances[index];
      allReached &= distances[index] != UNREACHABLE;
      usedBits |= distance;
      maxDistance = Math.max(maxDistance, distance);
    }
    int shift = usedBits == 0 ? 0 : Long.numberOfTrailingZeros(usedBits);
    long unreachableCode = (maxDistance >>> shift) + 1;
    output.putByte(shift).putVarLong(unreachableCode);
    if (allReached && shift == 0) {
      output.putPackedLongs(distances, from, to);
      return;
    }
    output.putPackedColumn(
        to - from,
        index ->
            distances[from + index] == UNREACHABLE
                ? unreachableCode
                : distances[from + index] >>> shift);
  }

  public static long[] readDistances(ByteReader input) {
    int shift = input.getByte();
    long unreachableCode = input.getVarLong();
    long[] distances = input.getPackedLongs();
    for (int index = 0; index < distances.length; index++) {
      long code = distances[index];
      distances[index] = code == unreachableCode ? UNREACHABLE : code << shift;
    }
    return distances;
  }
}
