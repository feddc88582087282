package io.deltaspan.engine.deltastepping;

/**
 * How much repeated work a {@link BucketSchedule} risks in order to save supersteps.
 *
 * @param graphShare the share of the graph's arcs that a bucket may always hold
 * @param repeatShare the share of the graph's arcs that any superstep may repeat, until the limits
 *     tighten
 * @param targetWaste the excess of all scanned arcs over the reached ones, from which the limits
 *     tighten
 * @param visitShare the share of the graph's arcs that a visit may always scan
 * @param minArcLimit an upper bound on those arcs
 * @param budgetShare what each search adds to the smallest {@link WorkBudget}, as a share of the
 *     arcs that it scans on a worker
 * @param budgetFactor the budget over the last superstep's mean work. It grows while the workers
 *     are this even
 * @param maxTightening the largest factor by which waste tightens the limits
 * @param lookaheadBucketCount how far beyond the threshold an idle worker goes
 * @param isDamped whether Δ at most halves in a superstep, and grows only while the minimum keeps
 *     up with it, and whether a visit's limit never falls. A worker at its budget holds the minimum
 *     and the visits back, which says nothing about Δ
 */
public record BucketLimits(
    double graphShare,
    double repeatShare,
    double targetWaste,
    double visitShare,
    long minArcLimit,
    double budgetShare,
    double budgetFactor,
    double maxTightening,
    int lookaheadBucketCount,
    boolean isDamped) {
  /** Without tightening, this bounds the waste. */
  private static final int DISTRIBUTED_LOOKAHEAD_BUCKET_COUNT = 5;

  /** For one source, whose every repeated arc is lost time. */
  public static final BucketLimits SINGLE_SOURCE =
      new BucketLimits(1.0 / 256, 1.0 / 400, 0.1, 1.0 / 8192, 4096, 1.0 / 8, 1.3, 16, 16, false);

  /**
   * For lanes. Larger buckets let a tile's repeated scans hit the cache, and make larger frames.
   */
  public static final BucketLimits LANES =
      new BucketLimits(
          1.0 / 16, 1.0 / 200, 0.3, 1.0 / 1024, 100_000, 1.0 / 288, 1.15, 16, 16, false);

  /** Returns these limits with {@code factor} times the smallest {@link WorkBudget}. */
  public BucketLimits scaleBudget(double factor) {
    return new BucketLimits(
        graphShare,
        repeatShare,
        targetWaste,
        visitShare,
        minArcLimit,
        factor * budgetShare,
        budgetFactor,
        maxTightening,
        lookaheadBucketCount,
        isDamped);
  }

  /**
   * Returns these limits for a search on {@code workerCount} workers, whose barrier costs as much
   * as {@code barrierShare} of the graph's arcs. The more workers there are, the more of the
   * repeated work is done by those that would otherwise wait (journal/lane-supersteps.md).
   */
  public BucketLimits distributeSearch(int workerCount, double barrierShare) {
    return new BucketLimits(
        Math.max(graphShare, barrierShare),
        Math.max(repeatShare, barrierShare),
        targetWaste,
        Math.max(visitShare, barrierShare),
        minArcLimit,
        budgetShare,
        budgetFactor,
        Math.max(1, maxTightening / workerCount),
        workerCount > 1 ? DISTRIBUTED_LOOKAHEAD_BUCKET_COUNT : lookaheadBucketCount,
        workerCount > 1);
  }
}
