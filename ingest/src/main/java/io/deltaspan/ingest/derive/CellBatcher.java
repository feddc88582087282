package io.deltaspan.ingest.derive;

import static io.deltaspan.format.snapshot.EdgeEntries.NO_CELL;
import static io.deltaspan.ingest.derive.ChangeRouter.EDGE_ID;
import static io.deltaspan.ingest.derive.ChangeRouter.WEIGHT;

import io.deltaspan.format.snapshot.EdgeEntries;
import io.deltaspan.ingest.derive.RowViolations.Kind;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.ingest.records.RowPartitions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Collects ascending rows whose cells are known, and sends each batch grouped by cell. One chunk of
 * a file may have only a few rows for each of thousands of cells, and a block of so few rows costs
 * more for its header than for its rows (journal/refresh-routing.md).
 */
final class CellBatcher {
  private static final int CELLS_PER_POLL = 64;

  private record Range(long[][] columns, EdgeEntries entries) {}

  private final int firstCell;
  private final long maxRowCount;
  private final RowViolations violations;
  private final List<Range> ranges = new ArrayList<>();

  /** The rows of the batch that each cell receives. */
  private final int[] cellRowCounts;

  private long rowCount;
  private long lastId;

  /** The columns of one batch by cell, which the next batch overwrites. */
  private long[][] grouped = new long[0][];

  /** A batch is sent from {@code firstCell} on, once it has {@code maxRowCount} rows. */
  CellBatcher(int cellCount, int firstCell, long maxRowCount, RowViolations violations) {
    this.firstCell = firstCell;
    this.maxRowCount = maxRowCount;
    this.violations = violations;
    cellRowCounts = new int[cellCount];
  }

  /** Adds at least one row. The ids ascend, and {@code entries} has the cells of each. */
  void addRows(RowPartitions.Sender sender, long[][] columns, EdgeEntries entries) {
    long[] ids = columns[EDGE_ID];
    if (ids[0] < lastId || rowCount + ids.length > maxRowCount) {
      sendBatch(sender);
    }
    countRows(columns, entries);
    ranges.add(new Range(columns, entries));
    rowCount += ids.length;
    lastId = ids[ids.length - 1];
  }

  private void countRows(long[][] columns, EdgeEntries entries) {
    int[] firstCells = entries.firstCells();
    int[] secondCells = entries.secondCells();
    for (int row = 0; row < firstCells.length; row++) {
      if (firstCells[row] != NO_CELL) {
        cellRowCounts[firstCells[row]]++;
      } else if (ChangeTable.requiresEdge(columns[WEIGHT][row])) {
        violations.addViolation(Kind.UNKNOWN_ID, columns[EDGE_ID][row]);
      }
      if (secondCells[row] != NO_CELL) {
        cellRowCounts[secondCells[row]]++;
      }
    }
  }

  /** Groups the collected rows by cell with a counting sort, and sends them. */
  void sendBatch(RowPartitions.Sender sender) {
    if (ranges.isEmpty()) {
      return;
    }
    int cellCount = cellRowCounts.length;
    int[] offsets = new int[cellCount + 1];
    for (int cell = 0; cell < cellCount; cell++) {
      offsets[cell + 1] = offsets[cell] + cellRowCounts[cell];
    }
    int columnCount = ranges.getFirst().columns.length;
    if (grouped.length == 0 || grouped[EDGE_ID].length < offsets[cellCount]) {
      grouped = new long[columnCount][offsets[cellCount] + offsets[cellCount] / 8];
    }
    for (int column = 0; column < columnCount; column++) {
      int[] cursors = offsets.clone();
      for (Range range : ranges) {
        groupColumn(range.columns[column], range.entries, cursors, grouped[column]);
        sender.pollFrames();
      }
    }
    ranges.clear();
    rowCount = 0;
    Arrays.fill(cellRowCounts, 0);
    for (int step = 0; step < cellCount; step++) {
      int cell = (firstCell + step) % cellCount;
      sender.sendRows(cell, grouped, offsets[cell], offsets[cell + 1]);
      if (step % CELLS_PER_POLL == 0) {
        sender.pollFrames();
      }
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
}
