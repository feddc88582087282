package io.deltaspan.engine.hierarchy.customize;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.FrontTree;
import io.deltaspan.format.index.PlannedSweep;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import java.util.Arrays;

/** Collects one side of a {@link PlannedSweep}: the top's arcs, and then those of the pivots. */
final class PlannedSweepCompiler {
  private final KeptArcs kept;
  private final int side;
  private final DistanceLayout arithmetic;
  private final int[] starts;
  private final int[] arcs;

  /** Empty if all weights are narrow. */
  private final long[] words;

  private int position;

  private PlannedSweepCompiler(
      FrontTree fronts, KeptArcs kept, int side, SweepArcs topArcs, DistanceLayout arithmetic) {
    this.kept = kept;
    this.side = side;
    this.arithmetic = arithmetic;
    int arcCount = topArcs.getArcCount() + kept.pivotArcCounts[side];
    starts = new int[topArcs.starts.length + fronts.getPivotCount()];
    arcs = new int[Math.multiplyExact(2, arcCount)];
    boolean mayBeWide = kept.isRounded() || SweepArcs.isWide(topArcs.maxWeight, topArcs.wordCount);
    words = new long[mayBeWide ? Math.multiplyExact(arcCount, topArcs.wordCount) : 0];
  }

  /** {@code top} is the program of the top alone, with reused slots. */
  static SweepArcs collectArcs(
      FrontTree fronts, KeptArcs kept, int side, SweepProgram top, DistanceLayout arithmetic) {
    SweepArcs topArcs = side == 0 ? top.outArcs() : top.inArcs();
    PlannedSweepCompiler compiler =
        new PlannedSweepCompiler(fronts, kept, side, topArcs, arithmetic);
    compiler.appendTop(top, topArcs);
    for (int front = 0, row = 0; front < fronts.getFrontCount(); front++) {
      row += fronts.parents[front] == FrontTree.NO_PARENT ? fronts.outerCounts[front] : 0;
      for (int column = fronts.outerCounts[front]; column != fronts.getSize(front); column++) {
        compiler.appendPivot(row++, column);
      }
    }
    return compiler.buildArcs();
  }

  private void appendTop(SweepProgram top, SweepArcs topArcs) {
    int mirrorCount = top.inputCount() - top.ownedCoreCount();
    int[] newSlots = new int[top.slotCount()];
    Arrays.setAll(newSlots, slot -> slot);
    for (; position < top.getPositionCount(); position++) {
      for (int arc = topArcs.starts[position]; arc < topArcs.starts[position + 1]; arc++) {
        arcs[2 * arc] = newSlots[topArcs.getSlot(arc)];
        arcs[2 * arc + 1] = topArcs.arcs[2 * arc + 1];
        if (words.length > 0) {
          topArcs.copyWeight(arc, words, arc);
        }
      }
      starts[position + 1] = topArcs.starts[position + 1];
      newSlots[top.slots()[position]] =
          PlannedSweep.getTopSlot(position, top.ownedCoreCount(), mirrorCount);
    }
  }

  private void appendPivot(int row, int ownColumn) {
    int count = starts[position];
    int lastColumn = ownColumn;
    for (int entry = kept.starts[row + 1] - 1, end = kept.starts[row] - 1; entry != end; entry--) {
      if (kept.getSideBit(entry, side) != 0) {
        int arc = kept.sideCount * entry + side;
        arcs[2 * count] = lastColumn - kept.getColumn(entry) - 1;
        lastColumn = kept.getColumn(entry);
        if (kept.isRounded()) {
          arithmetic.copyDistance(kept.exactWeights, arc, words, count);
          arcs[2 * count + 1] = SweepArcs.clampWeight(words[count * arithmetic.getWordCount()]);
        } else {
          arcs[2 * count + 1] = kept.weights[arc];
          if (words.length > 0) {
            words[count] = kept.weights[arc];
          }
        }
        count++;
      }
    }
    starts[++position] = count;
  }

  private SweepArcs buildArcs() {
    int wordCount = arithmetic.getWordCount();
    int maxClampedWeight = 0;
    for (int index = 1; index < arcs.length; index += 2) {
      maxClampedWeight = Math.max(maxClampedWeight, arcs[index]);
    }
    long maxWeight = maxClampedWeight;
    for (int index = 0;
        maxClampedWeight == SweepArcs.MAX_NARROW_WEIGHT && index < words.length;
        index += wordCount) {
      maxWeight = Math.max(maxWeight, words[index]);
    }
    long[] wideWeights = SweepArcs.isWide(maxWeight, wordCount) ? words : new long[0];
    return new SweepArcs(starts, arcs, wideWeights, maxWeight, wordCount);
  }
}
