package io.deltaspan.engine.hierarchy.simd;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static jdk.incubator.vector.LongVector.fromArray;

import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The sweep in 64-bit lanes, whose base is 0. */
public final class LongLaneSweep extends OffsetLaneSweep {
  private static final VectorSpecies<Long> SPECIES = VectorSpecies.of(long.class, SHAPE);

  /** Prevents boxing, as in {@link IntLaneSweep}. */
  private static final Class<? extends LongVector> TYPE = LongVector.zero(SPECIES).getClass();

  private static final int LENGTH = SPECIES.length();
  private static final int NARROW_LENGTH = NARROW_VECTOR_COUNT * LENGTH;
  private static final int WIDE_LENGTH = WIDE_VECTOR_COUNT * LENGTH;
  private static final int WIDE_STRIDE = WIDE_ROW_BYTES / Long.BYTES;
  private static final long INFINITY = DISTANCE_LIMIT;

  /** Begins a cache line, as in {@link IntLaneSweep}. */
  private static final int FIRST_INDEX = 6;

  private long[] offsets = new long[0];
  private final long[] reachedCounts = new long[WIDE_LENGTH];
  private final long[] minDistances = new long[WIDE_LENGTH];
  private final long[] maxDistances = new long[WIDE_LENGTH];

  /** Per lane: the sums of key times the low half, and times the high half, of distance + 1. */
  private final int[] halfChecksums = new int[2 * WIDE_LENGTH];

  /** The sums of the distances modulo 2^64, and of their high 32 bits. */
  private final long[] wrappingSums = new long[WIDE_LENGTH];

  private final long[] highSums = new long[WIDE_LENGTH];

  public LongLaneSweep() {
    super(LENGTH, INFINITY);
  }

  @Override
  long chooseBase(long minimum) {
    return 0;
  }

  @Override
  long getMaxDistance(long base) {
    return INFINITY - 1;
  }

  @Override
  void releaseRows() {
    offsets = new long[0];
  }

  @Override
  void resetLanes(int slotCount) {
    offsets =
        LongArrays.ensureCapacity(offsets, FIRST_INDEX + countElements(slotCount, Long.BYTES), 0);
    for (long[] summary : List.of(reachedCounts, maxDistances, wrappingSums, highSums)) {
      Arrays.fill(summary, 0);
    }
    Arrays.fill(halfChecksums, 0);
    Arrays.fill(minDistances, INFINITY);
  }

  @Override
  void setOffset(int slot, int lane, long offset) {
    offsets[FIRST_INDEX + slot * rowStride + lane] = offset;
  }

  @Override
  void loadLanes(int slot, long[] distances, int start) {
    for (int lane = 0; lane < sourceCount; lane++) {
      setOffset(slot, lane, Math.min(distances[start + lane], INFINITY));
    }
  }

  @Override
  void storeLanes(int slot, long[] distances) {
    int row = FIRST_INDEX + slot * rowStride;
    for (int lane = 0; lane < sourceCount; lane++) {
      long offset = offsets[row + lane];
      distances[lane] = offset == INFINITY ? UNREACHABLE : offset;
    }
  }

  @Override
  void relaxNarrowRows(SweepProgram program, int from, int to, int initialSlot) {
    long[] rows = offsets;
    int[] starts = program.inArcs().starts;
    SweepArcs arcs = program.inArcs();
    int[] slots = program.slots();
    for (int position = from; position < to; position++) {
      int row = FIRST_INDEX + initialSlot * NARROW_LENGTH;
      LongVector min0 = fromArray(SPECIES, rows, row);
      LongVector min1 = fromArray(SPECIES, rows, row + LENGTH);
      LongVector min2 = fromArray(SPECIES, rows, row + 2 * LENGTH);
      LongVector min3 = fromArray(SPECIES, rows, row + 3 * LENGTH);
      int end = starts[position + 1];
      for (int arc = starts[position]; arc < end; arc++) {
        row = FIRST_INDEX + arcs.getSlot(arc) * NARROW_LENGTH;
        LongVector weight = LongVector.broadcast(SPECIES, arcs.getWeight(arc));
        min0 = fromArray(SPECIES, rows, row).add(weight).min(min0);
        min1 = fromArray(SPECIES, rows, row + LENGTH).add(weight).min(min1);
        min2 = fromArray(SPECIES, rows, row + 2 * LENGTH).add(weight).min(min2);
        min3 = fromArray(SPECIES, rows, row + 3 * LENGTH).add(weight).min(min3);
      }
      row = FIRST_INDEX + slots[position] * NARROW_LENGTH;
      TYPE.cast(min0).intoArray(rows, row);
      TYPE.cast(min1).intoArray(rows, row + LENGTH);
      TYPE.cast(min2).intoArray(rows, row + 2 * LENGTH);
      TYPE.cast(min3).intoArray(rows, row + 3 * LENGTH);
    }
  }

