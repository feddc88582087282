package io.deltaspan.engine.index;

import java.util.Arrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.stream.IntStream;
import java.util.function.IntUnaryOperator;

import io.deltaspan.engine.index.contraction.MinPlusKernel;

/**
 * Finds a cell's <em>entry arcs</em>: the in-arcs that suffice for every source that is not one of its contracted vertices.
 *
 * <p>A shortest path from such a source ends with a part inside the cell that starts at a core vertex. So this class sweeps once from each core vertex, and selects an arc whenever the arcs selected
 * so far miss a distance. On road networks more than half the arcs are never selected, because
 * paths from afar arrive by the fast roads (journal/index-contraction.md).
 */
final class EntryArcSelector {
  private static final int WIDTH = MinPlusKernel.BLOCK_WIDTH;
  private static final int INFINITY = SweepArcs.MAX_NARROW_WEIGHT;

  /** These bound the work. All arcs of a cell that exceeds one are entry arcs. */
  private static final int MAX_CORE_VERTICES = 8192;

  private static final int MAX_CORE_EDGES = 1 << 17;
  private static final int MAX_CORE_SWEEPS = 128;

  /** Arcs in compressed sparse rows, in the form that {@link MinPlusKernel} reads. */
  private record RowArcs(int[] starts, int[] offsets, int[] weights) {}

  private final SweepProgram program;
  private final RowArcs coreArcs;
  private final RowArcs sweepArcs;

  /** By position plus one: the end of the selected arcs, which precede the position's others. */
  private final int[] entryEnds;

  /** A row per slot, then a scratch row and a row of infinities. */
  private final int[] rows;

  private EntryArcSelector(SweepProgram program, CoreCell core) {
    this.program = program;
    coreArcs = collectCoreArcs(core);
    SweepArcs arcs = program.inArcs();
    sweepArcs = new RowArcs(arcs.starts, new int[arcs.getArcCount()], new int[arcs.getArcCount()]);
    Arrays.setAll(sweepArcs.offsets, arc -> arcs.getSlot(arc) * WIDTH);
    Arrays.setAll(sweepArcs.weights, arc -> (int) arcs.getWeight(arc));
    entryEnds = new int[arcs.starts.length];
    System.arraycopy(arcs.starts, 0, entryEnds, 1, entryEnds.length - 1);
    rows = new int[Math.multiplyExact(program.slotCount() + 2, WIDTH)];
    Arrays.fill(rows, INFINITY);
  }

  /** Returns {@code program} with its entry arcs selected, or unchanged if that is too costly. */
  static SweepProgram selectEntryArcs(SweepProgram program, CoreCell core, Runnable checkAborted) {
    if (program.inputCount() > MAX_CORE_VERTICES || core.weights().length > MAX_CORE_EDGES || program.inArcs().maxWeight >= INFINITY) {
      return program;
    }
    long maxCoreWeight = Arrays.stream(core.weights()).max().orElse(0);
    long maxCoreDistance = INFINITY - 1 - Math.max(maxCoreWeight, computeLongestDescent(program));
    EntryArcSelector selector = new EntryArcSelector(program, core);
    for (int first = 0; first < program.inputCount(); first += WIDTH) {
      checkAborted.run();
      if (!selector.searchCore(first, maxCoreDistance)) {
        return program;
      }
      for (int position = program.ownedCoreCount(); position < program.getPositionCount(); position++) {
        selector.relaxPosition(position);
      }
    }
    return program.withInArcs(selector.buildArcs());
  }

  /** Returns the weight of the longest path of in-arcs, which bounds what a sweep adds. */
  private static long computeLongestDescent(SweepProgram program) {
    SweepArcs arcs = program.inArcs();
    long[] lengths = new long[program.slotCount()];
    long longest = 0;
    for (int position = program.ownedCoreCount(); position < program.getPositionCount(); position++) {
      long length = 0;
      for (int arc = arcs.starts[position]; arc < arcs.starts[position + 1]; arc++) {
        length = Math.max(length, lengths[arcs.getSlot(arc)] + arcs.getWeight(arc));
      }
      lengths[program.slots()[position]] = length;
      longest = Math.max(longest, length);
    }
    return longest;
  }

