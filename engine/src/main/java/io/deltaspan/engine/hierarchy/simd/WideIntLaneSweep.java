package io.deltaspan.engine.hierarchy.simd;

import io.deltaspan.format.index.SweepProgram;
import jdk.incubator.vector.IntVector;

/**
 * The 32-bit sweep with rows of 16 vectors, for AVX-512 and its 32 registers. A vertex's loop exit
 * and cache misses are shared by four times the sources. The minima must be local variables to stay
 * in registers, and a loop over narrower parts of the row gains nothing (journal/wide-rows.md).
 */
public final class WideIntLaneSweep extends IntLaneSweep {
  public static final int LANE_COUNT = 16 * LENGTH;
  public static final boolean IS_SUPPORTED = SPECIES.vectorBitSize() == 512;

  public WideIntLaneSweep() {
    super(LANE_COUNT);
  }

  /** One wide pass takes as long as 2.6 narrow ones. */
  @Override
  public int getMinSourceCount() {
    return 2 * IntLaneSweep.LANE_COUNT + 1;
  }

  @Override
  void relaxPositions(SweepProgram program, int from, int to, int initialSlot) {
    int[] rows = offsets;
    int[] starts = program.inArcs().starts;
    int[] arcs = program.inArcs().arcs;
    int[] slots = program.slots();
    for (int position = from; position < to; position++) {
      int row = FIRST_INDEX + initialSlot * LANE_COUNT;
      IntVector min0 = IntVector.fromArray(SPECIES, rows, row);
      IntVector min1 = IntVector.fromArray(SPECIES, rows, row + LENGTH);
      IntVector min2 = IntVector.fromArray(SPECIES, rows, row + 2 * LENGTH);
      IntVector min3 = IntVector.fromArray(SPECIES, rows, row + 3 * LENGTH);
      IntVector min4 = IntVector.fromArray(SPECIES, rows, row + 4 * LENGTH);
      IntVector min5 = IntVector.fromArray(SPECIES, rows, row + 5 * LENGTH);
      IntVector min6 = IntVector.fromArray(SPECIES, rows, row + 6 * LENGTH);
      IntVector min7 = IntVector.fromArray(SPECIES, rows, row + 7 * LENGTH);
      IntVector min8 = IntVector.fromArray(SPECIES, rows, row + 8 * LENGTH);
      IntVector min9 = IntVector.fromArray(SPECIES, rows, row + 9 * LENGTH);
      IntVector min10 = IntVector.fromArray(SPECIES, rows, row + 10 * LENGTH);
      IntVector min11 = IntVector.fromArray(SPECIES, rows, row + 11 * LENGTH);
      IntVector min12 = IntVector.fromArray(SPECIES, rows, row + 12 * LENGTH);
      IntVector min13 = IntVector.fromArray(SPECIES, rows, row + 13 * LENGTH);
      IntVector min14 = IntVector.fromArray(SPECIES, rows, row + 14 * LENGTH);
      IntVector min15 = IntVector.fromArray(SPECIES, rows, row + 15 * LENGTH);
      int end = 2 * starts[position + 1];
      for (int index = 2 * starts[position]; index < end; index += 2) {
        row = FIRST_INDEX + arcs[index] * LANE_COUNT;
        IntVector weight = IntVector.broadcast(SPECIES, arcs[index + 1]);
        min0 = IntVector.fromArray(SPECIES, rows, row).add(weight).min(min0);
        min1 = IntVector.fromArray(SPECIES, rows, row + LENGTH).add(weight).min(min1);
        min2 = IntVector.fromArray(SPECIES, rows, row + 2 * LENGTH).add(weight).min(min2);
        min3 = IntVector.fromArray(SPECIES, rows, row + 3 * LENGTH).add(weight).min(min3);
        min4 = IntVector.fromArray(SPECIES, rows, row + 4 * LENGTH).add(weight).min(min4);
        min5 = IntVector.fromArray(SPECIES, rows, row + 5 * LENGTH).add(weight).min(min5);
        min6 = IntVector.fromArray(SPECIES, rows, row + 6 * LENGTH).add(weight).min(min6);
        min7 = IntVector.fromArray(SPECIES, rows, row + 7 * LENGTH).add(weight).min(min7);
        min8 = IntVector.fromArray(SPECIES, rows, row + 8 * LENGTH).add(weight).min(min8);
        min9 = IntVector.fromArray(SPECIES, rows, row + 9 * LENGTH).add(weight).min(min9);
        min10 = IntVector.fromArray(SPECIES, rows, row + 10 * LENGTH).add(weight).min(min10);
        min11 = IntVector.fromArray(SPECIES, rows, row + 11 * LENGTH).add(weight).min(min11);
        min12 = IntVector.fromArray(SPECIES, rows, row + 12 * LENGTH).add(weight).min(min12);
        min13 = IntVector.fromArray(SPECIES, rows, row + 13 * LENGTH).add(weight).min(min13);
        min14 = IntVector.fromArray(SPECIES, rows, row + 14 * LENGTH).add(weight).min(min14);
        min15 = IntVector.fromArray(SPECIES, rows, row + 15 * LENGTH).add(weight).min(min15);
      }
      row = FIRST_INDEX + slots[position] * LANE_COUNT;
      TYPE.cast(min0).intoArray(rows, row);
      TYPE.cast(min1).intoArray(rows, row + LENGTH);
      TYPE.cast(min2).intoArray(rows, row + 2 * LENGTH);
      TYPE.cast(min3).intoArray(rows, row + 3 * LENGTH);
      TYPE.cast(min4).intoArray(rows, row + 4 * LENGTH);
      TYPE.cast(min5).intoArray(rows, row + 5 * LENGTH);
      TYPE.cast(min6).intoArray(rows, row + 6 * LENGTH);
      TYPE.cast(min7).intoArray(rows, row + 7 * LENGTH);
      TYPE.cast(min8).intoArray(rows, row + 8 * LENGTH);
      TYPE.cast(min9).intoArray(rows, row + 9 * LENGTH);
      TYPE.cast(min10).intoArray(rows, row + 10 * LENGTH);
      TYPE.cast(min11).intoArray(rows, row + 11 * LENGTH);
      TYPE.cast(min12).intoArray(rows, row + 12 * LENGTH);
      TYPE.cast(min13).intoArray(rows, row + 13 * LENGTH);
      TYPE.cast(min14).intoArray(rows, row + 14 * LENGTH);
      TYPE.cast(min15).intoArray(rows, row + 15 * LENGTH);
    }
  }
}
