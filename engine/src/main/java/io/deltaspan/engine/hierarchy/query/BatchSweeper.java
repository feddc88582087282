package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.EntryProgram;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The two steps of a batch: the sweep of a group for a block of sources, which yields its members'
 * encoded rows, and the sweep of a cell for all sources, which yields its part. An instance holds
 * the buffers of one thread.
 */
final class BatchSweeper {
  /** The buffers take tens of MiB, which would otherwise be allocated and cleared for each cell. */
  private static final ThreadLocal<SoftReference<BatchSweeper>> INSTANCES = new ThreadLocal<>();

  /** With more sources inside a cell, repeating them costs more than its entry program saves. */
  private static final int MIN_SOURCES_PER_INSIDE_SOURCE = 4;

  private static final int COLUMNS_PER_COPY = 16;

  private final DistanceLayout layout;
  private final CellSweeper sweeper;
  private final DistanceRows coreRows;
  private final DistanceRows emptyRows;
  private final RowCodec codec = new RowCodec();

  /** Soft on its own, since the sweep of a cell has reserved no memory for it. */
  private SoftReference<DistanceRows> groupRows = new SoftReference<>(null);

  private BatchSweeper(DistanceLayout layout) {
    this.layout = layout;
    sweeper = new CellSweeper(layout);
    coreRows = new DistanceRows(layout);
    emptyRows = new DistanceRows(layout);
  }

  /** Returns the calling thread's instance. */
  static BatchSweeper getInstance(DistanceLayout layout) {
    SoftReference<BatchSweeper> reference = INSTANCES.get();
    BatchSweeper instance = reference == null ? null : reference.get();
    if (instance == null || !instance.layout.equals(layout)) {
      instance = new BatchSweeper(layout);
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
   * Returns the encoded rows of each member and then, if {@code isStored}, a {@link
   * SourceBatchPart} of these sources.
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
    DistanceRows targetRows = groupRows.get();
    if (targetRows == null) {
      targetRows = new DistanceRows(layout);
      groupRows = new SoftReference<>(targetRows);
    }
    targetRows.resize(positions.length + program.inputCount() - program.ownedCoreCount(), width);
    targetRows.copyLastRows(coreRows, program.ownedCoreCount());
    List<SweepSummary> summaries =
        sweeper.sweepRows(program, coreRows, searches, positions, targetRows);
    List<byte[]> outputs = new ArrayList<>();
    for (int[] memberPositions : group.memberPositions()) {
      outputs.add(codec.encodeRows(targetRows, memberPositions));
    }
    if (isStored) {
      SourceBatchPart part = new SourceBatchPart(width);
      for (int first = 0; first < width; first += COLUMNS_PER_COPY) {
        int source = first;
        for (long[] column :
            coreRows.copyColumns(first, Math.min(COLUMNS_PER_COPY, width - first))) {
          StoredColumn.appendColumn(
              layout, part, new SweepInput(column, searches.get(source)), summaries.get(source));
          source++;
        }
      }
      outputs.add(part.toByteArray());
    }
    return outputs;
  }

  /**
   * Computes every distance in a cell, and returns its part, whose trailer has the totals.
   *
   * @param blocks the cell's encoded rows, for {@link DistanceRows#BLOCK_WIDTH} sources each
   * @param searches of each source of the batch
   */
  byte[] sweepCell(
      SweepProgram program,
      List<byte[]> blocks,
      List<UpwardSearch> searches,
      long memoryBudgetBytes,
      Runnable checkCancelled) {
    SweepSummary[] summaries =
        summarizeCell(program, blocks, searches, memoryBudgetBytes, checkCancelled);
    SourceBatchPart part = new SourceBatchPart(summaries.length);
    SweepTotals totals = new SweepTotals(summaries.length);
    for (int source = 0; source < summaries.length; source++) {
      SweepSummary summary = summaries[source];
      totals.addSummary(source, summary.reachedCount(), summary.maxDistance(), summary.sum());
      StoredColumn.appendColumn(
          layout, part, new SweepInput(new long[0], searches.get(source)), summary);
    }
    return part.toByteArray(totals.encode());
  }

  /** With an entry program, the few sources inside the cell are repeated in a pass of their own. */
  private SweepSummary[] summarizeCell(
      SweepProgram program,
      List<byte[]> blocks,
      List<UpwardSearch> searches,
      long memoryBudgetBytes,
      Runnable checkCancelled) {
    int sourceCount = searches.size();
    int[] insideSources =
        IntStream.range(0, sourceCount)
            .filter(source -> searches.get(source).positions().length > 0)
            .toArray();
    EntryProgram entry =
        insideSources.length <= sourceCount / MIN_SOURCES_PER_INSIDE_SOURCE
            ? program.entry()
            : null;
    SweepProgram sweep = entry == null ? program : entry.program();
    List<UpwardSearch> seeds =
        entry == null ? searches : Collections.nCopies(sourceCount, UpwardSearch.EMPTY);
    int[] repeatedSources = entry == null ? new int[0] : insideSources;
    DistanceRows repeatedRows = new DistanceRows(layout);
    repeatedRows.resize(program.inputCount(), repeatedSources.length);
    List<SweepSummary> summaries = new ArrayList<>();
    int passWidth = CellSweeper.choosePassWidth(sweep, memoryBudgetBytes);
    for (int first = 0, index = 0; first < sourceCount; first += passWidth) {
      checkCancelled.run();
      int end = Math.min(sourceCount, first + passWidth);
      coreRows.resize(program.inputCount(), end - first);
      RowCodec.decodeBlocks(
          blocks.subList(first / BLOCK_WIDTH, Math.ceilDiv(end, BLOCK_WIDTH)),
          BLOCK_WIDTH,
          coreRows);
      summaries.addAll(
          sweeper.sweepRows(sweep, coreRows, seeds.subList(first, end), new int[0], emptyRows));
      for (; index < repeatedSources.length && repeatedSources[index] < end; index++) {
        repeatedRows.setColumn(index, coreRows.copyColumn(repeatedSources[index] - first));
      }
    }
    if (repeatedSources.length > 0) {
      List<SweepSummary> repeated =
          sweeper.sweepRows(
              program,
              repeatedRows,
              Arrays.stream(repeatedSources).mapToObj(searches::get).toList(),
              new int[0],
              emptyRows);
      for (int index = 0; index < repeatedSources.length; index++) {
        summaries.set(repeatedSources[index], repeated.get(index));
      }
    }
    return summaries.toArray(SweepSummary[]::new);
  }
}
