package io.deltaspan.engine.deltastepping;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.runtime.Optimization;

/**
 * Chooses one source's current bucket and adapts its Δ. Every worker runs an identical copy on the
 * reduced {@link SuperstepReport}, so all agree without further messages.
 *
 * <p>Each superstep opens the next bucket of width Δ, skipping empty ones. It does not wait for the
 * corrections that cross cells in the buckets before, but at most {@link #OPEN_BUCKET_COUNT}
 * buckets are open.
 *
 * <p>Δ grows while few arcs are relaxed repeatedly and shrinks when many are. That feedback comes
 * several supersteps late, so two limits bound the work that can be wasted meanwhile: Δ also
 * shrinks when a bucket holds more than a fixed share of the arcs, and the arcs scanned in one
 * visit of a cell may at most double per superstep. journal/adaptive-delta.md has each rule's gain.
 */
public final class BucketSchedule {
  private static final int OPEN_BUCKET_COUNT = 3;

  /** The tolerated share of repeated arcs in the last supersteps. */
  private static final double TARGET_REPEAT_RATIO = 0.1;

  /** How far beyond a cell's progress an update is sent at once, in buckets. */
  private static final double DUE_BUCKET_COUNT = 0.25;

  /** The waste is taken relative to at least this share of the graph's arcs. */
  private static final double MIN_WASTE_BASE_SHARE = 1.0 / 8;

  /** A bucket may hold the largest of a count, a share of all arcs and one of the reached arcs. */
  private static final double MIN_BUCKET_ARC_COUNT = 1024;

  private static final double REACHED_SHARE = 1.0 / 16;

  /** With too many repeated arcs, Δ is at most this multiple of the minimum's recent advance. */
  private static final double MAX_ADVANCE_MULTIPLE = 4;

  /** A damped Δ grows only up to this multiple of the minimum's recent advance. */
  private static final double MAX_GROWTH_MULTIPLE = 6;

  private static final long FIRST_ARC_LIMIT = 128;

  private final DistanceLayout arithmetic;
  private final BucketLimits limits;
  private final boolean adaptive;
  private final boolean defersUpdates;
  private double delta;
  private double smoothedScannedCount;
  private double smoothedRepeatedCount;
  private long minimum;
  private long threshold;
  private long arcLimit;
  private double scannedArcCount;
  private double reachedArcCount;
  private double previousAdvance;
  private double smoothedAdvance;
  private double tightening = 1;
  private int epoch;
  private double largestEpochDelta;
  private boolean lacksResolution;
  private boolean wasClamped;

  BucketSchedule(WeightFormat format, SearchOptions options, BucketLimits limits) {
    this.limits = limits;
    arithmetic = format.toDistanceLayout().getPriorityLayout();
    adaptive = options.optimizations().contains(Optimization.ADAPTIVE_DELTA);
    defersUpdates = options.optimizations().contains(Optimization.DEFERRED_UPDATES);
    delta = arithmetic.toDouble(arithmetic.toKey(options.delta()));
    arcLimit = adaptive ? FIRST_ARC_LIMIT : Long.MAX_VALUE;
  }

  public boolean isFinished() {
    return minimum == UNREACHABLE;
  }

  /** Returns a lower bound on the distances that the next superstep relaxes or sends. */
  public long getMinimum() {
    return minimum;
  }

  /** Returns the exclusive upper bound on the distances that the next superstep relaxes. */
  public long getThreshold() {
    return threshold;
  }

  /**
   * Returns the distance that is {@code bucketCount} buckets beyond the threshold, or fewer once
   * work is being wasted.
   */
  long getLookaheadThreshold(double bucketCount) {
    return threshold == 0
        ? 0
        : addWidth(threshold, bucketCount * delta / (tightening * tightening));
  }

  /**
   * Returns the distance below which a cell that has relaxed up to {@code largestDistance} must
   * send its updates at once. It is above the minimum, so no update is deferred forever.
   */
  public long getDueDistance(long largestDistance) {
    return defersUpdates
        ? addWidth(Math.max(threshold, largestDistance), DUE_BUCKET_COUNT * delta)
        : UNREACHABLE;
  }

  public long getArcLimit() {
    return arcLimit;
  }

  /**
   * Returns a number that changes whenever Δ has halved. Only arcs relaxed twice within one epoch
   * count as repeated: no smaller Δ can avoid correcting what an earlier, larger one relaxed.
   */
  public int getEpoch() {
    return epoch;
  }

  /** Returns whether too many arcs are repeated although no smaller Δ can be represented. */
  boolean lacksResolution() {
    return lacksResolution && !isFinished();
  }

