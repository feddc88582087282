package io.deltaspan.engine.hierarchy.simd;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.hierarchy.query.DistanceRows;
import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.engine.hierarchy.query.SweepTask;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The sweep of fixed-point distances. A lane holds a distance as an offset from a base of its own,
 * saturated at {@link #infinity}, a quarter of the lane's range. Weights are clamped below
 * infinity, so no addition wraps. Saturation and clamping could still falsify a distance; a lane's
 * result is therefore accepted only if its largest finite offset plus the largest weight stays
 * below infinity, which proves that neither occurred. One arc as heavy as infinity thus rejects all
 * lanes of its cell.
 */
abstract sealed class OffsetLaneSweep extends LaneSweep permits IntLaneSweep, LongLaneSweep {
  static final int VECTORS_PER_ROW = 4;

  private final long infinity;
  private final long[] bases;
  private final BitSet fittingLanes = new BitSet();
  private long offsetLimit;

  OffsetLaneSweep(int laneCount, long infinity) {
    super(laneCount);
    this.infinity = infinity;
    bases = new long[laneCount];
  }

  /** Provides {@code slotCount} slots, and clears the summaries. */
  abstract void resetLanes(int slotCount, long[] bases);

  abstract void setOffset(int slot, int lane, long offset);

  abstract long getOffset(int slot, int lane);

  abstract SweepSummary getSummary(int lane, long base);

  /** Returns the base of a lane whose smallest distance is {@code minimum}. */
  abstract long chooseBase(long minimum);

  /** Returns the largest distance that a lane with this base summarizes correctly. */
  abstract long getMaxDistance(long base);

  @Override
  final boolean prepareLanes(SweepTask task, int[] sources, int slotCount) {
    offsetLimit = infinity - 1 - task.program().inArcs().maxWeight;
    DistanceRows.Ranges ranges = task.coreRows().computeRanges();
    fittingLanes.clear();
    for (int lane = 0; lane < sources.length; lane++) {
      for (long distance : task.upwardSearches().get(sources[lane]).distances()) {
        ranges.addDistance(sources[lane], distance);
      }
      long maximum = ranges.getMaximum(sources[lane]);
      bases[lane] = chooseBase(Math.min(ranges.getMinimum(sources[lane]), maximum));
      fittingLanes.set(lane, maximum - bases[lane] < offsetLimit);
    }
    if (fittingLanes.isEmpty()) {
      return false;
    }
    resetLanes(slotCount, bases);
    return true;
  }

  @Override
  final void loadDistance(int slot, int lane, long[] input, int index) {
    // UNREACHABLE minus any base is at least infinity.
    setOffset(slot, lane, Math.min(input[index] - bases[lane], infinity));
  }

  @Override
  final void storeDistance(int slot, int lane, long[] output, int index) {
    long offset = getOffset(slot, lane);
    output[index] = offset == infinity ? UNREACHABLE : bases[lane] + offset;
  }

  @Override
  final @Nullable SweepSummary findExactSummary(int lane) {
    SweepSummary summary = getSummary(lane, bases[lane]);
    return fittingLanes.get(lane)
            && summary.maxDistance() - bases[lane] < offsetLimit
            && summary.maxDistance() <= getMaxDistance(bases[lane])
        ? summary
        : null;
  }
}
