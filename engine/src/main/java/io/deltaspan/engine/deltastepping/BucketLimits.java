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
 */
public record BucketLimits(
    double graphShare,
    double repeatShare,
    double targetWaste,
    double visitShare,
    long minArcLimit,
    double budgetShare,
    double budgetFactor) {
  /** For one source, whose every repeated arc is lost time. */
  public static final BucketLimits SINGLE_SOURCE =
      new BucketLimits(1.0 / 256, 1.0 / 400, 0.1, 1.0 / 8192, 4096, 1.0 / 8, 1.3);

  /**
   * For lanes. Larger buckets let a tile's repeated scans hit the cache, and make larger frames.
   */
  public static final BucketLimits LANES =
      new BucketLimits(1.0 / 16, 1.0 / 200, 0.3, 1.0 / 1024, 100_000, 1.0 / 288, 1.15);

  /** Returns these limits with every share of the graph's arcs at least {@code share}. */
  public BucketLimits raiseShares(double share) {
    return new BucketLimits(
        Math.max(graphShare, share),
        Math.max(repeatShare, share),
        targetWaste,
        Math.max(visitShare, share),
        minArcLimit,
        budgetShare,
        budgetFactor);
  }
}
