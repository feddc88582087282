package io.deltaspan.format.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PatchedColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;

/**
 * The stored form of a {@link SweepProgram} that follows a {@link FrontTree}: the top's positions,
 * each with a slot of its own, and then the pivots by plan index. A pivot's arc names a column of
 * its front, which takes a third of the bits of a slot.
 *
 * @param topPlanIndexes the plan index of each position of the top
 * @param sides the incoming arcs, and the outgoing ones if directed. Those of a pivot descend by
 *     column, and have in place of a slot the columns skipped since the last arc or the pivot
 */
public record PlannedSweep(
    int ownedCoreCount, FrontTree fronts, int[] topPlanIndexes, List<SweepArcs> sides) {

  public void write(ByteWriter output) {
    int directedFlag = sides.size() > 1 ? SweepProgram.DIRECTED_FLAG : 0;
    output.putByte(SweepProgram.PLANNED_FLAG | directedFlag).putInt(ownedCoreCount);
    fronts.write(output);
    PatchedColumn.writeInts(output, topPlanIndexes);
    sides.forEach(arcs -> arcs.write(output, false));
  }

  /** Reads what follows the flags. */
  static PlannedSweep read(ByteReader input, boolean directed, int wordCount) {
    int ownedCoreCount = input.getInt();
    FrontTree fronts = FrontTree.read(input);
    int[] topPlanIndexes = PatchedColumn.readInts(input);
    int positionCount = topPlanIndexes.length + fronts.getPivotCount();
    SweepArcs inArcs = SweepArcs.read(input, positionCount, wordCount, false);
    return new PlannedSweep(
        ownedCoreCount,
        fronts,
        topPlanIndexes,
        directed
            ? List.of(inArcs, SweepArcs.read(input, positionCount, wordCount, false))
            : List.of(inArcs));
  }

  /** Returns the slot of a position of the top, whose mirrors have theirs after the core's. */
  public static int getTopSlot(int position, int ownedCoreCount, int mirrorCount) {
    return position < ownedCoreCount ? position : position + mirrorCount;
  }

  /** Replaces the columns by slots, in place, so this object must not be used afterwards. */
  public SweepProgram resolveProgram() {
    int firstPivotPosition = topPlanIndexes.length;
    int mirrorCount = fronts.topCount - firstPivotPosition;
    int[] localIndexes = new int[firstPivotPosition + fronts.getPivotCount()];
    int[] slots = new int[localIndexes.length];
    int[] slotOfVertex = new int[fronts.localIndexes.length];
    for (int position = 0; position < firstPivotPosition; position++) {
      localIndexes[position] = fronts.localIndexes[topPlanIndexes[position]];
      slots[position] = getTopSlot(position, ownedCoreCount, mirrorCount);
      slotOfVertex[topPlanIndexes[position]] = slots[position];
    }
    for (int mirror = 0; mirror < mirrorCount; mirror++) {
      slotOfVertex[firstPivotPosition + mirror] = ownedCoreCount + mirror;
    }
    int slotCount = assignPivotSlots(slotOfVertex, mirrorCount);
    int pivotCount = fronts.getPivotCount();
    System.arraycopy(
        fronts.localIndexes, fronts.topCount, localIndexes, firstPivotPosition, pivotCount);
    System.arraycopy(slotOfVertex, fronts.topCount, slots, firstPivotPosition, pivotCount);
    sides.forEach(arcs -> resolveColumns(arcs, slotOfVertex, mirrorCount));
    return new SweepProgram(
        ownedCoreCount,
        ownedCoreCount + mirrorCount,
        slotCount,
        localIndexes,
        slots,
        sides.getFirst(),
        sides.getLast());
  }

  /** A pivot's slot is free after the block in which its subtree ends. Returns the slot count. */
  private int assignPivotSlots(int[] slotOfVertex, int mirrorCount) {
    int slotCount = fronts.topCount;
    IntArrayList endedSlots = new IntArrayList();
    IntArrayList freeSlots = new IntArrayList();
    for (int front = 0; front < fronts.getFrontCount(); front++) {
      for (int ended = front - 1; ended != fronts.parents[front]; ended = fronts.parents[ended]) {
        int first = fronts.firstPivots[ended];
        endedSlots.addElements(
            endedSlots.size(), slotOfVertex, first, fronts.firstPivots[ended + 1] - first);
      }
      for (int pivot = fronts.firstPivots[front]; pivot != fronts.firstPivots[front + 1]; pivot++) {
        if ((pivot - mirrorCount) % SweepProgram.BLOCK_LENGTH == 0) {
          freeSlots.addAll(endedSlots);
          endedSlots.clear();
        }
        slotOfVertex[pivot] = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
      }
    }
    return slotCount;
  }

  private void resolveColumns(SweepArcs side, int[] slotOfVertex, int mirrorCount) {
    int[] arcs = side.arcs;
    int[] vertices = fronts.vertices;
    for (int front = 0; front < fronts.getFrontCount(); front++) {
      int position = fronts.firstPivots[front] - mirrorCount;
      for (int own = fronts.starts[front] + fronts.outerCounts[front];
          own != fronts.starts[front + 1];
          own++) {
        int entry = own;
        for (int index = 2 * side.starts[position], end = 2 * side.starts[++position];
            index != end;
            index += 2) {
          entry -= arcs[index] + 1;
          arcs[index] = slotOfVertex[vertices[entry]];
        }
      }
    }
  }
}
