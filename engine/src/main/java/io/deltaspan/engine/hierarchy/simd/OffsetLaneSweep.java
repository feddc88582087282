package io.deltaspan.engine.hierarchy.simd;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.hierarchy.query.DistanceRows;
import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.engine.hierarchy.query.SweepTask;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sweep of fixed-point distances. A lane holds a distance as an offset from a base of its own,
 * saturated at {@link #infinity}. Its result is accepted only if no finite distance saturated.
 *
 * <p>A row is narrow or wide. In a wide row, a vertex's loop exit and cache misses are shared by
 * four times the sources. The minima must be local variables, a loop over parts of the row gains
 * nothing, and helper methods exceed the inlining limit, which boxes the vectors. Each subclass
 * therefore spells out both loops (journal/wide-rows.md, journal/short-lanes.md).
 */
public abstract sealed class OffsetLaneSweep extends LaneSweep
    permits ShortLaneSweep, IntLaneSweep, LongLaneSweep {
  static final int NARROW_VECTOR_COUNT = 4;
  static final int WIDE_VECTOR_COUNT = 16;
  static final int VECTOR_BYTES = SHAPE.vectorBitSize() / Byte.SIZE;

  /** One cache line of padding spreads a column of the rows over all sets of the cache. */
  public static final int WIDE_ROW_BYTES = WIDE_VECTOR_COUNT * VECTOR_BYTES + 64;

  /** The lanes of a wide row of the narrowest type. */
  public static final int MAX_LANE_COUNT = WIDE_VECTOR_COUNT * VECTOR_BYTES / Short.BYTES;

  /** The bound on the distances of any lane. It keeps a base plus an offset from wrapping. */
  static final long DISTANCE_LIMIT = 1L << 62;

  /**
   * An array of this size exceeds half a G1 region, so it starts one and its rows are aligned. A
   * region has at most 32 MiB, and is otherwise 1/2048 of the heap, rounded up to a power of two.
   */
  private static final int ALIGNED_ARRAY_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2048, 1 << 19, 1 << 24);

  private static final SweepSummary UNREACHED = new SweepSummary(0, UNREACHABLE, 0, 0, 0, 0);

  private final int vectorLength;
  private final long infinity;

  /** Of the current block: the checksum keys, and the slots times {@link #rowStride}. */
  final int[] vertexKeys = new int[SweepProgram.BLOCK_LENGTH];

  final int[] rowOffsets = new int[SweepProgram.BLOCK_LENGTH];

  /** By lane. */
  final long[] bases;

  private final long[] gatheredDistances;
  private long[] basesBySource = new long[0];
  private long offsetLimit;
  private boolean isWide;

  /**
   * The sweeps of one thread. Only one of them at a time has wide rows, which bounds the memory.
   */
  private List<OffsetLaneSweep> siblings = List.of();

  private boolean hasWideRows;

  /** The elements of a row in the current pass, and the lanes that have a source. */
  int rowStride;

  int sourceCount;

  OffsetLaneSweep(int vectorLength, long infinity) {
    this.vectorLength = vectorLength;
    this.infinity = infinity;
    bases = new long[WIDE_VECTOR_COUNT * vectorLength];
    gatheredDistances = new long[bases.length];
  }

  /** Returns the sweeps for one thread, in the order in which to try them. */
  public static List<LaneSweep> createSweeps() {
    List<OffsetLaneSweep> sweeps =
        List.of(new ShortLaneSweep(), new IntLaneSweep(), new LongLaneSweep());
    sweeps.forEach(sweep -> sweep.siblings = sweeps);
    return List.copyOf(sweeps);
  }

  abstract void releaseRows();

  /** Provides {@code slotCount} rows of {@link #rowStride} elements, and clears the summaries. */
  abstract void resetLanes(int slotCount);

  abstract void setOffset(int slot, int lane, long offset);

  /** Sets the lanes that have a source to the consecutive distances from {@code start}. */
  abstract void loadLanes(int slot, long[] distances, int start);

  abstract void storeLanes(int slot, long[] distances);

  /** Stores the {@link DistanceRows#toCode} of the lanes that have a source from {@code start}. */
  void storeCodes(int slot, int[] codes, int start) {
    storeLanes(slot, gatheredDistances);
    for (int lane = 0; lane < sourceCount; lane++) {
      codes[start + lane] = DistanceRows.toCode(gatheredDistances[lane]);
    }
  }

  abstract void relaxNarrowRows(SweepProgram program, int from, int to, int initialSlot);

  abstract void relaxWideRows(SweepProgram program, int from, int to, int initialSlot);

  /** Like {@link #summarizePositions}, given the sum of the block's {@link #vertexKeys}. */
  abstract boolean summarizeBlock(SweepProgram program, int from, int to, int keySum);

  abstract SweepSummary getSummary(int lane);

  /**
   * Returns the bound on a lane's finite offsets that proves it exact. By default no sum may reach
   * infinity, so one arc as heavy as that rejects all lanes of its cell.
   */
  long getOffsetLimit(SweepProgram program) {
    return infinity - 1 - program.inArcs().maxWeight;
  }

  /** Returns the ranges that the lanes must hold, or null if a pass is known to be useless. */
  @Nullable DistanceRanges computeRanges(SweepTask task, int[] sources) {
    DistanceRanges ranges = new DistanceRanges(task.coreRows().getWidth());
    ranges.addRows(task.coreRows(), 0, task.program().inputCount());
    for (int source : sources) {
      for (long distance : task.upwardSearches().get(source).distances()) {
        ranges.addDistance(source, distance);
      }
    }
    return ranges;
  }

  long chooseBase(long minimum) {
    return minimum;
  }

  /** The checksum is linear in the offset only while the high half of distance + 1 is fixed. */
  long getMaxDistance(long base) {
    return ((base + 1) | 0xffffffffL) - 1;
  }

  /** Answers the sources that reach nothing in the cell, which need no lane. */
  @Override
  final int[] selectSources(SweepTask task) {
    int[] pending = task.listPendingSources();
    offsetLimit = getOffsetLimit(task.program());
    DistanceRanges ranges =
        pending.length < getMinSourceCount() || offsetLimit <= 0
            ? null
            : computeRanges(task, pending);
    if (ranges == null) {
      return new int[0];
    }
    basesBySource = new long[task.coreRows().getWidth()];
    IntArrayList selected = new IntArrayList();
    for (int source : pending) {
      basesBySource[source] = chooseBase(ranges.getMinimum(source));
      if (ranges.getMinimum(source) == UNREACHABLE) {
        task.summaries()[source] = UNREACHED;
        for (int target = 0; target < task.targetPositions().length; target++) {
          task.targetRows().setDistance(target, source, UNREACHABLE_WORDS, 0);
        }
      } else if (fitsInLane(basesBySource[source], ranges.getMaximum(source))) {
        selected.add(source);
      }
    }
    return selected.toIntArray();
  }

  private boolean fitsInLane(long base, long distance) {
    return distance < DISTANCE_LIMIT
        && distance - base < offsetLimit
        && distance <= getMaxDistance(base);
  }

  /**
   * One wide pass takes as long as 2.6 narrow ones. Only a caller that has memory for wide rows
   * passes more than one block of sources.
   */
  @Override
  int chooseLaneCount(SweepTask task, int remainingCount) {
    int narrowCount = NARROW_VECTOR_COUNT * vectorLength;
    return remainingCount > 2 * narrowCount && task.coreRows().getWidth() > DistanceRows.BLOCK_WIDTH
        ? WIDE_VECTOR_COUNT * vectorLength
        : narrowCount;
  }

  @Override
  final void prepareLandmark(SweepTask task, int[] sources, int slotCount) {
    sourceCount = sources.length;
    isWide = sourceCount > NARROW_VECTOR_COUNT * vectorLength;
    rowStride = (isWide ? WIDE_ROW_BYTES / VECTOR_BYTES : countNarrowVectors()) * vectorLength;
    Arrays.setAll(bases, lane -> lane < sourceCount ? basesBySource[sources[lane]] : 0);
    if (isWide) {
      for (OffsetLaneSweep sibling : siblings) {
        if (sibling.hasWideRows && !sibling.equals(this)) {
          sibling.releaseRows();
          sibling.hasWideRows = false;
        }
      }
      hasWideRows = true;
    }
    resetLanes(slotCount);
    // Lanes without a source must not look unreachable, which would slow their vector's summary.
    for (int slot = 0; slot < task.program().inputCount(); slot++) {
      clearUnusedLanes(slot);
    }
    clearUnusedLanes(slotCount - 2);
    clearUnusedLanes(slotCount - 1);
  }

  /** Returns the vectors of a row in a pass of {@link #sourceCount} lanes that is not wide. */
  int countNarrowVectors() {
    return NARROW_VECTOR_COUNT;
  }

  /** Returns the array length for {@code slotCount} rows of the current pass. */
  final int countElements(int slotCount, int elementBytes) {
    return Math.max(
        Math.multiplyExact(slotCount, rowStride), isWide ? ALIGNED_ARRAY_BYTES / elementBytes : 0);
  }

  private void clearUnusedLanes(int slot) {
    for (int lane = sourceCount; (lane & vectorLength - 1) != 0; lane++) {
      setOffset(slot, lane, 0);
    }
  }

  @Override
  final void loadDistance(int slot, int lane, long[] input, int index) {
    setDistance(slot, lane, input[index]);
  }

  /** A finite distance stays below infinity. */
  final void setDistance(int slot, int lane, long distance) {
    setOffset(
        slot,
        lane,
        distance == UNREACHABLE ? infinity : Math.min(distance - bases[lane], infinity - 1));
  }

  @Override
  final void loadRow(DistanceRows coreRows, int slot, int[] sources) {
    long[] distances = coreRows.getArray();
    int start = slot * coreRows.getWidth();
    if (areConsecutive(sources)) {
      loadLanes(slot, distances, start + sources[0]);
      return;
    }
    for (int lane = 0; lane < sources.length; lane++) {
      gatheredDistances[lane] = distances[start + sources[lane]];
    }
    loadLanes(slot, gatheredDistances, 0);
  }

  @Override
  final void storeRow(int slot, DistanceRows targetRows, int row, int[] sources) {
    int start = row * targetRows.getWidth() + sources[0];
    if (areConsecutive(sources) && targetRows.isNarrow()) {
      storeCodes(slot, targetRows.getCodes(), start);
      return;
    }
    storeLanes(slot, gatheredDistances);
    if (areConsecutive(sources)) {
      System.arraycopy(gatheredDistances, 0, targetRows.getArray(), start, sources.length);
      return;
    }
    for (int lane = 0; lane < sources.length; lane++) {
      targetRows.setDistance(row, sources[lane], gatheredDistances, lane);
    }
  }

  private static boolean areConsecutive(int[] sources) {
    return sources[sources.length - 1] - sources[0] == sources.length - 1;
  }

  @Override
  final void relaxPositions(SweepProgram program, int from, int to, int initialSlot) {
    if (isWide) {
      relaxWideRows(program, from, to, initialSlot);
    } else {
      relaxNarrowRows(program, from, to, initialSlot);
    }
  }

  @Override
  final boolean summarizePositions(SweepProgram program, int from, int to) {
    int[] localIndexes = program.localIndexes();
    int keySum = 0;
    for (int position = from; position < to; position++) {
      int key = DistanceChecksum.getVertexKey(localIndexes[position]);
      vertexKeys[position - from] = key;
      rowOffsets[position - from] = program.slots()[position] * rowStride;
      keySum += key;
    }
    return summarizeBlock(program, from, to, keySum);
  }

  @Override
  final @Nullable SweepSummary findExactSummary(int lane) {
    SweepSummary summary = getSummary(lane);
    return fitsInLane(bases[lane], summary.maxDistance()) ? summary : null;
  }

  /** Returns the summary of a lane from that of its finite offsets. */
  final SweepSummary createSummary(
      int lane, long count, long minOffset, long maxOffset, long offsetSum, int checksum) {
    long base = bases[lane];
    return count == 0
        ? UNREACHED
        : new SweepSummary(
            count,
            base + minOffset,
            base + maxOffset,
            (base >>> 32) * count,
            (base & 0xffffffffL) * count + offsetSum,
            checksum);
  }
}
