package io.deltaspan.engine.hierarchy.simd;

import static io.deltaspan.format.DistanceLayout.WORD_BITS;
import static io.deltaspan.format.DistanceLayout.WORD_MASK;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static jdk.incubator.vector.DoubleVector.fromArray;
import static jdk.incubator.vector.VectorOperators.LT;

import io.deltaspan.engine.hierarchy.query.SweepSummary;
import io.deltaspan.engine.hierarchy.query.SweepTask;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * The sweep of exact sums of two words. A lane holds a distance, in the unit of its first word, as
 * a pair of doubles: an integer {@code high}, which is infinite if unreachable, and a multiple
 * {@code low} of 2^-52 between -1/2 and 1/2. For distances below 2^52:
 *
 * <ul>
 *   <li>Adding the highs and adding the lows are both exact, so only a vertex needs a carry.
 *   <li>{@code a < b} is {@code a.high - b.high < b.low - a.low}; both differences are exact.
 *   <li>{@code high + low} is one IEEE addition, and hence the correctly rounded distance.
 * </ul>
 *
 * <p>A larger sum may be inexact, but loses to every sum below 2^52. A lane is therefore accepted
 * if its largest distance is below 2^52 (journal/exact-sweep.md).
 */
public final class PairLaneSweep extends WordLaneSweep {
  private static final VectorSpecies<Double> SPECIES = VectorSpecies.of(double.class, SHAPE);
  private static final VectorSpecies<Long> LONG_SPECIES = VectorSpecies.of(long.class, SHAPE);

  /** These prevent boxing, as in {@link IntLaneSweep}. */
  private static final Class<? extends DoubleVector> TYPE = DoubleVector.zero(SPECIES).getClass();

  private static final Class<? extends LongVector> LONG_TYPE =
      LongVector.zero(LONG_SPECIES).getClass();

  private static final int LENGTH = SPECIES.length();
  private static final int LANE_COUNT = 8 * LENGTH;

  /** A row alternates a vector of highs with the vector of their lows. */
  private static final int ROW_LENGTH = 2 * LANE_COUNT;

  /** Aligns the rows like {@link IntLaneSweep}. */
  private static final int FIRST_INDEX = 6;

  private static final double LIMIT = 0x1p52;
  private static final double LOW_UNIT = 0x1p-52;

  /** Adding and then subtracting this rounds a low to an integer. */
  private static final double CARRY_BIAS = 0x1.8p52;

  /** Adding this to a low, or {@link #LIMIT} to a high, makes the bits of the sum linear in it. */
  private static final double LOW_BIAS = 1.5;

  /** This many words add up in a long without overflow. */
  private static final int FLUSH_INTERVAL = 1 << 10;

  /** The value of 1 in a high. */
  private final double highUnit;

  /** Of the current pass: all lanes, or one vector for few sources. */
  private int laneCount;

  private double[] pairs = new double[0];
  private final int[] vertexKeys = new int[SweepProgram.BLOCK_LENGTH];
  private final int[] rowOffsets = new int[SweepProgram.BLOCK_LENGTH];
  private final long[] reachedCounts = new long[LANE_COUNT];
  private final long[] minDistances = new long[LANE_COUNT];
  private final long[] maxDistances = new long[LANE_COUNT];

  /** Two 32-bit sums per lane: of the vertex key times each half of the distance's successor. */
  private final long[] checksums = new long[LANE_COUNT];

  /** The sums of the rounded distances, in three words that each flush normalizes. */
  private final long[] topSums = new long[LANE_COUNT];

  private final long[] highSums = new long[LANE_COUNT];
  private final long[] lowSums = new long[LANE_COUNT];

  public PairLaneSweep(DistanceLayout layout) {
    highUnit = layout.getUnit() / LOW_UNIT;
  }

  /** Returns whether {@code layout} has two words, and scaling by its unit is exact and finite. */
  public static boolean isApplicable(DistanceLayout layout) {
    return layout.getWordCount() == 2 && Double.isFinite(layout.getUnit() / LOW_UNIT * LIMIT);
  }

