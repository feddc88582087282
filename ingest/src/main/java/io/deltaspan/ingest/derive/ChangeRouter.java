package io.deltaspan.ingest.derive;

import io.deltaspan.api.Change;
import io.deltaspan.common.Futures;
import io.deltaspan.common.Hashing;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.EdgeEntries;
import io.deltaspan.ingest.derive.RowViolations.Kind;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.records.RowPartitions;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.schema.ColumnRole;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Moves each row that names an edge id to the workers of the edge's cells. The rows of a sorted
 * file fill their pages of the edge directory, so their parser looks them up. Other rows, and those
 * of a slow parser, first meet at the worker of their shard.
 */
final class ChangeRouter implements ChangeTable.Router {
  // The columns of a routed row. Without reverse weights in the update, it has only the first two.
  static final int EDGE_ID = 0;
  static final int WEIGHT = 1;
  static final int REVERSE_WEIGHT = 2;

  /** A batch of rows takes about 80 bytes each while it is sorted and routed. */
  private static final int BUDGET_PER_BATCH_ROW = 320;

  private static final int MIN_BATCH_LENGTH = 1 << 12;
  private static final int MAX_BATCH_LENGTH = 1 << 22;

  /**
   * The rows per cell that a worker collects before it sends them; a block's header is 30 bytes.
   */
  private static final int BATCH_ROWS_PER_CELL = 1024;

  private static final int CACHED_BATCH_LENGTH = 1 << 15;

  /** A parser looks up its rows of a shard if they are at least this share of their pages. */
  private static final double MIN_PAGE_FILL = 0.25;

  private static final long POLL_INTERVAL_MILLIS = 10;

  private final Worker worker;
  private final Exchange exchange;
  private final LoadMemory memory;
  private final Function<ChangeTable, SnapshotDeriver.Assignment> assigner;
  private final int cellCount;
  private final DirectoryPrefetcher prefetcher;
  private final RowViolations violations;
  private final List<RowPartitions> routedTables = new ArrayList<>();
  private BaseSnapshot base;
  private boolean delegatesLookups;

  ChangeRouter(
      Worker worker,
      LoadMemory memory,
      BaseSnapshot base,
      Function<ChangeTable, SnapshotDeriver.Assignment> assigner,
      RowViolations violations) {
    this.assigner = assigner;
    this.worker = worker;
    this.memory = memory;
    this.base = base;
    this.violations = violations;
    exchange = worker.getExchange();
    cellCount = base.layout().countCells();
    prefetcher = new DirectoryPrefetcher(exchange, base);
  }

  /**
   * Returns the rows of each table for this worker's cells, by cell. The tables stay apart, since a
   * few removals would make sorted updates need a sort.
   */
  List<RowPartitions> listRoutedTables() {
    return routedTables;
  }

  /** Returns the base with the ranks to which the rows were sent. */
  BaseSnapshot getBase() {
    return base;
  }

  @Override
  public void routeRows(ChangeTable table, Consumer<Consumer<long[][]>> producer) {
    if (routedTables.isEmpty()) {
      SnapshotDeriver.Assignment assignment = assigner.apply(table);
      base = base.withRanks(assignment.rankOfCell(), assignment.rankOfEdgeShard());
      delegatesLookups = assignment.delegatesLookups();
    }
    EdgeDirectory directory = openDirectory();
    worker.reportProgress("finding the changed edges", 0);
    int batchLength =
        Math.clamp(memory.budgetBytes() / BUDGET_PER_BATCH_ROW, MIN_BATCH_LENGTH, MAX_BATCH_LENGTH);
    // The partitions are the cells, and then the shards.
    RowPartitions rows =
        new RowPartitions(memory.store(), hasReverseWeights(table) ? 3 : 2, batchLength);
    CellBatcher batcher =
        new CellBatcher(
            cellCount,
            // Each worker starts with other cells, so that no node receives from all at once.
            (int) ((long) exchange.getRank() * cellCount / exchange.getWorkerCount()),
            Math.min(
                batchLength, Math.max(CACHED_BATCH_LENGTH, (long) BATCH_ROWS_PER_CELL * cellCount)),
            violations);
    rows.shuffleRows(
        exchange,
        this::findRank,
        sender -> {
          LookupWindow window = new LookupWindow(directory, sender, batcher, batchLength / 2);
          producer.accept(
              chunk -> window.sendRanges(directory.shardFirstIds(), RowPartitions.sortRows(chunk)));
          window.finishLookups(0);
          batcher.sendBatch(sender);
        });
    worker.reportProgress("finding the changed edges", 0.5);
    rows.shuffleRows(
        exchange,
        this::findRank,
        sender -> {
          for (int partition : rows.listPartitions()) {
            if (partition >= cellCount) {
              exchange.checkAborted();
              rows.readBatches(
                  partition,
                  CACHED_BATCH_LENGTH,
                  columns ->
                      batcher.addRows(
                          sender,
                          columns,
                          directory.findEntries(partition - cellCount, columns[EDGE_ID])));
              rows.releasePartition(partition);
            }
          }
          batcher.sendBatch(sender);
        });
    routedTables.add(rows);
  }

