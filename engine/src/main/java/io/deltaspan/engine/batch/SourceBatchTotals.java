package io.deltaspan.engine.batch;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.DecimalSums;
import io.deltaspan.runtime.Exchange;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Accumulates one worker's share of each source's {@link SourceTotals}, and reduces the shares. */
public final class SourceBatchTotals {

  private final WeightFormat format;
  private final long[] reachedCounts;
  private final long[] maxDistances;
  private final ExactSum[] sums;
  private int[] vertexKeys = new int[0];

  public SourceBatchTotals(WeightFormat format, int sourceCount) {
    this.format = format;
    reachedCounts = new long[sourceCount];
    maxDistances = new long[sourceCount];

    sums = new ExactSum[sourceCount];
    Arrays.setAll(sums, _ -> new ExactSum(format));
  }

  /** Adds the first {@code count} of {@code distances}, and returns their summary. */
  public ColumnSummary addDistances(int source, long[] distances, int count) {
    vertexKeys = ColumnSummary.extendKeys(vertexKeys, count);
    ColumnSummary summary = ColumnSummary.compute(distances, count, vertexKeys);
    long maxDistance = summary.maximum();
    boolean sumIsExact = !format.float64() && maxDistance <= Long.MAX_VALUE / Math.max(1, count);
    addAggregate(
        source,
        summary.reachedCount(),
        maxDistance,
        BigInteger.valueOf(sumIsExact ? summary.wrappingSum() : 0));
    for (int index = 0; !sumIsExact && index < count; index++) {
      if (distances[index] < WeightFormat.OVERFLOW) {
        sums[source].add(distances[index]);
      }
    }
    return summary;
  }

  /** Adds distances whose {@code sum} is in the unit of {@link ExactSum#toInteger}. */
  public void addAggregate(int source, long reachedCount, long maxDistance, BigInteger sum) {
    reachedCounts[source] += reachedCount;
    maxDistances[source] = Math.max(maxDistances[source], maxDistance);
    sums[source].add(sum);
  }

  /**
   * Collective: returns the totals of all workers.
   *
   * @throws DeltaspanException on all workers, with {@code DISTANCE_OVERFLOW}, if any worker added
   *     {@link WeightFormat#OVERFLOW}
   */
  public List<SourceTotals> collectTotals(Exchange exchange) {
    long[] largestDistances = exchange.allReduce(maxDistances, Exchange.Reducer.MAX);
    checkOverflow(largestDistances);
    List<BigDecimal> sumsAndCounts =
        DecimalSums.sumAcrossWorkers(
            exchange,
            Stream.concat(
                    Arrays.stream(sums).map(ExactSum::toDecimal),
                    Arrays.stream(reachedCounts).mapToObj(BigDecimal::valueOf))
                .toList());
    return IntStream.range(0, sums.length)
        .mapToObj(
            source ->
                new SourceTotals(
                    sumsAndCounts.get(sums.length + source).longValueExact(),
                    largestDistances[source],
                    sumsAndCounts.get(source).stripTrailingZeros()))
        .toList();
  }

  /** Throws {@code DISTANCE_OVERFLOW} if any of {@code maxDistances} is saturated. */
  public static void checkOverflow(long[] maxDistances) {
    if (Arrays.stream(maxDistances).anyMatch(distance -> distance == WeightFormat.OVERFLOW)) {
      throw new DeltaspanException(
          ErrorCode.DISTANCE_OVERFLOW,
          "a shortest distance exceeds the largest value of the snapshot's 64-bit weight type; "
              + "load the graph with smaller weights or fewer decimals");
    }
  }
}
