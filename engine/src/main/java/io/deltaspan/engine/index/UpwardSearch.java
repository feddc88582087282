package io.deltaspan.engine.index;

import static io.deltaspan.graph.WeightFormat.UNREACHABLE;

import io.deltaspan.graph.WeightFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * The distances from a source to the vertices of its cell over arcs of ascending rank. They are
 * upper bounds, and exact at the highest vertex of each shortest path or where the path enters the
 * core. The search runs the {@link SweepProgram} backwards, so it needs no priority queue.
 *
 * @param positions the contracted vertices reached, descending
 * @param distances the distance of each of {@code positions}
 * @param coreDistances by core index, mirrors included
 */
record UpwardSearch(int[] positions, long[] distances, long[] coreDistances) {
  static final UpwardSearch EMPTY = new UpwardSearch(new int[0], new long[0], new long[0]);

  static UpwardSearch runSearch(SweepProgram program, int sourceLocalIndex) {
    int[] slots = program.slots();
    int sourcePosition = 0;
    while (program.localIndexes()[sourcePosition] != sourceLocalIndex) {
      sourcePosition++;
    }
    long[] values = new long[program.slotCount()];
    Arrays.fill(values, UNREACHABLE);
    values[slots[sourcePosition]] = 0;
    IntArrayList positions = new IntArrayList();
    LongArrayList distances = new LongArrayList();
    for (int position = sourcePosition; position >= program.ownedCoreCount(); position--) {
      long distance = values[slots[position]];
      if (distance != UNREACHABLE) {
        values[slots[position]] = UNREACHABLE;
        positions.add(position);
        distances.add(distance);
        relaxArcs(program.outArcs(), position, distance, values);
      }
    }
    return new UpwardSearch(
        positions.toIntArray(),
        distances.toLongArray(),
        Arrays.copyOf(values, program.inputCount()));
  }

  private static void relaxArcs(SweepArcs arcs, int position, long distance, long[] values) {
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      int slot = arcs.getSlot(arc);
      values[slot] =
          Math.min(values[slot], WeightFormat.INTEGER.add(distance, arcs.getWeight(arc)));
    }
  }
}
