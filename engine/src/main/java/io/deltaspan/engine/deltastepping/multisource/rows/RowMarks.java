package io.deltaspan.engine.deltastepping.multisource.rows;

/** The lanes of each row that have improved since their last relaxation. */
public final class RowMarks {
  /** A lane mask per row. */
  public final long[] changedLanes;

  /** A bit per row that has improved since the search last looked at it. */
  public final long[] improvedRows;

  public RowMarks(int rowCount) {
    changedLanes = new long[rowCount];
    improvedRows = new long[Math.ceilDiv(rowCount, Long.SIZE)];
  }

  /** Has no branch, since whether an arc improves any lane is unpredictable. */
  public void markLanes(int row, long lanes) {
    changedLanes[row] |= lanes;
    improvedRows[row >>> 6] |= (lanes | -lanes) >>> 63 << row;
  }
}
