package io.deltaspan.ingest.derive;

import static io.deltaspan.format.snapshot.EdgeEntries.NO_CELL;

import io.deltaspan.api.Change;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.RadixSort;
import io.deltaspan.common.SpillBuffer;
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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves each row that names an edge id to the workers of the edge's cells, in two shuffles: to the
 * shard of the edge directory that has the id, and from there to the cells that it lists.
 */
final class ChangeRouter {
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

  private final Worker worker;
  private final Exchange exchange;
  private final BaseSnapshot base;
  private final EdgeDirectory directory;
  private final RowViolations violations;

  ChangeRouter(
      Worker worker, BaseSnapshot base, EdgeDirectory directory, RowViolations violations) {
    this.worker = worker;
    this.base = base;
    this.directory = directory;
    this.violations = violations;
    exchange = worker.getExchange();
  }

  /**
   * Collective: returns the rows of each table for this worker's cells, by cell. The tables stay
   * apart, since a few removals would make sorted updates need a sort.
   */
  List<RowPartitions> routeTables(List<ChangeTable> tables, LoadMemory memory) {
    List<RowPartitions> routed = new ArrayList<>();
    for (ChangeTable table : tables) {
      if (table.columnNames.containsKey(ColumnRole.EDGE_ID)) {
        routed.add(routeTable(table, memory));
      }
    }
    findRepeatedIds(tables);
    return routed;
  }

  private RowPartitions routeTable(ChangeTable table, LoadMemory memory) {
    int columnCount = hasReverseWeights(table) ? 3 : 2;
    int batchLength =
        Math.clamp(memory.budgetBytes() / BUDGET_PER_BATCH_ROW, MIN_BATCH_LENGTH, MAX_BATCH_LENGTH);
    worker.reportProgress("finding the changed edges", 0);
    RowPartitions rowsOfShard = new RowPartitions(memory.store(), columnCount, batchLength);
    rowsOfShard.shuffleRows(
        exchange,
        shard -> base.rankOfEdgeShard()[shard],
        sender -> {
          for (ChangeTable.Rows rows : table.rows) {
            exchange.checkAborted();
            sender.sendRanges(
                directory.shardFirstIds(),
                RowPartitions.sortRows(takeColumns(table.change, rows, columnCount)));
          }
        });
    worker.reportProgress("finding the changed edges", 0.5);
    int minLength = Math.max(CACHED_BATCH_LENGTH, BATCH_ROWS_PER_CELL * base.layout().countCells());
    RowPartitions rowsOfCell = new RowPartitions(memory.store(), columnCount, batchLength);
    rowsOfCell.shuffleRows(
        exchange,
        cell -> base.rankOfCell()[cell],
        sender -> {
          for (int shard : rowsOfShard.listPartitions()) {
            exchange.checkAborted();
            rowsOfShard.readBatches(
                shard, minLength, columns -> sendToCells(sender, shard, columns));
            rowsOfShard.releasePartition(shard);
          }
        });
    return rowsOfCell;
  }

  private boolean hasReverseWeights(ChangeTable table) {
    return table.change == Change.UPDATE_WEIGHTS
        && base.layout().directed()
        && table.columnNames.containsKey(ColumnRole.REVERSE_WEIGHT);
  }

  /** The table keeps its ids, by which an error finds its row. */
  private static long[][] takeColumns(Change change, ChangeTable.Rows rows, int columnCount) {
    long otherValue =
        switch (change) {
          case UPDATE_WEIGHTS -> ChangeTable.UNCHANGED;
          case REMOVE_EDGES -> ChangeTable.REMOVED;
          case ADD_EDGES -> ChangeTable.ADDED;
        };
    long[] ids = rows.edgeIds().readLongs();
    long[] weights = takeColumn(rows.weights(), ids.length, otherValue);
    return columnCount == 2
        ? new long[][] {ids, weights}
        : new long[][] {ids, weights, takeColumn(rows.reverseWeights(), ids.length, otherValue)};
  }

  private static long[] takeColumn(@Nullable SpillBuffer column, int length, long otherValue) {
    if (column != null) {
      return column.takeLongs();
    }
    long[] values = new long[length];
    Arrays.fill(values, otherValue);
    return values;
  }

  /** Groups the ascending rows of {@code shard} by cell, with a counting sort. */
  private void sendToCells(RowPartitions.Sender sender, int shard, long[][] columns) {
    long[] ids = columns[EDGE_ID];
    EdgeEntries entries = directory.findEntries(shard, ids);
    int[] firstCells = entries.firstCells();
    int[] secondCells = entries.secondCells();
    int[] offsets = new int[base.layout().countCells() + 1];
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
    int[] order = new int[offsets[offsets.length - 1]];
    int[] cursors = offsets.clone();
    for (int row = 0; row < ids.length; row++) {
      if (firstCells[row] != NO_CELL) {
        order[cursors[firstCells[row]]++] = row;
      }
      if (secondCells[row] != NO_CELL) {
        order[cursors[secondCells[row]]++] = row;
      }
    }
    long[][] grouped =
        Arrays.stream(columns)
            .map(column -> RadixSort.permute(column, order))
            .toArray(long[][]::new);
    for (int cell = 0; cell + 1 < offsets.length; cell++) {
      sender.sendRows(cell, grouped, offsets[cell], offsets[cell + 1]);
    }
  }

  /** Collective: checks the ids that need not be in the base, and so may reach no cell. */
  private void findRepeatedIds(List<ChangeTable> tables) {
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
