package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.DistanceLayout.WORD_MASK;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.hierarchy.simd.PairLaneSweep;
import io.deltaspan.engine.hierarchy.simd.TripleLaneSweep;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the sweeps of pairs and of triples with the scalar sweep, on words that provoke carries.
 */
class PairLaneSweepTest {
  private static final int SOURCE_COUNT = 77;
  private static final int INPUT_COUNT = 5;
  private static final int POSITION_COUNT = 2500;
  private static final long HALF_WORD = 1L << 51;
  private static final long[] LOW_WORDS = {
    0, 1, HALF_WORD - 1, HALF_WORD, HALF_WORD + 1, WORD_MASK - 1, WORD_MASK
  };

  /**
   * The keys of source i start at {@code firstKey} + i, so that some cross the limit. More than two
   * words hold the same numbers, followed by {@code zeroBitCount} zeros.
   */
  @ParameterizedTest
  @CsvSource({
    "0, -60, 2, 0, false",
    "0, -1074, 2, 0, false",
    "2251799813685200, 919, 2, 0, false",
    "4503599627370420, -60, 2, 0, true",
    "4503599627370420, -1074, 2, 0, true",
    "0, -60, 3, 0, false",
    "0, -1074, 3, 51, false",
    "4503599627370420, -60, 3, 17, true",
    "4503599627370420, 300, 5, 104, true"
  })
  void matchesScalarSweepBelowLimit(
      long firstKey, int unitExponent, int wordCount, int zeroBitCount, boolean crossesLimit) {
    SplittableRandom random = new SplittableRandom(firstKey + unitExponent);
    DistanceLayout layout = DistanceLayout.ofExactSums(wordCount, unitExponent - zeroBitCount);
    assertThat(wordCount > 2 || PairLaneSweep.isApplicable(layout)).isTrue();
    long limit = Double.doubleToLongBits(Math.scalb(1.0, unitExponent + 104));
    int[] pendingSources =
        compareWithScalarSweep(
            layout,
            wordCount == 2
                ? new PairLaneSweep(layout)::sweepSources
                : new NarrowedSweep(layout)::sweepSources,
            pairs -> widenPairs(pairs, wordCount, zeroBitCount),
            firstKey,
            (task, source) ->
                Objects.requireNonNull(task.summaries()[source]).maxDistance() < limit,
            random);
    assertThat(pendingSources).hasSizeBetween(crossesLimit ? 5 : 0, crossesLimit ? 60 : 0);
  }

  /** The last keys cross the limit of 2^61. */
  @ParameterizedTest
  @CsvSource({"0, 2", "0, 3", "2305843009213693876, 2", "2305843009213693876, 3"})
  void triplesMatchScalarSweepBelowLimit(long firstKey, int wordCount) {
    SplittableRandom random = new SplittableRandom(firstKey + wordCount);
    DistanceLayout layout = DistanceLayout.ofExactSums(wordCount, -120);
    long keyLimit = 1L << 61;
    UnaryOperator<long[]> widener =
        pairs ->
            IntStream.range(0, pairs.length / 2 * wordCount)
                .mapToLong(
                    offset ->
                        offset % wordCount == 0
                            ? Math.min(pairs[offset / wordCount * 2], keyLimit - 1)
                            : LOW_WORDS[random.nextInt(LOW_WORDS.length)])
                .toArray();
    int[] pendingSources =
        compareWithScalarSweep(
            layout,
            new TripleLaneSweep(layout)::sweepSources,
            widener,
            firstKey,
            (task, source) ->
                Arrays.stream(task.targetRows().copyColumn(source))
                    .allMatch(word -> word < keyLimit || word == UNREACHABLE),
            random);
    assertThat(pendingSources).hasSizeBetween(firstKey > 0 ? 5 : 0, firstKey > 0 ? 60 : 0);
  }

  /** Returns the sources that {@code sweep} leaves; {@code isExact} tests the scalar result. */
  private static int[] compareWithScalarSweep(
      DistanceLayout layout,
      Consumer<SweepTask> sweep,
      UnaryOperator<long[]> widener,
      long firstKey,
      BiPredicate<SweepTask, Integer> isExact,
      SplittableRandom random) {
    int wordCount = layout.getWordCount();
    SweepProgram program = drawProgram(random, wordCount, widener);
    DistanceRows coreRows = new DistanceRows(layout);
    coreRows.resize(INPUT_COUNT, SOURCE_COUNT);
    for (int source = 0; source < SOURCE_COUNT; source++) {
      long[] column = widener.apply(drawDistances(INPUT_COUNT, firstKey + source, random));
      // Every sixth source reaches no input.
      System.arraycopy(layout.createDistances(INPUT_COUNT), 0, column, 0, wordCount * (source % 6));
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
                            widener.apply(drawDistances(2, firstKey + source, random)),
                            new long[0]))
            .toList();
    SweepTask expected = createTask(layout, program, coreRows, searches);
    SweepTask actual = createTask(layout, program, coreRows, searches);

    sweep.accept(actual);

    for (int source = 0; source < SOURCE_COUNT; source++) {
      ScalarSweep.sweepSource(layout, expected, source);
      SweepSummary summary = Objects.requireNonNull(expected.summaries()[source]);
      if (isExact.test(expected, source)) {
        assertThat(actual.summaries()[source]).isEqualTo(summary);
        assertThat(actual.targetRows().copyColumn(source))
            .isEqualTo(expected.targetRows().copyColumn(source));
      } else {
        assertThat(actual.summaries()[source]).isNull();
      }
    }
    return actual.listPendingSources();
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
  private static SweepProgram drawProgram(
      SplittableRandom random, int wordCount, UnaryOperator<long[]> widener) {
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
    SweepArcs arcs = new SweepArcs(starts, slots, widener.apply(weights), wordCount);
    return new SweepProgram(
        INPUT_COUNT, INPUT_COUNT, POSITION_COUNT, positions, positions, arcs, arcs);
  }

  private static long[] widenPairs(long[] pairs, int wordCount, int zeroBitCount) {
    long[] words = new long[pairs.length / 2 * wordCount];
    for (int index = 0; index < pairs.length / 2; index++) {
      BigInteger number =
          BigInteger.valueOf(pairs[2 * index])
              .shiftLeft(52)
              .add(BigInteger.valueOf(pairs[2 * index + 1]))
              .shiftLeft(zeroBitCount);
      for (int word = wordCount - 1; word > 0; word--, number = number.shiftRight(52)) {
        words[index * wordCount + word] = number.longValue() & WORD_MASK;
      }
      words[index * wordCount] = number.longValueExact();
    }
    return words;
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
