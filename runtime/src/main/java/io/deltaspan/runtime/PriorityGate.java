package io.deltaspan.runtime;

import io.deltaspan.common.Priority;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Pauses a node's workers while a stage of a higher priority runs on the node. A thread earns its
 * pauses by working, so that it keeps a fifth of its speed under any load.
 */
public final class PriorityGate {
  private static final long MAX_PAUSE_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long POLL_NANOS = Duration.ofMillis(5).toNanos();
  private static final int PAUSE_PER_CPU_NANO = 4;

  /** The time that one thread may still pause, and its CPU time at the last update. */
  private static final class Credit {
    long pauseNanos = MAX_PAUSE_NANOS;
    long cpuNanos;
  }

  private final AtomicIntegerArray stageCounts = new AtomicIntegerArray(Priority.values().length);
  private final ThreadLocal<Credit> credits = ThreadLocal.withInitial(Credit::new);
  private final LongSupplier threadCpuClock;
  private final LongConsumer sleeper;

  public PriorityGate() {
    this(
        () -> ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
        LockSupport::parkNanos);
  }

  PriorityGate(LongSupplier threadCpuClock, LongConsumer sleeper) {
    this.threadCpuClock = threadCpuClock;
    this.sleeper = sleeper;
  }

  /** Counts a stage of {@code priority} as running, until the result is run. */
  @SuppressWarnings("EnumOrdinal")
  public Runnable registerStage(Priority priority) {
    stageCounts.incrementAndGet(priority.ordinal());
    AtomicBoolean ended = new AtomicBoolean();
    return () -> stageCounts.addAndGet(priority.ordinal(), ended.getAndSet(true) ? 0 : -1);
  }

  /** Pauses this thread if it should. {@code abortCheck} ends the pause by throwing. */
  public void yieldToHigherPriority(Priority priority, Runnable abortCheck) {
    if (!isOutranked(priority)) {
      return;
    }
    Credit credit = credits.get();
    long earnedNanos = PAUSE_PER_CPU_NANO * (threadCpuClock.getAsLong() - credit.cpuNanos);
    credit.pauseNanos = Math.min(MAX_PAUSE_NANOS, credit.pauseNanos + earnedNanos);
    while (credit.pauseNanos >= POLL_NANOS && isOutranked(priority)) {
      abortCheck.run();
      sleeper.accept(POLL_NANOS);
      credit.pauseNanos -= POLL_NANOS;
    }
    credit.cpuNanos = threadCpuClock.getAsLong();
  }

  @SuppressWarnings("EnumOrdinal")
  private boolean isOutranked(Priority priority) {
    for (int index = priority.ordinal() + 1; index < stageCounts.length(); index++) {
      if (stageCounts.get(index) > 0) {
        return true;
      }
    }
    return false;
  }
}
