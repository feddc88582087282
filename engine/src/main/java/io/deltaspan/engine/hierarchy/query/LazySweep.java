package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparators;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One source's sweep of a cell or group, evaluated on demand. A position depends only on its
 * neighbors of higher rank, so a vertex or a route needs about a hundredth of the arcs. They are
 * visited depth-first and memoized (journal/target-labels.md). An instance belongs to one request,
 * and is invalid after an exception.
 */
final class LazySweep {
  /** The final distances of the core vertices and mirrors. */
  interface Inputs {
    void copyDistance(int coreIndex, long[] output, int outputIndex);
  }

  private static final int PAGE_BITS = 5;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final long UNKNOWN = -1;

  private final DistanceLayout layout;
  private final int wordCount;
  private final SweepProgram program;
  private final SweepPositions positions;
  private final UpwardSearch seeds;
  private final Inputs inputs;
  private final long[] @Nullable [] pages;
  private final long[] sum;

  /** Per slot, the position last found in it and the next one. Most arcs repeat a few tails. */
  private final int[] slotSpans;

  /** The positions under evaluation, each followed by its next arc. */
  private final IntArrayList stack = new IntArrayList();

  LazySweep(
      DistanceLayout layout,
      SweepProgram program,
      SweepPositions positions,
      UpwardSearch seeds,
      Inputs inputs) {
    this.layout = layout;
    this.program = program;
    this.positions = positions;
    this.seeds = seeds;
    this.inputs = inputs;
    wordCount = layout.getWordCount();
    pages = new long[(positions.positionOfVertex().length >> PAGE_BITS) + 1][];
    sum = new long[wordCount];
    slotSpans = new int[2 * program.slotCount()];
  }

  /** Returns the unrounded distance of an owned vertex or a mirror. */
  long[] getDistance(int localIndex) {
    long[] distance = new long[wordCount];
    copyPosition(positions.positionOfVertex()[localIndex], distance, 0);
    return distance;
  }

  /** Mirrors follow the last position. */
  void copyPosition(int position, long[] output, int outputIndex) {
    if (getKey(position) == UNKNOWN) {
      beginPosition(position);
    }
    while (!stack.isEmpty()) {
      int arc = stack.popInt();
      relaxArcs(stack.popInt(), arc);
    }
    layout.copyDistance(getPage(position), position & PAGE_MASK, output, outputIndex);
  }

  /** Stores an input's distance, or pushes a contracted position with that of its seed. */
  private void beginPosition(int position) {
    long[] page = getPage(position);
    int index = position & PAGE_MASK;
    if (position < program.ownedCoreCount() || position >= program.getPositionCount()) {
      inputs.copyDistance(program.getCoreIndex(position), page, index);
      return;
    }
    int seed =
        IntArrays.binarySearch(seeds.positions(), position, IntComparators.OPPOSITE_COMPARATOR);
    if (seed >= 0) {
      layout.copyDistance(seeds.distances(), seed, page, index);
    } else {
      Arrays.fill(page, index * wordCount + 1, (index + 1) * wordCount, 0);
      page[index * wordCount] = UNREACHABLE;
    }
    stack.push(position);
    stack.push(program.inArcs().starts[position]);
  }

  /** Stops at a tail of unknown distance, after pushing the position and then that tail. */
  private void relaxArcs(int position, int firstArc) {
    SweepArcs arcs = program.inArcs();
    long[] page = getPage(position);
    int index = position & PAGE_MASK;
    for (int arc = firstArc; arc < arcs.starts[position + 1]; arc++) {
      int tail = findTail(position, arcs.getSlot(arc));
      long tailKey = getKey(tail);
      if (tailKey == UNKNOWN) {
        stack.push(position);
        stack.push(arc);
        beginPosition(tail);
        return;
      }
      long key = tailKey == UNREACHABLE ? UNREACHABLE : layout.add(tailKey, arcs.getWeight(arc));
      if (wordCount == 1) {
        page[index] = Math.min(page[index], key);
      } else if (key != UNREACHABLE && key <= page[index * wordCount]) {
        layout.addDistances(getPage(tail), tail & PAGE_MASK, arcs.getWeightWords(), arc, sum, 0);
        layout.lowerDistance(page, index, sum, 0);
      }
    }
  }

  /** Returns the position that is in {@code slot} at {@code head}. */
  private int findTail(int head, int slot) {
    if (slot < program.inputCount()) {
      int coreCount = program.ownedCoreCount();
      return slot < coreCount ? slot : slot - coreCount + program.getPositionCount();
    }
    if (head <= slotSpans[2 * slot] || head > slotSpans[2 * slot + 1]) {
      int[] writers = positions.positionsBySlot();
      int index = positions.findWriter(slot, head);
      slotSpans[2 * slot] = writers[index];
      slotSpans[2 * slot + 1] =
          index + 1 == positions.slotStarts()[slot + 1] ? Integer.MAX_VALUE : writers[index + 1];
    }
    return slotSpans[2 * slot];
  }

  private long getKey(int position) {
    long[] page = pages[position >> PAGE_BITS];
    return page == null ? UNKNOWN : page[(position & PAGE_MASK) * wordCount];
  }

  private long[] getPage(int position) {
    long[] page = pages[position >> PAGE_BITS];
    if (page == null) {
      page = new long[wordCount << PAGE_BITS];
      Arrays.fill(page, UNKNOWN);
      pages[position >> PAGE_BITS] = page;
    }
    return page;
  }
}
