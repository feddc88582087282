package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.common.ByteReader;
import io.deltaspan.engine.deltastepping.BucketLimits;
import io.deltaspan.engine.deltastepping.BucketSchedule;
import io.deltaspan.engine.deltastepping.DistanceTable;
import io.deltaspan.engine.deltastepping.SuperstepReport;
import io.deltaspan.engine.deltastepping.WorkBudget;
import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * A {@link DistanceTable} whose searches are blocks of sources. The sources of a block are the
 * lanes of one row per vertex, so they share every cache miss, instruction and message header
 * (journal/multi-source-search.md).
 *
 * <p>Two limits end a block's superstep. Where paths have many hops, its Δ does, which adapts to
 * the scans that a late update has forced. Where they have few, the frontier grows faster than Δ
 * can adapt, so each tile also has a budget of arcs, which is small if most of its arcs leave it.
 */
final class MultiSourceTable implements DistanceTable {
  /** The share of its arcs that a tile scans in a superstep, if all of them leave it. */
  private static final double TILE_SHARE = 0.1;

  private static final int MIN_TILE_ARC_COUNT = 1000;

  /** A barrier costs each worker as much as this many scans, so no Δ should save fewer. */
  private static final double BARRIER_SCAN_COUNT = 1000;

  /** Scans in groups are cheap, and a superstep's packets cost more the more workers there are. */
  private static final int WORKERS_PER_BUDGET_FACTOR = 32;

  private static final int MAX_BUDGET_FACTOR = 6;

  /** Bounds the updates that wait for the next superstep. */
  private static final int MAX_EARLY_UPDATE_BYTES = 4 << 20;

  final MultiSourceBlock[] blocks;
  final RelaxationList list;
  final RowUpdates updates;

  /** The position of the block that started first. */
  int oldestPosition;

  /** Set on all workers between two supersteps, to end all searches. */
  boolean isCancelled;

  /** The arcs that all workers' scans have reached for the first time. */
  long reachedArcCount;

  private long ownReachedArcCount;

  private final Exchange exchange;
  private final MultiSourceGraph graph;

  private final TileScanner scanner;
  private final Supplier<MultiSourceBlock> blockFactory;
  private final BufferedOutbox earlyUpdates = new BufferedOutbox();
  private final long[] tileBudgets;
  private final double scansPerArc;
  private final boolean isDistributedWithManyHops;

  /** The priority from which the lanes are saturated. */
  private final long capacity;

  /** By position: the arcs that all workers have scanned for its block. */
  private final long[] scannedArcCounts;

  /** The same for all blocks, and for the finished ones. */
  private long totalArcCount;

  private long finishedArcCount;
  private final long maxScannedArcCount;

  /**
   * @param ceiling the initial value of the lanes
   * @param maxScannedArcCount the work of one block at which the table is cancelled
   */
  MultiSourceTable(
      Exchange exchange,
      MultiSourceGraph graph,
      RowFormat format,
      long ceiling,
      int windowSize,
      long maxScannedArcCount) {
    this.exchange = exchange;
    this.graph = graph;
    scansPerArc =
        graph.hasPotentials() ? 1 : MultiSourceCosts.estimateScansPerArc(format.laneCount());
    this.maxScannedArcCount = maxScannedArcCount;
    isDistributedWithManyHops =
        exchange.getWorkerCount() > 1
            && MultiSourceSearch.getPreferredLaneCount(graph) < RowFormat.MAX_LANE_COUNT;
    // Only long rows repay the minimum of all lanes, which each improvement then needs.
    boolean blendsPriorities =
        isDistributedWithManyHops
            && !graph.hasGroups()
            && graph.getArcCount()
                >= MultiSourceBlock.MIN_LONG_ROW_LENGTH * graph.totals.rowCount();
    blocks = new MultiSourceBlock[windowSize];
    blockFactory = () -> new MultiSourceBlock(graph, format, ceiling, blendsPriorities);
    scannedArcCounts = new long[windowSize];
    list = new RelaxationList(format.layout().getWordCount());
    updates = new RowUpdates(graph, format, ceiling, list);
    scanner = new TileScanner(exchange, graph, list, updates);
    capacity =
        graph.hasPotentials() || format.laneBits() == Long.SIZE
            ? UNREACHABLE
            : format.getSaturation();
    tileBudgets = new long[graph.crossingCounts.length];
    Arrays.setAll(tileBudgets, this::computeTileBudget);
  }

