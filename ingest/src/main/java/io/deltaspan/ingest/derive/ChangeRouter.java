package io.deltaspan.ingest.derive;

import static io.deltaspan.format.snapshot.EdgeEntries.NO_CELL;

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
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Moves each row that names an edge id to the workers of the edge's cells. The rows of a sorted
 * file fill their pages of the edge directory, so their parser looks them up. Other rows first meet
 * at the worker of their shard.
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

  /** A sorted batch has at least this many rows, so that its blocks for the cells are not tiny. */
  private static final int BATCH_ROWS_PER_CELL = 64;

  private static final int CACHED_BATCH_LENGTH = 1 << 15;

  /** A parser looks up its rows of a shard if they are at least this share of their pages. */
  private static final double MIN_PAGE_FILL = 0.25;

  private final Worker worker;
  private final Exchange exchange;
  private final LoadMemory memory;
  private final Function<ChangeTable, int[]> cellAssigner;
  private final int cellCount;
  private final EdgeDirectory directory;
  private final RowViolations violations;
  private final List<RowPartitions> routedTables = new ArrayList<>();
  private BaseSnapshot base;

  /** The columns of one batch by cell, which the next batch overwrites. */
  private long[][] grouped = new long[0][];

  ChangeRouter(
      Worker worker,
      LoadMemory memory,
      BaseSnapshot base,
      Function<ChangeTable, int[]> cellAssigner,
      RowViolations violations) {
    this.cellAssigner = cellAssigner;
    this.worker = worker;
    this.memory = memory;
    this.base = base;
    this.violations = violations;
    exchange = worker.getExchange();
    cellCount = base.layout().countCells();
    directory = base.openEdgeDirectory();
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
      base = base.withRankOfCell(cellAssigner.apply(table));
    }
    worker.reportProgress("finding the changed edges", 0);
    int batchLength =
        Math.clamp(memory.budgetBytes() / BUDGET_PER_BATCH_ROW, MIN_BATCH_LENGTH, MAX_BATCH_LENGTH);
    // The partitions are the cells, and then the shards.
    RowPartitions rows =
        new RowPartitions(memory.store(), hasReverseWeights(table) ? 3 : 2, batchLength);
    rows.shuffleRows(
        exchange,
        this::findRank,
        sender -> {
          LookupWindow window = new LookupWindow(sender, batchLength / 2);
          producer.accept(
              chunk -> window.sendRanges(directory.shardFirstIds(), RowPartitions.sortRows(chunk)));
          window.finishLookups(0);
        });
    worker.reportProgress("finding the changed edges", 0.5);
    int minLength = Math.max(CACHED_BATCH_LENGTH, BATCH_ROWS_PER_CELL * cellCount);
    rows.shuffleRows(
        exchange,
        this::findRank,
        sender -> {
          for (int partition : rows.listPartitions()) {
            if (partition >= cellCount) {
              exchange.checkAborted();
              rows.readBatches(
                  partition,
                  minLength,
                  columns ->
                      sendToCells(
                          sender,
                          columns,
                          directory.findEntries(partition - cellCount, columns[EDGE_ID])));
              rows.releasePartition(partition);
            }
          }
        });
    grouped = new long[0][];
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
    private record Lookup(int shard, long[][] columns, Future<Optional<EdgeEntries>> entries) {}

    private final RowPartitions.Sender sender;
    private final long maxRowCount;
    private final Queue<Lookup> lookups = new ArrayDeque<>();
    private long rowCount;

    LookupWindow(RowPartitions.Sender sender, long maxRowCount) {
      this.sender = sender;
      this.maxRowCount = maxRowCount;
    }

    @Override
    public void sendRows(int shard, long[][] chunk, int start, int end) {
      if (end - start < MIN_BATCH_LENGTH) {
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
        Futures.awaitResult(lookup.entries)
            .ifPresentOrElse(
                entries -> sendToCells(sender, lookup.columns, entries),
                () -> sender.sendRows(cellCount + lookup.shard, lookup.columns, 0, length));
      }
    }
  }

  private boolean hasReverseWeights(ChangeTable table) {
    return table.change == Change.UPDATE_WEIGHTS
        && base.layout().directed()
        && table.columnNames.containsKey(ColumnRole.REVERSE_WEIGHT);
  }

  /** Groups the ascending rows by cell, with a counting sort. */
  private void sendToCells(RowPartitions.Sender sender, long[][] columns, EdgeEntries entries) {
    long[] ids = columns[EDGE_ID];
    int[] firstCells = entries.firstCells();
    int[] secondCells = entries.secondCells();
    int[] offsets = new int[cellCount + 1];
    for (int row = 0; row < ids.length; row++) {
      if (firstCells[row] != NO_CELL) {
        offsets[firstCells[row] + 1]++;
      } else if (ChangeTable.requiresEdge(columns[WEIGHT][row])) {
        violations.addViolation(Kind.UNKNOWN_ID, ids[row]);
      }
      if (secondCells[row] != NO_CELL) {
        offsets[secondCells[row] + 1]++;
      }
    }
    for (int cell = 1; cell < offsets.length; cell++) {
      offsets[cell] += offsets[cell - 1];
    }
    if (grouped.length != columns.length || grouped[EDGE_ID].length < offsets[cellCount]) {
      grouped = new long[columns.length][offsets[cellCount] + offsets[cellCount] / 8];
    }
    for (int column = 0; column < columns.length; column++) {
      groupColumn(columns[column], entries, offsets.clone(), grouped[column]);
    }
    for (int cell = 0; cell + 1 < offsets.length; cell++) {
      sender.sendRows(cell, grouped, offsets[cell], offsets[cell + 1]);
    }
  }

  private static void groupColumn(
      long[] values, EdgeEntries entries, int[] cursors, long[] output) {
    int[] firstCells = entries.firstCells();
    int[] secondCells = entries.secondCells();
    for (int row = 0; row < values.length; row++) {
      if (firstCells[row] != NO_CELL) {
        output[cursors[firstCells[row]]++] = values[row];
      }
      if (secondCells[row] != NO_CELL) {
        output[cursors[secondCells[row]]++] = values[row];
      }
    }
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
