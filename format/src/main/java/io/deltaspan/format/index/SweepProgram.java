package io.deltaspan.format.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.format.legacy.PackedSweeps;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a sweep (PHAST; Delling, Goldberg, Nowatzyk and Werneck, 2011) computes a
 * cell's distances from those of its core, and where it keeps them.
 *
 * <p>Each owned vertex has a <em>position</em>: first the owned core vertices by core index, then
 * the contracted ones, each after all its neighbors of higher rank. A distance is kept in a
 * <em>slot</em>. The first slots belong to the core vertices and mirrors, by core index. The others
 * are reused like registers: one is free again after the block of positions that reads it last. A
 * sweep therefore needs memory for a few percent of the cell, and most reads hit the cache.
 *
 * @param ownedCoreCount the positions of core vertices
 * @param inputCount the slots of core vertices and mirrors
 * @param localIndexes the snapshot's local index of each position
 * @param slots the slot of each position
 * @param inArcs the arcs that enter each position, for the sweep
 * @param outArcs the arcs that leave it, for the upward search; {@code inArcs} if undirected
 * @param entry a faster sweep for sources outside the cell; not stored
 */
public record SweepProgram(
    int ownedCoreCount,
    int inputCount,
    int slotCount,
    int[] localIndexes,
    int[] slots,
    SweepArcs inArcs,
    SweepArcs outArcs,
    @Nullable EntrySource entry) {

  /** The positions of a block have distinct slots. Part of the stored format. */
  public static final int BLOCK_LENGTH = 64;

  static final int DIRECTED_FLAG = 1;

  /** Without it, the columns are packed, as before 0.3.0. Flag 2 is obsolete. */
  private static final int PATCHED_FLAG = 4;

  /** The rest is a {@link PlannedSweep}. */
  static final int PLANNED_FLAG = 8;

  public SweepProgram(
      int ownedCoreCount,
      int inputCount,
      int slotCount,
      int[] localIndexes,
      int[] slots,
      SweepArcs inArcs,
      SweepArcs outArcs) {
    this(ownedCoreCount, inputCount, slotCount, localIndexes, slots, inArcs, outArcs, null);
  }

  public SweepProgram withEntry(EntrySource newEntry) {
    return new SweepProgram(
        ownedCoreCount, inputCount, slotCount, localIndexes, slots, inArcs, outArcs, newEntry);
  }

  /** Returns the program of the reversed graph. Positions and slots serve both sets of arcs. */
  public SweepProgram reverseArcs() {
    return new SweepProgram(
        ownedCoreCount,
        inputCount,
        slotCount,
        localIndexes,
        slots,
        /* inArcs= */ outArcs,
        /* outArcs= */ inArcs,
        entry == null ? null : entry.reverseArcs());
  }

  public int getPositionCount() {
    return slots.length;
  }

  /** Returns the length of one source's distances to the core vertices and mirrors. */
  public int countInputWords() {
    return inputCount * inArcs.wordCount;
  }

  public long getMemoryBytes() {
    return 8L * slots.length
        + inArcs.getMemoryBytes()
        + (isDirected() ? outArcs.getMemoryBytes() : 0)
        + (entry == null ? 0 : entry.getMemoryBytes());
  }

  @SuppressWarnings("ReferenceEquality")
  public boolean isDirected() {
    return inArcs != outArcs;
  }

  /** Returns a program for sweeps only, with the same positions and slots. */
  public SweepProgram replaceArcs(SweepArcs arcs) {
    return new SweepProgram(ownedCoreCount, inputCount, slotCount, localIndexes, slots, arcs, arcs);
  }

  /** Returns the core index of a core vertex's position; mirrors follow the last position. */
  public int getCoreIndex(int position) {
    return position < slots.length ? position : position - slots.length + ownedCoreCount;
  }

  /** Returns the position of each owned vertex and mirror by local index. */
  public int[] computePositions() {
    int[] positions = IntStream.range(0, slots.length + inputCount - ownedCoreCount).toArray();
    for (int position = 0; position < slots.length; position++) {
      positions[localIndexes[position]] = position;
    }
    return positions;
  }

  public void write(ByteWriter output) {
    output
        .putByte(PATCHED_FLAG | (isDirected() ? DIRECTED_FLAG : 0))
        .putInt(ownedCoreCount)
        .putInt(inputCount)
        .putInt(slotCount);
    PatchedColumn.writeColumn(
        output,
        localIndexes.length,
        position -> {
          int step = localIndexes[position] - (position == 0 ? 0 : localIndexes[position - 1]);
          return ((long) step << 1) ^ (step >> 31);
        });
    PatchedColumn.writeInts(output, slots);
    inArcs.write(output, true);
    if (isDirected()) {
      outArcs.write(output, true);
    }
  }

  public static SweepProgram read(ByteReader input, int wordCount) {
    int flags = input.getByte();
    if ((flags & PLANNED_FLAG) != 0) {
      return PlannedSweep.read(input, (flags & DIRECTED_FLAG) != 0, wordCount).resolveProgram();
    }
    int ownedCoreCount = input.getInt();
    int inputCount = input.getInt();
    int slotCount = input.getInt();
    boolean patched = (flags & PATCHED_FLAG) != 0;
    int[] localIndexes = patched ? PatchedColumn.readInts(input) : input.getPackedInts();
    for (int position = 0, previous = 0; patched && position < localIndexes.length; position++) {
      previous += localIndexes[position] >>> 1 ^ -(localIndexes[position] & 1);
      localIndexes[position] = previous;
    }
    int[] slots = patched ? PatchedColumn.readInts(input) : input.getPackedInts();
    Supplier<SweepArcs> arcReader =
        () ->
            patched
                ? SweepArcs.read(input, slots.length, wordCount, true)
                : PackedSweeps.readArcs(input, wordCount);
    SweepArcs inArcs = arcReader.get();
    SweepArcs outArcs = (flags & DIRECTED_FLAG) != 0 ? arcReader.get() : inArcs;
    return new SweepProgram(
        ownedCoreCount, inputCount, slotCount, localIndexes, slots, inArcs, outArcs);
  }
}
