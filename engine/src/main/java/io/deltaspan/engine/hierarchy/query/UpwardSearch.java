package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceCodec;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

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
  record Start(int position, long[] distance) {}

  public static final UpwardSearch EMPTY = new UpwardSearch(new int[0], new long[0], new long[0]);

  /** Searches from an owned vertex. */
  static UpwardSearch runSearch(DistanceLayout layout, SweepProgram program, int sourceLocalIndex) {
    int position = IntArrayList.wrap(program.localIndexes()).indexOf(sourceLocalIndex);
    return runSearch(
        layout, program, List.of(new Start(position, new long[layout.getWordCount()])));
  }

  /** Continues in a group from the {@link #coreDistances} of the search in one of its members. */
  static UpwardSearch runSearch(DistanceLayout layout, GroupIndex group, int member, long[] exit) {
    int[] positions = group.memberPositions().get(member);
    List<Start> starts = new ArrayList<>();
    for (int coreIndex = 0; coreIndex < positions.length; coreIndex++) {
      if (exit[coreIndex * layout.getWordCount()] != UNREACHABLE) {
        starts.add(new Start(positions[coreIndex], layout.getDistance(exit, coreIndex)));
      }
    }
    return runSearch(layout, group.program(), starts);
  }

  /** Searches from several vertices at once. */
  static UpwardSearch runSearch(DistanceLayout layout, SweepProgram program, List<Start> starts) {
    int[] slots = program.slots();
    int wordCount = layout.getWordCount();
    long[] values = layout.createDistances(program.slotCount());
    List<Start> pending = new ArrayList<>();
    for (Start start : starts) {
      if (start.position() >= program.ownedCoreCount() && start.position() < slots.length) {
        pending.add(start);
      } else {
        layout.lowerDistance(values, program.getCoreIndex(start.position()), start.distance(), 0);
      }
    }
    pending.sort(Comparator.comparingInt(Start::position));
    IntArrayList positions = new IntArrayList();
    LongArrayList distances = new LongArrayList();
    while (!pending.isEmpty()) {
      Start start = pending.removeLast();
      layout.lowerDistance(values, slots[start.position()], start.distance(), 0);
      int floor = pending.isEmpty() ? program.ownedCoreCount() - 1 : pending.getLast().position();
      sweepUpward(layout, program, start.position(), floor, values, positions, distances);
    }
    return new UpwardSearch(
        positions.toIntArray(),
        distances.toLongArray(),
        Arrays.copyOf(values, program.inputCount() * wordCount));
  }

  /**
   * Appends the reached positions from {@code from} down to above {@code floor}. It is apart from
   * the handling of the starts, whose variety would make the JIT compile it three times.
   */
  private static void sweepUpward(
      DistanceLayout layout,
      SweepProgram program,
      int from,
      int floor,
      long[] values,
      IntArrayList positions,
      LongArrayList distances) {
    int[] slots = program.slots();
    int wordCount = layout.getWordCount();
    long[] distance = new long[wordCount];
    for (int position = findReachedPosition(slots, values, wordCount, from, floor);
        position > floor;
        position = findReachedPosition(slots, values, wordCount, position - 1, floor)) {
      for (int word = 0, first = slots[position] * wordCount; word != wordCount; word++) {
        distance[word] = values[first + word];
        distances.add(distance[word]);
        values[first + word] = word == 0 ? UNREACHABLE : 0;
      }
      positions.add(position);
      relaxArcs(layout, program.outArcs(), position, distance, values);
    }
  }

  /** Writes {@link #coreDistances} with {@link DistanceCodec}, and returns {@code output}. */
  ByteWriter writeExit(DistanceLayout layout, ByteWriter output) {
    int wordCount = layout.getWordCount();
    DistanceCodec.writeDistances(
        output, coreDistances, 0, coreDistances.length / wordCount, wordCount);
    return output;
  }

  /** Returns the seeds whose distances equal those of {@code source} in the swept {@code rows}. */
  UpwardSearch retainFinalSeeds(DistanceLayout layout, DistanceRows rows, int source) {
    int[] seeds =
        IntStream.range(0, positions.length)
            .filter(seed -> rows.hasDistance(positions[seed], source, distances, seed))
            .toArray();

    return new UpwardSearch(
        Arrays.stream(seeds).map(seed -> positions[seed]).toArray(),
        layout.selectDistances(distances, seeds),
        EMPTY.coreDistances);
  }

  /** Returns this search with only what a sweep needs. */
  UpwardSearch dropCoreDistances() {
    return new UpwardSearch(positions, distances, EMPTY.coreDistances);
  }

  /** Returns the last position up to {@code from} that is reached, but at least {@code floor}. */
  private static int findReachedPosition(
      int[] slots, long[] values, int wordCount, int from, int floor) {
    int position = from;
    while (position > floor && values[slots[position] * wordCount] == UNREACHABLE) {
      position--;
    }
    return position;
  }

  private static void relaxArcs(
      DistanceLayout layout, SweepArcs arcs, int position, long[] distance, long[] values) {
    long[] sum = new long[distance.length];
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      int slot = arcs.getSlot(arc);
      long key = layout.add(distance[0], arcs.getWeight(arc));
      if (sum.length == 1) {
        values[slot] = Math.min(values[slot], key);
      } else if (key <= values[slot * sum.length]) {
        layout.addDistances(distance, 0, arcs.getWeightWords(), arc, sum, 0);
        layout.lowerDistance(values, slot, sum, 0);
      }
    }
  }
}
