package io.deltaspan.engine.hierarchy.simd;

import static jdk.incubator.vector.IntVector.fromArray;

import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * The sweep in 32-bit lanes, whose base is the source's smallest distance in the cell. Infinity is
 * a quarter of the lane's range and weights are clamped below it, so no addition wraps.
 */
public final class IntLaneSweep extends OffsetLaneSweep {
  static final VectorSpecies<Integer> SPECIES = VectorSpecies.of(int.class, SHAPE);

  /**
   * A vector that a loop carries is cast to this class before a method is called on it. Otherwise
   * the JIT compiler depends on a type profile, and boxes every vector if it finds none
   * (journal/vector-boxing.md).
   */
  static final Class<? extends IntVector> TYPE = IntVector.zero(SPECIES).getClass();

  private static final int LENGTH = SPECIES.length();
  static final int NARROW_LENGTH = NARROW_VECTOR_COUNT * LENGTH;
  static final int WIDE_LENGTH = WIDE_VECTOR_COUNT * LENGTH;
  private static final int WIDE_STRIDE = WIDE_ROW_BYTES / Integer.BYTES;

  private static final int INFINITY_SHIFT = 30;
  private static final int INFINITY = 1 << INFINITY_SHIFT;

  /** The 16-bit halves of this many offsets add up without overflow. */
  static final int FLUSH_INTERVAL = 1 << 15;

  /**
   * The index of the first row. It begins a cache line in an array that has a compact header and
   * its own G1 region, as wide rows have; in any other array it is merely slower.
   */
  private static final int FIRST_INDEX = 13;

  private int[] offsets = new int[0];
  private final int[] foldedBases = new int[WIDE_LENGTH];
  private final int[] reachedCounts = new int[WIDE_LENGTH];
  private final int[] minOffsets = new int[WIDE_LENGTH];
  private final int[] maxOffsets = new int[WIDE_LENGTH];
  private final int[] checksums = new int[WIDE_LENGTH];

  /** Since the last flush: the sums of the offsets modulo 2^32, and of their high 16 bits. */
  private final int[] wrappingSums = new int[WIDE_LENGTH];

  private final int[] highSums = new int[WIDE_LENGTH];
  private final long[] offsetSums = new long[WIDE_LENGTH];

  public IntLaneSweep() {
    super(LENGTH, INFINITY);
  }

  @Override
  void releaseRows() {
    offsets = new int[0];
  }

  @Override
  void resetLanes(int slotCount) {
    offsets =
        IntArrays.ensureCapacity(offsets, FIRST_INDEX + countElements(slotCount, Integer.BYTES), 0);
    Arrays.setAll(foldedBases, lane -> DistanceChecksum.foldDistance(bases[lane]));
    for (int[] summary : List.of(reachedCounts, maxOffsets, checksums, wrappingSums, highSums)) {
      Arrays.fill(summary, 0);
    }
    Arrays.fill(offsetSums, 0);
    Arrays.fill(minOffsets, INFINITY);
  }

  /**
   * Prepares wide rows: lane i has the distance 0 at input {@code firstInput + i * stride} only.
   */
  void startFromInputs(SweepProgram program, int firstInput, int stride) {
    rowStride = WIDE_STRIDE;
    int length = FIRST_INDEX + (program.slotCount() + 1) * WIDE_STRIDE;
    offsets = IntArrays.ensureCapacity(offsets, length, 0);
    Arrays.fill(offsets, 0, FIRST_INDEX + program.inputCount() * WIDE_STRIDE, INFINITY);
    Arrays.fill(offsets, length - WIDE_STRIDE, length, INFINITY);
    // Surplus lanes repeat the last input, so that the vector width affects no selection.
    for (int lane = 0; lane < WIDE_LENGTH; lane++) {
      setOffset(Math.min(firstInput + lane * stride, program.inputCount() - 1), lane, 0);
    }
  }

