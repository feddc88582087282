package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import java.util.Arrays;

/**
 * Finds the positions of a program's vertices and slots, since a slot is valid only in the order of
 * a whole sweep. It takes 8 bytes per position, and none per arc.
 *
 * @param slotStarts per slot, the index of its first element in {@code positionsBySlot}
 * @param positionsBySlot the positions that write each slot, ascending
 */
record SweepPositions(int[] positionOfVertex, int[] slotStarts, int[] positionsBySlot) {
  private static final PartSource.DerivedKey<SweepPositions> KEY = new PartSource.DerivedKey<>() {};

  /** All indexes that share the part of {@code program} share the result. */
  static SweepPositions load(PartSource indexParts, int partIndex, SweepProgram program) {
    return indexParts.getComposed(
        partIndex,
        KEY,
        () -> create(program),
        value -> 8L * value.positionOfVertex.length + 4L * value.slotStarts.length);
  }

  private static SweepPositions create(SweepProgram program) {
    int[] slots = program.slots();
    int[] starts = new int[program.slotCount() + 1];
    for (int slot : slots) {
      starts[slot]++;
    }
    for (int slot = 1; slot < starts.length; slot++) {
      starts[slot] += starts[slot - 1];
    }
    int[] positions = new int[slots.length];
    for (int position = slots.length - 1; position >= 0; position--) {
      positions[--starts[slots[position]]] = position;
    }
    return new SweepPositions(program.computePositions(), starts, positions);
  }

  /** Returns the index in {@link #positionsBySlot} of what {@code head} reads in a reused slot. */
  int findWriter(int slot, int head) {
    int index = Arrays.binarySearch(positionsBySlot, slotStarts[slot], slotStarts[slot + 1], head);
    return (index < 0 ? ~index : index) - 1;
  }
}
