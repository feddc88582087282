package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.DistanceLayout.FIXED_POINT;
import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.ChildJvm;
import io.deltaspan.engine.hierarchy.simd.IntLaneSweep;
import io.deltaspan.engine.hierarchy.simd.LaneSweep;
import io.deltaspan.engine.hierarchy.simd.LongLaneSweep;
import io.deltaspan.engine.hierarchy.simd.OffsetLaneSweep;
import io.deltaspan.engine.hierarchy.simd.ShortLaneSweep;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the sweeps of 16, 32 and 64 bits with the scalar sweep, at every vector width. */
class OffsetLaneSweepTest {
  private static final int CORE_COUNT = 5;
  private static final int MIRROR_COUNT = 3;
  private static final int INPUT_COUNT = CORE_COUNT + MIRROR_COUNT;

  /** A width that the processor lacks is emulated. */
  @ParameterizedTest
  @ValueSource(ints = {128, 256, 512})
  void matchesScalarSweepAtEveryVectorWidth(int vectorBits) throws Exception {
    assertThat(ChildJvm.runMain(Checks.class, "-Ddeltaspan.vectorBits=" + vectorBits).lines())
        .contains("most lanes: " + vectorBits);
  }

  static final class Checks {
    private Checks() {}

    static void main() {
      checkRandomPrograms();
      checkRealisticCell();
      checkLimitOfShortLanes();
      new PairLaneSweepTest().matchesScalarSweepBelowLimit(4503599627370420L, -60, 2, 0, true);
      System.out.println("most lanes: " + OffsetLaneSweep.MAX_LANE_COUNT);
    }
  }

  /** The sums of 16-bit halves are flushed twice, with offsets close to the limit. */
  @Test
  void sumsOffsetsOfLargeCell() {
    int positionCount = 70_000;
    int[] starts =
        IntStream.rangeClosed(0, positionCount)
            .map(position -> Math.max(0, position - 1))
            .toArray();
    long[] weights = new long[positionCount - 1];
    Arrays.fill(weights, 65_533);
    SweepArcs arcs = new SweepArcs(starts, new int[weights.length], weights);
    int[] slots =
        IntStream.range(0, positionCount)
            .map(position -> position == 0 ? 0 : 1 + position % 64)
            .toArray();
    SweepProgram program =
        new SweepProgram(1, 1, 65, IntStream.range(0, positionCount).toArray(), slots, arcs, arcs);
    DistanceRows coreRows = new DistanceRows(FIXED_POINT);
    coreRows.resize(1, 128);
    List<UpwardSearch> searches = Collections.nCopies(128, UpwardSearch.EMPTY);
    for (LaneSweep sweep : OffsetLaneSweep.createSweeps()) {
      SweepTask task =
          new SweepTask(program, coreRows, searches, new int[0], coreRows, new SweepSummary[128]);
      sweep.sweepSources(task);
      assertThat(task.summaries())
          .extracting(summary -> summary.sum().longValueExact())
          .containsOnly(65_533L * weights.length);
    }
  }

  @Test
  void narrowsPassWithMemoryBudget() {
    SweepProgram program = drawProgram(new SplittableRandom(1), 1000, () -> 1, 0);
    assertThat(CellSweeper.choosePassWidth(program, 1L << 30))
        .isEqualTo(OffsetLaneSweep.MAX_LANE_COUNT);
    assertThat(CellSweeper.choosePassWidth(program, 1 << 20)).isEqualTo(DistanceRows.BLOCK_WIDTH);
    assertThat(CellSweeper.choosePassWidth(program, 0)).isEqualTo(DistanceRows.BLOCK_WIDTH);
  }