  /** Returns whether, in any lane of two wide rows, tail minus head is at most {@code limit}. */
  boolean hasDifferenceUpTo(int tailSlot, int headSlot, int limit) {
    int tail = FIRST_INDEX + tailSlot * WIDE_STRIDE;
    int head = FIRST_INDEX + headSlot * WIDE_STRIDE;
    IntVector minimum = IntVector.broadcast(SPECIES, INFINITY);
    for (int lane = 0; lane < WIDE_LENGTH; lane += LENGTH) {
      minimum =
          fromArray(SPECIES, offsets, tail + lane)
              .sub(fromArray(SPECIES, offsets, head + lane))
              .min(minimum);
    }
    return TYPE.cast(minimum).compare(VectorOperators.LE, limit).anyTrue();
  }

  @Override
  void setOffset(int slot, int lane, long offset) {
    offsets[FIRST_INDEX + slot * rowStride + lane] = (int) offset;
  }

  @Override
  void loadLanes(int slot, long[] distances, int start) {
    int row = FIRST_INDEX + slot * rowStride;
    for (int lane = 0; lane < sourceCount; lane++) {
      // UNREACHABLE minus any base is at least infinity.
      offsets[row + lane] = (int) Math.min(distances[start + lane] - bases[lane], INFINITY);
    }
  }

  @Override
  void storeLanes(int slot, long[] distances) {
    int row = FIRST_INDEX + slot * rowStride;
    for (int lane = 0; lane < sourceCount; lane++) {
      long offset = offsets[row + lane];
      // Infinity gives UNREACHABLE, without a branch.
      distances[lane] = (bases[lane] + offset) | ((INFINITY - 1 - offset) >> 63 >>> 1);
    }
  }

  /** The folded base of a distance that has a code is the code of that base. */
  @Override
  void storeCodes(int slot, int[] codes, int start) {
    int row = FIRST_INDEX + slot * rowStride;
    int vectorEnd = sourceCount & -LENGTH;
    for (int lane = 0; lane < vectorEnd; lane += LENGTH) {
      IntVector offset = fromArray(SPECIES, offsets, row + lane);
      offset
          .add(fromArray(SPECIES, foldedBases, lane))
          .and(offset.sub(INFINITY).lanewise(VectorOperators.ASHR, Integer.SIZE - 1))
          .intoArray(codes, start + lane);
    }
    for (int lane = vectorEnd; lane < sourceCount; lane++) {
      int offset = offsets[row + lane];
      codes[start + lane] =
          (offset + foldedBases[lane]) & (offset - INFINITY) >> (Integer.SIZE - 1);
    }
  }

  /** A row of one vector takes less than half of the time of a scalar sweep. */
  @Override
  int getMinSourceCount() {
    return 1;
  }

  @Override
  int countNarrowVectors() {
    return sourceCount <= LENGTH ? 1 : NARROW_VECTOR_COUNT;
  }

  @Override
  void relaxNarrowRows(SweepProgram program, int from, int to, int initialSlot) {
    if (rowStride == LENGTH) {
      relaxSingleVectors(program, from, to, initialSlot);
    } else {
      relaxFourVectors(program, from, to, initialSlot);
    }
  }

  /** For the blocks of the upper levels, and for the few sources that a change affects. */
  private void relaxSingleVectors(SweepProgram program, int from, int to, int initialSlot) {
    int[] rows = offsets;
    int[] starts = program.inArcs().starts;
    int[] arcs = program.inArcs().arcs;
    int[] slots = program.slots();
    for (int position = from; position < to; position++) {
      IntVector minimum = fromArray(SPECIES, rows, FIRST_INDEX + initialSlot * LENGTH);
      int end = 2 * starts[position + 1];
      for (int index = 2 * starts[position]; index < end; index += 2) {
        minimum =
            fromArray(SPECIES, rows, FIRST_INDEX + arcs[index] * LENGTH)
                .add(IntVector.broadcast(SPECIES, arcs[index + 1]))
                .min(minimum);
      }
      TYPE.cast(minimum).intoArray(rows, FIRST_INDEX + slots[position] * LENGTH);
    }
  }