  private int findRank(int partition) {
    return partition < cellCount
        ? base.rankOfCell()[partition]
        : base.rankOfEdgeShard()[partition - cellCount];
  }

  /**
   * Looks up a parser's rows ahead of sending them, since its pages of the directory are on other
   * nodes. A lookup takes three round trips, behind the frames of all workers.
   */
  private final class LookupWindow implements RowPartitions.Sender {
    /** {@code entries} are empty if the rows fill too little of their pages. */
    private record Lookup(
        int shard, long[][] columns, CompletableFuture<Optional<EdgeEntries>> entries) {}

    private final EdgeDirectory directory;
    private final RowPartitions.Sender sender;
    private final CellBatcher batcher;
    private final long maxRowCount;
    private final Queue<Lookup> lookups = new ArrayDeque<>();
    private long rowCount;

    LookupWindow(
        EdgeDirectory directory,
        RowPartitions.Sender sender,
        CellBatcher batcher,
        long maxRowCount) {
      this.directory = directory;
      this.sender = sender;
      this.batcher = batcher;
      this.maxRowCount = maxRowCount;
    }

    @Override
    public void sendRows(int shard, long[][] chunk, int start, int end) {
      sender.pollFrames();
      if (delegatesLookups || end - start < MIN_BATCH_LENGTH) {
        sender.sendRows(cellCount + shard, chunk, start, end);
        return;
      }
      long[][] columns =
          end - start == chunk[EDGE_ID].length
              ? chunk
              : Arrays.stream(chunk)
                  .map(column -> Arrays.copyOfRange(column, start, end))
                  .toArray(long[][]::new);
      lookups.add(
          new Lookup(
              shard,
              columns,
              CompletableFuture.supplyAsync(
                  () -> findDenseEntries(shard, columns[EDGE_ID]), Thread::startVirtualThread)));
      rowCount += end - start;
      finishLookups(maxRowCount);
    }

    private Optional<EdgeEntries> findDenseEntries(int shard, long[] ids) {
      return ids.length
              < MIN_PAGE_FILL * directory.countPageEntries(shard, ids[0], ids[ids.length - 1])
          ? Optional.empty()
          : Optional.of(directory.findEntries(shard, ids));
    }

    /** Sends the rows of the oldest lookups, until at most {@code keptRowCount} are left. */
    void finishLookups(long keptRowCount) {
      while (rowCount > keptRowCount) {
        Lookup lookup = lookups.remove();
        int length = lookup.columns[EDGE_ID].length;
        rowCount -= length;
        // A slow node sends all its rows of a shard to one worker, and waits for its credit.
        do {
          sender.pollFrames();
        } while (!awaitLookup(lookup.entries));
        Futures.awaitResult(lookup.entries)
            .ifPresentOrElse(
                entries -> batcher.addRows(sender, lookup.columns, entries),
                () -> sender.sendRows(cellCount + lookup.shard, lookup.columns, 0, length));
      }
    }
  }

  /** Returns whether {@code lookup} has ended within {@link #POLL_INTERVAL_MILLIS}. */
  private static boolean awaitLookup(CompletableFuture<?> lookup) {
    return Futures.awaitResult(
        lookup
            .handle((_, _) -> true)
            .completeOnTimeout(false, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
  }

  private boolean hasReverseWeights(ChangeTable table) {
    return table.change == Change.UPDATE_WEIGHTS
        && base.layout().directed()
        && table.columnNames.containsKey(ColumnRole.REVERSE_WEIGHT);
  }

  /** Collective: returns the base's directory, and shares its head if no table has. */
  EdgeDirectory openDirectory() {
    return prefetcher.openDirectory();
  }

  /** Returns the directory's largest id on one worker, and -1 on all others. */
  long awaitMaxEdgeId() {
    return prefetcher.awaitMaxEdgeId();
  }

  /** Collective: checks the ids that need not be in the base, and so may reach no cell. */
  void findRepeatedIds(List<ChangeTable> tables) {
    LongArrayList ownIds = new LongArrayList();
    exchange.exchangeRecords(
        outbox ->
            tables.stream()
                .flatMapToLong(ChangeTable::streamNewIds)
                .forEach(
                    edgeId ->
                        outbox
                            .beginRecord(Hashing.selectBucket(edgeId, exchange.getWorkerCount()))
                            .putLong(edgeId)),
        (_, records) -> {
          while (records.hasRemaining()) {
            ownIds.add(records.getLong());
          }
        });
    ownIds.unstableSort(null);
    for (int index = 1; index < ownIds.size(); index++) {
      if (ownIds.getLong(index) == ownIds.getLong(index - 1)) {
        violations.addViolation(Kind.REPEATED_ID, ownIds.getLong(index));
      }
    }
  }
}
