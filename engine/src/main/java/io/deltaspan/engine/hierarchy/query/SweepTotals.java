package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.WorkCounters;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The totals of some parts of a batch. Each part stores its own, so that they are added once. */
public final class SweepTotals {
  private final long[] reachedCounts;
  private final long[] maxDistances;
  private final BigInteger[] sums;

  SweepTotals(int sourceCount) {
    reachedCounts = new long[sourceCount];
    maxDistances = new long[sourceCount];
    sums = new BigInteger[sourceCount];
    Arrays.fill(sums, BigInteger.ZERO);
  }

  void addSummary(int source, long reachedCount, long maxDistance, BigInteger sum) {
    reachedCounts[source] += reachedCount;
    maxDistances[source] = Math.max(maxDistances[source], maxDistance);
    sums[source] = sums[source].add(sum);
  }

  /** Each of {@code operands} is the encoded totals of at most {@code sourceCount} sources. */
  static SweepTotals addEncoded(int sourceCount, List<byte[]> operands) {
    SweepTotals totals = new SweepTotals(sourceCount);
    for (byte[] operand : operands) {
      ByteReader input = new ByteReader(operand);
      // Releases up to 0.2.0 stored a count of scanned arcs here.
      input.getVarLong();
      for (int source = 0; input.hasRemaining(); source++) {
        totals.addSummary(
            source,
            input.getVarLong(),
            input.getVarLong(),
            new BigInteger(input.getByteArray()).shiftLeft(input.getVarInt()));
      }
    }
    return totals;
  }

  /** Returns the summary of one source in the only part of these totals. */
  SweepSummary getSummary(int source, long minDistance, int checksum) {
    return new SweepSummary(
        reachedCounts[source], minDistance, maxDistances[source], sums[source], checksum);
  }

  byte[] encode() {
    ByteWriter output = new ByteWriter().putVarLong(0);
    for (int source = 0; source < sums.length; source++) {
      // A sum of doubles ends in about 1,000 zero bits.
      int shift = Math.max(0, sums[source].getLowestSetBit());
      output.putVarLong(reachedCounts[source]).putVarLong(maxDistances[source]);
      output.putByteArray(sums[source].shiftRight(shift).toByteArray()).putVarLong(shift);
    }
    return output.toByteArray();
  }

  void addTo(SourceBatchTotals totals) {
    for (int source = 0; source < sums.length; source++) {
      totals.addAggregate(source, reachedCounts[source], maxDistances[source], sums[source]);
    }
  }

  /**
   * Returns the outcome of a batch from the totals of all its parts. The nodes count its
   * relaxations.
   *
   * @throws io.deltaspan.common.DeltaspanException with {@code DISTANCE_OVERFLOW}
   */
  public static SourceBatchOutput decodeBatch(
      SnapshotLayout layout, IndexedBatchPlan plan, List<byte[]> operands) {
    SweepTotals totals = addEncoded(plan.sourceAddresses().length, operands);
    SourceBatchTotals.checkOverflow(totals.maxDistances);
    BigDecimal unit = layout.weightFormat().toExactDecimal(1);
    long arcCount = (layout.directed() ? 1 : 2) * layout.edgeCount();
    return new SourceBatchOutput(
        IntStream.range(0, totals.sums.length)
            .mapToObj(
                source ->
                    new SourceTotals(
                        totals.reachedCounts[source],
                        totals.maxDistances[source],
                        new BigDecimal(totals.sums[source]).multiply(unit).stripTrailingZeros()))
            .toList(),
        WorkCounters.ZERO.withRelaxations(0, arcCount * totals.sums.length));
  }
}
