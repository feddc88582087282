package io.deltaspan.engine.batch;

import static io.deltaspan.engine.VectorSupport.SHAPE;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.format.result.DistanceChecksum;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * One source's rounded distances in one cell.
 *
 * @param minimum {@code UNREACHABLE} if no vertex is reached
 * @param maximum of the reached vertices, or 0
 * @param wrappingSum of the reached vertices, modulo 2^64
 * @param checksum the {@link DistanceChecksum}
 */
public record ColumnSummary(
    long reachedCount, long minimum, long maximum, long wrappingSum, int checksum) {
  private static final VectorSpecies<Long> LONGS = VectorSpecies.of(long.class, SHAPE);
  private static final VectorSpecies<Integer> INTS = VectorSpecies.of(int.class, SHAPE);

  /**
   * Returns the checksum's factors for the low and the high half of at least {@code count}
   * distances.
   */
  static int[] extendKeys(int[] keys, int count) {
    if (keys.length >= 2 * count) {
      return keys;
    }
    int[] extended = new int[2 * count];
    Arrays.setAll(
        extended,
        index ->
            DistanceChecksum.getVertexKey(index / 2)
                * (index % 2 == 0 ? 1 : DistanceChecksum.HIGH_FACTOR));
    return extended;
  }

  /**
   * Summarizes the first {@code count} of {@code distances}. A value is a distance plus 1, and 0 if
   * it is unreachable. No carried vector is the receiver of a call (journal/vector-boxing.md).
   */
  static ColumnSummary compute(long[] distances, int count, int[] keys) {
    long reachedCount = 0;
    long minimum = UNREACHABLE;
    long maximum = 0;
    long sum = 0;
    int checksum = 0;
    int index = 0;
    if (VectorSupport.HAS_INTRINSICS && LONGS.length() >= 4) {
      LongVector minima = LongVector.broadcast(LONGS, UNREACHABLE);
      LongVector maxima = LongVector.zero(LONGS);
      LongVector sums = LongVector.zero(LONGS);
      IntVector checksums = IntVector.zero(INTS);
      for (; index < LONGS.loopBound(count); index += LONGS.length()) {
        LongVector column = LongVector.fromArray(LONGS, distances, index);
        LongVector values = column.add(1).and(UNREACHABLE);
        reachedCount += column.lt(UNREACHABLE).trueCount();
        minima = column.min(minima);
        maxima = values.max(maxima);
        sums = values.add(sums);
        checksums =
            IntVector.fromArray(INTS, keys, 2 * index)
                .mul(values.reinterpretAsInts())
                .add(checksums);
      }
      minimum = LongVector.zero(LONGS).add(minima).reduceLanes(VectorOperators.MIN);
      maximum = LongVector.zero(LONGS).add(maxima).reduceLanes(VectorOperators.MAX);
      sum = LongVector.zero(LONGS).add(sums).reduceLanes(VectorOperators.ADD);
      checksum = IntVector.zero(INTS).add(checksums).reduceLanes(VectorOperators.ADD);
    }
    for (; index < count; index++) {
      long value = (distances[index] + 1) & UNREACHABLE;
      reachedCount += Long.signum(value);
      minimum = Math.min(minimum, distances[index]);
      maximum = Math.max(maximum, value);
      sum += value;
      checksum += keys[2 * index] * DistanceChecksum.foldDistance(distances[index]);
    }
    return new ColumnSummary(
        reachedCount, minimum, Math.max(0, maximum - 1), sum - reachedCount, checksum);
  }
}
