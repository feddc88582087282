package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.DistanceLayout.WORD_MASK;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.simd.PairLaneSweep;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the sweep of pairs of doubles with the scalar sweep, on words that provoke carries. */
class PairLaneSweepTest {
  private static final int SOURCE_COUNT = 77;
  private static final int INPUT_COUNT = 5;
  private static final int POSITION_COUNT = 2500;
  private static final long HALF_WORD = 1L << 51;
  private static final long[] LOW_WORDS = {
    0, 1, HALF_WORD - 1, HALF_WORD, HALF_WORD + 1, WORD_MASK - 1, WORD_MASK
  };

  /** The keys of source i start at {@code firstKey} + i, so the last rows cross the limit. */
  @ParameterizedTest
  @CsvSource({
    "0, -60, false",
    "0, -1074, false",
    "2251799813685200, 919, false",
    "4503599627370420, -60, true",
    "4503599627370420, -1074, true"
  })
  void matchesScalarSweepBelowLimit(long firstKey, int unitExponent, boolean crossesLimit) {
    SplittableRandom random = new SplittableRandom(firstKey + unitExponent);
    DistanceLayout layout =
        new WeightFormat(true, 0, new WordScale(2, unitExponent)).toDistanceLayout();
    assertThat(PairLaneSweep.isApplicable(layout)).isTrue();
    SweepProgram program = drawProgram(random);
    DistanceRows coreRows = new DistanceRows(layout);
    coreRows.resize(INPUT_COUNT, SOURCE_COUNT);
    for (int source = 0; source < SOURCE_COUNT; source++) {
      long[] column = drawDistances(INPUT_COUNT, firstKey + source, random);
      // Every sixth source reaches no input.
      System.arraycopy(layout.createDistances(INPUT_COUNT), 0, column, 0, 2 * (source % 6));
      coreRows.setColumn(source, column);
    }
    List<UpwardSearch> searches =
        IntStream.range(0, SOURCE_COUNT)
            .mapToObj(
                source ->
                    source % 4 > 0
                        ? UpwardSearch.EMPTY
                        : new UpwardSearch(
                            new int[] {900 + source, 64},
                            drawDistances(2, firstKey + source, random),
                            new long[0]))
            .toList();
    SweepTask expected = createTask(layout, program, coreRows, searches);
    SweepTask actual = createTask(layout, program, coreRows, searches);

    new PairLaneSweep(layout).sweepSources(actual);

    long limit = layout.roundDistance(new long[] {1L << 52, 0}, 0);
    for (int source = 0; source < SOURCE_COUNT; source++) {
      ScalarSweep.sweepSource(layout, expected, source);
      SweepSummary summary = Objects.requireNonNull(expected.summaries()[source]);
      if (summary.maxDistance() < limit) {
        assertThat(actual.summaries()[source]).isEqualTo(summary);
        assertThat(actual.targetRows().copyColumn(source))
            .isEqualTo(expected.targetRows().copyColumn(source));
      } else {
        assertThat(actual.summaries()[source]).isNull();
      }
    }
    assertThat(actual.listPendingSources())
        .hasSizeBetween(crossesLimit ? 5 : 0, crossesLimit ? 60 : 0);
  }

  private static SweepTask createTask(
      DistanceLayout layout,
      SweepProgram program,
      DistanceRows coreRows,
      List<UpwardSearch> searches) {
    DistanceRows targetRows = new DistanceRows(layout);
    targetRows.resize(POSITION_COUNT, SOURCE_COUNT);
    return new SweepTask(
        program, coreRows, searches, program.slots(), targetRows, new SweepSummary[SOURCE_COUNT]);
  }

  /** Most positions have four arcs, of which one may be too heavy for a double to hold exactly. */
  private static SweepProgram drawProgram(SplittableRandom random) {
    int[] positions = IntStream.range(0, POSITION_COUNT).toArray();
    int[] starts = new int[POSITION_COUNT + 1];
    int[] slots = new int[4 * POSITION_COUNT];
    long[] weights = drawDistances(slots.length, 0, random);
    int arc = 0;
    for (int position = INPUT_COUNT; position < POSITION_COUNT; position++) {
      if (position % 50 > 0) {
        for (int index = 0; index < 4; index++) {
          slots[arc++] = random.nextInt(position);
        }
        // Each heavy arc has a light parallel one.
        slots[arc - 4] = slots[arc - 1];
        weights[2 * (arc - 4)] += position % 3 == 0 ? UNREACHABLE >> random.nextInt(1, 13) : 0;
      }
      starts[position + 1] = arc;
    }
    SweepArcs arcs = new SweepArcs(starts, slots, weights, 2);
    return new SweepProgram(
        INPUT_COUNT, INPUT_COUNT, POSITION_COUNT, positions, positions, arcs, arcs);
  }

  private static long[] drawDistances(int count, long minKey, SplittableRandom random) {
    long[] words = new long[2 * count];
    for (int index = 0; index < count; index++) {
      words[2 * index] = minKey + random.nextInt(3);
      words[2 * index + 1] = LOW_WORDS[random.nextInt(LOW_WORDS.length)];
    }
    return words;
  }
}
