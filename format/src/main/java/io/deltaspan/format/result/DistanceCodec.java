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

  /** Writes distances of {@code wordCount} words each, as one packed column per word. */
  public static void writeDistances(
      ByteWriter output, long[] distances, int from, int to, int wordCount) {
    if (wordCount == 1) {
      writeDistances(output, distances, from, to);
      return;
    }
    long[] column = new long[to - from];
    for (int word = 0; word < wordCount; word++) {
      for (int index = 0; index < column.length; index++) {
        column[index] = distances[(from + index) * wordCount + word];
      }
      writeDistances(output, column, 0, column.length);
    }
  }

  public static long[] readDistances(ByteReader input, int wordCount) {
    long[] column = readDistances(input);
    if (wordCount == 1) {
      return column;
    }
    long[] distances = new long[column.length * wordCount];
    for (int word = 0; word < wordCount; word++) {
      column = word == 0 ? column : readDistances(input);
      for (int index = 0; index < column.length; index++) {
        distances[index * wordCount + word] = column[index];
      }
    }
    return distances;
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
