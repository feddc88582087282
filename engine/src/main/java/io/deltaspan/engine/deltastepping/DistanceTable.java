package io.deltaspan.engine.deltastepping;

import io.deltaspan.common.ByteReader;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * One worker's tentative distances in a {@link DeltaStepping} run, and their relaxation. A table
 * holds one or more <em>searches</em>, each with its own buckets: a single source, or sources that
 * are the lanes of one row per vertex.
 */
public interface DistanceTable {
  /** Returns the number of searches, which is equal on all workers. */
  int getSearchCount();

  /** Returns the arcs of this worker that one search scans if it reaches all of them once. */
  long getArcCount();

  /** Collective: returns the sum and the maximum of all workers' {@link #getArcCount}. */
  default long[] reduceArcCounts(Exchange exchange) {
    return exchange.allReduce(
        new long[] {getArcCount(), getArcCount()},
        (left, right) -> new long[] {left[0] + right[0], Math.max(left[1], right[1])});
  }

  BucketLimits getBucketLimits();

  /**
   * Relaxes the open buckets of each search and sends the updates of other workers' vertices. Adds
   * the work, and every distance that is pending here or was sent, to {@code report}.
   *
   * @return this worker's hub updates, which travel on the barrier
   */
  long[] relaxBuckets(
      Exchange.Outbox outbox,
      BucketSchedule[] schedules,
      WorkBudget budget,
      SuperstepReport report);

  /**
   * Relaxes more while {@code isWaiting} for the barrier that follows {@link #relaxBuckets}. The
   * updates and {@code nextReport} belong to the next superstep.
   */
  default void relaxAhead(
      BucketSchedule[] schedules,
      WorkBudget budget,
      SuperstepReport nextReport,
      BooleanSupplier isWaiting) {}

  /** Applies one frame of updates. Under back pressure this runs within {@link #relaxBuckets}. */
  void receiveUpdates(ByteReader records);

  /**
   * Collective, between supersteps: measures the priorities of {@code source} from its smallest
   * pending distance. Returns false on all workers, and changes nothing, if the table cannot.
   */
  default boolean moveOrigin(int source) {
    return false;
  }

  /** Combines the hub updates of two groups of workers. Any thread may call this. */
  default long[] mergeHubUpdates(long[] left, long[] right) {
    long[] merged = Arrays.copyOf(left, left.length + right.length);
    System.arraycopy(right, 0, merged, left.length, right.length);
    return merged;
  }

  /** Applies the merged hub updates of all workers, after each barrier. */
  void applyHubUpdates(long[] updates);
}
