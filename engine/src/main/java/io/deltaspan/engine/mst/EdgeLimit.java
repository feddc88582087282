package io.deltaspan.engine.mst;

import io.deltaspan.runtime.Exchange;

/** An inclusive upper bound in the order of (weight, edge id). */
record EdgeLimit(long weight, long edgeId) {
  static final EdgeLimit NO_EDGES = new EdgeLimit(-1, Long.MIN_VALUE);
  static final EdgeLimit ALL_EDGES = new EdgeLimit(Long.MAX_VALUE, Long.MAX_VALUE);

  boolean includesEdge(long otherWeight, long otherEdgeId) {
    return !EdgeRun.isLighter(weight, edgeId, otherWeight, otherEdgeId);
  }

  /** Like {@link #includesEdge}, but returns 1 or 0 and has no unpredictable branch. */
  int testEdge(long otherWeight, long otherEdgeId) {
    long difference = otherWeight - weight;
    return difference != 0 ? (int) (difference >>> 63) : otherEdgeId <= edgeId ? 1 : 0;
  }

  /** Collective: returns the lowest of all workers' limits. */
  EdgeLimit selectLowest(Exchange exchange) {
    long[] lowest =
        exchange.allReduce(
            new long[] {weight, edgeId},
            (left, right) ->
                EdgeRun.isLighter(left[0], left[1], right[0], right[1]) ? left : right);
    return new EdgeLimit(lowest[0], lowest[1]);
  }
}