  @Override
  int chooseLaneCount(SweepTask task, int remainingCount) {
    return LANE_COUNT;
  }

  @Override
  void prepareLandmark(SweepTask task, int[] sources, int slotCount) {
    laneCount = sources.length <= LENGTH ? LENGTH : LANE_COUNT;
    pairs =
        DoubleArrays.ensureCapacity(
            pairs, FIRST_INDEX + Math.multiplyExact(slotCount, 2 * laneCount), 0);
    for (long[] summary :
        List.of(reachedCounts, maxDistances, checksums, topSums, highSums, lowSums)) {
      Arrays.fill(summary, 0);
    }
    Arrays.fill(minDistances, UNREACHABLE);
  }

  private int locateHigh(int slot, int lane) {
    return FIRST_INDEX + slot * 2 * laneCount + lane + (lane & -LENGTH);
  }

  @Override
  void loadDistance(int slot, int lane, long[] input, int index) {
    long key = input[2 * index];
    long carry = input[2 * index + 1] >>> (WORD_BITS - 1);
    int high = locateHigh(slot, lane);
    pairs[high] = key == UNREACHABLE ? Double.POSITIVE_INFINITY : (double) (key + carry);
    pairs[high + LENGTH] = (double) (input[2 * index + 1] - (carry << WORD_BITS)) * LOW_UNIT;
  }

  @Override
  void storeDistance(int slot, int lane, long[] output, int index) {
    int high = locateHigh(slot, lane);
    boolean isReached = pairs[high] < Double.POSITIVE_INFINITY;
    long low = isReached ? (long) (pairs[high + LENGTH] * LIMIT) : 0;
    output[2 * index] = isReached ? (long) pairs[high] + (low >> WORD_BITS) : UNREACHABLE;
    output[2 * index + 1] = low & WORD_MASK;
  }

  @Override
  void relaxPositions(SweepProgram program, int from, int to, int initialSlot) {
    if (laneCount == LENGTH) {
      relaxNarrowRows(program, from, to, initialSlot);
    } else {
      relaxWideRows(program, from, to, initialSlot);
    }
  }

  private void relaxNarrowRows(SweepProgram program, int from, int to, int initialSlot) {
    double[] rows = pairs;
    int[] starts = program.inArcs().starts;
    int[] arcs = program.inArcs().arcs;
    long[] weights = program.inArcs().getWeightWords();
    for (int position = from; position < to; position++) {
      int row = FIRST_INDEX + initialSlot * 2 * LENGTH;
      DoubleVector minHigh = fromArray(SPECIES, rows, row);
      DoubleVector minLow = fromArray(SPECIES, rows, row + LENGTH);
      int end = 2 * starts[position + 1];
      for (int index = 2 * starts[position]; index < end; index += 2) {
        row = FIRST_INDEX + arcs[index] * 2 * LENGTH;
        DoubleVector high = fromArray(SPECIES, rows, row).add((double) weights[index]);
        DoubleVector low =
            fromArray(SPECIES, rows, row + LENGTH).add((double) weights[index + 1] * LOW_UNIT);
        VectorMask<Double> isLess = high.sub(minHigh).compare(LT, TYPE.cast(minLow).sub(low));
        minHigh = TYPE.cast(minHigh).blend(high, isLess);
        minLow = TYPE.cast(minLow).blend(low, isLess);
      }
      row = FIRST_INDEX + program.slots()[position] * 2 * LENGTH;
      DoubleVector carry = TYPE.cast(minLow).add(CARRY_BIAS).sub(CARRY_BIAS);
      carry.add(minHigh).intoArray(rows, row);
      TYPE.cast(minLow).sub(carry).intoArray(rows, row + LENGTH);
    }
  }

