package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;

/** Counts the arcs that the sweeps of one superstep scan, for the job's work imbalance. */
final class SweepWork {
  static final Exchange.Reducer REDUCER =
      (left, right) -> new long[] {Math.max(left[0], right[0]), left[1] + right[1]};

  private long arcCount;

  void addSweep(SweepProgram program, int sourceCount) {
    arcCount += (long) program.inArcs().getArcCount() * sourceCount;
  }

  /** Also records the work in the trace, so call it once. */
  long[] toOperand(Exchange exchange) {
    exchange.recordWork(arcCount, 0);
    return new long[] {arcCount, arcCount};
  }

  static WorkCounters toCounters(long[] reduction, int workerCount) {
    return WorkCounters.ofWork(reduction[0], reduction[1], workerCount);
  }
}
