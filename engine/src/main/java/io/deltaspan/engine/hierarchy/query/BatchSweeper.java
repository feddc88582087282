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

  /**
   * The encoded rows of each member of a group, and {@link SourceBatchPart}s of the swept sources.
   *
   * @param seedPart without the cores; empty for {@link Storage#NONE}
   * @param corePart with them; empty unless for {@link Storage#CORE_AND_SEEDS}
   */
  record StoredSweep(List<byte[]> memberRows, byte[] seedPart, byte[] corePart) {
    static final StoredSweep EMPTY = new StoredSweep(List.of(), new byte[0], new byte[0]);
  }

  /** Returns the encoded rows of each member and then, if {@code isStored}, the group's part. */
  List<byte[]> sweepGroup(
      GroupIndex group,
      Consumer<DistanceRows> inputLoader,
      List<UpwardSearch> searches,
      boolean isStored) {
    StoredSweep swept =
        sweepGroup(
            group, inputLoader, searches, isStored ? Storage.CORE_AND_SEEDS : Storage.NONE, false);
    List<byte[]> outputs = new ArrayList<>(swept.memberRows());
    if (isStored) {
      outputs.add(swept.corePart());
    }
    return outputs;
  }

  /**
   * Sweeps a group, and encodes what {@code storage} needs.
   *
   * @param prunesSeeds whether to omit the seeds that the sweep has improved, which are most
   */
  StoredSweep sweepGroup(
      GroupIndex group,
      Consumer<DistanceRows> inputLoader,
      List<UpwardSearch> searches,
      Storage storage,
      boolean prunesSeeds) {
    DistanceRows targetRows = getGroupRows();
    SweptGroup swept = sweepGroup(group, inputLoader, searches);
    if (storage == Storage.NONE) {
      return new StoredSweep(swept.memberRows(), new byte[0], new byte[0]);
    }
    int width = searches.size();
    boolean storesCore = storage == Storage.CORE_AND_SEEDS;
    SourceBatchPart seedPart = new SourceBatchPart(width);
    SourceBatchPart corePart = new SourceBatchPart(width);
    for (int first = 0; first < width; first += COLUMNS_PER_COPY) {
      int count = Math.min(COLUMNS_PER_COPY, width - first);
      long[][] columns = storesCore ? coreRows.copyColumns(first, count) : new long[0][];
      for (int source = first; source < first + count; source++) {
        UpwardSearch seeds =
            prunesSeeds
                ? searches.get(source).retainFinalSeeds(layout, targetRows, source)
                : searches.get(source);
        SweepSummary summary = swept.summaries().get(source);
        StoredColumn.appendColumn(layout, seedPart, new SweepInput(new long[0], seeds), summary);
        if (storesCore) {
          StoredColumn.appendColumn(
              layout, corePart, new SweepInput(columns[source - first], seeds), summary);
        }
      }
    }
    return new StoredSweep(
        swept.memberRows(),
        seedPart.toByteArray(),
        storesCore ? corePart.toByteArray() : new byte[0]);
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

    int rowCount = positions.length + program.inputCount() - program.ownedCoreCount();
    List<SweepSummary> summaries = List.of();
    if (coreRows.fitsNarrowRows()) {
      targetRows.resizeNarrow(rowCount, width);
      summaries = sweeper.sweepRows(program, coreRows, searches, positions, targetRows);
    }
    if (summaries.isEmpty()
        || summaries.stream()
            .anyMatch(summary -> summary.maxDistance() > DistanceRows.MAX_NARROW_DISTANCE)) {
      targetRows.resize(rowCount, width);
      summaries = sweeper.sweepRows(program, coreRows, searches, positions, targetRows);
    }
    targetRows.copyLastRows(coreRows, program.ownedCoreCount());

    List<byte[]> memberRows = new ArrayList<>();
    for (int[] memberPositions : group.memberPositions()) {
      memberRows.add(codec.encodeRows(targetRows, memberPositions));
    }
    return new SweptGroup(memberRows, summaries);
  }

  /**
   * Computes every distance in a cell, and returns its part for a batch that stores the first level
   * and no table. {@code blocks} are those of {@link InputRows#fromEncoded}.
   */
  byte[] sweepCell(
      SweepProgram program,
      List<byte[]> blocks,
      List<UpwardSearch> searches,
      long memoryBudgetBytes,
      Runnable checkCancelled) {
    CellSweep cell =
        CellSweep.create(InputRows.fromEncoded(blocks, searches.size()), searches, new int[0]);
    sweepCell(program, cell, memoryBudgetBytes, checkCancelled);
    return cell.encodePart(layout, 0);
  }

  /**
   * Computes every distance of the cell's pending sources. With an entry program, the few sources
   * inside the cell are repeated in a pass of their own.
   */
  void sweepCell(
      SweepProgram program, CellSweep cell, long memoryBudgetBytes, Runnable checkCancelled) {
    int[] sources = cell.listPendingSources();
    List<UpwardSearch> searches = cell.searches();
    int[] insideSources =
        Arrays.stream(sources)
            .filter(source -> searches.get(source).positions().length > 0)
            .toArray();
    EntryProgram entry =
        program.entry() != null
                && insideSources.length <= sources.length / MIN_SOURCES_PER_INSIDE_SOURCE
            ? program.entry().findEntry()
            : null;
    if (entry != null) {
      List<UpwardSearch> noSeeds = Collections.nCopies(searches.size(), UpwardSearch.EMPTY);
      sweepSources(entry.program(), cell, noSeeds, sources, memoryBudgetBytes, checkCancelled);
    }
    sweepSources(
        program,
        cell,
        searches,
        entry == null ? sources : insideSources,
        memoryBudgetBytes,
        checkCancelled);
  }

  private void sweepSources(
      SweepProgram program,
      CellSweep cell,
      List<UpwardSearch> seeds,
      int[] sources,
      long memoryBudgetBytes,
      Runnable checkCancelled) {
    if (sources.length == 0) {
      return;
    }
    SweepTargets targets = SweepTargets.create(program, cell.table().localIndexes());
    DistanceRows targetRows = new DistanceRows(layout);
    int passWidth = CellSweeper.choosePassWidth(program, memoryBudgetBytes);
    for (int first = 0; first < sources.length; first += passWidth) {
      checkCancelled.run();
      int[] lanes = Arrays.copyOfRange(sources, first, Math.min(sources.length, first + passWidth));
      coreRows.resize(program.inputCount(), lanes.length);
      cell.rows().loadRows(lanes, coreRows);
      targetRows.resize(targets.positions().length, lanes.length);
      List<SweepSummary> summaries =
          sweeper.sweepRows(
              program,
              coreRows,
              Arrays.stream(lanes).mapToObj(seeds::get).toList(),
              targets.positions(),
              targetRows);
      for (int lane = 0; lane < lanes.length; lane++) {
        cell.summaries()[lanes[lane]] = summaries.get(lane);
      }
      for (int target = 0; target < targets.rows().length; target++) {
        int start = targets.rows()[target] * lanes.length;
        for (int lane = 0; lane < lanes.length; lane++) {
          cell.table().rows()[target][lanes[lane]] =
              layout.roundDistance(targetRows.getArray(), start + lane);
        }
      }
    }
  }
}
