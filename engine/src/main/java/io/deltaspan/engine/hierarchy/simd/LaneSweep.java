package io.deltaspan.engine.hierarchy.simd;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.hierarchy.query.DistanceRows;
import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.engine.hierarchy.query.SweepTask;
import io.deltaspan.format.index.SweepProgram;
import java.util.Arrays;
import jdk.incubator.vector.VectorShape;
import org.jspecify.annotations.Nullable;

/**
 * The sweep of several sources at once, one per SIMD lane. A slot is a row of several vectors, so
 * the cost of reading an arc is shared by that many vectors.
 *
 * <p>The vector loops cover one block each. They are short and called often, so the JIT compiler
 * reaches them early, and a block's distances are summarized while they are in the cache.
 */
public abstract sealed class LaneSweep permits OffsetLaneSweep, WordLaneSweep {
  static final VectorShape SHAPE = VectorSupport.SHAPE;

  static final long[] UNREACHABLE_WORDS = {UNREACHABLE, 0};

  private final SeedQueue seeds = new SeedQueue();

  /** Fewer sources are faster in the scalar sweep. */
  int getMinSourceCount() {
    return 3;
  }

  /** Returns the pending sources that may fit in a lane, ascending. */
  int[] selectSources(SweepTask task) {
    return task.listPendingSources();
  }

  /** Returns the lanes of the next pass, or 0 to leave the remaining sources to the next sweep. */
  abstract int chooseLaneCount(SweepTask task, int remainingCount);

  /** Provides {@code slotCount} slots, and clears the summaries. */
  abstract void prepareLandmark(SweepTask task, int[] sources, int slotCount);

  abstract void loadDistance(int slot, int lane, long[] input, int index);

  /** Loads the row {@code slot} of {@code coreRows}. */
  abstract void loadRow(DistanceRows coreRows, int slot, int[] sources);

  abstract void storeRow(int slot, DistanceRows targetRows, int row, int[] sources);

  /** Gives each position the minimum of {@code initialSlot} and of the sums over its arcs. */
  abstract void relaxPositions(SweepProgram program, int from, int to, int initialSlot);

  /** Adds the positions of one block to the summaries. Returns false to abandon the pass. */
  abstract boolean summarizePositions(SweepProgram program, int from, int to);

  /** Returns null unless the sweep of {@code lane} is known to be exact. */
  abstract @Nullable SweepSummary findExactSummary(int lane);

  /**
   * Sweeps the pending sources of a task. Leaves a source's summary null, and its targets
   * undefined, if its distances do not fit in a lane or too few sources remain for a pass.
   */
  public final void sweepSources(SweepTask task) {
    int[] sources = selectSources(task);
    for (int first = 0; first + getMinSourceCount() <= sources.length; ) {
      int end = Math.min(sources.length, first + chooseLaneCount(task, sources.length - first));
      if (end == first || !runPass(task, Arrays.copyOfRange(sources, first, end))) {
        return;
      }
      first = end;
    }
  }

  private boolean runPass(SweepTask task, int[] sources) {
    SweepProgram program = task.program();
    prepareLandmark(task, sources, program.slotCount() + 2);
    for (int slot = 0; slot < program.inputCount(); slot++) {
      loadRow(task.coreRows(), slot, sources);
    }
    for (int lane = 0; lane < sources.length; lane++) {
      loadDistance(program.slotCount(), lane, UNREACHABLE_WORDS, 0);
      loadDistance(program.slotCount() + 1, lane, UNREACHABLE_WORDS, 0);
    }
    if (!runProgram(task, sources)) {
      return false;
    }
    for (int lane = 0; lane < sources.length; lane++) {
      task.summaries()[sources[lane]] = findExactSummary(lane);
    }
    return true;
  }

  private boolean runProgram(SweepTask task, int[] sources) {
    SweepProgram program = task.program();
    int[] targets = task.targetPositions();
    seeds.loadSeeds(task, sources);
    int target = 0;
    for (int from = 0; from < program.getPositionCount(); from += SweepProgram.BLOCK_LENGTH) {
      int to = Math.min(program.getPositionCount(), from + SweepProgram.BLOCK_LENGTH);
      relaxBlock(program, Math.max(from, program.ownedCoreCount()), to);
      if (!summarizePositions(program, from, to)) {
        return false;
      }
      for (; target < targets.length && targets[target] < to; target++) {
        storeRow(program.slots()[targets[target]], task.targetRows(), target, sources);
      }
    }
    return true;
  }

  private void relaxBlock(SweepProgram program, int from, int to) {
    int infinitySlot = program.slotCount();
    int seedSlot = infinitySlot + 1;
    int start = from;
    for (int position = from; position < to && !seeds.isEmpty(); position++) {
      int firstLane = seeds.getFirstLane(position);
      if (firstLane != SeedQueue.NONE) {
        relaxPositions(program, start, position, infinitySlot);
        for (int lane = firstLane; lane != SeedQueue.NONE; lane = seeds.getNextLane(lane)) {
          loadDistance(seedSlot, lane, seeds.getDistances(lane), seeds.getIndex(lane));
        }
        start = position + 1;
        relaxPositions(program, position, start, seedSlot);
        for (int lane = firstLane; lane != SeedQueue.NONE; lane = seeds.advanceLane(lane)) {
          loadDistance(seedSlot, lane, UNREACHABLE_WORDS, 0);
        }
      }
    }
    relaxPositions(program, start, to, infinitySlot);
  }
}
