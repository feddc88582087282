package io.deltaspan.engine.hierarchy.simd;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.build.ContractionOptions;
import io.deltaspan.engine.hierarchy.query.CellSweeper;
import io.deltaspan.engine.hierarchy.query.DistanceRows;
import io.deltaspan.engine.hierarchy.query.UpwardSearch;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The vector kernels must not depend on type profiles (journal/vector-boxing.md). */
class VectorBoxingTest {
  private static final int SIDE = 40;

  /** Kernels that box their vectors allocate 230 MB for the contraction and 13 MB for the sweep. */
  @Test
  void kernelsDoNotAllocateVectorsWithoutTypeProfiles() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "-Xmx256m",
                "-Xbatch",
                "-XX:TypeProfileWidth=0",
                "-cp",
                System.getProperty("java.class.path"),
                AllocationProbe.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(process.waitFor()).isZero();
    long[] allocatedBytes = output.lines().mapToLong(Long::parseLong).toArray();
    assertThat(allocatedBytes[0]).as("bytes of a contraction").isLessThan(20_000_000);
    assertThat(allocatedBytes[1]).as("bytes of a sweep").isLessThan(200_000);
    assertThat(allocatedBytes[2]).as("bytes of a sweep of two words").isLessThan(200_000);
  }

  /** Prints the bytes that a compiled contraction and a compiled sweep allocate. */
  static final class AllocationProbe {
    private AllocationProbe() {}

    static void main() {
      System.out.println(measureAllocation(2, () -> buildProgram(DistanceLayout.FIXED_POINT)));
      // One wide pass and one narrow pass.
      System.out.println(
          measureSweep(
              DistanceLayout.FIXED_POINT, WideIntLaneSweep.LANE_COUNT + IntLaneSweep.LANE_COUNT));
      // The grid's weights then are subnormal doubles.
      System.out.println(
          measureSweep(new WeightFormat(true, 0, new WordScale(2, -1074)).toDistanceLayout(), 64));
    }

    private static SweepProgram buildProgram(DistanceLayout layout) {
      CoreCell cell = CoreCell.fromCell(createGrid(), layout);
      return CellIndex.build(
              cell, new BitSet(), layout, false, ContractionOptions.DEFAULT, () -> {})
          .program();
    }

    private static long measureSweep(DistanceLayout layout, int width) {
      SweepProgram program = buildProgram(layout);
      DistanceRows zeros = new DistanceRows(layout);
      zeros.resize(program.inputCount(), width);
      List<UpwardSearch> searches = Collections.nCopies(width, UpwardSearch.EMPTY);
      CellSweeper sweeper = new CellSweeper(layout);
      return measureAllocation(
          100,
          () -> sweeper.sweepRows(program, zeros, searches, new int[0], new DistanceRows(layout)));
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
    private static Cell createGrid() {
      int vertexCount = SIDE * SIDE;
      int edgeCount = 2 * (vertexCount - SIDE);
      return new Cell(
          new CellLayout(0, SIDE, vertexCount, vertexCount, new int[0], new long[0]),
          new long[vertexCount],
          IntStream.range(0, edgeCount).map(edge -> edge / 2).toArray(),
          IntStream.range(0, edgeCount)
              .map(edge -> edge / 2 + (edge % 2 == 0 ? 1 : SIDE))
              .toArray(),
          new SplittableRandom(1).longs(edgeCount, 100, 300).toArray(),
          new long[edgeCount]);
    }
  }
}
