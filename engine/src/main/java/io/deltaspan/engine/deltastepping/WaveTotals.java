package io.deltaspan.engine.deltastepping;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.DecimalSums;
import io.deltaspan.runtime.Exchange;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Accumulates one worker's share of each source's {@link SourceTotals}, and reduces the shares. */
public final class WaveTotals {

  private final WeightFormat format;
  private final long[] reachedCounts;
  private final long[] maxDistances;
  private final ExactSum[] sums;

  /** The share of each fixed-point sum that is counted in units of 2^32. */
  private final long[] highSums;

  public WaveTotals(WeightFormat format, int sourceCount) {
    this.format = format;
    reachedCounts = new long[sourceCount];
    maxDistances = new long[sourceCount];
    highSums = new long[sourceCount];
    sums = new ExactSum[sourceCount];
    Arrays.setAll(sums, _ -> new ExactSum(format));
  }

  /** Adds the first {@code count} of {@code distances}. */
  public void addDistances(int source, long[] distances, int count) {
    long reachedCount = 0;
    long maxDistance = 0;
    long wrappingSum = 0;
    for (int index = 0; index < count; index++) {
      if (distances[index] != WeightFormat.UNREACHABLE) {
        reachedCount++;
        maxDistance = Math.max(maxDistance, distances[index]);
        wrappingSum += distances[index];
      }
    }
    boolean sumIsExact = !format.float64() && maxDistance <= Long.MAX_VALUE / Math.max(1, count);
    addAggregate(source, reachedCount, maxDistance, 0, sumIsExact ? wrappingSum : 0);
    for (int index = 0; !sumIsExact && index < count; index++) {
      if (distances[index] < WeightFormat.OVERFLOW) {
        sums[source].add(distances[index]);
      }
    }
  }

  /** Adds fixed-point distances whose sum is {@code highSum * 2^32 + lowSum}, both non-negative. */
  public void addAggregate(
      int source, long reachedCount, long maxDistance, long highSum, long lowSum) {
    reachedCounts[source] += reachedCount;
    maxDistances[source] = Math.max(maxDistances[source], maxDistance);
    highSums[source] += highSum;
    sums[source].add(lowSum);
  }

  /**
   * Collective: returns the totals of all workers.
   *
   * @throws DeltaspanException on all workers, with {@code DISTANCE_OVERFLOW}, if any worker added
   *     {@link WeightFormat#OVERFLOW}
   */
  public List<SourceTotals> collectTotals(Exchange exchange) {
    long[] largestDistances = exchange.allReduce(maxDistances, Exchange.Reducer.MAX);
    if (Arrays.stream(largestDistances).anyMatch(distance -> distance == WeightFormat.OVERFLOW)) {
      throw new DeltaspanException(
          ErrorCode.DISTANCE_OVERFLOW,
          "a shortest distance exceeds the largest value of the snapshot's 64-bit weight type; "
              + "load the graph with smaller weights or fewer decimals");
    }
    long[] counts = exchange.allReduce(reachedCounts, Exchange.Reducer.SUM);
    List<BigDecimal> distanceSums =
        DecimalSums.sumAcrossWorkers(
            exchange, IntStream.range(0, sums.length).mapToObj(this::getLocalSum).toList());
    return IntStream.range(0, sums.length)
        .mapToObj(
            source ->
                new SourceTotals(
                    counts[source],
                    largestDistances[source],
                    distanceSums.get(source).stripTrailingZeros()))
        .toList();
  }

  private BigDecimal getLocalSum(int source) {
    BigDecimal highSum = BigDecimal.valueOf(highSums[source], format.decimalCount());
    return sums[source].toDecimal().add(highSum.multiply(BigDecimal.valueOf(1L << 32)));
  }
}
