package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.GroupOwners;
import io.deltaspan.engine.hierarchy.simd.IntLaneSweep;
import io.deltaspan.engine.hierarchy.simd.LaneSweep;
import io.deltaspan.engine.hierarchy.simd.LongLaneSweep;
import io.deltaspan.engine.hierarchy.simd.PairLaneSweep;
import io.deltaspan.engine.hierarchy.simd.WideIntLaneSweep;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepProgram;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps a cell for any number of sources, each in the narrowest arithmetic that is exact for it:
 * 32-bit lanes, then 64-bit lanes, then the scalar sweep; for two words, pairs of doubles and then
 * the scalar sweep. An instance belongs to one thread.
 */
public final class CellSweeper {
  /** Without the optimizing compiler, as on tiny nodes, every vector operation allocates. */
  private static final boolean HAS_VECTOR_INTRINSICS =
      !System.getProperty("java.vm.info", "").contains("emulated-client");

  /** Wide rows may take this fraction of a worker's memory, as no estimate includes them. */
  private static final int WIDE_MEMORY_DIVISOR = 8;

  private final DistanceLayout layout;
  private final List<LaneSweep> laneSweeps;

  public CellSweeper(DistanceLayout layout) {
    this.layout = layout;
    laneSweeps = HAS_VECTOR_INTRINSICS ? createLaneSweeps(layout) : List.of();
  }

  DistanceLayout getLayout() {
    return layout;
  }

  private static List<LaneSweep> createLaneSweeps(DistanceLayout layout) {
    if (!layout.isFixedPoint()) {
      return PairLaneSweep.isApplicable(layout) ? List.of(new PairLaneSweep(layout)) : List.of();
    }
    return WideIntLaneSweep.IS_SUPPORTED
        ? List.of(new WideIntLaneSweep(), new IntLaneSweep(), new LongLaneSweep())
        : List.of(new IntLaneSweep(), new LongLaneSweep());
  }

  /** Returns how many sources one call should sweep: a multiple of the block width. */
  public static int choosePassWidth(SweepProgram program, long memoryBudgetBytes) {
    long wideBytes =
        WideIntLaneSweep.LANE_COUNT * (4L * program.slotCount() + 8L * program.inputCount());
    return HAS_VECTOR_INTRINSICS
            && program.inArcs().wordCount == 1
            && WideIntLaneSweep.IS_SUPPORTED
            && WIDE_MEMORY_DIVISOR * wideBytes <= memoryBudgetBytes
        ? WideIntLaneSweep.LANE_COUNT
        : GroupOwners.BLOCK_WIDTH;
  }

  /** Returns an upper bound on the bytes that sweeps of {@code program} allocate. */
  public static long estimateBytes(SweepProgram program) {
    return program.inArcs().wordCount
        * (2L * Integer.BYTES * IntLaneSweep.LANE_COUNT * program.slotCount()
            + 8L * program.getPositionCount());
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
      int[] pending = task.listPendingSources();
      for (int first = 0;
          first + sweep.getMinSourceCount() <= pending.length;
          first += sweep.laneCount) {
        int end = Math.min(pending.length, first + sweep.laneCount);
        sweep.sweepSources(task, Arrays.copyOfRange(pending, first, end));
      }
    }

    for (int source : task.listPendingSources()) {
      ScalarSweep.sweepSource(layout, task, source);
    }
    return Arrays.stream(summaries).map(Objects::requireNonNull).toList();
  }

  /** Like {@link #sweepRows}, for a caller that has one array per source. */
  List<SweepResult> sweepCell(
      SweepProgram program, List<SweepInput> inputs, int[] targetPositions) {
    List<SweepResult> results = new ArrayList<>();
    DistanceRows coreRows = new DistanceRows(layout);
    DistanceRows targetRows = new DistanceRows(layout);
    for (int first = 0; first < inputs.size(); first += GroupOwners.BLOCK_WIDTH) {
      List<SweepInput> block =
          inputs.subList(first, Math.min(inputs.size(), first + GroupOwners.BLOCK_WIDTH));
      coreRows.resize(program.inputCount(), block.size());
      targetRows.resize(targetPositions.length, block.size());
      for (int source = 0; source < block.size(); source++) {
        coreRows.setColumn(source, block.get(source).coreDistances());
      }
      List<UpwardSearch> searches = block.stream().map(SweepInput::upwardSearch).toList();
      List<SweepSummary> summaries =
          sweepRows(program, coreRows, searches, targetPositions, targetRows);
      for (int source = 0; source < block.size(); source++) {
        results.add(new SweepResult(summaries.get(source), targetRows.copyColumn(source)));
      }
    }
    return results;
  }
}
