package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.hierarchy.simd.LaneSweep;
import io.deltaspan.engine.hierarchy.simd.OffsetLaneSweep;
import io.deltaspan.engine.hierarchy.simd.PairLaneSweep;
import io.deltaspan.engine.hierarchy.simd.TripleLaneSweep;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepProgram;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps a cell for any number of sources, each in the narrowest arithmetic that is exact for it:
 * lanes of 16, 32 or 64 bits, then the scalar sweep; for several words, pairs of doubles, triples
 * of words and then the scalar sweep. An instance belongs to one thread.
 */
public final class CellSweeper {
  /** Wide rows may take this fraction of a worker's memory, as no estimate includes them. */
  private static final int WIDE_MEMORY_DIVISOR = 8;

  private final DistanceLayout layout;
  private final List<LaneSweep> laneSweeps;
  private final @Nullable NarrowedSweep narrowedSweep;
  private final @Nullable TripleLaneSweep tripleSweep;

  public CellSweeper(DistanceLayout layout) {
    this.layout = layout;
    laneSweeps = VectorSupport.HAS_INTRINSICS ? createLaneSweeps(layout) : List.of();
    narrowedSweep =
        VectorSupport.HAS_INTRINSICS && layout.getWordCount() > 2
            ? new NarrowedSweep(layout)
            : null;
    tripleSweep =
        VectorSupport.HAS_INTRINSICS && TripleLaneSweep.isApplicable(layout)
            ? new TripleLaneSweep(layout)
            : null;
  }

  private static List<LaneSweep> createLaneSweeps(DistanceLayout layout) {
    if (!layout.isFixedPoint()) {
      return PairLaneSweep.isApplicable(layout) ? List.of(new PairLaneSweep(layout)) : List.of();
    }
    return OffsetLaneSweep.createSweeps();
  }

  /** Returns how many sources one call should sweep: a multiple of the block width. */
  public static int choosePassWidth(SweepProgram program, long memoryBudgetBytes) {
    if (!VectorSupport.HAS_INTRINSICS || program.inArcs().wordCount > 1) {
      return DistanceRows.BLOCK_WIDTH;
    }
    long inputBytes =
        memoryBudgetBytes / WIDE_MEMORY_DIVISOR
            - (long) OffsetLaneSweep.WIDE_ROW_BYTES * program.slotCount();
    long width = inputBytes / Long.BYTES / Math.max(1, program.inputCount());
    return Math.max(
        DistanceRows.BLOCK_WIDTH,
        Integer.highestOneBit(Math.clamp(width, 1, OffsetLaneSweep.MAX_LANE_COUNT)));
  }

  /** Returns an upper bound on the bytes that sweeps of {@code program} allocate. */
  public static long estimateBytes(SweepProgram program) {
    return program.inArcs().wordCount
            * ((long) Long.BYTES * DistanceRows.BLOCK_WIDTH * program.slotCount()
                + 8L * program.getPositionCount())
        + (program.inArcs().wordCount > 1
            ? (long) TripleLaneSweep.ROW_BYTES * program.slotCount()
            : 0)
        + (program.inArcs().wordCount > 2 ? NarrowedSweep.estimateBytes(program) : 0);
  }

  /**
   * Returns the summary of each source, and leaves the distances of {@code targetPositions} in the
   * first rows of {@code targetRows}. The parameters are those of {@link SweepTask}.
   */
  public List<SweepSummary> sweepRows(
      SweepProgram program,
      DistanceRows coreRows,
      List<UpwardSearch> upwardSearches,
      int[] targetPositions,
      DistanceRows targetRows) {
    @Nullable SweepSummary[] summaries = new SweepSummary[coreRows.getWidth()];
    SweepTask task =
        new SweepTask(program, coreRows, upwardSearches, targetPositions, targetRows, summaries);
    for (LaneSweep sweep : laneSweeps) {
      sweep.sweepSources(task);
    }
    if (narrowedSweep != null) {
      narrowedSweep.sweepSources(task);
    }
    if (tripleSweep != null) {
      tripleSweep.sweepSources(task);
    }
    for (int source : task.listPendingSources()) {
      ScalarSweep.sweepSource(layout, task, source);
    }
    return Arrays.stream(summaries).map(Objects::requireNonNull).toList();
  }
}
