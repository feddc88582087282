package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.DistanceLayout.WORD_BITS;
import static io.deltaspan.format.DistanceLayout.WORD_MASK;
import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.Arrays;

/** The sweep of one source, in the saturating arithmetic of any layout. It is always exact. */
final class ScalarSweep {
  private ScalarSweep() {}

  /** Returns the unrounded distances of the cell's owned vertices by local index. */
  static long[] computeDistances(DistanceLayout layout, SweepProgram program, SweepInput input) {
    int wordCount = layout.getWordCount();
    long[] values = Arrays.copyOf(input.coreDistances(), program.slotCount() * wordCount);
    long[] distances = new long[program.getPositionCount() * wordCount];
    for (int position = 0; position < program.ownedCoreCount(); position++) {
      layout.copyDistance(values, position, distances, program.localIndexes()[position]);
    }
    UpwardSearch seeds = input.upwardSearch();
    int from = program.ownedCoreCount();
    for (int seed = seeds.positions().length - 1; seed >= 0; seed--) {
      int position = seeds.positions()[seed];
      relaxPositions(layout, program, from, position + 1, values, distances);
      layout.lowerDistance(values, program.slots()[position], seeds.distances(), seed);
      layout.copyDistance(
          values, program.slots()[position], distances, program.localIndexes()[position]);
      from = position + 1;
    }
    relaxPositions(layout, program, from, program.getPositionCount(), values, distances);
    return distances;
  }

  /** Stores each position's distance in {@code values} by slot, and in {@code distances}. */
  private static void relaxPositions(
      DistanceLayout layout,
      SweepProgram program,
      int from,
      int to,
      long[] values,
      long[] distances) {
    switch (layout.getWordCount()) {
      case 1 -> relaxSingles(program, from, to, values, distances);
      case 2 -> relaxPairs(program, from, to, values, distances);
      default -> relaxWords(layout, program, from, to, values, distances);
    }
  }

  /** Sweeps one source of a task. */
  static void sweepSource(DistanceLayout layout, SweepTask task, int source) {
    SweepProgram program = task.program();
    long[] distances = computeDistances(layout, program, task.copyInput(source));
    for (int target = 0; target < task.targetPositions().length; target++) {
      int localIndex = program.localIndexes()[task.targetPositions()[target]];
      task.targetRows().setDistance(target, source, distances, localIndex);
    }
    task.summaries()[source] =
        summarizeDistances(
            layout.isFixedPoint() ? WeightFormat.INTEGER : WeightFormat.FLOAT64,
            layout.roundDistances(distances, program.getPositionCount()));
  }

  private static SweepSummary summarizeDistances(WeightFormat format, long[] distances) {
    long reachedCount = 0;
    long maxDistance = 0;
    ExactSum sum = new ExactSum(format);
    for (long distance : distances) {
      if (distance != UNREACHABLE) {
        reachedCount++;
        maxDistance = Math.max(maxDistance, distance);
        sum.add(distance);
      }
    }
    return new SweepSummary(
        reachedCount,
        SourceBatchPart.findMinimum(distances, distances.length),
        maxDistance,
        sum.toInteger(),
        DistanceChecksum.computeChecksum(distances, distances.length));
  }

  private static void relaxWords(
      DistanceLayout layout,
      SweepProgram program,
      int from,
      int to,
      long[] values,
      long[] distances) {
    SweepArcs arcs = program.inArcs();
    long[] sum = layout.createDistances(1);
    for (int position = from; position < to; position++) {
      int localIndex = program.localIndexes()[position];
      distances[localIndex * sum.length] = UNREACHABLE;
      for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
        int slot = arcs.getSlot(arc);
        long key = values[slot * sum.length];
        if (key != UNREACHABLE
            && layout.add(key, arcs.getWeight(arc)) <= distances[localIndex * sum.length]) {
          layout.addDistances(values, slot, arcs.getWeightWords(), arc, sum, 0);
          layout.lowerDistance(distances, localIndex, sum, 0);
        }
      }
      layout.copyDistance(distances, localIndex, values, program.slots()[position]);
    }
  }

  /** Like {@link #relaxWords} for two words, without its unpredictable branches and short loops. */
  private static void relaxPairs(
      SweepProgram program, int from, int to, long[] values, long[] distances) {
    SweepArcs arcs = program.inArcs();
    long[] weights = arcs.getWeightWords();
    for (int position = from; position < to; position++) {
      long minKey = UNREACHABLE;
      long minLow = 0;
      int end = arcs.starts[position + 1];
      for (int arc = arcs.starts[position]; arc < end; arc++) {
        int offset = 2 * arcs.getSlot(arc);
        long lowSum = values[offset + 1] + weights[2 * arc + 1];
        long key = values[offset] + weights[2 * arc] + (lowSum >>> WORD_BITS);
        long low = lowSum & WORD_MASK;
        if (key < 0 || key >= OVERFLOW) {
          key = Math.max(values[offset], OVERFLOW);
          low = 0;
        }
        long isLess = (key - minKey + ((low - minLow) >> 63)) >> 63;
        minKey += (key - minKey) & isLess;
        minLow += (low - minLow) & isLess;
      }
      values[2 * program.slots()[position]] = minKey;
      values[2 * program.slots()[position] + 1] = minLow;
      distances[2 * program.localIndexes()[position]] = minKey;
      distances[2 * program.localIndexes()[position] + 1] = minLow;
    }
  }

  private static void relaxSingles(
      SweepProgram program, int from, int to, long[] values, long[] distances) {
    for (int position = from; position < to; position++) {
      long distance = relaxArcs(program.inArcs(), position, values);
      values[program.slots()[position]] = distance;
      distances[program.localIndexes()[position]] = distance;
    }
  }

  private static long relaxArcs(SweepArcs arcs, int position, long[] values) {
    long minimum = UNREACHABLE;
    int end = arcs.starts[position + 1];
    for (int arc = arcs.starts[position]; arc < end; arc++) {
      long distance = values[arcs.getSlot(arc)];
      long sum = distance + arcs.getWeight(arc);
      if (sum < 0 || sum > OVERFLOW) {
        sum = Math.max(distance, OVERFLOW);
      }
      // The minimum without a branch, which would be unpredictable.
      long difference = sum - minimum;
      minimum += difference & difference >> 63;
    }
    return minimum;
  }
}
