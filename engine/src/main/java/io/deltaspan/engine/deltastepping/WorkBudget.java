package io.deltaspan.engine.deltastepping;

import io.deltaspan.runtime.Optimization;

/**
 * The arcs that a worker scans in one superstep. Wavefronts cover some workers' cells far more than
 * others', so without a budget most workers wait at every barrier. With it, a busy worker leaves
 * the rest of its buckets to the next superstep, and an idle one looks ahead into later buckets,
 * most of whose tentative distances are already final. journal/work-budget.md has the measurements.
 */
public final class WorkBudget {
  /** The distance beyond the threshold, in buckets, to which an idle worker looks first. */
  private static final int NEAR_BUCKET_COUNT = 2;

  /**
   * The largest lower bound of the limit, as a share of the arcs that one search scans on a worker.
   */
  private static final double MAX_SEARCH_SHARE = 1.0 / 8;

  /** About 0.2 s of scanning, which keeps the progress current. */
  private static final long MAX_ARC_LIMIT = 1 << 24;

  /** A search of fewer than this many smallest budgets per worker has no waits worth filling. */
  private static final int MIN_OVERLAP_BUDGET_COUNT = 10;

  /**
   * Whether a worker goes on while it waits at a barrier. That work counts against the next budget,
   * which then only sets how long a superstep of the slowest worker lasts.
   */
  final boolean overlapsBarriers;

  private final SearchOptions options;
  private final double meanWorkFactor;
  private final double[] lookaheadBuckets;
  private final long minArcLimit;

  /** The largest share of the graph's arcs on one worker, below which no limit can balance. */
  private final double largestShare;

  private long arcLimit = Long.MAX_VALUE;
  private long lookaheadArcLimit;

  /**
   * {@code largestArcCount} is the most arcs that one worker has of the graph's {@code arcCount}.
   */
  WorkBudget(
      SearchOptions options,
      BucketLimits limits,
      int searchCount,
      long arcCount,
      long largestArcCount) {
    this.options = options;
    lookaheadBuckets = new double[] {NEAR_BUCKET_COUNT, limits.lookaheadBucketCount()};
    meanWorkFactor = limits.budgetFactor();
    // A lower minArcLimit staggers the searches, and the gain from that grows with searchCount.
    double barrierArcCount = (double) options.minArcBudget() / Math.sqrt(searchCount);
    // Many searches balance the workers by themselves.
    double share = Math.min(limits.budgetShare() * searchCount, MAX_SEARCH_SHARE);
    minArcLimit = Math.max(1, (long) Math.max(barrierArcCount, share * (double) largestArcCount));
    overlapsBarriers =
        options.optimizations().contains(Optimization.BARRIER_OVERLAP)
            && largestArcCount / MIN_OVERLAP_BUDGET_COUNT >= options.minArcBudget();
    largestShare = (double) largestArcCount / Math.max(1.0, (double) arcCount);
  }

  /** Returns the number of passes per superstep. Pass 0 relaxes the open buckets. */
  public int getPassCount() {
    return 1
        + (options.optimizations().contains(Optimization.LOOKAHEAD) ? lookaheadBuckets.length : 0);
  }

  /** Returns the exclusive upper bound on the distances that {@code pass} relaxes. */
  public long getThreshold(int pass, BucketSchedule schedule) {
    return pass == 0
        ? schedule.getThreshold()
        : schedule.getLookaheadThreshold(lookaheadBuckets[pass - 1]);
  }

  /** Returns the arcs scanned in this superstep at which {@code pass} stops. */
  public long getArcLimit(int pass) {
    return pass == 0 ? arcLimit : lookaheadArcLimit;
  }

  /** Moves on after a superstep. */
  void updateLimits(SuperstepReport report) {
    if (options.optimizations().contains(Optimization.WORK_BUDGET)) {
      double meanWork = (double) (report.getTotalWork() - report.getEarlyWork()) * largestShare;
      arcLimit = Math.min(Math.max(minArcLimit, (long) (meanWorkFactor * meanWork)), MAX_ARC_LIMIT);
    }
    // Capped at the busiest worker's work, so that the lookahead does not lengthen the superstep.
    lookaheadArcLimit = Math.min(arcLimit, report.getBusiestWork());
  }
}
