package io.deltaspan.jobs.trace;

import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.List;

/** At most {@code rowLimit} rows, each the sum of a run of consecutive supersteps. */
final class TraceRows {
  private static final int COUNT_COLUMN = TraceField.SUPERSTEP_COUNT.getColumn();

  private final int rowLimit;
  private List<long[]> rows = new ArrayList<>();
  private long superstepsPerRow = 1;

  /** Creates empty rows; {@code rowLimit} must be even. */
  TraceRows(int rowLimit) {
    this.rowLimit = rowLimit;
  }

  /** Takes ownership of {@code row}. When the rows are full, adjacent ones are merged first. */
  void addSuperstep(long[] row) {
    if (!rows.isEmpty() && rows.getLast()[COUNT_COLUMN] < superstepsPerRow) {
      Exchange.Reducer.SUM.merge(rows.getLast(), row);
      return;
    }
    if (rows.size() == rowLimit) {
      List<long[]> merged = new ArrayList<>();
      for (int index = 0; index < rowLimit; index += 2) {
        merged.add(Exchange.Reducer.SUM.merge(rows.get(index), rows.get(index + 1)));
      }
      rows = merged;
      superstepsPerRow *= 2;
    }
    rows.add(row);
  }

  List<long[]> getRows() {
    return rows;
  }
}
