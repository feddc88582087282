package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.WavePart;
import java.util.Arrays;

/** The sweep of one source, in saturating 64-bit arithmetic. It is exact for all inputs. */
final class ScalarSweep {
  private ScalarSweep() {}

  /** Returns the distances of the cell's owned vertices by local index. */
  static long[] computeDistances(SweepProgram program, SweepInput input) {
    long[] values = Arrays.copyOf(input.coreDistances(), program.slotCount());
    long[] distances = new long[program.getPositionCount()];
    for (int position = 0; position < program.ownedCoreCount(); position++) {
      distances[program.localIndexes()[position]] = values[position];
    }
    UpwardSearch seeds = input.upwardSearch();
    int seed = seeds.positions().length - 1;
    for (int position = program.ownedCoreCount(); position < distances.length; position++) {
      long distance = relaxArcs(program.inArcs(), position, values);
      if (seed >= 0 && seeds.positions()[seed] == position) {
        distance = Math.min(distance, seeds.distances()[seed--]);
      }
      values[program.slots()[position]] = distance;
      distances[program.localIndexes()[position]] = distance;
    }
    return distances;
  }

  /** Sweeps one source of a task. */
  static void sweepSource(SweepTask task, int source) {
    SweepProgram program = task.program();
    long[] distances = computeDistances(program, task.copyInput(source));
    for (int target = 0; target < task.targetPositions().length; target++) {
      long distance = distances[program.localIndexes()[task.targetPositions()[target]]];
      task.targetRows().setDistance(target, source, distance);
    }
    task.summaries()[source] = summarizeDistances(distances);
  }

  private static SweepSummary summarizeDistances(long[] distances) {
    long reachedCount = 0;
    long maxDistance = 0;
    long highSum = 0;
    long lowSum = 0;
    for (long distance : distances) {
      if (distance != UNREACHABLE) {
        reachedCount++;
        maxDistance = Math.max(maxDistance, distance);
        highSum += distance >>> 32;
        lowSum += distance & 0xffffffffL;
      }
    }
    int checksum = DistanceChecksum.computeChecksum(distances, distances.length);
    return new SweepSummary(
        reachedCount,
        WavePart.findMinimum(distances, distances.length),
        maxDistance,
        highSum,
        lowSum,
        checksum);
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
