package io.deltaspan.engine.deltastepping;

import io.deltaspan.runtime.Remedy;

/**
 * The arcs that a worker scans in one superstep. Wavefronts cover some workers' cells far more than
 * others', so without a budget most workers wait at every barrier. With it, a busy worker leaves
 * the rest of its buckets to the next superstep, and an idle one looks ahead into later buckets,
 * most of whose tentative distances are already final. journal/work-budget.md has the measurements.
 */
final class WorkBudget {
  /** The distances beyond the threshold, in buckets, to which an idle worker looks in turn. */
  private static final double[] LOOKAHEAD_BUCKETS = {2, 16};

  /** The limit over the last superstep's mean work. It grows while the workers are this even. */
  private static final double MEAN_WORK_FACTOR = 1.2;

  /** The limit is never below this share of a worker's part of the whole search. */
  private static final double MIN_SEARCH_SHARE = 1.0 / 128;

  /**
   * From this many sources the smallest limit is halved. A budget that binds staggers them, which
   * gains more than the additional barriers cost.
   */
  private static final int MIN_STAGGERED_SOURCE_COUNT = 8;

  private final long minArcLimit;
  private final SearchOptions options;
  private final int workerCount;
  private long arcLimit = Long.MAX_VALUE;
  private long lookaheadArcLimit;

  WorkBudget(SearchOptions options, int workerCount, int sourceCount) {
    minArcLimit = options.minArcBudget() / (sourceCount < MIN_STAGGERED_SOURCE_COUNT ? 1 : 2);
    this.options = options;
    this.workerCount = workerCount;
  }

  /** Returns the number of passes per superstep. Pass 0 relaxes the open buckets. */
  int getPassCount() {
    return 1 + (options.remedies().contains(Remedy.LOOKAHEAD) ? LOOKAHEAD_BUCKETS.length : 0);
  }

  /** Returns the exclusive upper bound on the distances that {@code pass} relaxes. */
  long getThreshold(int pass, BucketSchedule schedule) {
    return pass == 0
        ? schedule.getThreshold()
        : schedule.getLookaheadThreshold(LOOKAHEAD_BUCKETS[pass - 1]);
  }

  /** Returns the arcs scanned in this superstep at which {@code pass} stops. */
  long getArcLimit(int pass) {
    return pass == 0 ? arcLimit : lookaheadArcLimit;
  }

  /** Moves on after a superstep; {@code searchArcCount} is the graph's arcs times the sources. */
  void updateLimits(SuperstepReport report, double searchArcCount) {
    if (options.remedies().contains(Remedy.WORK_BUDGET)) {
      double total =
          Math.max(
              MEAN_WORK_FACTOR * (double) report.getTotalWork(), MIN_SEARCH_SHARE * searchArcCount);
      arcLimit = Math.max(minArcLimit, (long) (total / workerCount));
    }
    // Looking ahead must not make a worker the one that the others wait for.
    lookaheadArcLimit = Math.min(arcLimit, report.getBusiestWork());
  }
}
