package io.deltaspan.engine.hierarchy.simd;

import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The sweep in 64-bit lanes, whose base is 0. */
public final class LongLaneSweep extends OffsetLaneSweep {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  /** Prevents boxing, as in {@link IntLaneSweep}. */
  private static final Class<? extends LongVector> TYPE = LongVector.zero(SPECIES).getClass();

  private static final int LENGTH = SPECIES.length();
  private static final int LANE_COUNT = VECTORS_PER_ROW * LENGTH;

  static final long INFINITY = 1L << 62;

  private long[] offsets = new long[0];
  private final long[] reachedCounts = new long[LANE_COUNT];
  private final long[] minDistances = new long[LANE_COUNT];
  private final long[] maxDistances = new long[LANE_COUNT];

  /** Only the low 32 bits are significant. */
  private final long[] checksums = new long[LANE_COUNT];

  /** The sums of the distances modulo 2^64, and of their high 32 bits. */
  private final long[] wrappingSums = new long[LANE_COUNT];

  private final long[] highSums = new long[LANE_COUNT];

  public LongLaneSweep() {
    super(LANE_COUNT, INFINITY);
  }

  @Override
  void resetLanes(int slotCount, long[] bases) {
    offsets = LongArrays.ensureCapacity(offsets, Math.multiplyExact(slotCount, LANE_COUNT), 0);
    for (long[] summary : List.of(reachedCounts, maxDistances, checksums, wrappingSums, highSums)) {
      Arrays.fill(summary, 0);
    }
    Arrays.fill(minDistances, INFINITY);
  }

  @Override
  void setOffset(int slot, int lane, long offset) {
    offsets[slot * LANE_COUNT + lane] = offset;
  }

  @Override
  long getOffset(int slot, int lane) {
    return offsets[slot * LANE_COUNT + lane];
  }

  @Override
  void relaxPositions(SweepProgram program, int from, int to, int initialSlot) {
    long[] rows = offsets;
    SweepArcs arcs = program.inArcs();
    int initialRow = initialSlot * LANE_COUNT;
    for (int position = from; position < to; position++) {
      LongVector first = LongVector.fromArray(SPECIES, rows, initialRow);
      LongVector second = LongVector.fromArray(SPECIES, rows, initialRow + LENGTH);
      LongVector third = LongVector.fromArray(SPECIES, rows, initialRow + 2 * LENGTH);
      LongVector fourth = LongVector.fromArray(SPECIES, rows, initialRow + 3 * LENGTH);
      int end = arcs.starts[position + 1];
      for (int arc = arcs.starts[position]; arc < end; arc++) {
        int row = arcs.getSlot(arc) * LANE_COUNT;
        LongVector weight = LongVector.broadcast(SPECIES, arcs.getWeight(arc));
        first = LongVector.fromArray(SPECIES, rows, row).add(weight).min(first);
        second = LongVector.fromArray(SPECIES, rows, row + LENGTH).add(weight).min(second);
        third = LongVector.fromArray(SPECIES, rows, row + 2 * LENGTH).add(weight).min(third);
        fourth = LongVector.fromArray(SPECIES, rows, row + 3 * LENGTH).add(weight).min(fourth);
      }
      int row = program.slots()[position] * LANE_COUNT;
      TYPE.cast(first).intoArray(rows, row);
      TYPE.cast(second).intoArray(rows, row + LENGTH);
      TYPE.cast(third).intoArray(rows, row + 2 * LENGTH);
      TYPE.cast(fourth).intoArray(rows, row + 3 * LENGTH);
    }
  }

  @Override
  void summarizePositions(SweepProgram program, int from, int to) {
    for (int lane = 0; lane < LANE_COUNT; lane += LENGTH) {
      summarizeVector(program.slots(), program.localIndexes(), from, to, lane);
    }
  }

  private void summarizeVector(int[] slots, int[] localIndexes, int from, int to, int lane) {
    long[] rows = offsets;
    LongVector ones = LongVector.broadcast(SPECIES, 1);
    LongVector highFactor = LongVector.broadcast(SPECIES, DistanceChecksum.HIGH_FACTOR);
    LongVector count = LongVector.fromArray(SPECIES, reachedCounts, lane);
    LongVector minimum = LongVector.fromArray(SPECIES, minDistances, lane);
    LongVector maximum = LongVector.fromArray(SPECIES, maxDistances, lane);
    LongVector checksum = LongVector.fromArray(SPECIES, checksums, lane);
    LongVector wrappingSum = LongVector.fromArray(SPECIES, wrappingSums, lane);
    LongVector highSum = LongVector.fromArray(SPECIES, highSums, lane);
    for (int position = from; position < to; position++) {
      LongVector value = LongVector.fromArray(SPECIES, rows, slots[position] * LANE_COUNT + lane);
      LongVector reachedMask = value.lanewise(VectorOperators.LSHR, 62).sub(ones);
      LongVector distance = value.and(reachedMask);
      LongVector successor = distance.sub(reachedMask);
      LongVector folded =
          successor.lanewise(VectorOperators.LSHR, 32).mul(highFactor).add(successor);
      LongVector key =
          LongVector.broadcast(SPECIES, DistanceChecksum.getVertexKey(localIndexes[position]));
      count = TYPE.cast(count).sub(reachedMask);
      minimum = TYPE.cast(minimum).min(value);
      maximum = TYPE.cast(maximum).max(distance);
      checksum = TYPE.cast(checksum).add(folded.mul(key));
      wrappingSum = TYPE.cast(wrappingSum).add(distance);
      highSum = TYPE.cast(highSum).add(distance.lanewise(VectorOperators.LSHR, 32));
    }
    TYPE.cast(count).intoArray(reachedCounts, lane);
    TYPE.cast(minimum).intoArray(minDistances, lane);
    TYPE.cast(maximum).intoArray(maxDistances, lane);
    TYPE.cast(checksum).intoArray(checksums, lane);
    TYPE.cast(wrappingSum).intoArray(wrappingSums, lane);
    TYPE.cast(highSum).intoArray(highSums, lane);
  }

  @Override
  SweepSummary getSummary(int lane, long base) {
    return new SweepSummary(
        reachedCounts[lane],
        reachedCounts[lane] == 0 ? WeightFormat.UNREACHABLE : minDistances[lane],
        maxDistances[lane],
        highSums[lane],
        wrappingSums[lane] - (highSums[lane] << 32),
        (int) checksums[lane]);
  }

  @Override
  long chooseBase(long minimum) {
    return 0;
  }

  @Override
  long getMaxDistance(long base) {
    return INFINITY - 1;
  }
}
