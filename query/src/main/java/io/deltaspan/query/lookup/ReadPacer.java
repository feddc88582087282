package io.deltaspan.query.lookup;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.time.Duration;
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
  private static final long MAX_CREDIT_NANOS = Duration.ofMillis(500).toNanos();

  /** A longer read mostly waits for a late node. */
  private static final long MAX_CHARGED_NANOS = Duration.ofMillis(100).toNanos();

  private static final long MAX_DELAY_NANOS = Duration.ofSeconds(10).toNanos();
  private static final int AVERAGED_READ_COUNT = 32;

  private final double threadCount;
  private final BooleanSupplier hasStage;
  private final LongSupplier nanoClock;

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

  /** Fails with {@code BUSY} if the read's turn is over 10 s away. */
  void awaitTurn() {
    LockSupport.parkNanos(reserveTurn());
  }

  <T> T measureRead(Supplier<T> read) {
    long startNanos = nanoClock.getAsLong();
    try {
      return read.get();
    } finally {
      recordRead(nanoClock.getAsLong() - startNanos);
    }
  }

  /** Returns the nanoseconds until the read may start. */
  synchronized long reserveTurn() {
    long nowNanos = nanoClock.getAsLong();
    if (hasStage.getAsBoolean()) {
      pacedUntilNanos = nowNanos + STAGE_GAP_NANOS;
    } else if (nowNanos - pacedUntilNanos >= 0) {
      return 0;
    }
    long delayNanos = Math.max(nextStartNanos - nowNanos, -MAX_CREDIT_NANOS);
    if (delayNanos > MAX_DELAY_NANOS) {
      throw new DeltaspanException(
          ErrorCode.BUSY, "this node runs a job, and its queue of reads is full; retry later");
    }
    nextStartNanos = nowNanos + delayNanos + (long) ((double) meanReadNanos / threadCount);
    return Math.max(0, delayNanos);
  }

  synchronized void recordRead(long durationNanos) {
    meanReadNanos +=
        (Math.min(durationNanos, MAX_CHARGED_NANOS) - meanReadNanos) / AVERAGED_READ_COUNT;
  }
}
