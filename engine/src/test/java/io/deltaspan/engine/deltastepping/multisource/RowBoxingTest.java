package io.deltaspan.engine.deltastepping.multisource;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs;
import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import io.deltaspan.engine.hierarchy.ChildJvm;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The kernels must not allocate vectors, with or without type profiles (journal/vector-boxing.md).
 */
@Tag("slow")
class RowBoxingTest {
  private static final int ROW_COUNT = 100;

  /** One boxed vector per arc or row is several KB. */
  @ParameterizedTest
  @ValueSource(strings = {"-XX:MaxVectorSize=64", "-XX:UseAVX=2"})
  void kernelsDoNotAllocateVectors(String vectorOption) throws Exception {
    long[] allocatedBytes =
        ChildJvm.runMain(
                AllocationProbe.class,
                "-Xbatch",
                "-XX:TypeProfileWidth=0",
                "-XX:InlineSmallCode=700",
                "-XX:+IgnoreUnrecognizedVMOptions",
                vectorOption)
            .lines()
            .filter(line -> line.matches("\\d+"))
            .mapToLong(Long::parseLong)
            .toArray();

    assertThat(allocatedBytes).hasSize(7);
    assertThat(Arrays.stream(allocatedBytes).max().orElseThrow())
        .as(Arrays.toString(allocatedBytes))
        .isLessThan(1000);
  }

  /**
   * Prints the bytes that the compiled kernels of each lane type allocate, and then the summary.
   */
  static final class AllocationProbe {
    private AllocationProbe() {}

    static void main() {
      DistanceLayout integers = DistanceLayout.FIXED_POINT;
      measureKernels(new RowFormat(integers, 64, Short.SIZE));
      measureKernels(new RowFormat(integers, 16, Integer.SIZE));
      measureKernels(new RowFormat(integers, 8, Integer.SIZE));
      measureKernels(new RowFormat(integers, 64, Integer.SIZE));
      measureKernels(new RowFormat(integers, 16, Long.SIZE));
      measureKernels(new RowFormat(DistanceLayout.ofExactSums(2, -60), 16, Long.SIZE));
      SourceBatchTotals totals = new SourceBatchTotals(WeightFormat.INTEGER, 1);
      long[] distances = new long[1001];
      printAllocation(() -> totals.addDistances(0, distances, distances.length));
    }

    private static void measureKernels(RowFormat format) {
      int wordCount = format.layout().getWordCount();
      RowArcs arcs = new RowArcs(1, wordCount);
      IntStream.range(0, ROW_COUNT).forEach(_ -> arcs.countArc(0, 0));
      arcs.allocateArcs(false);
      IntStream.range(0, ROW_COUNT).forEach(row -> arcs.addArc(0, 0, row, new long[wordCount]));
      RowStore store = RowStore.create(format, ROW_COUNT);
      RelaxationList list = new RelaxationList(wordCount);
      byte[] packed = new byte[format.countRowBytes() + RowStore.PACKING_SLACK_BYTES];
      RowStore columns = RowStore.create(format, 2 * ROW_COUNT);
      int[] column = new int[2 * ROW_COUNT];
      int[] rows = IntStream.range(0, ROW_COUNT).toArray();
      long lanes = 0x5555 & -1L >>> -format.laneCount();
      GroupArcs innerArcs = new GroupArcs(0, ROW_COUNT);
      IntStream.range(0, ROW_COUNT).forEach(row -> innerArcs.countArc(row % 8));
      innerArcs.allocateArcs();
      IntStream.range(0, ROW_COUNT).forEach(row -> innerArcs.addArc(row % 8, row % 64, row));
      printAllocation(
          () -> {
            store.transposeRows(rows, columns);
            columns.copyNarrowColumn(1, 64, column);
            store.fillLanes(1, ROW_COUNT, 7);
            list.size = 0;
            store.relaxGroup(innerArcs, 0, -1L, -1L, list);
            arcs.appendArcs(0, 0, ROW_COUNT, list, true);
            arcs.appendImprovingArcs(0, 0, Long.SIZE, list, store, -1L >>> -format.laneCount());
            store.findPriorities(list, store.relaxColumn(list, 0), 0);
            for (int row = 1; row < ROW_COUNT; row++) {
              store.packLanes(row, lanes & ~store.findLanesBelow(row, 0), packed, 0);
              store.unpackLanes(row, lanes, packed, 0);
            }
            if (store.hasSaturatedLane(ROW_COUNT)) {
              throw new AssertionError("no lane is at the saturation");
            }
          });
    }

    private static void printAllocation(Runnable task) {
      for (int run = 0; run < 20_000; run++) {
        task.run();
      }
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      task.run();
      System.out.println(threads.getCurrentThreadAllocatedBytes() - startBytes);
    }
  }
}
