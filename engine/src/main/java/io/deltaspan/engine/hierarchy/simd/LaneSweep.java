package io.deltaspan.engine.hierarchy.simd;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.hierarchy.query.DistanceRows;
import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.engine.hierarchy.query.SweepTask;
import io.deltaspan.engine.hierarchy.query.UpwardSearch;
import io.deltaspan.format.index.SweepProgram;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * The sweep of several sources at once, one per SIMD lane. A slot is a row of several vectors, so
 * the cost of reading an arc is shared by that many vectors.
 *
 * <p>A lane holds a distance as an offset from a base of its own, saturated at {@link #infinity}, a
 * quarter of the lane's range. Weights are clamped below infinity, so no addition wraps. Saturation
 * and clamping could still falsify a distance; a lane's result is therefore accepted only if its
 * largest finite offset plus the largest weight stays below infinity, which proves that neither
 * occurred. One arc as heavy as infinity thus rejects all lanes of its cell.
 *
 * <p>The vector loops cover one block each. They are short and called often, so the JIT compiler
 * reaches them early, and a block's distances are summarized while they are in the L1 cache.
 */
public abstract sealed class LaneSweep permits IntLaneSweep, LongLaneSweep {
  static final int VECTORS_PER_ROW = 4;

  /** The distance that an upward search gives one lane at one position. */
  private record Seed(int position, int lane, long offset) {}

  public final int laneCount;
  final long infinity;

  LaneSweep(int laneCount, long infinity) {
    this.laneCount = laneCount;
    this.infinity = infinity;
  }

  /** Returns the number of sources below which a narrower sweep is faster. */
  public int getMinSourceCount() {
    return 3;
  }

  /** Provides {@code slotCount} slots, and clears the summaries. */
  abstract void resetLanes(int slotCount, long[] bases);

  abstract void setOffset(int slot, int lane, long offset);

  abstract long getOffset(int slot, int lane);

  /** Gives each position the minimum of {@code initialSlot} and of the sums over its arcs. */
  abstract void relaxPositions(SweepProgram program, int from, int to, int initialSlot);

  /** Adds the positions of one block to the summaries. */
  abstract void summarizePositions(SweepProgram program, int from, int to);

  abstract SweepSummary getSummary(int lane, long base);

  /** Returns the base of a lane whose smallest distance is {@code minimum}. */
  abstract long chooseBase(long minimum);

  /** Returns the largest distance that a lane with this base summarizes correctly. */
  abstract long getMaxDistance(long base);

  /**
   * Sweeps at most {@link #laneCount} {@code sources} of a task. Leaves a source's summary null,
   * and its targets undefined, if its distances do not fit in a lane.
   */
  public final void sweepSources(SweepTask task, int[] sources) {
    SweepProgram program = task.program();
    long offsetLimit = infinity - 1 - program.inArcs().maxWeight;
    DistanceRows.Ranges ranges = task.coreRows().computeRanges();
    long[] bases = new long[laneCount];
    BitSet fittingLanes = new BitSet();
    List<Seed> seeds = new ArrayList<>();
    for (int lane = 0; lane < sources.length; lane++) {
      UpwardSearch search = task.upwardSearches().get(sources[lane]);
      for (long distance : search.distances()) {
        ranges.addDistance(sources[lane], distance);
      }
      long maximum = ranges.getMaximum(sources[lane]);
      bases[lane] = chooseBase(Math.min(ranges.getMinimum(sources[lane]), maximum));
      if (maximum - bases[lane] < offsetLimit) {
        fittingLanes.set(lane);
        for (int seed = 0; seed < search.positions().length; seed++) {
          seeds.add(
              new Seed(search.positions()[seed], lane, search.distances()[seed] - bases[lane]));
        }
      }
    }
    if (fittingLanes.isEmpty()) {
      return;
    }
    resetLanes(program.slotCount() + 2, bases);
    for (int slot = 0; slot < program.inputCount(); slot++) {
      loadRow(task.coreRows(), slot, sources, bases);
    }
    for (int lane = 0; lane < laneCount; lane++) {
      setOffset(program.slotCount(), lane, infinity);
      setOffset(program.slotCount() + 1, lane, infinity);
    }
    seeds.sort(Comparator.comparingInt(Seed::position));
    runProgram(task, seeds, sources, bases);
    for (int lane = 0; lane < sources.length; lane++) {
      SweepSummary summary = getSummary(lane, bases[lane]);
      if (fittingLanes.get(lane)
          && summary.maxDistance() - bases[lane] < offsetLimit
          && summary.maxDistance() <= getMaxDistance(bases[lane])) {
        task.summaries()[sources[lane]] = summary;
      }
    }
  }

  /** Lanes without a source keep old values, which nothing reads. */
  private void loadRow(DistanceRows coreRows, int slot, int[] sources, long[] bases) {
    long[] distances = coreRows.getArray();
    int start = slot * coreRows.getWidth();
    for (int lane = 0; lane < sources.length; lane++) {
      // UNREACHABLE minus any base is at least infinity.
      setOffset(slot, lane, Math.min(distances[start + sources[lane]] - bases[lane], infinity));
    }
  }

  private void storeRow(int slot, DistanceRows targetRows, int row, int[] sources, long[] bases) {
    long[] distances = targetRows.getArray();
    int start = row * targetRows.getWidth();
    for (int lane = 0; lane < sources.length; lane++) {
      long offset = getOffset(slot, lane);
      distances[start + sources[lane]] = offset == infinity ? UNREACHABLE : bases[lane] + offset;
    }
  }

  private void runProgram(SweepTask task, List<Seed> seeds, int[] sources, long[] bases) {
    SweepProgram program = task.program();
    int[] targets = task.targetPositions();
    int seed = 0;
    int target = 0;
    for (int from = 0; from < program.getPositionCount(); from += SweepProgram.BLOCK_LENGTH) {
      int to = Math.min(program.getPositionCount(), from + SweepProgram.BLOCK_LENGTH);
      seed = relaxBlock(program, Math.max(from, program.ownedCoreCount()), to, seeds, seed);
      summarizePositions(program, from, to);
      for (; target < targets.length && targets[target] < to; target++) {
        storeRow(program.slots()[targets[target]], task.targetRows(), target, sources, bases);
      }
    }
  }

  /** Relaxes {@code [from, to)} with the seeds from {@code firstSeed}; returns the next seed. */
  private int relaxBlock(SweepProgram program, int from, int to, List<Seed> seeds, int firstSeed) {
    int infinitySlot = program.slotCount();
    int seedSlot = infinitySlot + 1;
    int position = from;
    int seed = firstSeed;
    while (seed < seeds.size() && seeds.get(seed).position() < to) {
      int seedPosition = seeds.get(seed).position();
      relaxPositions(program, position, seedPosition, infinitySlot);
      int end = seed;
      for (; end < seeds.size() && seeds.get(end).position() == seedPosition; end++) {
        setOffset(seedSlot, seeds.get(end).lane(), seeds.get(end).offset());
      }
      position = seedPosition + 1;
      relaxPositions(program, seedPosition, position, seedSlot);
      for (; seed < end; seed++) {
        setOffset(seedSlot, seeds.get(seed).lane(), infinity);
      }
    }
    relaxPositions(program, position, to, infinitySlot);
    return seed;
  }
}
