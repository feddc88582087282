package io.deltaspan.control.protocol;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds carriers while no virtual thread gets one. A virtual thread keeps its carrier during file
 * I/O and while it waits for a class. The thread that loads the class may in turn wait for a
 * virtual thread, so any fixed number of carriers can deadlock, and a small node has only one.
 */
public final class CarrierMonitor {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  /** The scheduler belongs to the JVM, which runs several nodes in tests. */
  public static final CarrierMonitor INSTANCE = new CarrierMonitor();

  private static final Logger LOG = LoggerFactory.getLogger(CarrierMonitor.class);

  /** Checks are counted instead of time, so that a pause of the process is no stall. */
  private static final int STALLED_CHECK_COUNT = 4;

  /** The default of {@code jdk.virtualThreadScheduler.maxPoolSize}. */
  private static final int MAX_PARALLELISM = 256;

  /** Twice the initial capacity of a queue of the scheduler. */
  private static final int MAX_PROBES_PER_CHECK = 1024;

  private volatile boolean hasProbeRun = true;
  private long checkedAtNanos = System.nanoTime() - INTERVAL.toNanos();
  private int missedCheckCount;

  /** The parallelism before the current stall, or 0. */
  private int normalParallelism;

  private CarrierMonitor() {}

  /** A platform thread calls this at least once per {@link #INTERVAL}. */
  public synchronized void checkCarriers() {
    if (System.nanoTime() - checkedAtNanos < INTERVAL.toNanos()) {
      return;
    }
    checkedAtNanos = System.nanoTime();
    if (hasProbeRun) {
      missedCheckCount = 0;
      removeCarriers();
      hasProbeRun = false;
      startProbe();
    } else if (++missedCheckCount >= STALLED_CHECK_COUNT) {
      addCarriers();
    }
  }

  private void startProbe() {
    Thread.startVirtualThread(() -> hasProbeRun = true);
  }

  private void addCarriers() {
    VirtualThreadSchedulerMXBean scheduler = getScheduler();
    int parallelism = scheduler.getParallelism();
    if (parallelism >= MAX_PARALLELISM) {
      return;
    }
    int carrierCount = scheduler.getPoolSize();
    scheduler.setParallelism(Math.min(2 * parallelism, MAX_PARALLELISM));
    // The scheduler starts a carrier only when a task enters an empty queue, or fills one.
    for (int count = 0;
        count < MAX_PROBES_PER_CHECK && !hasProbeRun && scheduler.getPoolSize() == carrierCount;
        count++) {
      startProbe();
    }
    if (normalParallelism == 0) {
      normalParallelism = parallelism;
      LOG.info("adding carriers: all {} carriers of virtual threads are occupied", parallelism);
    }
  }

  private void removeCarriers() {
    if (normalParallelism > 0
        && getScheduler().getMountedVirtualThreadCount() < normalParallelism) {
      getScheduler().setParallelism(normalParallelism);
      normalParallelism = 0;
    }
  }

  /** Loads the classes of JMX, which a node without a stall does not need. */
  private static VirtualThreadSchedulerMXBean getScheduler() {
    return ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
  }
}
