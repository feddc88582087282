package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.ExactSum;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.WavePart;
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
    int seed = seeds.positions().length - 1;
    long[] sum = new long[wordCount];
    for (int position = program.ownedCoreCount();
        position < program.getPositionCount();
        position++) {
      int localIndex = program.localIndexes()[position];
      if (wordCount == 1) {
        distances[localIndex] = relaxArcs(program.inArcs(), position, values);
      } else {
        distances[localIndex * wordCount] = UNREACHABLE;
        relaxWords(layout, program.inArcs(), position, values, sum, distances, localIndex);
      }
      if (seed >= 0 && seeds.positions()[seed] == position) {
        layout.lowerDistance(distances, localIndex, seeds.distances(), seed--);
      }
      layout.copyDistance(distances, localIndex, values, program.slots()[position]);
    }
    return distances;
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
        WavePart.findMinimum(distances, distances.length),
        maxDistance,
        sum.toInteger(),
        DistanceChecksum.computeChecksum(distances, distances.length));
  }

  /** Lowers one of {@code distances} to the sums over the arcs; {@code sum} is a buffer. */
  private static void relaxWords(
      DistanceLayout layout,
      SweepArcs arcs,
      int position,
      long[] values,
      long[] sum,
      long[] distances,
      int localIndex) {
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      int slot = arcs.getSlot(arc);
      long key = values[slot * sum.length];
      if (key != UNREACHABLE
          && layout.add(key, arcs.getWeight(arc)) <= distances[localIndex * sum.length]) {
        layout.addDistances(values, slot, arcs.getWeightWords(), arc, sum, 0);
        layout.lowerDistance(distances, localIndex, sum, 0);
      }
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
