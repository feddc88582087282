package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.RowNumbering.TILE_LENGTH;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import java.util.Arrays;

/** The rows of one block whose lanes have changed since their last scan. */
abstract sealed class ScanQueue permits RowQueue, GroupQueue {
  /** A lower bound on the priorities of each tile. */
  final long[] tileMinima;

  /**
   * The arcs that were scanned below the priority of their previous scan, and those that were
   * scanned for the first time. The reader resets both.
   */
  long lateArcCount;

  long reachedArcCount;

  ScanQueue(int rowCount) {
    tileMinima = new long[Math.ceilDiv(rowCount, TILE_LENGTH)];
  }

  abstract void clear();

  /** Adds the first {@code count} improvements of {@code list}. */
  abstract void addRows(RelaxationList list, int count);

  final long findMinimum() {
    return Arrays.stream(tileMinima).min().orElse(UNREACHABLE);
  }

  /** {@link Math#min} may be compiled to a branch. */
  static long selectMinimum(long left, long right) {
    long gain = right - left;
    return left + (gain & gain >> 63);
  }
}
