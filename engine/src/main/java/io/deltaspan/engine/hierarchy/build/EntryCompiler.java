package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.VectorSupport;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.simd.EntryArcSelector;
import io.deltaspan.format.index.EntryProgram;
import io.deltaspan.format.index.EntrySource;
import io.deltaspan.format.index.SweepArcs;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles the {@link EntryProgram} of a cached cell. That costs as much as it saves in five depot
 * runs, so it is a node's idle work, and no job waits for it (journal/entry-arcs.md).
 */
public final class EntryCompiler implements EntrySource {
  /** The selection's time per vertex grows with the inputs: about 1 µs per 1,000. */
  private static final int MAX_INPUT_COUNT = 4096;

  /** A smaller batch, such as a what-if that reuses most sweeps, does not count. */
  private static final int MIN_SOURCE_COUNT = 256;

  /** A smaller snapshot is swept in less time than the JIT compiler needs for the selection. */
  private static final long MIN_LOADED_EDGE_COUNT = 1 << 20;

  /** A heap that keeps clearing the selection has no room for it. */
  private static final int MAX_START_COUNT = 3;

  private final SweepProgram program;
  private final CoreCell core;
  private @Nullable EntryCompiler reversed;

  private final AtomicInteger batchCount = new AtomicInteger();
  private final AtomicBoolean isSubmitted = new AtomicBoolean();

  /** Soft, since no memory is reserved between two steps. */
  private SoftReference<EntryArcSelector> selectorReference = new SoftReference<>(null);

  private int startCount;

  private volatile @Nullable EntryProgram entry;

  private EntryCompiler(SweepProgram program, CoreCell core) {
    this.program = program;
    this.core = core;
  }

  /** Integers are swept ten times faster than exact sums, and would repay it only after 50 runs. */
  public static SweepProgram addEntrySource(SweepProgram program, Supplier<CoreCell> core) {
    int wordCount = program.inArcs().wordCount;
    return wordCount == 1
            || !VectorSupport.HAS_INTRINSICS
            || wordCount > EntryArcSelector.MAX_WORD_COUNT
            || program.inputCount() > MAX_INPUT_COUNT
        ? program
        : program.withEntry(new EntryCompiler(program, core.get()));
  }

  /**
   * Records that {@code node} has built a cell of a loaded snapshot, which usually serves many
   * runs. A derived one usually serves one.
   */
  public static void recordLoad(SweepProgram program, SnapshotLayout layout, StageNode node) {
    if (program.entry() instanceof EntryCompiler compiler
        && layout.edgeCount() >= MIN_LOADED_EDGE_COUNT) {
      compiler.submitCompilation(node);
    }
  }

  /** Records a batch's sweep of a cell. The second large one submits the compilation. */
  public static void recordSweep(SweepProgram program, int sourceCount, StageNode node) {
    if (program.entry() instanceof EntryCompiler compiler
        && sourceCount >= MIN_SOURCE_COUNT
        && compiler.batchCount.incrementAndGet() == 2) {
      compiler.submitCompilation(node);
    }
  }

  private void submitCompilation(StageNode node) {
    if (!isSubmitted.getAndSet(true)) {
      // Waiting work must not retain a program that the cache has evicted.
      WeakReference<EntryCompiler> reference = new WeakReference<>(this);
      node.submitIdleWork(
          2 * program.getMemoryBytes(),
          () -> {
            EntryCompiler compiler = reference.get();
            return compiler != null && compiler.runStep();
          });
    }
  }

  /** Returns whether another step follows. */
  private boolean runStep() {
    EntryArcSelector selector = selectorReference.get();
    if (selector == null) {
      if (++startCount > MAX_START_COUNT) {
        return false;
      }
      selectorReference =
          new SoftReference<>(new EntryArcSelector(program, listCoreArcs(program, core)));
    } else if (selector.hasNextStep()) {
      selector.runStep();
    } else {
      selectorReference.clear();
      BitSet selectedArcs = selector.getSelectedArcs();
      SweepProgram ordered = orderPositions(program, selectedArcs);
      entry =
          EntryProgram.create(
              program, selectedArcs, ordered.localIndexes(), ordered.slots(), ordered.slotCount());
    }
    return entry == null;
  }

