package io.deltaspan.engine.sssp;

import static io.deltaspan.graph.WeightFormat.UNREACHABLE;

import io.deltaspan.graph.WeightFormat;

/**
 * Chooses one source's current bucket and adapts its Δ. Every worker runs an identical copy on the
 * reduced {@link StepReport}, so all agree without further messages.
 *
 * <p>Each superstep opens the next bucket of width Δ, skipping empty ones. It does not wait for the
 * corrections that cross cells in the buckets before, but at most {@link #OPEN_BUCKET_COUNT}
 * buckets are open.
 *
 * <p>Δ grows while few arcs are relaxed repeatedly and shrinks when many are. That feedback comes
 * several supersteps late, so two limits bound the work that can be wasted meanwhile: Δ also
 * shrinks when a bucket holds more than a fixed share of the graph's arcs, and the arcs scanned in
 * one visit of a cell may at most double per superstep.
 */
final class BucketSchedule {
  private static final int OPEN_BUCKET_COUNT = 4;
  private static final double TARGET_REPEAT_RATIO = 0.1;
  private static final int MIN_BUCKET_COUNT = 256;
  private static final long MIN_BUCKET_WORK = 4096;
  private static final long MIN_ARC_LIMIT = 512;

  private final WeightFormat format;
  private final boolean adaptive;
  private double delta;
  private double smoothedScannedCount;
  private double smoothedRepeatedCount;
  private long minimum;
  private long threshold;
  private long arcLimit;
  private int epoch;
  private double largestEpochDelta;

  BucketSchedule(WeightFormat format, SearchOptions options) {
    this.format = format;
    adaptive = options.adaptiveDelta();
    delta = toNumber(options.delta());
    arcLimit = adaptive ? MIN_ARC_LIMIT : Long.MAX_VALUE;
  }

  boolean isFinished() {
    return minimum == UNREACHABLE;
  }

  /** Returns a lower bound on the distances that the next superstep relaxes or sends. */
  long getMinimum() {
    return minimum;
  }

  /** Returns the exclusive upper bound on the distances that the next superstep relaxes. */
  long getThreshold() {
    return threshold;
  }

  long getArcLimit() {
    return arcLimit;
  }

  /**
   * Returns a number that changes whenever Δ has halved. Only arcs relaxed twice within one epoch
   * count as repeated: no smaller Δ can avoid correcting what an earlier, larger one relaxed.
   */
  int getEpoch() {
    return epoch;
  }

  /** Moves on after a superstep; {@code arcCount} is that of the whole graph. */
  void advanceBucket(StepReport report, int source, long arcCount) {
    long nextMinimum = report.getMinimum(source);
    if (nextMinimum != UNREACHABLE) {
      if (delta == 0 && threshold > 0) {
        delta = toNumber(nextMinimum) - toNumber(minimum);
      } else if (adaptive && threshold > 0) {
        adaptDelta(report, source, Math.max(MIN_BUCKET_WORK, arcCount / MIN_BUCKET_COUNT));
      }
      threshold =
          Math.min(
              addWidth(Math.max(threshold, nextMinimum), delta),
              addWidth(nextMinimum, OPEN_BUCKET_COUNT * delta));
    }
    minimum = nextMinimum;
  }

  private void adaptDelta(StepReport report, int source, long maxBucketWork) {
    double scannedCount = (double) report.getScannedArcCount(source);
    smoothedScannedCount = smoothedScannedCount / 2 + scannedCount;
    smoothedRepeatedCount = smoothedRepeatedCount / 2 + (double) report.getRepeatedArcCount(source);
    double repeatRatio = smoothedRepeatedCount / Math.max(1, smoothedScannedCount);
    double overload =
        Math.max(
            repeatRatio / TARGET_REPEAT_RATIO,
            Math.max(scannedCount, smoothedScannedCount / 2) / (double) maxBucketWork);
    // StrictMath: all workers must compute the same threshold.
    double factor = Math.min(2, 1 / StrictMath.cbrt(overload));
    boolean limited = report.getLargestVisit(source) >= arcLimit;
    if ((factor < 1 || limited) && report.getLargestDistance(source) > minimum) {
      // Δ can exceed the range of distances in play by orders of magnitude.
      delta = Math.min(delta, toNumber(report.getLargestDistance(source)) - toNumber(minimum));
    }
    double smallestDelta = format.float64() ? Math.ulp(toNumber(minimum)) : 0.5;
    delta = Math.clamp(delta * factor, smallestDelta, Double.MAX_VALUE);
    arcLimit = Math.max(MIN_ARC_LIMIT, Math.max(arcLimit / 2, 2 * report.getLargestVisit(source)));
    largestEpochDelta = Math.max(largestEpochDelta, delta);
    if (delta < largestEpochDelta / 2) {
      epoch++;
      largestEpochDelta = delta;
    }
  }

  /** Returns an encoded distance above {@code distance} by {@code width}, and by at least 1. */
  private long addWidth(long distance, double width) {
    long encodedWidth = format.float64() ? Double.doubleToRawLongBits(width) : (long) width;
    long start = Math.min(distance, WeightFormat.OVERFLOW);
    return Math.max(start + 1, format.add(start, Math.min(encodedWidth, WeightFormat.OVERFLOW)));
  }

  private double toNumber(long encoded) {
    if (!format.float64()) {
      return (double) encoded;
    }
    return encoded >= WeightFormat.OVERFLOW ? Double.MAX_VALUE : Double.longBitsToDouble(encoded);
  }
}
