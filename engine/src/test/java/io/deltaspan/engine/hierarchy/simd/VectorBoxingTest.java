package io.deltaspan.engine.hierarchy.simd;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.deltaspan.engine.graph.CellArcs;
import io.deltaspan.engine.hierarchy.ChildJvm;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.build.CellContractor;
import io.deltaspan.engine.hierarchy.build.ContractionOptions;
import io.deltaspan.engine.hierarchy.build.SweepCompiler;
import io.deltaspan.engine.hierarchy.query.DistanceRows;
import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.engine.hierarchy.query.SweepTask;
import io.deltaspan.engine.hierarchy.query.UpwardSearch;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.CellLayout;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The vector kernels must not depend on type profiles (journal/vector-boxing.md). */
@Tag("slow")
class VectorBoxingTest {
  private static final int SIDE = 40;

  /** Kernels that box their vectors allocate 230 MB for the contraction and 13 MB for the sweep. */
  @ParameterizedTest
  @ValueSource(ints = {32, 64})
  void kernelsDoNotAllocateVectorsWithoutTypeProfiles(int maxVectorBytes) throws Exception {
    long[] allocatedBytes =
        ChildJvm.runMain(
                AllocationProbe.class,
                "-Xbatch",
                "-XX:TypeProfileWidth=0",
                "-XX:MaxVectorSize=" + maxVectorBytes)
            .lines()
            .filter(line -> line.matches("\\d+"))
            .mapToLong(Long::parseLong)
            .toArray();

    assertThat(allocatedBytes).hasSize(6);
    assertThat(allocatedBytes[0]).as("bytes of a contraction").isLessThan(20_000_000);
    assertThat(allocatedBytes[1]).as("bytes of a 16-bit sweep").isLessThan(400_000);
    assertThat(allocatedBytes[2]).as("bytes of a 32-bit sweep").isLessThan(200_000);
    assertThat(allocatedBytes[3]).as("bytes of a 64-bit sweep").isLessThan(200_000);
    assertThat(allocatedBytes[4]).as("bytes of a sweep of two words").isLessThan(200_000);
    // Each of the 16 lanes has 32 KiB of accumulators.
    assertThat(allocatedBytes[5]).as("bytes of a sweep of triples").isLessThan(800_000);
  }

  /** Prints the bytes that a compiled contraction and a compiled sweep allocate. */
  static final class AllocationProbe {
    private AllocationProbe() {}

    static void main() {
      System.out.println(measureAllocation(2, AllocationProbe::contractWithBothMatrices));
      DistanceLayout integers = DistanceLayout.FIXED_POINT;
      // One wide pass and one narrow pass of each type.
      int rowBytes = OffsetLaneSweep.MAX_LANE_COUNT * Short.BYTES * 5 / 4;
      System.out.println(measureSweep(new ShortLaneSweep(), integers, rowBytes / Short.BYTES));
      System.out.println(measureSweep(new IntLaneSweep(), integers, rowBytes / Integer.BYTES));
      System.out.println(measureSweep(new LongLaneSweep(), integers, rowBytes / Long.BYTES));
      // The grid's weights then are subnormal doubles.
      DistanceLayout pairs = new WeightFormat(true, 0, new WordScale(2, -1074)).toDistanceLayout();
      System.out.println(measureSweep(new PairLaneSweep(pairs), pairs, 64));
      System.out.println(measureSweep(new TripleLaneSweep(pairs), pairs, 16));
    }

    /** Weights of very different magnitudes need the 30-bit matrix. */
    private static List<SweepProgram> contractWithBothMatrices() {
      CellArcs skewed = createGrid();
      Arrays.setAll(skewed.weights(), edge -> skewed.weights()[edge] << edge % 13);
      DistanceLayout integers = DistanceLayout.FIXED_POINT;
      return List.of(buildProgram(createGrid(), integers), buildProgram(skewed, integers));
    }

    private static SweepProgram buildProgram(CellArcs grid, DistanceLayout layout) {
      CoreCell cell = CoreCell.fromCell(grid, layout);
      return SweepCompiler.compileProgram(
          cell.layout(),
          false,
          CellContractor.contractCell(
              cell, new BitSet(), layout, false, ContractionOptions.DEFAULT, () -> {}));
    }

    /** Each source misses one input, so the loops for unreachable vertices run too. */
    private static long measureSweep(LaneSweep sweep, DistanceLayout layout, int width) {
      SweepProgram program = buildProgram(createGrid(), layout);
      DistanceRows coreRows = new DistanceRows(layout);
      coreRows.resize(program.inputCount(), width);
      System.arraycopy(
          layout.createDistances(width), 0, coreRows.getArray(), 0, width * layout.getWordCount());
      List<UpwardSearch> searches = Collections.nCopies(width, UpwardSearch.EMPTY);
      return measureAllocation(
          400,
          () -> {
            SweepTask task =
                new SweepTask(
                    program,
                    coreRows,
                    searches,
                    new int[0],
                    new DistanceRows(layout),
                    new SweepSummary[width]);
            sweep.sweepSources(task);
            assertThat(task.listPendingSources()).isEmpty();
            return task;
          });
    }

    private static long measureAllocation(int warmUpCount, Supplier<?> task) {
      for (int run = 0; run < warmUpCount; run++) {
        var _ = task.get();
      }
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      var _ = task.get();
      return threads.getCurrentThreadAllocatedBytes() - startBytes;
    }

    /** Joins each vertex to the next one and to the one {@code SIDE} further. */
    private static CellArcs createGrid() {
      int vertexCount = SIDE * SIDE;
      int edgeCount = 2 * (vertexCount - SIDE);
      return new CellArcs(
          new CellLayout(0, SIDE, vertexCount, vertexCount, new int[0], new long[0]),
          new long[vertexCount],
          IntStream.range(0, edgeCount).map(edge -> edge / 2).toArray(),
          IntStream.range(0, edgeCount)
              .map(edge -> edge / 2 + (edge % 2 == 0 ? 1 : SIDE))
              .toArray(),
          new SplittableRandom(1).longs(edgeCount, 100, 300).toArray(),
          new long[edgeCount],
          new int[edgeCount]);
    }
  }
}
