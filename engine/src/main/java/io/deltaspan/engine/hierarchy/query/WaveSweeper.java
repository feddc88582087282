package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.WavePart;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The two steps of a wave: the sweep of a group for a block of sources, which yields its members'
 * encoded rows, and the sweep of a cell for all sources, which yields its part. An instance holds
 * the buffers of one thread.
 */
final class WaveSweeper {
  /** The buffers take tens of MiB, which would otherwise be allocated and cleared for each cell. */
  private static final ThreadLocal<SoftReference<WaveSweeper>> INSTANCES = new ThreadLocal<>();

  private final DistanceLayout layout;
  private final CellSweeper sweeper;
  private final DistanceRows coreRows;
  private final DistanceRows targetRows;
  private final RowCodec codec = new RowCodec();

  private WaveSweeper(DistanceLayout layout) {
    this.layout = layout;
    sweeper = new CellSweeper(layout);
    coreRows = new DistanceRows(layout);
    targetRows = new DistanceRows(layout);
  }

  /** Returns the calling thread's instance. */
  static WaveSweeper getInstance(DistanceLayout layout) {
    SoftReference<WaveSweeper> reference = INSTANCES.get();
    WaveSweeper instance = reference == null ? null : reference.get();
    if (instance == null || !instance.layout.equals(layout)) {
      instance = new WaveSweeper(layout);
      INSTANCES.set(new SoftReference<>(instance));
    }
    return instance;
  }

  /** Returns the temporary memory of {@link #sweepGroup}, with its inputs and results. */
  static long estimateGroupBytes(SweepProgram program) {
    return CellSweeper.estimateBytes(program)
        + 8L
            * BLOCK_WIDTH
            * program.inArcs().wordCount
            * (program.getPositionCount() + program.inputCount());
  }

  /**
   * Returns the encoded rows of each member and then, if {@code isStored}, a {@link WavePart} of
   * these sources.
   *
   * @param inputLoader fills the rows of the group's core vertices and mirrors
   * @param searches of each source of the block
   */
  List<byte[]> sweepGroup(
      GroupIndex group,
      Consumer<DistanceRows> inputLoader,
      List<UpwardSearch> searches,
      boolean isStored) {
    SweepProgram program = group.program();
    int width = searches.size();
    coreRows.resize(program.inputCount(), width);
    inputLoader.accept(coreRows);
    // A row for each position, and then for each mirror.
    int[] positions = IntStream.range(0, program.getPositionCount()).toArray();
    targetRows.resize(positions.length + program.inputCount() - program.ownedCoreCount(), width);
    targetRows.copyLastRows(coreRows, program.ownedCoreCount());
    List<SweepSummary> summaries =
        sweeper.sweepRows(program, coreRows, searches, positions, targetRows);
    List<byte[]> outputs = new ArrayList<>();
    for (int[] memberPositions : group.memberPositions()) {
      outputs.add(codec.encodeRows(targetRows, memberPositions));
    }
    if (isStored) {
      WavePart part = new WavePart(width);
      for (int source = 0; source < width; source++) {
        SweepInput input = new SweepInput(coreRows.copyColumn(source), searches.get(source));
        StoredColumn.appendColumn(layout, part, input, summaries.get(source));
      }
      outputs.add(part.toByteArray());
    }
    return outputs;
  }

  /**
   * Computes every distance in a cell, and returns its part, whose trailer has the totals.
   *
   * @param blocks the cell's encoded rows, for {@link DistanceRows#BLOCK_WIDTH} sources each
   * @param searches of each source of the wave
   */
  byte[] sweepCell(
      SweepProgram program,
      List<byte[]> blocks,
      List<UpwardSearch> searches,
      long memoryBudgetBytes,
      Runnable checkCancelled) {
    int passWidth = CellSweeper.choosePassWidth(program, memoryBudgetBytes);
    WavePart part = new WavePart(searches.size());
    SweepTotals totals = new SweepTotals(searches.size());
    for (int first = 0; first < searches.size(); first += passWidth) {
      checkCancelled.run();
      int end = Math.min(searches.size(), first + passWidth);
      coreRows.resize(program.inputCount(), end - first);
      RowCodec.decodeBlocks(
          blocks.subList(first / BLOCK_WIDTH, Math.ceilDiv(end, BLOCK_WIDTH)),
          BLOCK_WIDTH,
          coreRows);
      List<SweepSummary> summaries =
          sweeper.sweepRows(
              program, coreRows, searches.subList(first, end), new int[0], targetRows);
      for (int source = first; source < end; source++) {
        SweepSummary summary = summaries.get(source - first);
        totals.addSummary(source, summary.reachedCount(), summary.maxDistance(), summary.sum());
        StoredColumn.appendColumn(
            layout, part, new SweepInput(new long[0], searches.get(source)), summary);
      }
    }
    return part.toByteArray(totals.encode());
  }
}