  /** Ranges lie around each type's limit, and bases around the limits of the checksum. */
  private static void checkRandomPrograms() {
    long[] bases = {0, (1L << 32) - 40_000, 5L << 40, (1L << 62) - 70_000, OVERFLOW - (1L << 20)};
    long[] hubWeights = {0, 60_000, 3_000_000, (1L << 30) - 66_000, 1L << 31};
    long[] maxWeights = {2, 9000, 14_000, 22_000, 70_000, 1L << 27, 1L << 28, 1L << 59};
    List<LaneSweep> sweeps = OffsetLaneSweep.createSweeps();
    int[] acceptedCounts = new int[sweeps.size()];
    int sourceCount = 0;
    for (int seed = 0; seed < 160; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      long maxWeight = maxWeights[seed % maxWeights.length];
      long hubWeight = hubWeights[random.nextInt(hubWeights.length)];
      long base = bases[random.nextBoolean() ? 0 : random.nextInt(bases.length)];
      SweepProgram program =
          drawProgram(random, random.nextInt(70, 200), () -> random.nextLong(maxWeight), hubWeight);
      SweepTask expected =
          drawTask(
              random,
              program,
              random.nextInt(1, 700),
              Math.max(base, hubWeight),
              hubWeight,
              Math.min(maxWeight, 1 << 18));
      sourceCount += expected.summaries().length;
      for (int index = 0; index < sweeps.size(); index++) {
        acceptedCounts[index] += verifySweep(sweeps.get(index), expected);
      }
    }
    assertThat(acceptedCounts).isSorted();
    assertThat(acceptedCounts[0]).isGreaterThan(sourceCount / 8);
    assertThat(acceptedCounts[2]).isLessThan(sourceCount);
  }

  /** Distant hubs, unreachable vertices and sources that reach nothing force no fallback. */
  private static void checkRealisticCell() {
    SplittableRandom random = new SplittableRandom(7);
    SweepProgram program = drawProgram(random, 400, () -> random.nextLong(500), 3_000_000);
    SweepTask expected = drawTask(random, program, 500, 5_000_000, 3_000_000, 500);
    assertThat(expected.summaries())
        .anyMatch(summary -> summary.reachedCount() == 0)
        .allMatch(summary -> summary.reachedCount() < 400);
    assertThat(verifySweep(new ShortLaneSweep(), expected)).isGreaterThanOrEqualTo(484);
    assertThat(verifySweep(new IntLaneSweep(), expected)).isGreaterThanOrEqualTo(498);
    assertThat(verifySweep(new LongLaneSweep(), expected)).isGreaterThanOrEqualTo(498);
  }

  /** The last vertex's offset is 65,433 + source, so exactly the first 101 sources fit. */
  private static void checkLimitOfShortLanes() {
    SweepArcs arcs = new SweepArcs(new int[] {0, 0, 0, 1, 1}, new int[] {1}, new long[] {65_433});
    int[] positions = {0, 1, 2, 3};
    SweepProgram program = new SweepProgram(2, 2, 4, positions, positions, arcs, arcs);
    DistanceRows coreRows = new DistanceRows(FIXED_POINT);
    coreRows.resize(2, 128);
    for (int source = 0; source < 128; source++) {
      coreRows.setColumn(source, new long[] {1000, 1000 + source});
    }
    SweepTask expected =
        sweepScalar(program, coreRows, Collections.nCopies(128, UpwardSearch.EMPTY));
    assertThat(verifySweep(new ShortLaneSweep(), expected)).isEqualTo(101);
  }

  /** Checks each source that {@code sweep} accepts, and returns their number. */
  private static int verifySweep(LaneSweep sweep, SweepTask expected) {
    SweepTask actual =
        createTask(expected.program(), expected.coreRows(), expected.upwardSearches());
    sweep.sweepSources(actual);
    for (int source = 0; source < actual.summaries().length; source++) {
      if (actual.summaries()[source] != null) {
        assertThat(actual.summaries()[source]).isEqualTo(expected.summaries()[source]);
        assertThat(actual.targetRows().copyColumn(source))
            .isEqualTo(expected.targetRows().copyColumn(source));
      }
    }
    return actual.summaries().length - actual.listPendingSources().length;
  }

