package io.deltaspan.engine.hierarchy.simd;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static jdk.incubator.vector.ShortVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.SUADD;
import static jdk.incubator.vector.VectorOperators.SUSUB;
import static jdk.incubator.vector.VectorOperators.UMAX;
import static jdk.incubator.vector.VectorOperators.UMIN;

import io.deltaspan.engine.hierarchy.query.DistanceRows;
import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.engine.hierarchy.query.SweepTask;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The sweep in unsigned 16-bit lanes with saturating addition (journal/short-lanes.md).
 *
 * <p>A hub may be far from the cell, so its mirror's smallest arc weight, its <em>shift</em>, moves
 * from its arcs to its distance. The smallest input or seed is then the smallest distance of an
 * owned vertex, and is the lane's base.
 *
 * <p>Mirrors and seeds that are too large are clamped to infinity - 1. A lane is exact unless a
 * vertex has that offset, or is infinite although the tail of one of its arcs is not.
 */
public final class ShortLaneSweep extends OffsetLaneSweep {
  private static final VectorSpecies<Short> SPECIES = VectorSpecies.of(short.class, SHAPE);
  private static final VectorSpecies<Integer> INT_SPECIES = IntLaneSweep.SPECIES;

  /** Prevents boxing, as in {@link IntLaneSweep}. */
  private static final Class<? extends ShortVector> TYPE = ShortVector.zero(SPECIES).getClass();

  private static final int LENGTH = SPECIES.length();
  private static final int NARROW_LENGTH = NARROW_VECTOR_COUNT * LENGTH;
  private static final int WIDE_LENGTH = WIDE_VECTOR_COUNT * LENGTH;
  private static final int WIDE_STRIDE = WIDE_ROW_BYTES / Short.BYTES;
  private static final int INFINITY = 0xffff;

  /** Begins a cache line, as in {@link IntLaneSweep}. */
  private static final int FIRST_INDEX = 26;

  /** The shift of a mirror without arcs. */
  private static final int UNUSED = Integer.MAX_VALUE;

  /** The input rows between two checks of whether a pass can still be useful. */
  private static final int ROWS_PER_CHECK = 64;

  private short[] offsets = new short[0];

  /** By input slot, followed by a 0 for all other slots. */
  private int[] shifts = {0};

  private int ownedCoreCount;
  private int positionCount;
  private int keySum;

  /** The largest finite offset plus 1. It is infinity in a lane that is inexact. */
  private final short[] maxSuccessors = new short[WIDE_LENGTH];

  /** Of all offsets, infinite ones included; the plain sums are since the last flush. */
  private final PairSums sums = new PairSums();

  private final PairSums checksums = new PairSums();
  private final long[] offsetSums = new long[WIDE_LENGTH];

  /** The count and the key sum of the positions that are infinite. */
  private final PairSums infiniteCounts = new PairSums();

  private final PairSums infiniteKeySums = new PairSums();

  /**
   * Sums modulo 2^32 by lane. Two 16-bit lanes are added as one int, and the odd one also alone, so
   * no vector is widened.
   */
  private static final class PairSums {
    final int[] pairs = new int[WIDE_LENGTH / 2];
    final int[] odds = new int[WIDE_LENGTH / 2];

    void clear() {
      Arrays.fill(pairs, 0);
      Arrays.fill(odds, 0);
    }

    int getSum(int lane) {
      return lane % 2 == 1 ? odds[lane / 2] : pairs[lane / 2] - (odds[lane / 2] << 16);
    }
  }

  public ShortLaneSweep() {
    super(LENGTH, INFINITY);
  }

  @Override
  long getOffsetLimit(SweepProgram program) {
    return INFINITY - 1;
  }

  /** Leaves to {@link IntLaneSweep} what it sweeps in one narrow pass. */
  @Override
  int chooseLaneCount(SweepTask task, int remainingCount) {
    return remainingCount > IntLaneSweep.NARROW_LENGTH
        ? super.chooseLaneCount(task, remainingCount)
        : 0;
  }