  @Override
  public @Nullable EntryProgram findEntry() {
    return entry;
  }

  @Override
  public synchronized EntrySource reverseArcs() {
    if (reversed == null) {
      reversed = new EntryCompiler(program.reverseArcs(), core.orientArcs(true));
    }
    return reversed;
  }

  /** About 60% of the arcs are selected. */
  @Override
  public long getMemoryBytes() {
    SweepArcs arcs = program.inArcs();
    return 16L * program.getPositionCount()
        + (arcs.getArcCount() * 2L / 3 + 2L * core.sources().length)
            * Long.BYTES
            * (1 + arcs.wordCount);
  }

  /** Returns the core's arcs between inputs, by head. Those of ghosts leave the cell. */
  private static SweepArcs listCoreArcs(SweepProgram program, CoreCell core) {
    int[][] ends = {core.sources(), core.targets()};
    // Arc 2i + 1 is the reverse of edge i.
    int[] arcs =
        IntStream.range(0, 2 * ends[0].length)
            .filter(arc -> arc % 2 == 0 || !program.isDirected())
            .filter(arc -> Math.max(ends[0][arc / 2], ends[1][arc / 2]) < program.inputCount())
            .toArray();
    int[] starts = new int[program.inputCount() + 1];
    for (int arc : arcs) {
      starts[ends[1 - arc % 2][arc / 2]]++;
    }
    for (int input = 1; input < starts.length; input++) {
      starts[input] += starts[input - 1];
    }
    int wordCount = core.wordCount();
    int[] tails = new int[arcs.length];
    long[] weights = new long[arcs.length * wordCount];
    for (int arc : arcs) {
      int index = --starts[ends[1 - arc % 2][arc / 2]];
      tails[index] = ends[arc % 2][arc / 2];
      System.arraycopy(core.weights(), arc / 2 * wordCount, weights, index * wordCount, wordCount);
    }
    return new SweepArcs(starts, tails, weights, wordCount);
  }

  /** Compiles the selected arcs as a cell whose local indexes are the positions of the program. */
  private static SweepProgram orderPositions(SweepProgram program, BitSet selectedArcs) {
    int positionCount = program.getPositionCount();
    int coreCount = program.ownedCoreCount();
    int[] positionOfSlot = new int[program.slotCount()];
    Arrays.setAll(
        positionOfSlot, slot -> slot < coreCount ? slot : slot - coreCount + positionCount);
    // The order of contraction is the reverse of the sweep's.
    int[] order = new int[positionCount - coreCount];
    int[] starts = new int[order.length + 1];
    int[] tails = new int[selectedArcs.cardinality()];
    int start = tails.length;
    starts[order.length] = start;
    SweepArcs whole = program.inArcs();
    for (int position = coreCount; position < positionCount; position++) {
      for (int arc = whole.starts[position]; arc < whole.starts[position + 1]; arc++) {
        if (selectedArcs.get(arc)) {
          tails[--start] = positionOfSlot[whole.getSlot(arc)];
        }
      }
      positionOfSlot[program.slots()[position]] = position;
      order[positionCount - 1 - position] = position;
      starts[positionCount - 1 - position] = start;
    }
    Arcs arcs = new Arcs(starts, tails, new long[tails.length]);
    int[] mirrors = new int[program.inputCount() - coreCount];
    return SweepCompiler.compileProgram(
        new CellLayout(0, 0, positionCount, positionCount, mirrors, new long[0]),
        false,
        new ContractedCell(order, arcs, arcs, new int[0], new int[0], new long[0], 1));
  }
}
