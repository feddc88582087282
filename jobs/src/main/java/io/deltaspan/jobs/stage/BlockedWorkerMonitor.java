package io.deltaspan.jobs.stage;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Finds the workers of one stage that neither compute nor wait for other workers, such as one that
 * reads a hung file system. Thread-safe.
 */
final class BlockedWorkerMonitor {
  /** The interval between two samples of a worker's processor time. */
  private static final long SAMPLE_NANOS = Duration.ofSeconds(5).toNanos();

  private static final class Sample {
    final BooleanSupplier waitsForWorkers;
    long cpuNanos = -1;
    long activeAtNanos;

    Sample(BooleanSupplier waitsForWorkers) {
      this.waitsForWorkers = waitsForWorkers;
    }
  }

  private final LongSupplier nanoClock;
  private final Map<Thread, Sample> samples = new HashMap<>();
  private long sampledAtNanos;
  private long blockedNanos;

  BlockedWorkerMonitor(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    sampledAtNanos = nanoClock.getAsLong();
  }

  /** Monitors the calling platform thread until it calls {@link #unregisterWorker}. */
  synchronized void registerWorker(BooleanSupplier waitsForWorkers) {
    samples.put(Thread.currentThread(), new Sample(waitsForWorkers));
  }

  synchronized void unregisterWorker() {
    samples.remove(Thread.currentThread());
  }

  /** Returns the longest time for which a worker had been blocked at the latest sample. */
  synchronized Duration measureBlockedTime() {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - sampledAtNanos >= SAMPLE_NANOS) {
      sampledAtNanos = nowNanos;
      blockedNanos = 0;
      samples.forEach(
          (thread, sample) -> {
            long cpuNanos = ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
            // A JVM that does not measure processor time returns -1.
            if (cpuNanos < 0
                || cpuNanos != sample.cpuNanos
                || sample.waitsForWorkers.getAsBoolean()) {
              sample.cpuNanos = cpuNanos;
              sample.activeAtNanos = nowNanos;
            }
            blockedNanos = Math.max(blockedNanos, nowNanos - sample.activeAtNanos);
          });
    }
    return Duration.ofNanos(blockedNanos);
  }
}