  /** Has no helper methods, since the JIT compiler boxes vectors if it does not inline one. */
  private void relaxWideRows(SweepProgram program, int from, int to, int initialSlot) {
    double[] rows = pairs;
    int[] starts = program.inArcs().starts;
    int[] arcs = program.inArcs().arcs;
    long[] weights = program.inArcs().getWeightWords();
    int[] slots = program.slots();
    boolean hasSeeds = initialSlot != program.slotCount();
    DoubleVector bias = DoubleVector.broadcast(SPECIES, CARRY_BIAS);
    for (int position = from; position < to; position++) {
      int index = 2 * starts[position];
      int end = 2 * starts[position + 1];
      // The first arc replaces an initial slot that is all infinite, which saves its comparison.
      int row = FIRST_INDEX + initialSlot * ROW_LENGTH;
      double firstHigh = 0;
      double firstLow = 0;
      if (!hasSeeds && index < end) {
        row = FIRST_INDEX + arcs[index] * ROW_LENGTH;
        firstHigh = (double) weights[index];
        firstLow = (double) weights[index + 1] * LOW_UNIT;
        index += 2;
      }
      DoubleVector highWeight = DoubleVector.broadcast(SPECIES, firstHigh);
      DoubleVector lowWeight = DoubleVector.broadcast(SPECIES, firstLow);
      DoubleVector high0 = fromArray(SPECIES, rows, row).add(highWeight);
      DoubleVector low0 = fromArray(SPECIES, rows, row + LENGTH).add(lowWeight);
      DoubleVector high1 = fromArray(SPECIES, rows, row + 2 * LENGTH).add(highWeight);
      DoubleVector low1 = fromArray(SPECIES, rows, row + 3 * LENGTH).add(lowWeight);
      DoubleVector high2 = fromArray(SPECIES, rows, row + 4 * LENGTH).add(highWeight);
      DoubleVector low2 = fromArray(SPECIES, rows, row + 5 * LENGTH).add(lowWeight);
      DoubleVector high3 = fromArray(SPECIES, rows, row + 6 * LENGTH).add(highWeight);
      DoubleVector low3 = fromArray(SPECIES, rows, row + 7 * LENGTH).add(lowWeight);
      DoubleVector high4 = fromArray(SPECIES, rows, row + 8 * LENGTH).add(highWeight);
      DoubleVector low4 = fromArray(SPECIES, rows, row + 9 * LENGTH).add(lowWeight);
      DoubleVector high5 = fromArray(SPECIES, rows, row + 10 * LENGTH).add(highWeight);
      DoubleVector low5 = fromArray(SPECIES, rows, row + 11 * LENGTH).add(lowWeight);
      DoubleVector high6 = fromArray(SPECIES, rows, row + 12 * LENGTH).add(highWeight);
      DoubleVector low6 = fromArray(SPECIES, rows, row + 13 * LENGTH).add(lowWeight);
      DoubleVector high7 = fromArray(SPECIES, rows, row + 14 * LENGTH).add(highWeight);
      DoubleVector low7 = fromArray(SPECIES, rows, row + 15 * LENGTH).add(lowWeight);
      for (; index < end; index += 2) {
        row = FIRST_INDEX + arcs[index] * ROW_LENGTH;
        highWeight = DoubleVector.broadcast(SPECIES, (double) weights[index]);
        lowWeight = DoubleVector.broadcast(SPECIES, (double) weights[index + 1] * LOW_UNIT);
        DoubleVector high = fromArray(SPECIES, rows, row).add(highWeight);
        DoubleVector low = fromArray(SPECIES, rows, row + LENGTH).add(lowWeight);
        VectorMask<Double> isLess = high.sub(high0).compare(LT, TYPE.cast(low0).sub(low));
        high0 = TYPE.cast(high0).blend(high, isLess);
        low0 = TYPE.cast(low0).blend(low, isLess);
        high = fromArray(SPECIES, rows, row + 2 * LENGTH).add(highWeight);
        low = fromArray(SPECIES, rows, row + 3 * LENGTH).add(lowWeight);
        isLess = high.sub(high1).compare(LT, TYPE.cast(low1).sub(low));
        high1 = TYPE.cast(high1).blend(high, isLess);
        low1 = TYPE.cast(low1).blend(low, isLess);
        high = fromArray(SPECIES, rows, row + 4 * LENGTH).add(highWeight);
        low = fromArray(SPECIES, rows, row + 5 * LENGTH).add(lowWeight);
        isLess = high.sub(high2).compare(LT, TYPE.cast(low2).sub(low));
        high2 = TYPE.cast(high2).blend(high, isLess);
        low2 = TYPE.cast(low2).blend(low, isLess);
        high = fromArray(SPECIES, rows, row + 6 * LENGTH).add(highWeight);
        low = fromArray(SPECIES, rows, row + 7 * LENGTH).add(lowWeight);
        isLess = high.sub(high3).compare(LT, TYPE.cast(low3).sub(low));
        high3 = TYPE.cast(high3).blend(high, isLess);
        low3 = TYPE.cast(low3).blend(low, isLess);
        high = fromArray(SPECIES, rows, row + 8 * LENGTH).add(highWeight);
        low = fromArray(SPECIES, rows, row + 9 * LENGTH).add(lowWeight);
        isLess = high.sub(high4).compare(LT, TYPE.cast(low4).sub(low));
        high4 = TYPE.cast(high4).blend(high, isLess);
        low4 = TYPE.cast(low4).blend(low, isLess);
        high = fromArray(SPECIES, rows, row + 10 * LENGTH).add(highWeight);
        low = fromArray(SPECIES, rows, row + 11 * LENGTH).add(lowWeight);
        isLess = high.sub(high5).compare(LT, TYPE.cast(low5).sub(low));
        high5 = TYPE.cast(high5).blend(high, isLess);
        low5 = TYPE.cast(low5).blend(low, isLess);
        high = fromArray(SPECIES, rows, row + 12 * LENGTH).add(highWeight);
        low = fromArray(SPECIES, rows, row + 13 * LENGTH).add(lowWeight);
        isLess = high.sub(high6).compare(LT, TYPE.cast(low6).sub(low));
        high6 = TYPE.cast(high6).blend(high, isLess);
        low6 = TYPE.cast(low6).blend(low, isLess);
        high = fromArray(SPECIES, rows, row + 14 * LENGTH).add(highWeight);
        low = fromArray(SPECIES, rows, row + 15 * LENGTH).add(lowWeight);
        isLess = high.sub(high7).compare(LT, TYPE.cast(low7).sub(low));
        high7 = TYPE.cast(high7).blend(high, isLess);
        low7 = TYPE.cast(low7).blend(low, isLess);
      }
      row = FIRST_INDEX + slots[position] * ROW_LENGTH;
      DoubleVector carry = TYPE.cast(low0).add(bias).sub(bias);
      carry.add(high0).intoArray(rows, row);
      TYPE.cast(low0).sub(carry).intoArray(rows, row + LENGTH);
      carry = TYPE.cast(low1).add(bias).sub(bias);
      carry.add(high1).intoArray(rows, row + 2 * LENGTH);
      TYPE.cast(low1).sub(carry).intoArray(rows, row + 3 * LENGTH);
      carry = TYPE.cast(low2).add(bias).sub(bias);
      carry.add(high2).intoArray(rows, row + 4 * LENGTH);
      TYPE.cast(low2).sub(carry).intoArray(rows, row + 5 * LENGTH);
      carry = TYPE.cast(low3).add(bias).sub(bias);
      carry.add(high3).intoArray(rows, row + 6 * LENGTH);
      TYPE.cast(low3).sub(carry).intoArray(rows, row + 7 * LENGTH);
      carry = TYPE.cast(low4).add(bias).sub(bias);
      carry.add(high4).intoArray(rows, row + 8 * LENGTH);
      TYPE.cast(low4).sub(carry).intoArray(rows, row + 9 * LENGTH);
      carry = TYPE.cast(low5).add(bias).sub(bias);
      carry.add(high5).intoArray(rows, row + 10 * LENGTH);
      TYPE.cast(low5).sub(carry).intoArray(rows, row + 11 * LENGTH);
      carry = TYPE.cast(low6).add(bias).sub(bias);
      carry.add(high6).intoArray(rows, row + 12 * LENGTH);
      TYPE.cast(low6).sub(carry).intoArray(rows, row + 13 * LENGTH);
      carry = TYPE.cast(low7).add(bias).sub(bias);
      carry.add(high7).intoArray(rows, row + 14 * LENGTH);
      TYPE.cast(low7).sub(carry).intoArray(rows, row + 15 * LENGTH);
    }
  }