  @Override
  void relaxWideRows(SweepProgram program, int from, int to, int initialSlot) {
    long[] rows = offsets;
    int[] starts = program.inArcs().starts;
    SweepArcs arcs = program.inArcs();
    int[] slots = program.slots();
    for (int position = from; position < to; position++) {
      int row = FIRST_INDEX + initialSlot * WIDE_STRIDE;
      LongVector min0 = fromArray(SPECIES, rows, row);
      LongVector min1 = fromArray(SPECIES, rows, row + LENGTH);
      LongVector min2 = fromArray(SPECIES, rows, row + 2 * LENGTH);
      LongVector min3 = fromArray(SPECIES, rows, row + 3 * LENGTH);
      LongVector min4 = fromArray(SPECIES, rows, row + 4 * LENGTH);
      LongVector min5 = fromArray(SPECIES, rows, row + 5 * LENGTH);
      LongVector min6 = fromArray(SPECIES, rows, row + 6 * LENGTH);
      LongVector min7 = fromArray(SPECIES, rows, row + 7 * LENGTH);
      LongVector min8 = fromArray(SPECIES, rows, row + 8 * LENGTH);
      LongVector min9 = fromArray(SPECIES, rows, row + 9 * LENGTH);
      LongVector min10 = fromArray(SPECIES, rows, row + 10 * LENGTH);
      LongVector min11 = fromArray(SPECIES, rows, row + 11 * LENGTH);
      LongVector min12 = fromArray(SPECIES, rows, row + 12 * LENGTH);
      LongVector min13 = fromArray(SPECIES, rows, row + 13 * LENGTH);
      LongVector min14 = fromArray(SPECIES, rows, row + 14 * LENGTH);
      LongVector min15 = fromArray(SPECIES, rows, row + 15 * LENGTH);
      int end = starts[position + 1];
      for (int arc = starts[position]; arc < end; arc++) {
        row = FIRST_INDEX + arcs.getSlot(arc) * WIDE_STRIDE;
        LongVector weight = LongVector.broadcast(SPECIES, arcs.getWeight(arc));
        min0 = fromArray(SPECIES, rows, row).add(weight).min(min0);
        min1 = fromArray(SPECIES, rows, row + LENGTH).add(weight).min(min1);
        min2 = fromArray(SPECIES, rows, row + 2 * LENGTH).add(weight).min(min2);
        min3 = fromArray(SPECIES, rows, row + 3 * LENGTH).add(weight).min(min3);
        min4 = fromArray(SPECIES, rows, row + 4 * LENGTH).add(weight).min(min4);
        min5 = fromArray(SPECIES, rows, row + 5 * LENGTH).add(weight).min(min5);
        min6 = fromArray(SPECIES, rows, row + 6 * LENGTH).add(weight).min(min6);
        min7 = fromArray(SPECIES, rows, row + 7 * LENGTH).add(weight).min(min7);
        min8 = fromArray(SPECIES, rows, row + 8 * LENGTH).add(weight).min(min8);
        min9 = fromArray(SPECIES, rows, row + 9 * LENGTH).add(weight).min(min9);
        min10 = fromArray(SPECIES, rows, row + 10 * LENGTH).add(weight).min(min10);
        min11 = fromArray(SPECIES, rows, row + 11 * LENGTH).add(weight).min(min11);
        min12 = fromArray(SPECIES, rows, row + 12 * LENGTH).add(weight).min(min12);
        min13 = fromArray(SPECIES, rows, row + 13 * LENGTH).add(weight).min(min13);
        min14 = fromArray(SPECIES, rows, row + 14 * LENGTH).add(weight).min(min14);
        min15 = fromArray(SPECIES, rows, row + 15 * LENGTH).add(weight).min(min15);
      }
      row = FIRST_INDEX + slots[position] * WIDE_STRIDE;
      TYPE.cast(min0).intoArray(rows, row);
      TYPE.cast(min1).intoArray(rows, row + LENGTH);
      TYPE.cast(min2).intoArray(rows, row + 2 * LENGTH);
      TYPE.cast(min3).intoArray(rows, row + 3 * LENGTH);
      TYPE.cast(min4).intoArray(rows, row + 4 * LENGTH);
      TYPE.cast(min5).intoArray(rows, row + 5 * LENGTH);
      TYPE.cast(min6).intoArray(rows, row + 6 * LENGTH);
      TYPE.cast(min7).intoArray(rows, row + 7 * LENGTH);
      TYPE.cast(min8).intoArray(rows, row + 8 * LENGTH);
      TYPE.cast(min9).intoArray(rows, row + 9 * LENGTH);
      TYPE.cast(min10).intoArray(rows, row + 10 * LENGTH);
      TYPE.cast(min11).intoArray(rows, row + 11 * LENGTH);
      TYPE.cast(min12).intoArray(rows, row + 12 * LENGTH);
      TYPE.cast(min13).intoArray(rows, row + 13 * LENGTH);
      TYPE.cast(min14).intoArray(rows, row + 14 * LENGTH);
      TYPE.cast(min15).intoArray(rows, row + 15 * LENGTH);
    }
  }