  private long computeTileBudget(int tile) {
    if (graph.hasPotentials() || graph.hasGroups() || isDistributedWithManyHops) {
      return Long.MAX_VALUE;
    }
    double arcCount = (double) graph.countTileArcs(tile);
    double locality = arcCount / (1.0 + graph.crossingCounts[tile]);
    return MIN_TILE_ARC_COUNT + (long) (TILE_SHARE * arcCount * locality * Math.sqrt(locality));
  }

  /** Collective: returns the rows of the finished block at {@code position}. */
  SourceBlock finishBlock(int position, int[] sources) {
    MultiSourceBlock block = blocks[position];
    finishedArcCount += scannedArcCounts[position];
    if (graph.sweep != null) {
      graph.sweep.sweepBlock(exchange, this, position);
    }
    block.store.fillLanes(graph.rowCount, graph.rowCount + 1, block.ceiling);
    return new SourceBlock(graph, block.store, sources);
  }

  /** Returns the scans of all blocks over those of the finished ones, and at least 1. */
  double getWorkPerFinishedWork() {
    return (1.0 + (double) totalArcCount) / (1.0 + (double) finishedArcCount);
  }

  /** Returns the block at {@code position}, prepared for new sources. */
  MultiSourceBlock startBlock(int position) {
    // A resumed search releases each narrow block before it allocates the next.
    blocks[position] = Objects.requireNonNullElseGet(blocks[position], blockFactory);
    blocks[position].reset();
    resetLimits(blocks[position]);
    scannedArcCounts[position] = 0;
    return blocks[position];
  }

  @Override
  public int getSearchCount() {
    return blocks.length;
  }

  @Override
  public long getArcCount() {
    return (long) (scansPerArc * (double) graph.countArcs(0, graph.tailCount));
  }

  /** The graph has these totals, so they need no barrier. */
  @Override
  public long[] reduceArcCounts(Exchange unused) {
    return new long[] {
      (long) (scansPerArc * (double) graph.totals.arcCount()),
      (long) (scansPerArc * (double) graph.totals.maxArcCount())
    };
  }

  @Override
  public BucketLimits getBucketLimits() {
    double barrierArcCount = BARRIER_SCAN_COUNT * (exchange.getWorkerCount() - 1);
    double budgetFactor =
        graph.hasGroups()
            ? Math.clamp(
                exchange.getWorkerCount() / WORKERS_PER_BUDGET_FACTOR, 1, MAX_BUDGET_FACTOR)
            : 1;
    return BucketLimits.LANES
        .scaleBudget(budgetFactor)
        .distributeSearch(
            exchange.getWorkerCount(),
            Math.min(1, barrierArcCount / (1 + scansPerArc * (double) graph.getArcCount())));
  }

  @Override
  public long[] relaxBuckets(
      Exchange.Outbox outbox,
      BucketSchedule[] schedules,
      WorkBudget budget,
      SuperstepReport report) {
    earlyUpdates.moveRecords(outbox);
    for (int pass = 0; pass < budget.getPassCount(); pass++) {
      relaxPass(outbox, schedules, budget, pass, budget.getArcLimit(pass), report, () -> true);
    }
    for (int position = 0; position < blocks.length && !isCancelled; position++) {
      MultiSourceBlock block = blocks[position];
      report.addCellArcCount(position, block.superstepArcCount);
      report.addPendingDistance(position, Math.min(block.sentMinimum, block.queue.findMinimum()));
      report.ignorePendingFrom(position, capacity);
    }
    long[] arcCounts = new long[blocks.length + 1];
    Arrays.setAll(
        arcCounts,
        index -> index < blocks.length ? blocks[index].superstepArcCount : ownReachedArcCount);
    Arrays.stream(blocks).forEach(this::resetLimits);
    return arcCounts;
  }

