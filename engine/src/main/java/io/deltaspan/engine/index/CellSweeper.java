package io.deltaspan.engine.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps a cell for any number of sources, each in the narrowest arithmetic that is exact for it:
 * 32-bit lanes, then 64-bit lanes, then the scalar sweep. An instance belongs to one thread.
 */
final class CellSweeper {
  /** Fewer sources are swept faster one by one. */
  private static final int MIN_LANE_COUNT = 3;

  /** Without the optimizing compiler, as on tiny nodes, every vector operation allocates. */
  private static final boolean HAS_VECTOR_INTRINSICS =
      !System.getProperty("java.vm.info", "").contains("emulated-client");

  private final List<LaneSweep> laneSweeps =
      HAS_VECTOR_INTRINSICS ? List.of(new IntLaneSweep(), new LongLaneSweep()) : List.of();

  /** Returns an upper bound on the bytes that sweeps of {@code program} allocate. */
  static long estimateBytes(SweepProgram program) {
    return 2L * Integer.BYTES * IntLaneSweep.LANE_COUNT * program.slotCount()
        + 8L * program.getPositionCount();
  }

  /** Returns the result of each input; {@code targetPositions} is ascending. */
  List<SweepResult> sweepCell(
      SweepProgram program, List<SweepInput> inputs, int[] targetPositions) {
    @Nullable SweepResult[] results = new SweepResult[inputs.size()];
    for (LaneSweep sweep : laneSweeps) {
      int[] pending =
          IntStream.range(0, results.length).filter(input -> results[input] == null).toArray();
      for (int first = 0; first + MIN_LANE_COUNT <= pending.length; first += sweep.laneCount) {
        int end = Math.min(pending.length, first + sweep.laneCount);
        List<SweepInput> group = Arrays.stream(pending, first, end).mapToObj(inputs::get).toList();
        @Nullable SweepResult[] groupResults = sweep.sweepSources(program, group, targetPositions);
        for (int lane = 0; lane < groupResults.length; lane++) {
          results[pending[first + lane]] = groupResults[lane];
        }
      }
    }
    List<SweepResult> completeResults = new ArrayList<>();
    for (int input = 0; input < results.length; input++) {
      SweepResult result = results[input];
      completeResults.add(
          result != null
              ? result
              : ScalarSweep.sweepSource(program, inputs.get(input), targetPositions));
    }
    return completeResults;
  }
}
