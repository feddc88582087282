package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparators;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One source's sweep of a cell, evaluated on demand. A position depends only on its neighbors of
 * higher rank, so a vertex or a route needs a few percent of the positions. They are visited
 * depth-first and memoized (journal/point-reads.md). Thread-safe.
 */
public final class LazySweep {

  /**
   * A program with its arcs by position, since a slot is valid only in the order of a whole sweep.
   *
   * @param tails per incoming arc, the position that it leaves; mirrors follow the last position
   */
  record Links(SweepProgram program, int[] tails, int[] positionOfVertex) {
    private record Key(int partIndex) implements PartSource.DerivedKey<int[][]> {}

    static Links load(PartSource indexParts, int partIndex, SweepProgram program) {
      int[][] arrays =
          indexParts.getDerived(
              new Key(partIndex),
              () -> new int[][] {findTails(program), program.computePositions()},
              derived -> 4L * (derived[0].length + derived[1].length));
      return new Links(program, arrays[0], arrays[1]);
    }

    private static int[] findTails(SweepProgram program) {
      int coreCount = program.ownedCoreCount();
      int[] slots = program.slots();
      int[] positionOfSlot = new int[program.slotCount()];
      Arrays.setAll(
          positionOfSlot, slot -> slot < coreCount ? slot : slot - coreCount + slots.length);
      SweepArcs arcs = program.inArcs();
      int[] tails = new int[arcs.getArcCount()];
      for (int position = coreCount; position < slots.length; position++) {
        for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
          tails[arc] = positionOfSlot[arcs.getSlot(arc)];
        }
        positionOfSlot[slots[position]] = position;
      }
      return tails;
    }
  }

  private static final int PAGE_BITS = 6;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final long UNKNOWN = -1;

  private final DistanceLayout layout;
  private final int wordCount;
  private final Links links;
  private final UpwardSearch seeds;
  private final long[] coreDistances;
  private final long[] @Nullable [] pages;
  private final IntArrayList stack = new IntArrayList();
  private final long[] sum;

  LazySweep(DistanceLayout layout, Links links, UpwardSearch seeds, long[] coreDistances) {
    this.layout = layout;
    this.links = links;
    this.seeds = seeds;
    this.coreDistances = coreDistances;
    wordCount = layout.getWordCount();
    pages = new long[(links.positionOfVertex().length >> PAGE_BITS) + 1][];
    sum = new long[wordCount];
  }

  /** Returns the memory that it takes once every position is evaluated. */
  public long getMaxMemoryBytes() {
    return (long) Long.BYTES * wordCount * links.positionOfVertex().length;
  }

  /** Returns the unrounded distance of an owned vertex or a mirror. */
  public long[] getDistance(int localIndex) {
    long[] distance = new long[wordCount];
    copyPosition(links.positionOfVertex()[localIndex], distance, 0);
    return distance;
  }

  private synchronized void copyPosition(int position, long[] output, int outputIndex) {
    stack.clear();
    stack.push(position);
    while (!stack.isEmpty()) {
      if (getKey(stack.topInt()) != UNKNOWN || evaluatePosition(stack.topInt())) {
        stack.popInt();
      }
    }
    layout.copyDistance(getPage(position), position & PAGE_MASK, output, outputIndex);
  }

  /** Returns false, after pushing them, if the position has tails of unknown distance. */
  private boolean evaluatePosition(int position) {
    SweepProgram program = links.program();
    long[] page = getPage(position);
    int index = position & PAGE_MASK;
    if (position < program.ownedCoreCount() || position >= program.getPositionCount()) {
      layout.copyDistance(coreDistances, program.getCoreIndex(position), page, index);
      return true;
    }
    SweepArcs arcs = program.inArcs();
    int[] tails = links.tails();
    int stackSize = stack.size();
    long minKey = UNREACHABLE;
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      long key = getKey(tails[arc]);
      if (key == UNKNOWN) {
        stack.push(tails[arc]);
      } else if (key != UNREACHABLE) {
        minKey = Math.min(minKey, layout.add(key, arcs.getWeight(arc)));
      }
    }
    if (stack.size() > stackSize) {
      return false;
    }
    page[index * wordCount] = minKey;
    if (wordCount > 1) {
      addWords(position, minKey);
    }
    int seed =
        IntArrays.binarySearch(seeds.positions(), position, IntComparators.OPPOSITE_COMPARATOR);
    if (seed >= 0) {
      layout.lowerDistance(page, index, seeds.distances(), seed);
    }
    return true;
  }

  /** A carry raises a key by at most 1, so only arcs within 1 of {@code minKey} can be shortest. */
  private void addWords(int position, long minKey) {
    long[] page = getPage(position);
    int index = position & PAGE_MASK;
    Arrays.fill(page, index * wordCount, (index + 1) * wordCount, 0);
    page[index * wordCount] = UNREACHABLE;
    SweepArcs arcs = links.program().inArcs();
    for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
      int tail = links.tails()[arc];
      long key = getKey(tail);
      if (key != UNREACHABLE && layout.add(key, arcs.getWeight(arc)) - minKey <= 1) {
        layout.addDistances(getPage(tail), tail & PAGE_MASK, arcs.getWeightWords(), arc, sum, 0);
        layout.lowerDistance(page, index, sum, 0);
      }
    }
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