  @Override
  boolean summarizeBlock(SweepProgram program, int from, int to, int keySum) {
    for (int lane = 0; lane < sourceCount; lane += LENGTH) {
      summarizeVector(from, to, lane);
    }
    return true;
  }

  /** Multiplies 32-bit halves, since AVX2 has no 64-bit multiplication. */
  private void summarizeVector(int from, int to, int lane) {
    long[] rows = offsets;
    int firstIndex = FIRST_INDEX + lane;
    LongVector ones = LongVector.broadcast(SPECIES, 1);
    LongVector count = fromArray(SPECIES, reachedCounts, lane);
    LongVector minimum = fromArray(SPECIES, minDistances, lane);
    LongVector maximum = fromArray(SPECIES, maxDistances, lane);
    IntVector checksum = IntVector.fromArray(IntLaneSweep.SPECIES, halfChecksums, 2 * lane);
    LongVector wrappingSum = fromArray(SPECIES, wrappingSums, lane);
    LongVector highSum = fromArray(SPECIES, highSums, lane);
    for (int position = from; position < to; position++) {
      LongVector value = fromArray(SPECIES, rows, rowOffsets[position - from] + firstIndex);
      LongVector reachedMask = value.lanewise(VectorOperators.LSHR, 62).sub(ones);
      LongVector distance = value.and(reachedMask);
      IntVector halves = distance.sub(reachedMask).reinterpretAsInts();
      count = TYPE.cast(count).sub(reachedMask);
      minimum = value.min(minimum);
      maximum = distance.max(maximum);
      checksum = halves.mul(vertexKeys[position - from]).add(checksum);
      wrappingSum = distance.add(wrappingSum);
      highSum = distance.lanewise(VectorOperators.LSHR, 32).add(highSum);
    }
    TYPE.cast(count).intoArray(reachedCounts, lane);
    TYPE.cast(minimum).intoArray(minDistances, lane);
    TYPE.cast(maximum).intoArray(maxDistances, lane);
    IntLaneSweep.TYPE.cast(checksum).intoArray(halfChecksums, 2 * lane);
    TYPE.cast(wrappingSum).intoArray(wrappingSums, lane);
    TYPE.cast(highSum).intoArray(highSums, lane);
  }

  @Override
  SweepSummary getSummary(int lane) {
    return new SweepSummary(
        reachedCounts[lane],
        reachedCounts[lane] == 0 ? UNREACHABLE : minDistances[lane],
        maxDistances[lane],
        highSums[lane],
        wrappingSums[lane] - (highSums[lane] << 32),
        halfChecksums[2 * lane] + halfChecksums[2 * lane + 1] * DistanceChecksum.HIGH_FACTOR);
  }
}