  /** With a weight unit such as milliseconds, the first rows already exclude every source. */
  @Override
  @Nullable DistanceRanges computeRanges(SweepTask task, int[] sources) {
    SweepProgram program = task.program();
    DistanceRows coreRows = task.coreRows();
    DistanceRanges ranges = new DistanceRanges(coreRows.getWidth());
    ownedCoreCount = program.ownedCoreCount();
    for (int row = 0; row <= ownedCoreCount; row += ROWS_PER_CHECK) {
      if (chooseLaneCount(task, countFittingRanges(ranges, sources)) == 0) {
        return null;
      }
      ranges.addRows(coreRows, row, Math.min(ownedCoreCount, row + ROWS_PER_CHECK));
    }
    if (!computeShifts(program)) {
      return null;
    }
    for (int slot = ownedCoreCount; slot < program.inputCount(); slot++) {
      for (int source = 0; shifts[slot] != UNUSED && source < coreRows.getWidth(); source++) {
        ranges.lowerMinimum(
            source, shiftDistance(slot, coreRows.getArray()[slot * coreRows.getWidth() + source]));
      }
    }
    for (int source : sources) {
      for (long distance : task.upwardSearches().get(source).distances()) {
        ranges.lowerMinimum(source, distance);
      }
    }
    return ranges;
  }

  private static int countFittingRanges(DistanceRanges ranges, int[] sources) {
    int count = 0;
    for (int source : sources) {
      count += ranges.getMaximum(source) - ranges.getMinimum(source) < INFINITY ? 1 : 0;
    }
    return count;
  }

  /** Returns false if a shift is so large that a clamped weight minus the shift is finite. */
  private boolean computeShifts(SweepProgram program) {
    int inputCount = program.inputCount();
    shifts = new int[inputCount + 1];
    int[] minWeights = program.inArcs().getMinWeights(ownedCoreCount, inputCount);
    System.arraycopy(minWeights, 0, shifts, ownedCoreCount, minWeights.length);
    return Arrays.stream(shifts)
        .allMatch(shift -> shift == UNUSED || shift <= SweepArcs.MAX_NARROW_WEIGHT - INFINITY);
  }

  private long shiftDistance(int slot, long distance) {
    return distance < DISTANCE_LIMIT ? distance + shifts[slot] : distance;
  }

  @Override
  void releaseRows() {
    offsets = new short[0];
  }

  @Override
  void resetLanes(int slotCount) {
    offsets =
        ShortArrays.ensureCapacity(offsets, FIRST_INDEX + countElements(slotCount, Short.BYTES), 0);
    List.of(sums, checksums, infiniteCounts, infiniteKeySums).forEach(PairSums::clear);
    Arrays.fill(maxSuccessors, (short) 0);
    Arrays.fill(offsetSums, 0);
    positionCount = 0;
    keySum = 0;
  }

  @Override
  void setOffset(int slot, int lane, long offset) {
    offsets[FIRST_INDEX + slot * rowStride + lane] = (short) offset;
  }

  @Override
  void loadLanes(int slot, long[] distances, int start) {
    if (slot >= ownedCoreCount) {
      loadMirrorLanes(slot, distances, start);
      return;
    }
    int row = FIRST_INDEX + slot * rowStride;
    for (int lane = 0; lane < sourceCount; lane++) {
      offsets[row + lane] = (short) Math.min(distances[start + lane] - bases[lane], INFINITY);
    }
  }

  private void loadMirrorLanes(int slot, long[] distances, int start) {
    for (int lane = 0; shifts[slot] != UNUSED && lane < sourceCount; lane++) {
      setDistance(slot, lane, shiftDistance(slot, distances[start + lane]));
    }
  }

  @Override
  void storeLanes(int slot, long[] distances) {
    int row = FIRST_INDEX + slot * rowStride;
    for (int lane = 0; lane < sourceCount; lane++) {
      int offset = Short.toUnsignedInt(offsets[row + lane]);
      distances[lane] = offset == INFINITY ? UNREACHABLE : bases[lane] + offset;
    }
  }