  @Override
  boolean summarizePositions(SweepProgram program, int from, int to) {
    int[] localIndexes = program.localIndexes();
    for (int position = from; position < to; position++) {
      vertexKeys[position - from] = DistanceChecksum.getVertexKey(localIndexes[position]);
      rowOffsets[position - from] = program.slots()[position] * 2 * laneCount;
    }
    for (int lane = 0; lane < laneCount; lane += LENGTH) {
      if (!summarizeReachedVector(from, to, lane)) {
        summarizeVector(from, to, lane);
      }
    }
    if (to % FLUSH_INTERVAL == 0 || to == localIndexes.length) {
      flushSums((to - 1) % FLUSH_INTERVAL + 1);
    }
    return true;
  }

  /**
   * Takes 12 operations per position instead of the 18 of {@link #summarizeVector}. Returns false,
   * and changes nothing, if any distance is infinite.
   */
  private boolean summarizeReachedVector(int from, int to, int lane) {
    double[] rows = pairs;
    int firstIndex = locateHigh(0, lane);
    LongVector minimum = LongVector.fromArray(LONG_SPECIES, minDistances, lane);
    LongVector maximum = LongVector.fromArray(LONG_SPECIES, maxDistances, lane);
    IntVector checksum = LongVector.fromArray(LONG_SPECIES, checksums, lane).reinterpretAsInts();
    LongVector highSum = LongVector.fromArray(LONG_SPECIES, highSums, lane);
    LongVector lowSum = LongVector.fromArray(LONG_SPECIES, lowSums, lane);
    for (int position = from; position < to; position++) {
      int index = firstIndex + rowOffsets[position - from];
      DoubleVector high = fromArray(SPECIES, rows, index);
      DoubleVector rounded = high.add(fromArray(SPECIES, rows, index + LENGTH));
      LongVector bits = rounded.mul(highUnit).reinterpretAsLongs();
      minimum = bits.min(minimum);
      maximum = bits.max(maximum);
      checksum = bits.add(1).reinterpretAsInts().mul(vertexKeys[position - from]).add(checksum);
      highSum = high.add(LIMIT).reinterpretAsLongs().add(highSum);
      lowSum = rounded.sub(high).add(LOW_BIAS).reinterpretAsLongs().add(lowSum);
    }
    if (LONG_TYPE
        .cast(maximum)
        .eq(Double.doubleToRawLongBits(Double.POSITIVE_INFINITY))
        .anyTrue()) {
      return false;
    }
    LongVector.fromArray(LONG_SPECIES, reachedCounts, lane)
        .add((long) to - from)
        .intoArray(reachedCounts, lane);
    LONG_TYPE.cast(minimum).intoArray(minDistances, lane);
    LONG_TYPE.cast(maximum).intoArray(maxDistances, lane);
    IntLaneSweep.TYPE.cast(checksum).reinterpretAsLongs().intoArray(checksums, lane);
    LONG_TYPE.cast(highSum).intoArray(highSums, lane);
    LONG_TYPE.cast(lowSum).intoArray(lowSums, lane);
    return true;
  }

