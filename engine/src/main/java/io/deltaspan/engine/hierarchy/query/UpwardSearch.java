package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The distances from a source to the vertices of its cell over arcs of ascending rank. They are
 * upper bounds, and exact at the highest vertex of each shortest path or where the path enters the
 * core. The search runs the {@link SweepProgram} backwards, so it needs no priority queue.
 *
 * @param positions the contracted vertices reached, descending
 * @param distances the distance of each of {@code positions}
 * @param coreDistances by core index, mirrors included
 */
public record UpwardSearch(int[] positions, long[] distances, long[] coreDistances) {
  /** An initial distance. Mirrors count as the positions after the last one. */
  record Start(int position, long distance) {}

  public static final UpwardSearch EMPTY = new UpwardSearch(new int[0], new long[0], new long[0]);

  /** Searches from an owned vertex. */
  static UpwardSearch runSearch(SweepProgram program, int sourceLocalIndex) {
    int position = IntArrayList.wrap(program.localIndexes()).indexOf(sourceLocalIndex);
    return runSearch(program, List.of(new Start(position, 0)));
  }

  /** Searches from several vertices at once. */
  static UpwardSearch runSearch(SweepProgram program, List<Start> starts) {
    int[] slots = program.slots();
    long[] values = new long[program.slotCount()];
    Arrays.fill(values, UNREACHABLE);
    List<Start> pending = new ArrayList<>();
    for (Start start : starts) {
      if (start.position() >= program.ownedCoreCount() && start.position() < slots.length) {
        pending.add(start);
      } else {
        int slot = program.getCoreIndex(start.position());
        values[slot] = Math.min(values[slot], start.distance());
      }
    }
    pending.sort(Comparator.comparingInt(Start::position));
    IntArrayList positions = new IntArrayList();
    LongArrayList distances = new LongArrayList();
    int position = pending.isEmpty() ? -1 : pending.getLast().position();
    while (position >= program.ownedCoreCount()) {
      long distance = values[slots[position]];
      while (!pending.isEmpty() && pending.getLast().position() == position) {
        distance = Math.min(distance, pending.removeLast().distance());
      }
      values[slots[position]] = UNREACHABLE;
      positions.add(position);
      distances.add(distance);
      relaxArcs(program.outArcs(), position, distance, values);
      int floor = pending.isEmpty() ? program.ownedCoreCount() - 1 : pending.getLast().position();
      position = findReachedPosition(slots, values, position - 1, floor);
    }
    return new UpwardSearch(
        positions.toIntArray(),
        distances.toLongArray(),
        Arrays.copyOf(values, program.inputCount()));
  }

  /** Returns this search with only what a sweep needs. */
  UpwardSearch dropCoreDistances() {
    return new UpwardSearch(positions, distances, EMPTY.coreDistances);
  }

  /** Starts {@code source} in the search of the next level where this search ends. */
  void addSeeds(LevelSearch search, int source, int cellIndex) {
    for (int coreIndex = 0; coreIndex < coreDistances.length; coreIndex++) {
      if (coreDistances[coreIndex] != UNREACHABLE) {
        search.addSeed(source, cellIndex, coreIndex, coreDistances[coreIndex]);
      }
    }
  }

  /** Returns the last position up to {@code from} that is reached, but at least {@code floor}. */
  private static int findReachedPosition(int[] slots, long[] values, int from, int floor) {
    int position = from;
    while (position > floor && values[slots[position]] == UNREACHABLE) {
      position--;
    }
    return position;
  }

  private static void relaxArcs(SweepArcs arcs, int position, long distance, long[] values) {
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      int slot = arcs.getSlot(arc);
      values[slot] =
          Math.min(values[slot], DistanceLayout.FIXED_POINT.add(distance, arcs.getWeight(arc)));
    }
  }
}
