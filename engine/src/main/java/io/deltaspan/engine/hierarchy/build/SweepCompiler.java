package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.CellLayout;
import java.util.Arrays;

/**
 * Turns a contracted cell into a {@link SweepProgram}.
 *
 * <p>Any order is valid in which a vertex follows its neighbors of higher rank. Reverse contraction
 * order jumps across the whole cell and keeps most distances live until the end. This class emits
 * each vertex as soon as its last such neighbor is emitted, depth-first, which finishes one small
 * area after another. When no vertex is ready, it continues by local index, which follows locality.
 * Only the border of the finished area is then live, and slots are assigned by linear scan
 * (journal/index-contraction.md).
 */
public final class SweepCompiler {
  private static final int NONE = -1;

  /** The entry of {@link #ranks} for a core vertex, and for one that has a position. */
  private static final int EMITTED = Integer.MAX_VALUE;

  private final ContractedCell contracted;

  /** The distinct arc sets: one if undirected, else incoming and outgoing. */
  private final Side[] sides;

  /** By local index: the index in the contraction order, or {@link #EMITTED}. */
  private final int[] ranks;

  private final int[] slotOfVertex;
  private final int[] localIndexes;
  private final int ownedCoreCount;
  private final int inputCount;
  private int positionCount;

  /** One arc set, and its copy by position, which has local indexes until slots are assigned. */
  private static final class Side {
    final Arcs input;
    final int wordCount;
    final int[] starts;
    final int[] arcs;
    final long[] wideWeights;
    final long maxWeight;

    Side(Arcs input, int rankCount, int positionCount, int wordCount) {
      this.input = input;
      this.wordCount = wordCount;
      int arcCount = input.starts()[rankCount];
      long[] weights = input.weights();
      long largestWeight = 0;
      for (int arc = 0; arc < arcCount; arc++) {
        largestWeight = Math.max(largestWeight, weights[arc * wordCount]);
      }
      maxWeight = largestWeight;
      starts = new int[positionCount + 1];
      arcs = new int[Math.multiplyExact(2, arcCount)];
      wideWeights = new long[SweepArcs.isWide(maxWeight, wordCount) ? arcCount * wordCount : 0];
    }

    /** Returns the lowest rank among the neighbors of {@code rank}. */
    int findLowestNeighbor(int rank, int[] ranks) {
      int[] neighbors = input.neighbors();
      int lowest = EMITTED;
      for (int arc = input.starts()[rank], end = input.starts()[rank + 1]; arc != end; arc++) {
        int difference = ranks[neighbors[arc]] - lowest;
        lowest += difference & (difference >> 31);
      }
      return lowest;
    }

    void copyRow(int rank, int position) {
      int[] neighbors = input.neighbors();
      long[] weights = input.weights();
      int first = input.starts()[rank];
      int end = input.starts()[rank + 1];
      int start = starts[position];
      for (int arc = first, index = 2 * start; arc != end; arc++, index += 2) {
        arcs[index] = neighbors[arc];
        arcs[index + 1] = SweepArcs.clampWeight(weights[arc * wordCount]);
      }
      if (wideWeights.length > 0) {
        System.arraycopy(
            weights, first * wordCount, wideWeights, start * wordCount, (end - first) * wordCount);
      }
      starts[position + 1] = start + end - first;
    }
  }

  private SweepCompiler(CellLayout layout, boolean directed, ContractedCell contracted) {
    this.contracted = contracted;
    int[] order = contracted.order();
    ranks = new int[layout.getFirstGhost()];
    slotOfVertex = new int[ranks.length];
    localIndexes = new int[layout.ownedCount()];
    Arrays.fill(ranks, EMITTED);
    for (int rank = 0; rank < order.length; rank++) {
      ranks[order[rank]] = rank;
    }
    int coreCount = 0;
    for (int vertex = 0; vertex < ranks.length; vertex++) {
      slotOfVertex[vertex] = ranks[vertex] == EMITTED ? coreCount++ : NONE;
      if (ranks[vertex] == EMITTED && vertex < localIndexes.length) {
        localIndexes[positionCount++] = vertex;
      }
    }
    inputCount = coreCount;
    ownedCoreCount = positionCount;
    sides = new Side[directed ? 2 : 1];
    Arrays.setAll(
        sides,
        side ->
            new Side(
                side == 0 ? contracted.inArcs() : contracted.outArcs(),
                order.length,
                localIndexes.length,
                contracted.wordCount()));
  }

  public static SweepProgram compileProgram(
      CellLayout layout, boolean directed, ContractedCell contracted) {
    SweepCompiler compiler = new SweepCompiler(layout, directed, contracted);
    compiler.emitDepthFirst();
    return compiler.buildProgram();
  }

