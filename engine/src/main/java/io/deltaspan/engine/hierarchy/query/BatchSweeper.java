package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.EntryProgram;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.result.TargetTable;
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

  private final RowCodec codec = new RowCodec();

  /** Soft on its own, since the sweep of a cell has reserved no memory for it. */
  private SoftReference<DistanceRows> groupRows = new SoftReference<>(null);

  private BatchSweeper(DistanceLayout layout) {
    this.layout = layout;
    sweeper = new CellSweeper(layout);
    coreRows = new DistanceRows(layout);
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

  /** The encoded rows of each member of a group, and the summary of each source. */
  record SweptGroup(List<byte[]> memberRows, List<SweepSummary> summaries) {}

  /** What the part of a group has. */
  enum Storage {
    /** The group is above the stored level, and has no part. */
    NONE,
    SEEDS,
    CORE_AND_SEEDS
  }

  /** Like the other overload, for a batch that stores the first level if {@code isStored}. */
  List<byte[]> sweepGroup(
      GroupIndex group,
      Consumer<DistanceRows> inputLoader,
      List<UpwardSearch> searches,
      boolean isStored) {
    return sweepGroup(
        group, inputLoader, searches, isStored ? Storage.CORE_AND_SEEDS : Storage.NONE, false);
  }

  /**
   * Returns the encoded rows of each member and then, unless {@code storage} is {@code NONE}, a
   * {@link SourceBatchPart} of these sources.
   *
   * @param prunesSeeds whether to omit the seeds that the sweep has improved, which are most
   */
  List<byte[]> sweepGroup(
      GroupIndex group,
      Consumer<DistanceRows> inputLoader,
      List<UpwardSearch> searches,
      Storage storage,
      boolean prunesSeeds) {
    DistanceRows targetRows = getGroupRows();
    SweptGroup swept = sweepGroup(group, inputLoader, searches);
    if (storage == Storage.NONE) {
      return swept.memberRows();
    }
    int width = searches.size();
    SourceBatchPart part = new SourceBatchPart(width);
    for (int first = 0; first < width; first += COLUMNS_PER_COPY) {
      int count = Math.min(COLUMNS_PER_COPY, width - first);
      long[][] columns =
          storage == Storage.SEEDS ? new long[count][0] : coreRows.copyColumns(first, count);
      for (int source = first; source < first + count; source++) {
        UpwardSearch seeds = searches.get(source);
        StoredColumn.appendColumn(
            layout,
            part,
            new SweepInput(
                columns[source - first],
                prunesSeeds ? seeds.retainFinalSeeds(layout, targetRows, source) : seeds),
            swept.summaries().get(source));
      }
    }
    List<byte[]> outputs = new ArrayList<>(swept.memberRows());
    outputs.add(part.toByteArray());
    return outputs;
  }

  private DistanceRows getGroupRows() {
    DistanceRows rows = groupRows.get();
    if (rows == null) {
      rows = new DistanceRows(layout);
      groupRows = new SoftReference<>(rows);
    }
    return rows;
  }

  /**
   * Sweeps a group for one block of sources.
   *
   * @param inputLoader fills the rows of the group's core vertices and mirrors
   * @param searches of each source of the block
   */
  SweptGroup sweepGroup(
      GroupIndex group, Consumer<DistanceRows> inputLoader, List<UpwardSearch> searches) {

    SweepProgram program = group.program();
    int width = searches.size();
    coreRows.resize(program.inputCount(), width);
    inputLoader.accept(coreRows);
    // A row for each position, and then for each mirror.
    int[] positions = IntStream.range(0, program.getPositionCount()).toArray();
    DistanceRows targetRows = getGroupRows();

    targetRows.resize(positions.length + program.inputCount() - program.ownedCoreCount(), width);
    targetRows.copyLastRows(coreRows, program.ownedCoreCount());
    List<SweepSummary> summaries =
        sweeper.sweepRows(program, coreRows, searches, positions, targetRows);
    List<byte[]> memberRows = new ArrayList<>();
    for (int[] memberPositions : group.memberPositions()) {
      memberRows.add(codec.encodeRows(targetRows, memberPositions));
    }
    return new SweptGroup(memberRows, summaries);
  }

  /** Like the other overload, for a batch that stores the first level and no table. */
  byte[] sweepCell(
      SweepProgram program,
      List<byte[]> blocks,
      List<UpwardSearch> searches,
      long memoryBudgetBytes,
      Runnable checkCancelled) {
    return sweepCell(program, blocks, searches, 0, new int[0], memoryBudgetBytes, checkCancelled);
  }

  /**
   * Computes every distance in a cell, and returns its part, whose trailer has the totals.
   *
   * @param blocks the cell's encoded rows, for {@link DistanceRows#BLOCK_WIDTH} sources each
   * @param searches of each source of the batch
   * @param targetVertices the ascending local indexes of the cell's {@link TargetTable}
   */
  byte[] sweepCell(
      SweepProgram program,
      List<byte[]> blocks,
      List<UpwardSearch> searches,
      int storedLevel,
      int[] targetVertices,
      long memoryBudgetBytes,
      Runnable checkCancelled) {
    TargetTable table =
        new TargetTable(targetVertices, new long[targetVertices.length][searches.size()]);
    SweepSummary[] summaries =
        summarizeCell(program, blocks, searches, table, memoryBudgetBytes, checkCancelled);
    SourceBatchPart part =
        SourceBatchPart.createWithPreamble(
            summaries.length,
            CellPreamble.encode(storedLevel, targetVertices.length == 0 ? null : table));
    SweepTotals totals = new SweepTotals(summaries.length);
    for (int source = 0; source < summaries.length; source++) {
      SweepSummary summary = summaries[source];
      totals.addSummary(source, summary.reachedCount(), summary.maxDistance(), summary.sum());
      StoredColumn.appendColumn(
          layout, part, new SweepInput(new long[0], searches.get(source)), summary);
    }
    return part.toByteArray(totals.encode());
  }

  /** Sweeps one pass of a cell, and stores the targets' distances for {@code sources}. */
  private List<SweepSummary> sweepPass(
      SweepProgram program,
      DistanceRows inputRows,
      List<UpwardSearch> seeds,
      int[] sources,
      TargetTable table) {
    SweepTargets targets = SweepTargets.create(program, table.localIndexes());
    DistanceRows targetRows = new DistanceRows(layout);
    targetRows.resize(targets.positions().length, sources.length);
    List<SweepSummary> summaries =
        sweeper.sweepRows(program, inputRows, seeds, targets.positions(), targetRows);
    for (int target = 0; target < table.rows().length; target++) {
      int start = targets.rows()[target] * sources.length;
      for (int lane = 0; lane < sources.length; lane++) {
        table.rows()[target][sources[lane]] =
            layout.roundDistance(targetRows.getArray(), start + lane);
      }
    }
    return summaries;
  }

  /** With an entry program, the few sources inside the cell are repeated in a pass of their own. */
  private SweepSummary[] summarizeCell(
      SweepProgram program,
      List<byte[]> blocks,
      List<UpwardSearch> searches,
      TargetTable table,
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
          sweepPass(
              sweep,
              coreRows,
              seeds.subList(first, end),
              IntStream.range(first, end).toArray(),
              table));
      for (; index < repeatedSources.length && repeatedSources[index] < end; index++) {
        repeatedRows.setColumn(index, coreRows.copyColumn(repeatedSources[index] - first));
      }
    }
    if (repeatedSources.length > 0) {
      List<SweepSummary> repeated =
          sweepPass(
              program,
              repeatedRows,
              Arrays.stream(repeatedSources).mapToObj(searches::get).toList(),
              repeatedSources,
              table);
      for (int index = 0; index < repeatedSources.length; index++) {
        summaries.set(repeatedSources[index], repeated.get(index));
      }
    }
    return summaries.toArray(SweepSummary[]::new);
  }
}