  private void summarizeVector(int from, int to, int lane) {
    double[] rows = pairs;
    int firstIndex = locateHigh(0, lane);
    DoubleVector zero = DoubleVector.zero(SPECIES);
    DoubleVector infinity = DoubleVector.broadcast(SPECIES, Double.POSITIVE_INFINITY);
    DoubleVector integerOne = DoubleVector.broadcast(SPECIES, Double.longBitsToDouble(1));
    DoubleVector unit = DoubleVector.broadcast(SPECIES, highUnit);
    DoubleVector highBias = DoubleVector.broadcast(SPECIES, LIMIT);
    DoubleVector lowBias = DoubleVector.broadcast(SPECIES, LOW_BIAS);
    LongVector count = LongVector.fromArray(LONG_SPECIES, reachedCounts, lane);
    LongVector minimum = LongVector.fromArray(LONG_SPECIES, minDistances, lane);
    LongVector maximum = LongVector.fromArray(LONG_SPECIES, maxDistances, lane);
    LongVector checksum = LongVector.fromArray(LONG_SPECIES, checksums, lane);
    LongVector highSum = LongVector.fromArray(LONG_SPECIES, highSums, lane);
    LongVector lowSum = LongVector.fromArray(LONG_SPECIES, lowSums, lane);
    for (int position = from; position < to; position++) {
      int index = firstIndex + rowOffsets[position - from];
      DoubleVector storedHigh = fromArray(SPECIES, rows, index);
      DoubleVector storedSum = storedHigh.add(fromArray(SPECIES, rows, index + LENGTH));
      VectorMask<Double> isReached = storedHigh.compare(LT, infinity);
      DoubleVector high = zero.blend(storedHigh, isReached);
      DoubleVector rounded = zero.blend(storedSum, isReached);
      LongVector increment = zero.blend(integerOne, isReached).reinterpretAsLongs();
      LongVector bits = rounded.mul(unit).reinterpretAsLongs();
      IntVector key = IntVector.broadcast(IntLaneSweep.SPECIES, vertexKeys[position - from]);
      IntVector terms = bits.add(increment).reinterpretAsInts().mul(key);
      count = increment.add(count);
      minimum = storedSum.mul(unit).reinterpretAsLongs().min(minimum);
      maximum = bits.max(maximum);
      checksum = terms.add(LONG_TYPE.cast(checksum).reinterpretAsInts()).reinterpretAsLongs();
      // rounded - high is exact, so the two integer sums add up to the sum of rounded distances.
      highSum = high.add(highBias).reinterpretAsLongs().add(highSum);
      lowSum = rounded.sub(high).add(lowBias).reinterpretAsLongs().add(lowSum);
    }
    LONG_TYPE.cast(count).intoArray(reachedCounts, lane);
    LONG_TYPE.cast(minimum).intoArray(minDistances, lane);
    LONG_TYPE.cast(maximum).intoArray(maxDistances, lane);
    LONG_TYPE.cast(checksum).intoArray(checksums, lane);
    LONG_TYPE.cast(highSum).intoArray(highSums, lane);
    LONG_TYPE.cast(lowSum).intoArray(lowSums, lane);
  }