  private void resetLimits(MultiSourceBlock block) {
    System.arraycopy(tileBudgets, 0, block.tileBudgets, 0, tileBudgets.length);
    block.superstepArcCount = 0;
    block.sentMinimum = UNREACHABLE;
  }

  @Override
  public void relaxAhead(
      BucketSchedule[] schedules,
      WorkBudget budget,
      SuperstepReport nextReport,
      BooleanSupplier isWaiting) {
    BooleanSupplier continues =
        () -> earlyUpdates.getSizeBytes() < MAX_EARLY_UPDATE_BYTES && isWaiting.getAsBoolean();
    // With potentials, most rows beyond the open buckets improve again.
    int passCount = graph.hasPotentials() ? 1 : budget.getPassCount();
    for (int pass = 0; pass < passCount; pass++) {
      relaxPass(earlyUpdates, schedules, budget, pass, Long.MAX_VALUE, nextReport, continues);
    }
  }

  /** Visits the blocks, the oldest first, until {@code report} has {@code maxArcCount} arcs. */
  private void relaxPass(
      Exchange.Outbox outbox,
      BucketSchedule[] schedules,
      WorkBudget budget,
      int pass,
      long maxArcCount,
      SuperstepReport report,
      BooleanSupplier continues) {
    for (int age = 0; age < blocks.length && !isCancelled && continues.getAsBoolean(); age++) {
      int position = (oldestPosition + age) % blocks.length;
      BucketSchedule schedule = schedules[position];
      if (!schedule.isFinished()) {
        long threshold = Math.min(capacity, budget.getThreshold(pass, schedule));
        long arcCount = maxArcCount - report.getTotalWork();
        visitBlock(
            outbox, position, threshold, arcCount, schedule.getArcLimit(), report, continues);
      }
    }
  }

  /**
   * Only the late scans count as repeated in {@code report}. Lanes that reach a row by different
   * paths need several scans with any Δ.
   */
  private void visitBlock(
      Exchange.Outbox outbox,
      int position,
      long threshold,
      long maxArcCount,
      long blockArcLimit,
      SuperstepReport report,
      BooleanSupplier continues) {
    MultiSourceBlock block = blocks[position];
    ScanQueue queue = block.queue;
    long startCount = block.superstepArcCount;
    long arcLimit = startCount + Math.min(maxArcCount, blockArcLimit - startCount);
    long largestPriority =
        scanner.scanTiles(outbox, block, position, threshold, arcLimit, continues);
    long arcCount = block.superstepArcCount - startCount;
    report.addVisit(
        position, largestPriority, arcCount, queue.lateArcCount, arcCount - queue.lateArcCount);
    ownReachedArcCount += queue.reachedArcCount;
    queue.lateArcCount = 0;
    queue.reachedArcCount = 0;
  }

  @Override
  public void receiveUpdates(ByteReader records) {
    updates.receiveRows(blocks, records);
  }

  /**
   * Hubs are ordinary rows, so the barrier only adds up each block's scanned arcs, and then the
   * reached ones.
   */
  @Override
  public long[] mergeHubUpdates(long[] left, long[] right) {
    return Exchange.Reducer.SUM.merge(left, right);
  }

  @Override
  public void applyHubUpdates(long[] arcCounts) {
    reachedArcCount = arcCounts[blocks.length];
    for (int position = 0; position < blocks.length; position++) {
      scannedArcCounts[position] += arcCounts[position];
      totalArcCount += arcCounts[position];
      isCancelled |= scannedArcCounts[position] > maxScannedArcCount;
    }
  }
}
