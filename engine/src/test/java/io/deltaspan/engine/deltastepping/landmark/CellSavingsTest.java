package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static io.deltaspan.format.result.SavingReference.CHUNK_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.engine.hierarchy.ChildJvm;
import io.deltaspan.format.WeightFormat;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CellSavingsTest {
  private static final int CEILING = (1 << 29) - 1;
  private static final long DETACHED = 1L << 40;

  /** A width that the processor lacks is emulated. */
  @ParameterizedTest
  @ValueSource(ints = {128, 256, 512})
  void matchesTheSummaryOfTheDistances(int vectorBits) throws Exception {
    assertThat(ChildJvm.runMain(Checks.class, "-Ddeltaspan.vectorBits=" + vectorBits))
        .contains("checked");
  }

  @Test
  void declinesWideDistancesAndSavingsOfDetachedVertices() {
    CellSavings cell = new CellSavings(new int[] {0, 1}, 2, new long[] {7, DETACHED}, DETACHED);
    assertThat(cell.new Summarizer((1 << 30) - 7, false, CEILING).summarizeColumn()).isNull();
    for (boolean isDetached : new boolean[] {false, true}) {
      CellSavings.Summarizer summarizer = cell.new Summarizer(0, isDetached, CEILING);
      summarizer.addMask(0, isDetached ? 1 : 2);
      assertThat(summarizer.summarizeColumn()).isNull();
    }
  }

  /** One boxed vector per step would be more than 1 KB (journal/vector-boxing.md). */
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
    assertThat(output.lines().filter(line -> line.matches("\\d+"))).containsExactly("0");
  }

  static final class AllocationProbe {
    private AllocationProbe() {}

    static void main() {
      CellSavings cell = new CellSavings(new int[1], 1, new long[1], DETACHED);
      CellSavings.Summarizer summarizer = cell.new Summarizer(0, false, 0);
      int[] lanes = new int[CHUNK_LENGTH];
      for (int run = 0; run < 30_000; run++) {
        summarizer.addChunk(0, lanes);
      }
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      summarizer.addChunk(0, lanes);
      System.out.println(threads.getCurrentThreadAllocatedBytes() - startBytes);
    }
  }

  static final class Checks {
    private Checks() {}

    static void main() {
      SplittableRandom random = new SplittableRandom(1);
      for (int trial = 0; trial < 600; trial++) {
        verifyColumn(random.nextInt(new int[] {4, 300, 3000}[trial % 3]), random);
      }
      System.out.println("checked");
    }

    /** The detached vertices have row 0, whose saving is 0, as is that of the padding. */
    private static void verifyColumn(int count, SplittableRandom random) {
      int rowCount = 2 + random.nextInt(count + 1);
      boolean areAllDetached = random.nextInt(11) == 0;
      int[] rows = random.ints(count, 0, areAllDetached ? 1 : rowCount).toArray();
      int offset = random.nextInt(CEILING, 2 * CEILING);
      int[] savings = random.ints(rowCount + 1L, 0, 1 << random.nextInt(30)).toArray();
      savings[0] = 0;
      savings[rowCount] = 0;
      long[] potentials = new long[count];
      long[] distances = new long[count];
      for (int vertex = 0; vertex < count; vertex++) {
        boolean isDetached = rows[vertex] == 0 && (areAllDetached || random.nextBoolean());
        potentials[vertex] = isDetached ? DETACHED : random.nextInt((1 << 30) - offset);
        distances[vertex] =
            isDetached ? UNREACHABLE : offset + potentials[vertex] - savings[rows[vertex]];
      }

      CellSavings cell = new CellSavings(rows, rowCount, potentials, DETACHED);
      CellSavings.Summarizer summarizer = cell.new Summarizer(offset, false, CEILING);
      for (int first = 0; first < cell.rows.length; first += CHUNK_LENGTH) {
        summarizer.addChunk(
            first,
            Arrays.stream(cell.rows, first, first + CHUNK_LENGTH)
                .map(row -> CEILING - savings[row])
                .toArray());
      }
      assertThat(summarizer.summarizeColumn())
          .isEqualTo(
              new SourceBatchTotals(WeightFormat.INTEGER, 1).addDistances(0, distances, count));
    }
  }
}
