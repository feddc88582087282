package io.deltaspan.engine.index;

import static io.deltaspan.graph.WeightFormat.UNREACHABLE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sweep of several sources at once, one per SIMD lane. A slot is a row of {@link
 * #VECTORS_PER_ROW} vectors, so the cost of reading an arc is shared by that many vectors.
 *
 * <p>A lane holds a distance as an offset from a base of its own, saturated at {@link #infinity}, a
 * quarter of the lane's range. Weights are clamped below infinity, so no addition wraps. Saturation
 * and clamping could still falsify a distance; a lane's result is therefore accepted only if its
 * largest finite offset plus the largest weight stays below infinity, which proves that neither
 * occurred.
 *
 * <p>The vector loops cover one block each. They are short and called often, so the JIT compiler
 * reaches them early, and a block's distances are summarized while they are in the L1 cache.
 */
abstract sealed class LaneSweep permits IntLaneSweep, LongLaneSweep {
  static final int VECTORS_PER_ROW = 4;

  /** The distance that an upward search gives one lane at one position. */
  private record Seed(int position, int lane, long offset) {}

  final int laneCount;
  final long infinity;

  LaneSweep(int laneCount, long infinity) {
    this.laneCount = laneCount;
    this.infinity = infinity;
  }

  /** Provides {@code slotCount} slots, and clears the summaries. */
  abstract void resetLanes(int slotCount, long[] bases);

  abstract void setOffset(int slot, int lane, long offset);

  abstract long getOffset(int slot, int lane);

  /** Gives each position the minimum of {@code initialSlot} and of the sums over its arcs. */
  abstract void relaxPositions(SweepProgram program, int from, int to, int initialSlot);

  /** Adds the positions of one block to the summaries. */
  abstract void summarizePositions(SweepProgram program, int from, int to);

  abstract SweepResult getResult(int lane, long base, long[] targetDistances);

  /** Returns the base of a lane whose smallest distance is {@code minimum}. */
  abstract long chooseBase(long minimum);

  /** Returns the largest distance that a lane with this base summarizes correctly. */
  abstract long getMaxDistance(long base);

  /**
   * Sweeps at most {@link #laneCount} sources. An element of the result is null if the distances of
   * that source do not fit in a lane.
   *
   * @param targetPositions ascending
   */
  final @Nullable SweepResult[] sweepSources(
      SweepProgram program, List<SweepInput> inputs, int[] targetPositions) {
    @Nullable SweepResult[] results = new SweepResult[inputs.size()];
    long offsetLimit = infinity - 1 - program.inArcs().maxWeight;
    long[] bases = new long[laneCount];
    BitSet fittingLanes = new BitSet();
    List<Seed> seeds = new ArrayList<>();
    for (int lane = 0; lane < inputs.size(); lane++) {
      SweepInput input = inputs.get(lane);
      UpwardSearch search = input.upwardSearch();
      DistanceRange range = new DistanceRange();
      range.addDistances(input.coreDistances(), program.inputCount());
      range.addDistances(search.distances(), search.distances().length);
      bases[lane] = chooseBase(Math.min(range.minimum, range.maximum));
      if (range.maximum - bases[lane] < offsetLimit) {
        fittingLanes.set(lane);
        for (int seed = 0; seed < search.positions().length; seed++) {
          seeds.add(
              new Seed(search.positions()[seed], lane, search.distances()[seed] - bases[lane]));
        }
      }
    }
    if (fittingLanes.isEmpty()) {
      return results;
    }
    resetLanes(program.slotCount() + 2, bases);
    loadInputs(program, inputs, bases, fittingLanes);
    seeds.sort(Comparator.comparingInt(Seed::position));
    long[][] targetDistances = new long[inputs.size()][targetPositions.length];
    runProgram(program, seeds, targetPositions, bases, targetDistances);
    for (int lane = 0; lane < inputs.size(); lane++) {
      SweepResult result = getResult(lane, bases[lane], targetDistances[lane]);
      if (fittingLanes.get(lane)
          && result.maxDistance() - bases[lane] < offsetLimit
          && result.maxDistance() <= getMaxDistance(bases[lane])) {
        results[lane] = result;
      }
    }
    return results;
  }

  /** The smallest and the largest finite distance; the largest is 0 if there is none. */
  private static final class DistanceRange {
    long minimum = UNREACHABLE;
    long maximum;

    void addDistances(long[] distances, int count) {
      long smallest = minimum;
      long largestSuccessor = maximum + 1;
      for (int index = 0; index < count; index++) {
        smallest = Math.min(smallest, distances[index]);
        // The successor of UNREACHABLE is negative.
        largestSuccessor = Math.max(largestSuccessor, distances[index] + 1);
      }
      minimum = smallest;
      maximum = largestSuccessor - 1;
    }
  }

  /** Transposes the core's distances into the lanes, and fills the two extra slots. */
  private void loadInputs(
      SweepProgram program, List<SweepInput> inputs, long[] bases, BitSet fittingLanes) {
    long[] unreached = new long[program.inputCount()];
    Arrays.fill(unreached, UNREACHABLE);
    for (int from = 0; from < unreached.length; from += SweepProgram.BLOCK_LENGTH) {
      int to = Math.min(unreached.length, from + SweepProgram.BLOCK_LENGTH);
      for (int lane = 0; lane < laneCount; lane++) {
        long[] distances = fittingLanes.get(lane) ? inputs.get(lane).coreDistances() : unreached;
        loadLane(lane, distances, bases[lane], from, to);
      }
    }
    for (int lane = 0; lane < laneCount; lane++) {
      setOffset(program.slotCount(), lane, infinity);
      setOffset(program.slotCount() + 1, lane, infinity);
    }
  }

  private void loadLane(int lane, long[] distances, long base, int from, int to) {
    for (int slot = from; slot < to; slot++) {
      setOffset(slot, lane, distances[slot] == UNREACHABLE ? infinity : distances[slot] - base);
    }
  }

  private void runProgram(
      SweepProgram program,
      List<Seed> seeds,
      int[] targetPositions,
      long[] bases,
      long[][] targetDistances) {
    int seed = 0;
    int target = 0;
    for (int from = 0; from < program.getPositionCount(); from += SweepProgram.BLOCK_LENGTH) {
      int to = Math.min(program.getPositionCount(), from + SweepProgram.BLOCK_LENGTH);
      seed = relaxBlock(program, Math.max(from, program.ownedCoreCount()), to, seeds, seed);
      summarizePositions(program, from, to);
      int firstTarget = target;
      while (target < targetPositions.length && targetPositions[target] < to) {
        target++;
      }
      for (int lane = 0; firstTarget < target && lane < targetDistances.length; lane++) {
        storeLane(
            program,
            lane,
            bases[lane],
            targetPositions,
            firstTarget,
            target,
            targetDistances[lane]);
      }
    }
  }

  private void storeLane(
      SweepProgram program,
      int lane,
      long base,
      int[] positions,
      int from,
      int to,
      long[] distances) {
    int[] slots = program.slots();
    for (int target = from; target < to; target++) {
      long offset = getOffset(slots[positions[target]], lane);
      distances[target] = offset == infinity ? UNREACHABLE : base + offset;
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