  /** Groups the core's arcs by target, without those of ghosts. */
  private RowArcs collectCoreArcs(CoreCell core) {
    int vertexCount = program.inputCount();
    int edgeCount = core.weights().length;
    IntUnaryOperator getSource = arc -> arc < edgeCount ? core.sources()[arc] : core.targets()[arc - edgeCount];
    IntUnaryOperator getTarget = arc -> arc < edgeCount ? core.targets()[arc] : core.sources()[arc - edgeCount];
    int[] arcs = IntStream.range(0, program.isDirected() ? edgeCount : 2 * edgeCount)
        .filter(arc -> Math.max(getSource.applyAsInt(arc), getTarget.applyAsInt(arc)) < vertexCount).toArray();
    IntArrays.mergeSort(arcs, (left, right) -> getTarget.applyAsInt(left) - getTarget.applyAsInt(right));
    int[] starts = new int[vertexCount + 1];
    Arrays.stream(arcs).map(getTarget).forEach(target -> starts[target + 1]++);
    for (int vertex = 0; vertex < vertexCount; vertex++) {
      starts[vertex + 1] += starts[vertex];
    }
    return new RowArcs(
        starts,
        Arrays.stream(arcs).map(arc -> getSource.applyAsInt(arc) * WIDTH).toArray(),
        Arrays.stream(arcs).map(arc -> (int) Math.min(INFINITY, core.weights()[arc % edgeCount])).toArray());
  }

  /**
   * Computes the distances within the core from the vertices that start at {@code firstSource}, one per lane, by Bellman-Ford. Returns false if it
   * does not converge in time, or if a distance exceeds {@code maxDistance}.
   */
  private boolean searchCore(int firstSource, long maxDistance) {
    int vertexCount = program.inputCount();
    Arrays.fill(rows, 0, vertexCount * WIDTH, INFINITY);
    for (int lane = 0; lane < Math.min(WIDTH, vertexCount - firstSource); lane++) {
      rows[(firstSource + lane) * WIDTH + lane] = 0;
    }
    for (int sweep = 0; sweep < MAX_CORE_SWEEPS; sweep++) {
      boolean lowered = false;
      for (int step = 0; step < vertexCount; step++) {
        int vertex = sweep % 2 == 0 ? step : vertexCount - 1 - step;
        int row = vertex * WIDTH;
        lowered |= lowerRow(row, row, coreArcs, coreArcs.starts[vertex], coreArcs.starts[vertex + 1]);
      }
      if (!lowered) {
        return Arrays.stream(rows, 0, vertexCount * WIDTH).allMatch(distance -> distance <= maxDistance || distance == INFINITY);
      }
    }
    return false;
  }

  private boolean lowerRow(int inputRow, int outputRow, RowArcs arcs, int firstArc, int endArc) {
    return MinPlusKernel.lowerRow(rows, inputRow, outputRow, arcs.offsets, arcs.weights, firstArc, endArc);
  }

  /** Computes the distances of {@code position}, and selects the further arcs that they need. */
  private void relaxPosition(int position) {
    int row = program.slots()[position] * WIDTH;
    int selectedRow = program.slotCount() * WIDTH;
    int firstOther = entryEnds[position + 1];
    int end = sweepArcs.starts[position + 1];
    lowerRow(selectedRow + WIDTH, selectedRow, sweepArcs, sweepArcs.starts[position], firstOther);
    if (!lowerRow(selectedRow, row, sweepArcs, firstOther, end)) {
      return;
    }
    for (int arc = firstOther; arc < end; arc++) {
      if (MinPlusKernel.closesGap(rows, sweepArcs.offsets[arc], sweepArcs.weights[arc], selectedRow, row)) {
        lowerRow(selectedRow, selectedRow, sweepArcs, arc, arc + 1);
        IntArrays.swap(sweepArcs.offsets, arc, entryEnds[position + 1]);
        IntArrays.swap(sweepArcs.weights, arc, entryEnds[position + 1]++);
      }
    }
  }

  private SweepArcs buildArcs() {
    int[] slots = Arrays.stream(sweepArcs.offsets).map(offset -> offset / WIDTH).toArray();
    long[] weights = Arrays.stream(sweepArcs.weights).asLongStream().toArray();
    return new SweepArcs(sweepArcs.starts, entryEnds, slots, weights);
  }
}
