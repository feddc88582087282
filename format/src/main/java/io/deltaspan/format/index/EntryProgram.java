package io.deltaspan.format.index;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The sweep of a cell for sources outside it. It has only the arcs that paths from the inputs use,
 * in an order of its own.
 *
 * @param wholePositions for each position, that of the same vertex in the cell's whole program
 */
public record EntryProgram(int[] wholePositions, SweepProgram program) {
  /** {@code selectedArcs} are incoming arcs of {@code whole}; the rest is the new order. */
  public static EntryProgram create(
      SweepProgram whole, BitSet selectedArcs, int[] wholePositions, int[] slots, int slotCount) {
    SweepArcs arcs = whole.inArcs();
    int[] newPositions = new int[slots.length];
    int[] starts = new int[slots.length + 1];
    for (int position = 0; position < slots.length; position++) {
      int wholePosition = wholePositions[position];
      newPositions[wholePosition] = position;
      starts[position + 1] = starts[position];
      for (int arc = arcs.starts[wholePosition]; arc < arcs.starts[wholePosition + 1]; arc++) {
        starts[position + 1] += selectedArcs.get(arc) ? 1 : 0;
      }
    }
    int[] tails = new int[starts[slots.length]];
    long[] weights = new long[tails.length * arcs.wordCount];
    // By slot of the whole program: the new slot of the vertex that is in it.
    int[] newSlots = new int[whole.slotCount()];
    Arrays.setAll(newSlots, slot -> slot);
    for (int position = 0; position < slots.length; position++) {
      int newArc = starts[newPositions[position]];
      for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
        if (selectedArcs.get(arc)) {
          tails[newArc] = newSlots[arcs.getSlot(arc)];
          arcs.copyWeight(arc, weights, newArc++);
        }
      }
      newSlots[whole.slots()[position]] = slots[newPositions[position]];
    }
    int[] localIndexes = new int[slots.length];
    Arrays.setAll(localIndexes, position -> whole.localIndexes()[wholePositions[position]]);
    SweepArcs newArcs = new SweepArcs(starts, tails, weights, arcs.wordCount);
    return new EntryProgram(
        wholePositions,
        new SweepProgram(
            whole.ownedCoreCount(),
            whole.inputCount(),
            slotCount,
            localIndexes,
            slots,
            newArcs,
            newArcs));
  }
}
