package io.deltaspan.engine.hierarchy.simd;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;

/**
 * Selects the <em>entry arcs</em> of a cell: those on a shortest path from one of its inputs. A
 * source outside the cell needs no others, and on roads they are half of the arcs
 * (journal/entry-arcs.md).
 *
 * <p>The selection is a sweep with each input as a source, on weights that are rounded down to fit
 * in 32-bit lanes. Each arc of a path loses less than 1, so an arc is retained if it is tight
 * within the number of arcs of the longest path.
 */
public final class EntryArcSelector {
  /** A weight of more words may exceed a double. */
  public static final int MAX_WORD_COUNT = 16;

  /** Rounded distances stay below this, and so below the lanes' infinity. */
  private static final double MAX_ROUNDED_DISTANCE = 1 << 29;

  /** Exceeds the relative error of an approximated weight. */
  private static final double ROUNDING_SLACK = 1 + 0x1p-40;

  private static final int CORE_ROUND_COUNT = 6;

  /** A step takes about 1 ms once it is compiled. */
  private static final int BLOCKS_PER_STEP = 64;

  private final SweepProgram rounded;

  /** Relaxes the arcs between the inputs, which are rounded up. */
  private final SweepProgram core;

  private final IntLaneSweep lanes = new IntLaneSweep();
  private final BitSet selected = new BitSet();
  private int margin;
  private final int passCount;
  private int pass;

  /** The next position of the current pass. */
  private int nextPosition;

  /** {@code coreArcs} has, by input, the arcs that enter it from other inputs. */
  public EntryArcSelector(SweepProgram program, SweepArcs coreArcs) {
    SweepArcs arcs = program.inArcs();
    double[] lengths = new double[program.slotCount()];
    int[] depths = new int[program.slotCount()];
    double maxLength = 1;
    for (int position = program.ownedCoreCount();
        position < program.getPositionCount();
        position++) {
      double length = 0;
      int depth = 0;
      for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
        length = Math.max(length, lengths[arcs.getSlot(arc)] + approximateWeight(arcs, arc));
        depth = Math.max(depth, depths[arcs.getSlot(arc)] + 1);
      }
      lengths[program.slots()[position]] = length;
      depths[program.slots()[position]] = depth;
      maxLength = Math.max(maxLength, length);
      // The approximation of a weight may round up, which at most doubles its error.
      margin = Math.max(margin, 2 * depth);
    }
    double scale = MAX_ROUNDED_DISTANCE / maxLength;
    rounded = program.replaceArcs(roundWeights(arcs, weight -> Math.floor(weight * scale)));
    int[] inputs = IntStream.range(0, program.inputCount()).toArray();
    SweepArcs roundedCore =
        roundWeights(coreArcs, weight -> Math.ceil(weight * scale * ROUNDING_SLACK));
    core =
        new SweepProgram(0, inputs.length, inputs.length, inputs, inputs, roundedCore, roundedCore);
    passCount = Math.ceilDiv(inputs.length, IntLaneSweep.WIDE_LENGTH);
    nextPosition = program.ownedCoreCount();
  }

  private static SweepArcs roundWeights(SweepArcs arcs, DoubleUnaryOperator rounding) {
    long[] weights = new long[arcs.getArcCount()];
    Arrays.setAll(weights, arc -> (long) rounding.applyAsDouble(approximateWeight(arcs, arc)));
    return new SweepArcs(
        arcs.starts, IntStream.range(0, weights.length).map(arcs::getSlot).toArray(), weights);
  }

  public boolean hasNextStep() {
    return pass < passCount;
  }

  /** Returns the indexes of the entry arcs among the program's, after the last step. */
  public BitSet getSelectedArcs() {
    return selected;
  }

  /** Returns a weight in the unit of its last word. */
  private static double approximateWeight(SweepArcs arcs, int arc) {
    double weight = (double) arcs.getWeight(arc);
    for (int word = 1; word < arcs.wordCount; word++) {
      weight =
          weight * (1L << DistanceLayout.WORD_BITS)
              + (double) arcs.getWeightWords()[arc * arcs.wordCount + word];
    }
    return weight;
  }

  /** Continues the sweep of as many inputs as a wide row has lanes. */
  public void runStep() {
    if (nextPosition == rounded.ownedCoreCount()) {
      startPass();
    }
    int end = rounded.getPositionCount();
    for (int block = 0; block < BLOCKS_PER_STEP && nextPosition < end; block++) {
      int to = Math.min(end, (nextPosition | (SweepProgram.BLOCK_LENGTH - 1)) + 1);
      selectInBlock(nextPosition, to);
      nextPosition = to;
    }
    if (nextPosition == end) {
      nextPosition = rounded.ownedCoreCount();
      pass++;
    }
  }

  private void startPass() {
    // With inputs from all sides, the first pass selects most arcs, and later ones test fewer.
    lanes.startFromInputs(rounded, pass, passCount);
    // Bellman-Ford in alternating directions. Any upper bounds are valid; smaller ones select less.
    for (int round = 0; round < CORE_ROUND_COUNT; round++) {
      for (int index = 0; index < core.inputCount(); index++) {
        int input = round % 2 == 0 ? index : core.inputCount() - 1 - index;
        lanes.relaxWideRows(core, input, input + 1, input);
      }
    }
  }

  /** The arcs are tested per block, since a later block may reuse the slots of their tails. */
  private void selectInBlock(int from, int to) {
    lanes.relaxWideRows(rounded, from, to, rounded.slotCount());
    SweepArcs arcs = rounded.inArcs();
    for (int position = from; position < to; position++) {
      for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
        if (!selected.get(arc)
            && lanes.hasDifferenceUpTo(
                arcs.getSlot(arc), rounded.slots()[position], margin - (int) arcs.getWeight(arc))) {
          selected.set(arc);
        }
      }
    }
  }
}
