package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;

/**
 * Searches one cell or group upward from a target, against the direction of the arcs. A position
 * that a higher one improves on is <em>stalled</em> (Geisberger et al., 2008), and not searched
 * further. An instance serves one search after another.
 */
final class TargetSearch {
  /** Receives the distance from a position, or from a core index, to the target. */
  interface Visitor {
    void visitVertex(int index, long[] distance);
  }

  private final DistanceLayout layout;
  private final int wordCount;
  private final SweepProgram program;
  private final SweepPositions positions;
  private final long[] unreachable;
  private final long[] sum;

  /** By slot; all are unreachable between two searches. */
  private final long[] values;

  private final BitSet pendingPositions;
  private final IntArrayList reachedInputs = new IntArrayList();
  private final Int2ObjectMap<long[]> distanceOfStart = new Int2ObjectOpenHashMap<>();

  TargetSearch(DistanceLayout layout, SweepProgram program, SweepPositions positions) {
    this.layout = layout;
    this.program = program;
    this.positions = positions;
    wordCount = layout.getWordCount();
    unreachable = layout.createDistances(1);
    sum = new long[wordCount];
    values = layout.createDistances(program.slotCount());
    pendingPositions = new BitSet(program.getPositionCount());
  }

  /** Starts the next search at an owned vertex or a mirror. */
  void addTarget(int localIndex) {
    addStart(positions.positionOfVertex()[localIndex], new long[wordCount]);
  }

  /** Starts are distinct. Mirrors follow the last position. */
  void addStart(int position, long[] distance) {
    if (position >= program.ownedCoreCount() && position < program.getPositionCount()) {
      pendingPositions.set(position);
      distanceOfStart.put(position, distance);
    } else {
      reachedInputs.add(program.getCoreIndex(position));
      layout.copyDistance(distance, 0, values, program.getCoreIndex(position));
    }
  }

  /** Visits the contracted positions that are not stalled, and then the core. Counts the arcs. */
  long runSearch(Visitor positionVisitor, Visitor coreVisitor) {
    long arcCount = 0;
    for (int position = pendingPositions.length() - 1;
        position >= 0;
        position = pendingPositions.previousSetBit(position - 1)) {
      long[] distance = takeValue(program.slots()[position]);
      layout.lowerDistance(distance, 0, distanceOfStart.getOrDefault(position, unreachable), 0);
      if (!isStalled(position, distance[0])) {
        positionVisitor.visitVertex(position, distance);
        relaxArcs(position, distance);
      }
      arcCount += program.inArcs().starts[position + 1] - program.inArcs().starts[position];
    }
    for (int index = 0; index < reachedInputs.size(); index++) {
      coreVisitor.visitVertex(reachedInputs.getInt(index), takeValue(reachedInputs.getInt(index)));
    }
    pendingPositions.clear();
    reachedInputs.clear();
    distanceOfStart.clear();
    return arcCount;
  }

  private long[] takeValue(int slot) {
    long[] distance = layout.getDistance(values, slot);
    layout.copyDistance(unreachable, 0, values, slot);
    return distance;
  }

  private boolean isStalled(int position, long key) {
    SweepArcs arcs = program.outArcs();
    // With several words, a carry may raise the key of a sum by 1.
    long bound = wordCount == 1 ? key : key - 1;
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      if (values[arcs.getSlot(arc) * wordCount] < bound - arcs.getWeight(arc)) {
        return true;
      }
    }
    return false;
  }

  private void relaxArcs(int position, long[] distance) {
    SweepArcs arcs = program.inArcs();
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      int slot = arcs.getSlot(arc);
      long oldKey = values[slot * wordCount];
      if (oldKey == UNREACHABLE && slot < program.inputCount()) {
        reachedInputs.add(slot);
      } else if (oldKey == UNREACHABLE) {
        pendingPositions.set(positions.positionsBySlot()[positions.findWriter(slot, position)]);
      }
      long key = layout.add(distance[0], arcs.getWeight(arc));
      if (wordCount == 1) {
        values[slot] = Math.min(oldKey, key);
      } else if (key <= oldKey) {
        layout.addDistances(distance, 0, arcs.getWeightWords(), arc, sum, 0);
        layout.lowerDistance(values, slot, sum, 0);
      }
    }
  }
}