  @Override
  void relaxNarrowRows(SweepProgram program, int from, int to, int initialSlot) {
    short[] rows = offsets;
    int[] starts = program.inArcs().starts;
    int[] arcs = program.inArcs().arcs;
    int[] slots = program.slots();
    int[] inputShifts = shifts;
    int inputCount = program.inputCount();
    for (int position = from; position < to; position++) {
      int row = FIRST_INDEX + initialSlot * NARROW_LENGTH;
      ShortVector min0 = fromArray(SPECIES, rows, row);
      ShortVector min1 = fromArray(SPECIES, rows, row + LENGTH);
      ShortVector min2 = fromArray(SPECIES, rows, row + 2 * LENGTH);
      ShortVector min3 = fromArray(SPECIES, rows, row + 3 * LENGTH);
      int end = starts[position + 1];
      for (int arc = starts[position]; arc < end; arc++) {
        int slot = arcs[2 * arc];
        int shift = inputShifts[Math.min(slot, inputCount)];
        row = FIRST_INDEX + slot * NARROW_LENGTH;
        ShortVector weight =
            ShortVector.broadcast(SPECIES, (short) Math.min(arcs[2 * arc + 1] - shift, INFINITY));
        min0 = fromArray(SPECIES, rows, row).lanewise(SUADD, weight).lanewise(UMIN, min0);
        min1 = fromArray(SPECIES, rows, row + LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min1);
        min2 =
            fromArray(SPECIES, rows, row + 2 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min2);
        min3 =
            fromArray(SPECIES, rows, row + 3 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min3);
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
    short[] rows = offsets;
    int[] starts = program.inArcs().starts;
    int[] arcs = program.inArcs().arcs;
    int[] slots = program.slots();
    int[] inputShifts = shifts;
    int inputCount = program.inputCount();
    for (int position = from; position < to; position++) {
      int row = FIRST_INDEX + initialSlot * WIDE_STRIDE;
      ShortVector min0 = fromArray(SPECIES, rows, row);
      ShortVector min1 = fromArray(SPECIES, rows, row + LENGTH);
      ShortVector min2 = fromArray(SPECIES, rows, row + 2 * LENGTH);
      ShortVector min3 = fromArray(SPECIES, rows, row + 3 * LENGTH);
      ShortVector min4 = fromArray(SPECIES, rows, row + 4 * LENGTH);
      ShortVector min5 = fromArray(SPECIES, rows, row + 5 * LENGTH);
      ShortVector min6 = fromArray(SPECIES, rows, row + 6 * LENGTH);
      ShortVector min7 = fromArray(SPECIES, rows, row + 7 * LENGTH);
      ShortVector min8 = fromArray(SPECIES, rows, row + 8 * LENGTH);
      ShortVector min9 = fromArray(SPECIES, rows, row + 9 * LENGTH);
      ShortVector min10 = fromArray(SPECIES, rows, row + 10 * LENGTH);
      ShortVector min11 = fromArray(SPECIES, rows, row + 11 * LENGTH);
      ShortVector min12 = fromArray(SPECIES, rows, row + 12 * LENGTH);
      ShortVector min13 = fromArray(SPECIES, rows, row + 13 * LENGTH);
      ShortVector min14 = fromArray(SPECIES, rows, row + 14 * LENGTH);
      ShortVector min15 = fromArray(SPECIES, rows, row + 15 * LENGTH);
      int end = starts[position + 1];
      for (int arc = starts[position]; arc < end; arc++) {
        int slot = arcs[2 * arc];
        int shift = inputShifts[Math.min(slot, inputCount)];
        row = FIRST_INDEX + slot * WIDE_STRIDE;
        ShortVector weight =
            ShortVector.broadcast(SPECIES, (short) Math.min(arcs[2 * arc + 1] - shift, INFINITY));
        min0 = fromArray(SPECIES, rows, row).lanewise(SUADD, weight).lanewise(UMIN, min0);
        min1 = fromArray(SPECIES, rows, row + LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min1);
        min2 =
            fromArray(SPECIES, rows, row + 2 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min2);
        min3 =
            fromArray(SPECIES, rows, row + 3 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min3);
        min4 =
            fromArray(SPECIES, rows, row + 4 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min4);
        min5 =
            fromArray(SPECIES, rows, row + 5 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min5);
        min6 =
            fromArray(SPECIES, rows, row + 6 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min6);
        min7 =
            fromArray(SPECIES, rows, row + 7 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min7);
        min8 =
            fromArray(SPECIES, rows, row + 8 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min8);
        min9 =
            fromArray(SPECIES, rows, row + 9 * LENGTH).lanewise(SUADD, weight).lanewise(UMIN, min9);
        min10 =
            fromArray(SPECIES, rows, row + 10 * LENGTH)
                .lanewise(SUADD, weight)
                .lanewise(UMIN, min10);
        min11 =
            fromArray(SPECIES, rows, row + 11 * LENGTH)
                .lanewise(SUADD, weight)
                .lanewise(UMIN, min11);
        min12 =
            fromArray(SPECIES, rows, row + 12 * LENGTH)
                .lanewise(SUADD, weight)
                .lanewise(UMIN, min12);
        min13 =
            fromArray(SPECIES, rows, row + 13 * LENGTH)
                .lanewise(SUADD, weight)
                .lanewise(UMIN, min13);
        min14 =
            fromArray(SPECIES, rows, row + 14 * LENGTH)
                .lanewise(SUADD, weight)
                .lanewise(UMIN, min14);
        min15 =
            fromArray(SPECIES, rows, row + 15 * LENGTH)
                .lanewise(SUADD, weight)
                .lanewise(UMIN, min15);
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

  /** Abandons the pass once most of its lanes are inexact. */
  @Override
  boolean summarizeBlock(SweepProgram program, int from, int to, int blockKeySum) {
    positionCount = to;
    keySum += blockKeySum;
    boolean hasInfinity = false;
    for (int lane = 0; lane < sourceCount; lane += LENGTH) {
      if (!summarizeVector(from, to, lane)) {
        hasInfinity = true;
        for (int position = from; position < to; position++) {
          if (!addMaximum(program.slots()[position], lane)) {
            checkTails(program, position, lane);
            countInfinities(program.slots()[position], lane, vertexKeys[position - from]);
          }
        }
      }
    }
    if (to % IntLaneSweep.FLUSH_INTERVAL == 0 || to == program.getPositionCount()) {
      flushSums();
    }
    return !hasInfinity || 2 * countInexactLanes() <= sourceCount;
  }

  /**
   * Takes eight operations per position. Returns false if a lane has an infinite offset; its
   * maximum is then omitted.
   */
  private boolean summarizeVector(int from, int to, int lane) {
    short[] rows = offsets;
    int firstIndex = FIRST_INDEX + lane;
    ShortVector maximum = ShortVector.zero(SPECIES);
    IntVector pairSum = IntVector.fromArray(INT_SPECIES, sums.pairs, lane / 2);
    IntVector oddSum = IntVector.fromArray(INT_SPECIES, sums.odds, lane / 2);
    IntVector pairChecksum = IntVector.fromArray(INT_SPECIES, checksums.pairs, lane / 2);
    IntVector oddChecksum = IntVector.fromArray(INT_SPECIES, checksums.odds, lane / 2);
    for (int position = from; position < to; position++) {
      ShortVector offset = fromArray(SPECIES, rows, rowOffsets[position - from] + firstIndex);
      IntVector pairs = offset.reinterpretAsInts();
      IntVector odds = pairs.lanewise(LSHR, 16);
      IntVector key = IntVector.broadcast(INT_SPECIES, vertexKeys[position - from]);
      maximum = offset.lanewise(UMAX, maximum);
      pairSum = pairs.add(pairSum);
      oddSum = odds.add(oddSum);
      pairChecksum = pairs.mul(key).add(pairChecksum);
      oddChecksum = odds.mul(key).add(oddChecksum);
    }
    IntLaneSweep.TYPE.cast(pairSum).intoArray(sums.pairs, lane / 2);
    IntLaneSweep.TYPE.cast(oddSum).intoArray(sums.odds, lane / 2);
    IntLaneSweep.TYPE.cast(pairChecksum).intoArray(checksums.pairs, lane / 2);
    IntLaneSweep.TYPE.cast(oddChecksum).intoArray(checksums.odds, lane / 2);
    ShortVector successor = TYPE.cast(maximum).add((short) 1);
    fromArray(SPECIES, maxSuccessors, lane)
        .lanewise(UMAX, successor)
        .intoArray(maxSuccessors, lane);
    return !successor.eq((short) 0).anyTrue();
  }

  /** Adds one position's finite offsets to the maxima. Returns false if any offset is infinite. */
  private boolean addMaximum(int slot, int lane) {
    ShortVector successor =
        fromArray(SPECIES, offsets, FIRST_INDEX + slot * rowStride + lane).add((short) 1);
    fromArray(SPECIES, maxSuccessors, lane)
        .lanewise(UMAX, successor)
        .intoArray(maxSuccessors, lane);
    return !successor.eq((short) 0).anyTrue();
  }

  /**
   * Marks the lanes as inexact in which {@code position} is infinite and one of its tails is not.
   * The tails keep their slots until the end of the block.
   */
  private void checkTails(SweepProgram program, int position, int lane) {
    SweepArcs arcs = program.inArcs();
    int firstIndex = FIRST_INDEX + lane;
    ShortVector minimum = ShortVector.broadcast(SPECIES, (short) INFINITY);
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      minimum =
          fromArray(SPECIES, offsets, arcs.getSlot(arc) * rowStride + firstIndex)
              .lanewise(UMIN, minimum);
    }
    ShortVector isInfinite =
        fromArray(SPECIES, offsets, program.slots()[position] * rowStride + firstIndex)
            .lanewise(SUSUB, (short) (INFINITY - 1));
    ShortVector isInexact = isInfinite.lanewise(UMIN, TYPE.cast(minimum).add((short) 1));
    isInexact.neg().or(fromArray(SPECIES, maxSuccessors, lane)).intoArray(maxSuccessors, lane);
  }

  private void countInfinities(int slot, int lane, int key) {
    IntVector pairs =
        fromArray(SPECIES, offsets, FIRST_INDEX + slot * rowStride + lane)
            .lanewise(SUSUB, (short) (INFINITY - 1))
            .reinterpretAsInts();
    IntVector odds = pairs.lanewise(LSHR, 16);
    int index = lane / 2;
    IntVector.fromArray(INT_SPECIES, infiniteCounts.pairs, index)
        .add(pairs)
        .intoArray(infiniteCounts.pairs, index);
    IntVector.fromArray(INT_SPECIES, infiniteCounts.odds, index)
        .add(odds)
        .intoArray(infiniteCounts.odds, index);
    IntVector.fromArray(INT_SPECIES, infiniteKeySums.pairs, index)
        .add(pairs.mul(key))
        .intoArray(infiniteKeySums.pairs, index);
    IntVector.fromArray(INT_SPECIES, infiniteKeySums.odds, index)
        .add(odds.mul(key))
        .intoArray(infiniteKeySums.odds, index);
  }

  private int countInexactLanes() {
    int count = 0;
    for (int lane = 0; lane < sourceCount; lane++) {
      count += (Short.toUnsignedInt(maxSuccessors[lane]) + 1) >> Short.SIZE;
    }
    return count;
  }

  private void flushSums() {
    for (int lane = 0; lane < sourceCount; lane++) {
      offsetSums[lane] += sums.getSum(lane);
    }
    sums.clear();
  }

  /** An inexact lane gets the maximum infinity - 1, which the caller rejects. */
  @Override
  SweepSummary getSummary(int lane) {
    int infiniteCount = infiniteCounts.getSum(lane);
    int infiniteKeySum = infiniteKeySums.getSum(lane);
    return createSummary(
        lane,
        positionCount - infiniteCount,
        0,
        Short.toUnsignedInt(maxSuccessors[lane]) - 1,
        offsetSums[lane] - (long) INFINITY * infiniteCount,
        checksums.getSum(lane)
            - INFINITY * infiniteKeySum
            + DistanceChecksum.foldDistance(bases[lane]) * (keySum - infiniteKeySum));
  }
}