  private void relaxFourVectors(SweepProgram program, int from, int to, int initialSlot) {
    int[] rows = offsets;
    int[] starts = program.inArcs().starts;
    int[] arcs = program.inArcs().arcs;
    int[] slots = program.slots();
    for (int position = from; position < to; position++) {
      int row = FIRST_INDEX + initialSlot * NARROW_LENGTH;
      IntVector min0 = fromArray(SPECIES, rows, row);
      IntVector min1 = fromArray(SPECIES, rows, row + LENGTH);
      IntVector min2 = fromArray(SPECIES, rows, row + 2 * LENGTH);
      IntVector min3 = fromArray(SPECIES, rows, row + 3 * LENGTH);
      int end = 2 * starts[position + 1];
      for (int index = 2 * starts[position]; index < end; index += 2) {
        row = FIRST_INDEX + arcs[index] * NARROW_LENGTH;
        IntVector weight = IntVector.broadcast(SPECIES, arcs[index + 1]);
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
    int[] rows = offsets;
    int[] starts = program.inArcs().starts;
    int[] arcs = program.inArcs().arcs;
    int[] slots = program.slots();
    for (int position = from; position < to; position++) {
      int row = FIRST_INDEX + initialSlot * WIDE_STRIDE;
      IntVector min0 = fromArray(SPECIES, rows, row);
      IntVector min1 = fromArray(SPECIES, rows, row + LENGTH);
      IntVector min2 = fromArray(SPECIES, rows, row + 2 * LENGTH);
      IntVector min3 = fromArray(SPECIES, rows, row + 3 * LENGTH);
      IntVector min4 = fromArray(SPECIES, rows, row + 4 * LENGTH);
      IntVector min5 = fromArray(SPECIES, rows, row + 5 * LENGTH);
      IntVector min6 = fromArray(SPECIES, rows, row + 6 * LENGTH);
      IntVector min7 = fromArray(SPECIES, rows, row + 7 * LENGTH);
      IntVector min8 = fromArray(SPECIES, rows, row + 8 * LENGTH);
      IntVector min9 = fromArray(SPECIES, rows, row + 9 * LENGTH);
      IntVector min10 = fromArray(SPECIES, rows, row + 10 * LENGTH);
      IntVector min11 = fromArray(SPECIES, rows, row + 11 * LENGTH);
      IntVector min12 = fromArray(SPECIES, rows, row + 12 * LENGTH);
      IntVector min13 = fromArray(SPECIES, rows, row + 13 * LENGTH);
      IntVector min14 = fromArray(SPECIES, rows, row + 14 * LENGTH);
      IntVector min15 = fromArray(SPECIES, rows, row + 15 * LENGTH);
      int end = 2 * starts[position + 1];
      for (int index = 2 * starts[position]; index < end; index += 2) {
        row = FIRST_INDEX + arcs[index] * WIDE_STRIDE;
        IntVector weight = IntVector.broadcast(SPECIES, arcs[index + 1]);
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
      if (!summarizeReachedVector(from, to, lane, keySum)) {
        summarizeVector(from, to, lane);
      }
    }
    if (to % FLUSH_INTERVAL == 0 || to == program.getPositionCount()) {
      flushSums();
    }
    return true;
  }

  /**
   * Takes 7 operations per position instead of the 13 of {@link #summarizeVector}. Returns false,
   * and changes nothing, if any distance is infinite.
   */
  private boolean summarizeReachedVector(int from, int to, int lane, int keySum) {
    int[] rows = offsets;
    int firstIndex = FIRST_INDEX + lane;
    IntVector minimum = fromArray(SPECIES, minOffsets, lane);
    IntVector maximum = fromArray(SPECIES, maxOffsets, lane);
    IntVector checksum = fromArray(SPECIES, checksums, lane);
    IntVector wrappingSum = fromArray(SPECIES, wrappingSums, lane);
    IntVector highSum = fromArray(SPECIES, highSums, lane);
    for (int position = from; position < to; position++) {
      IntVector offset = fromArray(SPECIES, rows, rowOffsets[position - from] + firstIndex);
      minimum = offset.min(minimum);
      maximum = offset.max(maximum);
      checksum = offset.mul(vertexKeys[position - from]).add(checksum);
      wrappingSum = offset.add(wrappingSum);
      highSum = offset.lanewise(VectorOperators.LSHR, 16).add(highSum);
    }
    if (TYPE.cast(maximum).eq(INFINITY).anyTrue()) {
      return false;
    }
    fromArray(SPECIES, reachedCounts, lane).add(to - from).intoArray(reachedCounts, lane);
    fromArray(SPECIES, foldedBases, lane).mul(keySum).add(checksum).intoArray(checksums, lane);
    TYPE.cast(minimum).intoArray(minOffsets, lane);
    TYPE.cast(maximum).intoArray(maxOffsets, lane);
    TYPE.cast(wrappingSum).intoArray(wrappingSums, lane);
    TYPE.cast(highSum).intoArray(highSums, lane);
    return true;
  }

  private void summarizeVector(int from, int to, int lane) {
    int[] rows = offsets;
    int firstIndex = FIRST_INDEX + lane;
    IntVector infinities = IntVector.broadcast(SPECIES, INFINITY);
    IntVector foldedBase = fromArray(SPECIES, foldedBases, lane);
    IntVector count = fromArray(SPECIES, reachedCounts, lane);
    IntVector minimum = fromArray(SPECIES, minOffsets, lane);
    IntVector maximum = fromArray(SPECIES, maxOffsets, lane);
    IntVector checksum = fromArray(SPECIES, checksums, lane);
    IntVector wrappingSum = fromArray(SPECIES, wrappingSums, lane);
    IntVector highSum = fromArray(SPECIES, highSums, lane);
    for (int position = from; position < to; position++) {
      IntVector value = fromArray(SPECIES, rows, rowOffsets[position - from] + firstIndex);
      IntVector reachedMask = value.sub(infinities).lanewise(VectorOperators.ASHR, 31);
      IntVector offset = value.and(reachedMask);
      IntVector key = IntVector.broadcast(SPECIES, vertexKeys[position - from]);
      count = TYPE.cast(count).sub(reachedMask);
      minimum = TYPE.cast(minimum).min(value);
      maximum = TYPE.cast(maximum).max(offset);
      checksum = TYPE.cast(checksum).add(value.add(foldedBase).and(reachedMask).mul(key));
      wrappingSum = TYPE.cast(wrappingSum).add(offset);
      highSum = TYPE.cast(highSum).add(offset.lanewise(VectorOperators.LSHR, 16));
    }
    TYPE.cast(count).intoArray(reachedCounts, lane);
    TYPE.cast(minimum).intoArray(minOffsets, lane);
    TYPE.cast(maximum).intoArray(maxOffsets, lane);
    TYPE.cast(checksum).intoArray(checksums, lane);
    TYPE.cast(wrappingSum).intoArray(wrappingSums, lane);
    TYPE.cast(highSum).intoArray(highSums, lane);
  }

  private void flushSums() {
    for (int lane = 0; lane < sourceCount; lane++) {
      int lowSum = wrappingSums[lane] - (highSums[lane] << 16);
      offsetSums[lane] += ((long) highSums[lane] << 16) + lowSum;
    }
    Arrays.fill(wrappingSums, 0);
    Arrays.fill(highSums, 0);
  }

  @Override
  SweepSummary getSummary(int lane) {
    return createSummary(
        lane,
        reachedCounts[lane],
        minOffsets[lane],
        maxOffsets[lane],
        offsetSums[lane],
        checksums[lane]);
  }
}
