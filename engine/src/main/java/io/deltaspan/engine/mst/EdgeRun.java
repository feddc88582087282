package io.deltaspan.engine.mst;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Deque;
import java.util.function.LongUnaryOperator;

/** Edges between labeled components in ascending (weight, edge id) order, as rows of longs. */
final class EdgeRun {
  /** The target of a cut edge before {@link #resolveTargets}. */
  static final long UNRESOLVED_LABEL = -1;

  private static final int WEIGHT = 0;
  private static final int EDGE_ID = 1;
  private static final int SOURCE = 2;
  private static final int TARGET = 3;
  private static final int ORIGIN = 4;
  private static final int ROW_LENGTH = 5;

  private long[] rows;
  private int length;

  EdgeRun() {
    this(new long[0]);
  }

  private EdgeRun(long[] rows) {
    this.rows = rows;
    this.length = rows.length;
  }

  static boolean isLighter(long weight, long edgeId, long otherWeight, long otherEdgeId) {
    return weight < otherWeight || (weight == otherWeight && edgeId < otherEdgeId);
  }

  /** Merges {@code runs} pairwise, and removes them from the queue. */
  static EdgeRun mergeAll(Deque<EdgeRun> runs) {
    while (runs.size() > 1) {
      runs.add(runs.remove().mergeWith(runs.remove()));
    }
    return runs.isEmpty() ? new EdgeRun() : runs.remove();
  }

  EdgeRun mergeWith(EdgeRun other) {
    long[] left = rows;
    long[] right = other.rows;
    long[] merged = new long[Math.addExact(length, other.length)];
    int leftOffset = 0;
    int rightOffset = 0;
    while (leftOffset < length && rightOffset < other.length) {
      if (isLighter(
          left[leftOffset + WEIGHT],
          left[leftOffset + EDGE_ID],
          right[rightOffset + WEIGHT],
          right[rightOffset + EDGE_ID])) {
        System.arraycopy(left, leftOffset, merged, leftOffset + rightOffset, ROW_LENGTH);
        leftOffset += ROW_LENGTH;
      } else {
        System.arraycopy(right, rightOffset, merged, leftOffset + rightOffset, ROW_LENGTH);
        rightOffset += ROW_LENGTH;
      }
    }
    System.arraycopy(left, leftOffset, merged, leftOffset + rightOffset, length - leftOffset);
    System.arraycopy(right, rightOffset, merged, length + rightOffset, other.length - rightOffset);
    return new EdgeRun(merged);
  }

  /** Appends an edge that is heavier than all present ones. */
  void appendEdge(long weight, long edgeId, long sourceLabel, long targetLabel, long origin) {
    rows = LongArrays.grow(rows, Math.addExact(length, ROW_LENGTH));
    rows[length + WEIGHT] = weight;
    rows[length + EDGE_ID] = edgeId;
    rows[length + SOURCE] = sourceLabel;
    rows[length + TARGET] = targetLabel;
    rows[length + ORIGIN] = origin;
    length += ROW_LENGTH;
  }

  /** Looks up each unresolved target by edge id, and drops the edges that become loops. */
  void resolveTargets(LongUnaryOperator targetOfEdgeId) {
    int keptLength = 0;
    for (int offset = 0; offset < length; offset += ROW_LENGTH) {
      if (rows[offset + TARGET] == UNRESOLVED_LABEL) {
        rows[offset + TARGET] = targetOfEdgeId.applyAsLong(rows[offset + EDGE_ID]);
      }
      if (rows[offset + SOURCE] != rows[offset + TARGET]) {
        System.arraycopy(rows, offset, rows, keptLength, ROW_LENGTH);
        keptLength += ROW_LENGTH;
      }
    }
    length = keptLength;
  }

  int getEdgeCount() {
    return length / ROW_LENGTH;
  }

  long getWeight(int edge) {
    return rows[edge * ROW_LENGTH + WEIGHT];
  }

  long getEdgeId(int edge) {
    return rows[edge * ROW_LENGTH + EDGE_ID];
  }

  long getSourceLabel(int edge) {
    return rows[edge * ROW_LENGTH + SOURCE];
  }

  long getTargetLabel(int edge) {
    return rows[edge * ROW_LENGTH + TARGET];
  }

  /** Returns the edge's {@link ForestMarks#packOrigin origin} on the worker that holds it. */
  long getOrigin(int edge) {
    return rows[edge * ROW_LENGTH + ORIGIN];
  }
}