  /**
   * A vertex waits for one neighbor at a time: its lowest that is not emitted, which is usually the
   * last. That needs no reverse arcs.
   */
  private void emitDepthFirst() {
    int rankCount = contracted.order().length;
    // By rank: the awaited neighbor, the first vertex that waits for it, and the next in its list.
    int[] awaited = new int[rankCount];
    int[] firstWaiting = new int[rankCount];
    int[] nextWaiting = new int[rankCount];
    Arrays.fill(firstWaiting, NONE);
    for (int rank = 0; rank < rankCount; rank++) {
      var _ = waitForNeighbor(rank, awaited, firstWaiting, nextWaiting);
    }
    int[] stack = new int[rankCount + 1];
    for (int vertex = 0; vertex < ranks.length; vertex++) {
      while (ranks[vertex] != EMITTED) {
        int ready = ranks[vertex];
        while (awaited[ready] != EMITTED) {
          ready = awaited[ready];
        }
        emitWithSuccessors(ready, awaited, firstWaiting, nextWaiting, stack);
      }
    }
  }

  /** The stack has the unvisited rest of each emitted vertex's waiting list. */
  private void emitWithSuccessors(
      int first, int[] awaited, int[] firstWaiting, int[] nextWaiting, int[] stack) {
    stack[0] = first;
    nextWaiting[first] = NONE;
    for (int height = 1; height > 0; ) {
      int rank = stack[--height];
      stack[height] = nextWaiting[rank];
      height += ~nextWaiting[rank] >>> 31;
      if (!waitForNeighbor(rank, awaited, firstWaiting, nextWaiting)) {
        emitVertex(rank);
        stack[height] = firstWaiting[rank];
        height += ~firstWaiting[rank] >>> 31;
      }
    }
  }

  /** Returns false if all neighbors of {@code rank} are emitted. */
  private boolean waitForNeighbor(int rank, int[] awaited, int[] firstWaiting, int[] nextWaiting) {
    int lowest = sides[0].findLowestNeighbor(rank, ranks);
    if (sides.length > 1) {
      lowest = Math.min(lowest, sides[1].findLowestNeighbor(rank, ranks));
    }
    awaited[rank] = lowest;
    if (lowest == EMITTED) {
      return false;
    }
    nextWaiting[rank] = firstWaiting[lowest];
    firstWaiting[lowest] = rank;
    return true;
  }

  private void emitVertex(int rank) {
    int vertex = contracted.order()[rank];
    sides[0].copyRow(rank, positionCount);
    if (sides.length > 1) {
      sides[1].copyRow(rank, positionCount);
    }
    ranks[vertex] = EMITTED;
    localIndexes[positionCount++] = vertex;
  }

  /**
   * Scans the blocks backwards, so a vertex takes its slot where it is last read and frees it where
   * it is written. The most recently freed slot is reused first.
   */
  private SweepProgram buildProgram() {
    int[] slots = localIndexes.clone();
    // The unused slots lie below the freed ones, the lowest last.
    int[] freeSlots = new int[positionCount - ownedCoreCount + 1];
    Arrays.setAll(freeSlots, index -> inputCount + freeSlots.length - 1 - index);
    int height = freeSlots.length;
    int minHeight = height;
    for (int end = positionCount; end > ownedCoreCount; ) {
      int start = Math.max(ownedCoreCount, (end - 1) & -SweepProgram.BLOCK_LENGTH);
      height = acquireSlots(slots, start, end, 1, freeSlots, height);
      for (Side side : sides) {
        height =
            acquireSlots(
                side.arcs, 2 * side.starts[start], 2 * side.starts[end], 2, freeSlots, height);
      }
      minHeight = Math.min(minHeight, height);
      while (end > start) {
        freeSlots[height++] = slots[--end];
      }
    }
    var _ = acquireSlots(slots, 0, ownedCoreCount, 1, freeSlots, height);
    SweepArcs[] arcs = new SweepArcs[sides.length];
    Arrays.setAll(
        arcs,
        index -> {
          Side side = sides[index];
          return new SweepArcs(
              side.starts, side.arcs, side.wideWeights, side.maxWeight, side.wordCount);
        });
    return new SweepProgram(
        ownedCoreCount,
        inputCount,
        inputCount + freeSlots.length - minHeight,
        localIndexes,
        slots,
        arcs[0],
        arcs[sides.length - 1]);
  }

  /** Replaces local indexes by slots, and returns the new height of the stack of free slots. */
  private int acquireSlots(
      int[] vertices, int from, int to, int step, int[] freeSlots, int height) {
    int[] assigned = slotOfVertex;
    for (int index = to - step, end = from - step; index != end; index -= step) {
      int vertex = vertices[index];
      int slot = assigned[vertex];
      int isNew = slot >> 31;
      slot &= freeSlots[height - 1] | ~isNew;
      height += isNew;
      assigned[vertex] = slot;
      vertices[index] = slot;
    }
    return height;
  }
}
