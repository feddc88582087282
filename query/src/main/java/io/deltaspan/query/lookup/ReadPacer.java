package io.deltaspan.query.lookup;

import io.deltaspan.common.MemoryPool;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Spaces the reads that one node receives while it runs jobs, so that on average they occupy a
 * third of its threads. It limits their rate and not their number, so a slow read delays no other
 * (journal/target-labels.md). Thread-safe.
 */
final class ReadPacer {
  private static final double THREAD_SHARE = 1.0 / 3;

  /** A job's stages are about this close to each other. */
  private static final long STAGE_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** The unused time that a burst of reads may spend at once. */
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(200).toNanos();

  /** A longer read mostly waits for a late node. */
  private static final long MAX_CHARGED_NANOS = Duration.ofMillis(100).toNanos();

  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(10);

  /** The unpaced reads before a job may have been slow, and the mean must soon recover. */
  private static final int AVERAGED_READ_COUNT = 4;

  private final double threadCount;
  private final BooleanSupplier hasStage;
  private final LongSupplier nanoClock;
  private final Semaphore firstWaiter = new Semaphore(1, true);

  // Guarded by this.
  private long meanReadNanos = Duration.ofMillis(5).toNanos();
  private long nextStartNanos;
  private long pacedUntilNanos;

  ReadPacer(int nodeThreadCount, BooleanSupplier hasStage, LongSupplier nanoClock) {
    threadCount = THREAD_SHARE * nodeThreadCount;
    this.hasStage = hasStage;
    this.nanoClock = nanoClock;
    pacedUntilNanos = nanoClock.getAsLong();
    nextStartNanos = pacedUntilNanos - MAX_CREDIT_NANOS;
  }

  /**
   * Fails with {@code BUSY} after 10 s. Only the first waiter has a start time, since the mean
   * duration changes while the others wait.
   */
  void awaitTurn() {
    if (!isPacing()) {
      return;
    }
    MemoryPool.acquirePermits(
        firstWaiter, 1, QUEUE_TIMEOUT, "this node runs a job, and its queue of reads is full");
    try {
      LockSupport.parkNanos(reserveTurn());
    } finally {
      firstWaiter.release();
    }
  }

  <T> T measureRead(Supplier<T> read) {
    long startNanos = nanoClock.getAsLong();
    try {
      return read.get();
    } finally {
      recordRead(nanoClock.getAsLong() - startNanos);
    }
  }

  private synchronized boolean isPacing() {
    long nowNanos = nanoClock.getAsLong();
    if (hasStage.getAsBoolean()) {
      pacedUntilNanos = nowNanos + STAGE_GAP_NANOS;
    }
    return nowNanos - pacedUntilNanos < 0;
  }

  /** Returns the nanoseconds until the next read may start. */
  synchronized long reserveTurn() {
    if (!isPacing()) {
      return 0;
    }
    long nowNanos = nanoClock.getAsLong();
    long delayNanos = Math.max(nextStartNanos - nowNanos, -MAX_CREDIT_NANOS);
    nextStartNanos = nowNanos + delayNanos + (long) ((double) meanReadNanos / threadCount);
    return Math.max(0, delayNanos);
  }

  synchronized void recordRead(long durationNanos) {
    meanReadNanos +=
        (Math.min(durationNanos, MAX_CHARGED_NANOS) - meanReadNanos) / AVERAGED_READ_COUNT;
  }
}
