package io.deltaspan.engine.hierarchy.simd;

import static io.deltaspan.format.DistanceLayout.WORD_BITS;
import static io.deltaspan.format.DistanceLayout.WORD_MASK;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static jdk.incubator.vector.LongVector.fromArray;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LT;

import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.engine.hierarchy.query.SweepTask;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The sweep of exact sums that exceed the 104 bits of a {@link PairLaneSweep}. A lane holds a
 * distance as three integer words, of which the last is zero in a layout of two. Only a vertex
 * needs a carry. Rounding and summaries are scalar (journal/exact-sums.md).
 */
public final class TripleLaneSweep extends WordLaneSweep {
  private static final VectorSpecies<Long> SPECIES = SHAPE.withLanes(long.class);

  /** Prevents boxing, as in {@link IntLaneSweep}. */
  private static final Class<? extends LongVector> TYPE = LongVector.zero(SPECIES).getClass();

  private static final int LENGTH = SPECIES.length();
  private static final int LANE_COUNT = Math.max(16, LENGTH);

  /** A row has the lanes of each word in turn. */
  private static final int ROW_LENGTH = 3 * LANE_COUNT;

  public static final int ROW_BYTES = ROW_LENGTH * Long.BYTES;

  /** A lane is exact if its keys are below this: their sums then stay below {@link #INFINITY}. */
  private static final long LIMIT = 1L << 61;

  private static final long INFINITY = 2 * LIMIT;

  /** One lane's {@link SweepSummary} so far. */
  private static final class Totals {
    final ExactSum sum = new ExactSum(WeightFormat.FLOAT64);
    long reachedCount;
    long minDistance = UNREACHABLE;
    long maxDistance;
    int checksum;
  }

  private final DistanceLayout layout;
  private final int wordCount;
  private long[] words = LongArrays.EMPTY_ARRAY;
  private Totals[] totals = new Totals[0];

  public TripleLaneSweep(DistanceLayout layout) {
    this.layout = layout;
    wordCount = layout.getWordCount();
  }

  public static boolean isApplicable(DistanceLayout layout) {
    return layout.getWordCount() == 2 || layout.getWordCount() == 3;
  }

  @Override
  int chooseLaneCount(SweepTask task, int remainingCount) {
    return task.program().inArcs().maxWeight < LIMIT ? LANE_COUNT : 0;
  }

  @Override
  void prepareLandmark(SweepTask task, int[] sources, int slotCount) {
    words = LongArrays.ensureCapacity(words, Math.multiplyExact(slotCount, ROW_LENGTH), 0);
    totals = new Totals[sources.length];
    Arrays.setAll(totals, _ -> new Totals());
  }

  @Override
  void loadDistance(int slot, int lane, long[] input, int index) {
    long key = input[index * wordCount];
    int offset = slot * ROW_LENGTH + lane;
    words[offset] = key == UNREACHABLE ? INFINITY : Math.min(key, LIMIT);
    for (int word = 1; word < 3; word++) {
      words[offset + word * LANE_COUNT] =
          key < LIMIT && word < wordCount ? input[index * wordCount + word] : 0;
    }
  }

  @Override
  void storeDistance(int slot, int lane, long[] output, int index) {
    int offset = slot * ROW_LENGTH + lane;
    output[index * wordCount] = words[offset] == INFINITY ? UNREACHABLE : words[offset];
    for (int word = 1; word < wordCount; word++) {
      output[index * wordCount + word] = words[offset + word * LANE_COUNT];
    }
  }

  @Override
  void relaxPositions(SweepProgram program, int from, int to, int initialSlot) {
    for (int position = from; position < to; position++) {
      for (int lane = 0; lane < totals.length; lane += LENGTH) {
        relaxVector(program, position, initialSlot, lane);
      }
    }
  }

  private void relaxVector(SweepProgram program, int position, int initialSlot, int lane) {
    long[] rows = words;
    int[] arcs = program.inArcs().arcs;
    long[] weights = program.inArcs().getWeightWords();
    int end = program.inArcs().starts[position + 1];
    int row = initialSlot * ROW_LENGTH + lane;
    LongVector bestHigh = fromArray(SPECIES, rows, row);
    LongVector bestMiddle = fromArray(SPECIES, rows, row + LANE_COUNT);
    LongVector bestLow = fromArray(SPECIES, rows, row + 2 * LANE_COUNT);
    for (int arc = program.inArcs().starts[position]; arc < end; arc++) {
      row = arcs[2 * arc] * ROW_LENGTH + lane;
      int offset = arc * wordCount;
      LongVector high = fromArray(SPECIES, rows, row).add(weights[offset]);
      LongVector middle = fromArray(SPECIES, rows, row + LANE_COUNT).add(weights[offset + 1]);
      LongVector low =
          fromArray(SPECIES, rows, row + 2 * LANE_COUNT)
              .add(wordCount == 3 ? weights[offset + 2] : 0);
      // The sign of the whole difference is that of its first word after the borrows.
      LongVector borrow = low.sub(bestLow).lanewise(ASHR, WORD_BITS);
      borrow = middle.sub(bestMiddle).add(borrow).lanewise(ASHR, WORD_BITS);
      VectorMask<Long> isLess = high.add(borrow).compare(LT, bestHigh);
      bestHigh = TYPE.cast(bestHigh).blend(high, isLess);
      bestMiddle = TYPE.cast(bestMiddle).blend(middle, isLess);
      bestLow = TYPE.cast(bestLow).blend(low, isLess);
    }
    row = program.slots()[position] * ROW_LENGTH + lane;
    LongVector middle = TYPE.cast(bestLow).lanewise(ASHR, WORD_BITS).add(bestMiddle);
    middle.lanewise(ASHR, WORD_BITS).add(bestHigh).intoArray(rows, row);
    middle.and(WORD_MASK).intoArray(rows, row + LANE_COUNT);
    TYPE.cast(bestLow).and(WORD_MASK).intoArray(rows, row + 2 * LANE_COUNT);
  }

  @Override
  boolean summarizePositions(SweepProgram program, int from, int to) {
    long[] distance = new long[wordCount];
    for (int position = from; position < to; position++) {
      int vertexKey = DistanceChecksum.getVertexKey(program.localIndexes()[position]);
      for (int lane = 0; lane < totals.length; lane++) {
        storeDistance(program.slots()[position], lane, distance, 0);
        if (distance[0] != UNREACHABLE) {
          long rounded =
              distance[0] < LIMIT ? layout.roundDistance(distance, 0) : WeightFormat.OVERFLOW;
          Totals total = totals[lane];
          total.reachedCount++;
          total.minDistance = Math.min(total.minDistance, rounded);
          total.maxDistance = Math.max(total.maxDistance, rounded);
          total.checksum += vertexKey * DistanceChecksum.foldDistance(rounded);
          total.sum.add(rounded);
        }
      }
    }
    return true;
  }

  @Override
  @Nullable SweepSummary findExactSummary(int lane) {
    Totals total = totals[lane];
    return total.maxDistance == WeightFormat.OVERFLOW
        ? null
        : new SweepSummary(
            total.reachedCount,
            total.minDistance,
            total.maxDistance,
            total.sum.toInteger(),
            total.checksum);
  }
}
