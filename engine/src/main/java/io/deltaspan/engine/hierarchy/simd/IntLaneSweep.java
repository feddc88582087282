package io.deltaspan.engine.hierarchy.simd;

import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** The sweep in 32-bit lanes, whose base is the source's smallest distance in the cell. */
public sealed class IntLaneSweep extends OffsetLaneSweep permits WideIntLaneSweep {
  static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;

  /**
   * A vector that a loop carries is cast to this class before a method is called on it. Otherwise
   * the JIT compiler depends on a type profile, and boxes every vector if it finds none
   * (journal/vector-boxing.md).
   */
  static final Class<? extends IntVector> TYPE = IntVector.zero(SPECIES).getClass();

  static final int LENGTH = SPECIES.length();
  public static final int LANE_COUNT = VECTORS_PER_ROW * LENGTH;

  private static final int INFINITY_SHIFT = 30;
  private static final int INFINITY = 1 << INFINITY_SHIFT;

  /** The 16-bit halves of this many offsets add up without overflow. */
  private static final int FLUSH_INTERVAL = 1 << 15;

  /**
   * The index of the first row. It begins a cache line in an array that has a compact header and
   * its own G1 region, as wide rows do on a node; in any other array it is merely slower.
   */
  static final int FIRST_INDEX = 13;

  int[] offsets = new int[0];
  private final int[] vertexKeys = new int[SweepProgram.BLOCK_LENGTH];
  private final int[] foldedBases = new int[laneCount];
  private final int[] reachedCounts = new int[laneCount];
  private final int[] minOffsets = new int[laneCount];
  private final int[] maxOffsets = new int[laneCount];
  private final int[] checksums = new int[laneCount];

  /** Since the last flush: the sums of the offsets modulo 2^32, and of their high 16 bits. */
  private final int[] wrappingSums = new int[laneCount];

  private final int[] highSums = new int[laneCount];
  private final long[] offsetSums = new long[laneCount];

  public IntLaneSweep() {
    this(LANE_COUNT);
  }

  IntLaneSweep(int laneCount) {
    super(laneCount, INFINITY);
  }

  @Override
  void resetLanes(int slotCount, long[] bases) {
    offsets =
        IntArrays.ensureCapacity(
            offsets, FIRST_INDEX + Math.multiplyExact(slotCount, laneCount), 0);
    Arrays.setAll(foldedBases, lane -> DistanceChecksum.foldDistance(bases[lane]));
    for (int[] summary : List.of(reachedCounts, maxOffsets, checksums, wrappingSums, highSums)) {
      Arrays.fill(summary, 0);
    }
    Arrays.fill(offsetSums, 0);
    Arrays.fill(minOffsets, INFINITY);
  }

  @Override
  void setOffset(int slot, int lane, long offset) {
    offsets[FIRST_INDEX + slot * laneCount + lane] = (int) offset;
  }

  @Override
  long getOffset(int slot, int lane) {
    return offsets[FIRST_INDEX + slot * laneCount + lane];
  }

  @Override
  void relaxPositions(SweepProgram program, int from, int to, int initialSlot) {
    int[] rows = offsets;
    int[] starts = program.inArcs().starts;
    int[] arcs = program.inArcs().arcs;
    int[] slots = program.slots();
    int initialRow = FIRST_INDEX + initialSlot * LANE_COUNT;
    for (int position = from; position < to; position++) {
      IntVector first = IntVector.fromArray(SPECIES, rows, initialRow);
      IntVector second = IntVector.fromArray(SPECIES, rows, initialRow + LENGTH);
      IntVector third = IntVector.fromArray(SPECIES, rows, initialRow + 2 * LENGTH);
      IntVector fourth = IntVector.fromArray(SPECIES, rows, initialRow + 3 * LENGTH);
      int end = 2 * starts[position + 1];
      for (int index = 2 * starts[position]; index < end; index += 2) {
        int row = FIRST_INDEX + arcs[index] * LANE_COUNT;
        IntVector weight = IntVector.broadcast(SPECIES, arcs[index + 1]);
        first = IntVector.fromArray(SPECIES, rows, row).add(weight).min(first);
        second = IntVector.fromArray(SPECIES, rows, row + LENGTH).add(weight).min(second);
        third = IntVector.fromArray(SPECIES, rows, row + 2 * LENGTH).add(weight).min(third);
        fourth = IntVector.fromArray(SPECIES, rows, row + 3 * LENGTH).add(weight).min(fourth);
      }
      int row = FIRST_INDEX + slots[position] * LANE_COUNT;
      TYPE.cast(first).intoArray(rows, row);
      TYPE.cast(second).intoArray(rows, row + LENGTH);
      TYPE.cast(third).intoArray(rows, row + 2 * LENGTH);
      TYPE.cast(fourth).intoArray(rows, row + 3 * LENGTH);
    }
  }

  @Override
  void summarizePositions(SweepProgram program, int from, int to) {
    int[] localIndexes = program.localIndexes();
    for (int position = from; position < to; position++) {
      vertexKeys[position - from] = DistanceChecksum.getVertexKey(localIndexes[position]);
    }
    for (int lane = 0; lane < laneCount; lane += LENGTH) {
      summarizeVector(program.slots(), from, to, lane);
    }
    if (to % FLUSH_INTERVAL == 0 || to == localIndexes.length) {
      flushSums();
    }
  }

  private void summarizeVector(int[] slots, int from, int to, int lane) {
    int[] rows = offsets;
    int firstIndex = FIRST_INDEX + lane;
    IntVector infinities = IntVector.broadcast(SPECIES, INFINITY);
    IntVector foldedBase = IntVector.fromArray(SPECIES, foldedBases, lane);
    IntVector count = IntVector.fromArray(SPECIES, reachedCounts, lane);
    IntVector minimum = IntVector.fromArray(SPECIES, minOffsets, lane);
    IntVector maximum = IntVector.fromArray(SPECIES, maxOffsets, lane);
    IntVector checksum = IntVector.fromArray(SPECIES, checksums, lane);
    IntVector wrappingSum = IntVector.fromArray(SPECIES, wrappingSums, lane);
    IntVector highSum = IntVector.fromArray(SPECIES, highSums, lane);
    for (int position = from; position < to; position++) {
      IntVector value =
          IntVector.fromArray(SPECIES, rows, slots[position] * laneCount + firstIndex);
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
    for (int lane = 0; lane < laneCount; lane++) {
      int lowSum = wrappingSums[lane] - (highSums[lane] << 16);
      offsetSums[lane] += ((long) highSums[lane] << 16) + lowSum;
    }
    Arrays.fill(wrappingSums, 0);
    Arrays.fill(highSums, 0);
  }

  @Override
  SweepSummary getSummary(int lane, long base) {
    long count = reachedCounts[lane];
    return new SweepSummary(
        count,
        count == 0 ? WeightFormat.UNREACHABLE : base + minOffsets[lane],
        count == 0 ? 0 : base + maxOffsets[lane],
        (base >>> 32) * count,
        (base & 0xffffffffL) * count + offsetSums[lane],
        checksums[lane]);
  }

  @Override
  long chooseBase(long minimum) {
    // Keeps base + offset from wrapping; larger distances then do not fit.
    return Math.min(minimum, LongLaneSweep.INFINITY);
  }

  /** The checksum is linear in the distance only while the high half of distance + 1 is fixed. */
  @Override
  long getMaxDistance(long base) {
    return ((base + 1) | 0xffffffffL) - 1;
  }
}
