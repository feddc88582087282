package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.ExactSum;
import java.math.BigInteger;

/**
 * The summary of one source's rounded distances to the owned vertices of one cell.
 *
 * @param minDistance {@code UNREACHABLE} if no vertex is reached
 * @param sum of the finite distances, in the unit of {@link ExactSum#toInteger}
 * @param checksum the {@link DistanceChecksum}
 */
public record SweepSummary(
    long reachedCount, long minDistance, long maxDistance, BigInteger sum, int checksum) {
  /** For fixed-point distances whose sum is {@code highSum * 2^32 + lowSum}. */
  public SweepSummary(
      long reachedCount,
      long minDistance,
      long maxDistance,
      long highSum,
      long lowSum,
      int checksum) {
    this(
        reachedCount,
        minDistance,
        maxDistance,
        BigInteger.valueOf(highSum).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(lowSum)),
        checksum);
  }
}
