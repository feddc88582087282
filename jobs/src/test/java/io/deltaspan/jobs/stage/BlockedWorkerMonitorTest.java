package io.deltaspan.jobs.stage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BlockedWorkerMonitorTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final AtomicLong nanos = new AtomicLong();
  private final BlockedWorkerMonitor monitor = new BlockedWorkerMonitor(nanos::get);

  private Duration measureAfterMinute() {
    nanos.addAndGet(MINUTE.toNanos());
    return monitor.measureBlockedTime();
  }

  @Test
  void reportsAWorkerThatIsBlockedUnlessItWaitsForWorkers() throws InterruptedException {
    Semaphore release = new Semaphore(0);
    AtomicBoolean waitsForWorkers = new AtomicBoolean();
    Thread worker =
        Thread.ofPlatform()
            .start(
                () -> {
                  monitor.registerWorker(waitsForWorkers::get);
                  release.acquireUninterruptibly();
                  monitor.unregisterWorker();
                });
    while (measureAfterMinute().compareTo(MINUTE) <= 0) {
      Thread.sleep(10);
    }
    waitsForWorkers.set(true);
    assertThat(measureAfterMinute()).isZero();
    waitsForWorkers.set(false);
    release.release();
    worker.join();
    assertThat(measureAfterMinute()).isZero();
    assertThat(measureAfterMinute()).isZero();
  }

  @Test
  void ignoresAWorkerThatComputes() {
    monitor.registerWorker(() -> false);
    for (int count = 0; count < 3; count++) {
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() == startNanos) {
        Thread.onSpinWait();
      }
      assertThat(measureAfterMinute()).isZero();
    }
  }
}
