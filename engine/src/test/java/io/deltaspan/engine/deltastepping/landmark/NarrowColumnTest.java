package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.engine.hierarchy.ChildJvm;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SavingCodec;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NarrowColumnTest {
  private static final int MAX_COUNT = 9000;
  private static final int CEILING = 1 << 29;

  /** A width that the processor lacks is emulated. */
  @ParameterizedTest
  @ValueSource(ints = {256, 512})
  void matchesTheWideSummaryAndCodec(int vectorBits) throws Exception {
    assertThat(ChildJvm.runMain(Checks.class, "-Ddeltaspan.vectorBits=" + vectorBits))
        .contains("checked");
  }

  @Test
  void declinesWideDistancesAndReachedDetachedVertices() {
    NarrowColumn column = new NarrowColumn(2);
    column.setPotentials(new long[] {7, 1L << 40}, new int[] {1});
    Arrays.fill(column.values, CEILING);
    assertThat(column.convertLanes(CEILING, Integer.MAX_VALUE - 7)).isNull();
    column.values[1] = CEILING - 1;
    assertThat(column.convertLanes(CEILING, 0)).isNull();
  }

  /** One boxed vector per step would be more than 30 KB (journal/vector-boxing.md). */
  @ParameterizedTest
  @ValueSource(strings = {"-XX:MaxVectorSize=64", "-XX:UseAVX=2"})
  void doesNotAllocateVectors(String vectorOption) throws Exception {
    String output =
        ChildJvm.runMain(
            AllocationProbe.class,
            "-Xbatch",
            "-XX:TypeProfileWidth=0",
            "-XX:InlineSmallCode=700",
            "-XX:+IgnoreUnrecognizedVMOptions",
            vectorOption);
    assertThat(output.lines().filter(line -> line.matches("\\d+")).map(Long::parseLong))
        .singleElement()
        .matches(allocatedBytes -> allocatedBytes < 5000);
  }

  static final class AllocationProbe {
    private AllocationProbe() {}

    static void main() {
      NarrowColumn column = new NarrowColumn(MAX_COUNT);
      column.setPotentials(new long[MAX_COUNT], new int[0]);
      int[] lanes =
          IntStream.range(0, MAX_COUNT).map(index -> index % 50 == 0 ? 0 : CEILING).toArray();
      ByteWriter output = new ByteWriter();
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long startBytes = 0;
      for (int run = 0; run < 6000 && NarrowColumn.IS_SUPPORTED; run++) {
        startBytes = threads.getCurrentThreadAllocatedBytes();
        System.arraycopy(lanes, 0, column.values, 0, MAX_COUNT);
        output.clear();
        column.convertLanes(CEILING, CEILING);
        column.writeSavings(output);
      }
      long endBytes = threads.getCurrentThreadAllocatedBytes();
      System.out.println(NarrowColumn.IS_SUPPORTED ? endBytes - startBytes : 0);
    }
  }

  static final class Checks {
    private Checks() {}

    static void main() {
      SplittableRandom random = new SplittableRandom(1);
      NarrowColumn column = new NarrowColumn(MAX_COUNT);
      for (int trial = 0; trial < 600; trial++) {
        verifyColumn(column, random.nextInt(new int[] {4, 300, MAX_COUNT}[trial % 3]), random);
      }
      System.out.println("checked");
    }

    /** Runs of uncommon savings give groups whose codes exceed a word. */
    private static void verifyColumn(NarrowColumn column, int count, SplittableRandom random) {
      int commonLimit = 1 << random.nextInt(7);
      int rareLimit = 1 << random.nextInt(30);
      int rarePercent = random.nextInt(101);
      int detachedPercent = new int[] {0, 3, 100}[random.nextInt(11) / 5];
      int offset = random.nextInt(CEILING, 2 * CEILING);
      int runStart = random.nextInt(count + 1);
      long[] potentials = random.longs(count, 0, 2L * CEILING).toArray();
      int[] detachedIndexes =
          IntStream.range(0, count).filter(_ -> random.nextInt(100) < detachedPercent).toArray();
      long[] savings = new long[count];
      long[] distances = new long[count];
      Arrays.setAll(column.values, _ -> random.nextInt());
      for (int index = 0; index < count; index++) {
        boolean isDetached = Arrays.binarySearch(detachedIndexes, index) >= 0;
        int saving =
            index >= runStart && index < runStart + 20
                ? random.nextInt(28, 33)
                : random.nextInt(random.nextInt(100) < rarePercent ? rareLimit : commonLimit);
        savings[index] = isDetached ? 0 : saving;
        distances[index] = isDetached ? UNREACHABLE : offset + potentials[index] - saving;
        column.values[index] = CEILING - (int) savings[index];
      }
      column.setPotentials(potentials, detachedIndexes);

      assertThat(column.convertLanes(CEILING, offset))
          .isEqualTo(
              new SourceBatchTotals(WeightFormat.INTEGER, 1).addDistances(0, distances, count));
      ByteWriter expected = new ByteWriter().putByte(1);
      SavingCodec.writeSavings(expected, savings);
      ByteWriter actual = new ByteWriter().putByte(1);
      column.writeSavings(actual);
      assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
    }
  }
}
