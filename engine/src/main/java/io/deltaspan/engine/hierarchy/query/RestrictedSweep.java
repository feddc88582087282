package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The part of a sweep on which some targets depend (RPHAST; Delling, Goldberg and Werneck, 2011).
 *
 * <p>A position depends only on its neighbors of higher rank, so a few targets need a few percent
 * of a cell. They are selected like live instructions in a compiler: a backward scan retains a
 * position if it is a target or its slot is read later, and then marks the slots that it reads. The
 * result is an ordinary program with the same inputs, and a slot per position.
 *
 * @param retained the position in the whole program of each position of {@code program}
 * @param targetPositions the position in {@code program} of each target
 */
record RestrictedSweep(SweepProgram program, int[] retained, int[] targetPositions) {
  /** {@code targetPositions} are ascending owned positions of {@code whole}. */
  static RestrictedSweep create(SweepProgram whole, int[] targetPositions) {
    int[] retained = selectPositions(whole, targetPositions);
    int coreCount = whole.ownedCoreCount();
    SweepArcs wholeArcs = whole.inArcs();
    int wordCount = wholeArcs.wordCount;
    int[] newSlots = IntStream.range(0, whole.slotCount()).toArray();
    int[] slots = IntStream.range(0, retained.length).toArray();
    int[] starts = new int[retained.length + 1];
    IntArrayList arcSlots = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    for (int index = coreCount; index < retained.length; index++) {
      int position = retained[index];
      for (int arc = wholeArcs.starts[position]; arc < wholeArcs.starts[position + 1]; arc++) {
        arcSlots.add(newSlots[wholeArcs.getSlot(arc)]);
        if (wordCount == 1) {
          weights.add(wholeArcs.getWeight(arc));
        } else {
          weights.addElements(
              weights.size(), wholeArcs.getWeightWords(), arc * wordCount, wordCount);
        }
      }
      starts[index + 1] = arcSlots.size();
      slots[index] = whole.inputCount() + index - coreCount;
      newSlots[whole.slots()[position]] = slots[index];
    }
    SweepArcs arcs = new SweepArcs(starts, arcSlots.toIntArray(), weights.toLongArray(), wordCount);
    return new RestrictedSweep(
        new SweepProgram(
            coreCount,
            whole.inputCount(),
            whole.inputCount() + retained.length - coreCount,
            IntStream.range(0, retained.length).toArray(),
            slots,
            arcs,
            arcs),
        retained,
        Arrays.stream(targetPositions)
            .map(position -> Arrays.binarySearch(retained, position))
            .toArray());
  }

  /** Like {@link CellSweeper#sweepRows}; {@code searches} name positions of the whole program. */
  void sweepRows(
      CellSweeper sweeper,
      DistanceRows coreRows,
      List<UpwardSearch> searches,
      DistanceRows targetRows) {
    List<UpwardSearch> restricted = searches.stream().map(this::restrictSearch).toList();
    var _ = sweeper.sweepRows(program, coreRows, restricted, targetPositions, targetRows);
  }

  private UpwardSearch restrictSearch(UpwardSearch search) {
    int wordCount = program.inArcs().wordCount;
    IntArrayList positions = new IntArrayList();
    LongArrayList distances = new LongArrayList();
    for (int seed = 0; seed < search.positions().length; seed++) {
      int position = Arrays.binarySearch(retained, search.positions()[seed]);
      if (position >= 0) {
        positions.add(position);
        distances.addElements(distances.size(), search.distances(), seed * wordCount, wordCount);
      }
    }
    return new UpwardSearch(positions.toIntArray(), distances.toLongArray(), new long[0]);
  }

  /** Returns, ascending, the core's positions and those on which the targets depend. */
  private static int[] selectPositions(SweepProgram whole, int[] targetPositions) {
    boolean[] isTarget = new boolean[whole.getPositionCount()];
    for (int position : targetPositions) {
      isTarget[position] = true;
    }
    SweepArcs arcs = whole.inArcs();
    int[] slots = whole.slots();
    boolean[] isLive = new boolean[whole.slotCount()];
    IntArrayList retained = new IntArrayList();
    for (int position = slots.length - 1; position >= 0; position--) {
      if (isLive[slots[position]] || isTarget[position] || position < whole.ownedCoreCount()) {
        retained.add(position);
        isLive[slots[position]] = false;
        for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
          isLive[arcs.getSlot(arc)] = true;
        }
      }
    }
    int[] positions = retained.toIntArray();
    return IntArrays.reverse(positions);
  }
}