  /** Moves on after a superstep; {@code arcCount} is that of the whole graph. */
  void advanceBucket(SuperstepReport report, int source, long arcCount) {
    long nextMinimum = report.getMinimum(source);
    if (nextMinimum != UNREACHABLE) {
      if (delta == 0 && threshold > 0) {
        delta = arithmetic.toDouble(nextMinimum) - arithmetic.toDouble(minimum);
        arcLimit = Math.max(arcLimit, 2 * report.getLargestVisit(source));
      } else if (adaptive && threshold > 0 && !isWaiting(report, source)) {
        adaptDelta(report, source, arcCount);
      }
      threshold =
          Math.min(
              addWidth(Math.max(threshold, nextMinimum), delta),
              addWidth(nextMinimum, OPEN_BUCKET_COUNT * delta));
    }
    minimum = nextMinimum;
  }

  /** Whether the source got no share of any {@link WorkBudget}, which says nothing about its Δ. */
  private boolean isWaiting(SuperstepReport report, int source) {
    return report.getScannedArcCount(source) == 0 && report.getMinimum(source) == minimum;
  }

  private void adaptDelta(SuperstepReport report, int source, long arcCount) {
    double bucketArcCount = (double) report.getScannedArcCount(source);
    scannedArcCount += bucketArcCount;
    reachedArcCount += (double) report.getReachedArcCount(source);
    smoothedScannedCount = smoothedScannedCount / 2 + bucketArcCount;
    smoothedRepeatedCount = smoothedRepeatedCount / 2 + (double) report.getRepeatedArcCount(source);
    tightening = computeTightening(arcCount);
    double toleratedCount =
        Math.max(
            TARGET_REPEAT_RATIO * smoothedScannedCount,
            2 * limits.repeatShare() * arcCount / Math.sqrt(tightening));
    double repeatLoad = tightening * smoothedRepeatedCount / Math.max(1, toleratedCount);
    double maxBucketArcCount =
        Math.max(
            Math.max(MIN_BUCKET_ARC_COUNT, limits.graphShare() * arcCount),
            REACHED_SHARE * reachedArcCount / tightening);
    double sizeLoad = Math.max(bucketArcCount, smoothedScannedCount / 2) / maxBucketArcCount;
    double load = Math.max(repeatLoad, sizeLoad);

    double previousDelta = delta;
    // delta can exceed largestDistance - minimum by orders of magnitude, so it is clamped to that
    // span before it is scaled.
    long largestDistance = report.getLargestDistance(source);
    if ((load > 1 || report.getLargestVisit(source) >= arcLimit) && largestDistance > minimum) {
      delta = Math.min(delta, arithmetic.toDouble(largestDistance) - arithmetic.toDouble(minimum));
      // An initial Δ may be wrong by any factor, so its first correction is not damped.
      previousDelta = wasClamped ? previousDelta : delta;
      wasClamped = true;
    }
    double advance = arithmetic.toDouble(report.getMinimum(source)) - arithmetic.toDouble(minimum);
    if (repeatLoad > 1) {
      delta = Math.min(delta, MAX_ADVANCE_MULTIPLE * Math.max(advance, previousAdvance));
    }
    previousAdvance = advance;
    smoothedAdvance += (advance - smoothedAdvance) / 4;
    // StrictMath: all workers must compute the same threshold.
    double nextDelta = delta * Math.min(1 + 1 / tightening, 1 / StrictMath.cbrt(load));
    if (limits.isDamped()) {
      boolean mayGrow = delta <= MAX_GROWTH_MULTIPLE * Math.max(advance, smoothedAdvance);
      nextDelta = Math.max(mayGrow ? nextDelta : Math.min(delta, nextDelta), previousDelta / 2);
    }
    double smallestDelta =
        arithmetic.isAssociative() ? 0.5 : Math.ulp(arithmetic.toDouble(minimum));
    delta = Math.clamp(nextDelta, smallestDelta, Double.MAX_VALUE);
    lacksResolution = repeatLoad > 1 && minimum > 0 && delta == smallestDelta;
    long minArcLimit =
        (long)
            Math.clamp(
                limits.visitShare() * (double) arcCount,
                FIRST_ARC_LIMIT,
                (double) limits.minArcLimit());
    long keptArcLimit = limits.isDamped() ? arcLimit : arcLimit / 2;
    arcLimit = Math.max(minArcLimit, Math.max(keptArcLimit, 2 * report.getLargestVisit(source)));
    largestEpochDelta = Math.max(largestEpochDelta, delta);
    if (delta < largestEpochDelta / 2) {
      epoch++;
      largestEpochDelta = delta;
    }
  }

  /** Returns the factor, at least 1, by which the waste so far tightens the limits. */
  private double computeTightening(long arcCount) {
    double base = Math.max(1, Math.max(reachedArcCount, MIN_WASTE_BASE_SHARE * arcCount));
    double excess = (scannedArcCount - reachedArcCount) / base / limits.targetWaste();
    return Math.clamp(excess * excess, 1, limits.maxTightening());
  }

  /** Returns an encoded distance above {@code distance} by {@code width}, and by at least 1. */
  private long addWidth(long distance, double width) {
    long start = Math.min(distance, WeightFormat.OVERFLOW);
    return Math.max(start + 1, arithmetic.add(start, arithmetic.fromDouble(width)));
  }
}