  /**
   * Removes the biases of {@code positionCount} positions from the sums, and moves their carries.
   */
  private void flushSums(int positionCount) {
    for (int lane = 0; lane < laneCount; lane++) {
      long low = lowSums[lane] - positionCount * Double.doubleToRawLongBits(LOW_BIAS);
      long high =
          highSums[lane] - positionCount * Double.doubleToRawLongBits(LIMIT) + (low >> WORD_BITS);
      lowSums[lane] = low & WORD_MASK;
      highSums[lane] = high & WORD_MASK;
      topSums[lane] += high >> WORD_BITS;
    }
  }

  @Override
  @Nullable SweepSummary findExactSummary(int lane) {
    if (Double.longBitsToDouble(maxDistances[lane]) >= LIMIT * highUnit) {
      return null;
    }
    BigInteger sum = BigInteger.ZERO;
    for (long word : new long[] {topSums[lane], highSums[lane], lowSums[lane]}) {
      sum = sum.shiftLeft(WORD_BITS).add(BigInteger.valueOf(word));
    }
    return new SweepSummary(
        reachedCounts[lane],
        reachedCounts[lane] == 0 ? UNREACHABLE : minDistances[lane],
        maxDistances[lane],
        sum.shiftLeft(Math.getExponent(highUnit) - Double.MIN_EXPONENT),
        (int) checksums[lane] + (int) (checksums[lane] >>> 32) * DistanceChecksum.HIGH_FACTOR);
  }
}