  private static SweepTask createTask(
      SweepProgram program, DistanceRows coreRows, List<UpwardSearch> searches) {
    DistanceRows targetRows = new DistanceRows(FIXED_POINT);
    targetRows.resize(program.getPositionCount(), searches.size());
    return new SweepTask(
        program,
        coreRows,
        searches,
        program.localIndexes(),
        targetRows,
        new SweepSummary[searches.size()]);
  }

  private static SweepTask sweepScalar(
      SweepProgram program, DistanceRows coreRows, List<UpwardSearch> searches) {
    SweepTask task = createTask(program, coreRows, searches);
    for (int source = 0; source < searches.size(); source++) {
      ScalarSweep.sweepSource(FIXED_POINT, task, source);
    }
    return task;
  }

  /** In half of the tasks, some sources miss inputs. One source in eight has seeds. */
  private static SweepTask drawTask(
      SplittableRandom random,
      SweepProgram program,
      int width,
      long base,
      long hubWeight,
      long range) {
    boolean missesInputs = width % 2 == 0;
    DistanceRows coreRows = new DistanceRows(FIXED_POINT);
    coreRows.resize(INPUT_COUNT, width);
    List<UpwardSearch> searches = new ArrayList<>();
    for (int source = 0; source < width; source++) {
      long[] column = random.longs(INPUT_COUNT, base, base + range).toArray();
      column[CORE_COUNT] -= hubWeight;
      column[CORE_COUNT + 1] += 200_000 - hubWeight;
      if (missesInputs && random.nextInt(10) == 0) {
        Arrays.fill(
            column,
            0,
            random.nextBoolean() ? INPUT_COUNT : random.nextInt(CORE_COUNT),
            UNREACHABLE);
      }
      coreRows.setColumn(source, column);
      int[] positions = {
        random.nextInt(64, program.getPositionCount()), random.nextInt(CORE_COUNT, 64)
      };
      searches.add(
          random.nextInt(8) > 0
              ? UpwardSearch.EMPTY
              : new UpwardSearch(
                  positions, random.longs(2, base, base + range).toArray(), new long[0]));
    }
    return sweepScalar(program, coreRows, searches);
  }

  /**
   * The last mirror has no arcs. If {@code positionCount} is even, some positions have none either.
   * The second mirror is never a position's only tail.
   */
  private static SweepProgram drawProgram(
      SplittableRandom random, int positionCount, LongSupplier weightSupplier, long hubWeight) {
    int[] slots =
        IntStream.range(0, positionCount)
            .map(position -> position < CORE_COUNT ? position : position + MIRROR_COUNT)
            .toArray();
    int[] starts = new int[positionCount + 1];
    int[] tails = new int[4 * positionCount];
    long[] weights = new long[tails.length];
    int arc = 0;
    for (int position = CORE_COUNT; position < positionCount; position++) {
      int degree = positionCount % 2 == 0 && position % 30 == 0 ? 0 : random.nextInt(1, 4);
      for (int index = 0; index < degree; index++) {
        tails[arc] = slots[random.nextInt(position)];
        weights[arc++] = weightSupplier.getAsLong();
      }
      if (degree > 0 && random.nextInt(8) == 0) {
        tails[arc] = CORE_COUNT;
        weights[arc++] = hubWeight + weightSupplier.getAsLong();
        if (degree < 3) {
          tails[arc] = CORE_COUNT + 1;
          weights[arc++] = hubWeight + weightSupplier.getAsLong();
        }
      }
      starts[position + 1] = arc;
    }
    SweepArcs arcs = new SweepArcs(starts, Arrays.copyOf(tails, arc), Arrays.copyOf(weights, arc));
    return new SweepProgram(
        CORE_COUNT,
        INPUT_COUNT,
        positionCount + MIRROR_COUNT,
        IntStream.range(0, positionCount).toArray(),
        slots,
        arcs,
        arcs);
  }
}
