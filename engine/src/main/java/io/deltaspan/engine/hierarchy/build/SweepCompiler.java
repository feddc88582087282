package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.CellLayout;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;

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

  private final CellLayout layout;
  private final ContractedCell contracted;

  /** The distinct arc sets: one if undirected, else incoming and outgoing. */
  private final List<Arcs> arcSets;

  /** By local index: the index in the contraction order, or {@link #NONE}. */
  private final int[] ranks;

  private final int[] slotOfVertex;
  private final IntArrayList order = new IntArrayList();

  private SweepCompiler(CellLayout layout, boolean directed, ContractedCell contracted) {
    this.layout = layout;
    this.contracted = contracted;
    arcSets =
        directed
            ? List.of(contracted.inArcs(), contracted.outArcs())
            : List.of(contracted.inArcs());
    ranks = new int[layout.getFirstGhost()];
    slotOfVertex = new int[ranks.length];
    Arrays.fill(ranks, NONE);
    for (int rank = 0; rank < contracted.order().length; rank++) {
      ranks[contracted.order()[rank]] = rank;
    }
  }

  public static SweepProgram compileProgram(
      CellLayout layout, boolean directed, ContractedCell contracted) {
    return new SweepCompiler(layout, directed, contracted).compileProgram();
  }

  private SweepProgram compileProgram() {
    int inputCount = 0;
    for (int vertex = 0; vertex < ranks.length; vertex++) {
      if (ranks[vertex] == NONE) {
        slotOfVertex[vertex] = inputCount++;
        if (vertex < layout.ownedCount()) {
          order.add(vertex);
        }
      }
    }
    int ownedCoreCount = order.size();
    appendContractedVertices();
    int slotCount = assignSlots(ownedCoreCount, inputCount);
    int[] localIndexes = order.toIntArray();
    int[] slots = Arrays.stream(localIndexes).map(vertex -> slotOfVertex[vertex]).toArray();
    List<SweepArcs> arcs =
        arcSets.stream().map(arcSet -> renumberArcs(arcSet, ownedCoreCount)).toList();
    return new SweepProgram(
        ownedCoreCount,
        inputCount,
        slotCount,
        localIndexes,
        slots,
        arcs.getFirst(),
        arcs.getLast());
  }

  private void appendContractedVertices() {
    ReadyVertices ready = new ReadyVertices(contracted.order(), ranks, arcSets);
    IntArrayList stack = new IntArrayList();
    for (int root = 0; root < layout.firstHub(); root++) {
      stack.push(root);
      while (!stack.isEmpty()) {
        int vertex = stack.topInt();
        if (ranks[vertex] == NONE || ready.isEmitted(vertex)) {
          stack.popInt();
        } else if (ready.isReady(vertex)) {
          ready.emitWithSuccessors(vertex, order);
        } else {
          pushNeighbors(vertex, stack);
        }
      }
    }
  }

  private void pushNeighbors(int vertex, IntArrayList stack) {
    for (Arcs arcs : arcSets) {
      int start = arcs.starts()[ranks[vertex]];
      stack.addElements(
          stack.size(), arcs.neighbors(), start, arcs.starts()[ranks[vertex] + 1] - start);
    }
  }

  /**
   * Scans the blocks backwards, so a vertex takes its slot where it is last read and frees it where
   * it is written. The most recently freed slot is reused first. Returns the slot count.
   */
  private int assignSlots(int ownedCoreCount, int inputCount) {
    for (int vertex : contracted.order()) {
      slotOfVertex[vertex] = NONE;
    }
    int slotCount = inputCount;
    IntArrayList freeSlots = new IntArrayList();
    IntArrayList usedVertices = new IntArrayList();
    for (int end = order.size(); end > ownedCoreCount; ) {
      int start = Math.max(ownedCoreCount, (end - 1) & -SweepProgram.BLOCK_LENGTH);
      for (int position = start; position < end; position++) {
        usedVertices.push(order.getInt(position));
        pushNeighbors(order.getInt(position), usedVertices);
      }
      while (!usedVertices.isEmpty()) {
        int vertex = usedVertices.popInt();
        if (slotOfVertex[vertex] == NONE) {
          slotOfVertex[vertex] = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
        }
      }
      while (end > start) {
        freeSlots.push(slotOfVertex[order.getInt(--end)]);
      }
    }
    return slotCount;
  }

  /** Makes no intermediate copy of the arcs, which are most of a raster cell's memory. */
  private SweepArcs renumberArcs(Arcs arcs, int ownedCoreCount) {
    int[] starts = new int[order.size() + 1];
    for (int position = ownedCoreCount; position < order.size(); position++) {
      int rank = ranks[order.getInt(position)];
      starts[position + 1] = starts[position] + arcs.starts()[rank + 1] - arcs.starts()[rank];
    }
    int wordCount = contracted.wordCount();
    long maxWeight = 0;
    for (int arc = 0; arc < starts[order.size()]; arc++) {
      maxWeight = Math.max(maxWeight, arcs.weights()[arc * wordCount]);
    }
    SweepArcs renumbered = new SweepArcs(starts, maxWeight, wordCount);
    int count = 0;
    for (int position = ownedCoreCount; position < order.size(); position++) {
      int rank = ranks[order.getInt(position)];
      for (int arc = arcs.starts()[rank]; arc < arcs.starts()[rank + 1]; arc++) {
        renumbered.setArc(count++, slotOfVertex[arcs.neighbors()[arc]], arcs.weights(), arc);
      }
    }
    return renumbered;
  }
}
