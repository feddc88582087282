package io.deltaspan.control.protocol;

import static io.deltaspan.testing.Conditions.waitUntil;

import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.Test;

class CarrierMonitorTest {
  private static final CompletableFuture<Boolean> RELEASE = new CompletableFuture<>();

  /** Each virtual thread that waits for this class keeps its carrier. */
  private static final class BlockedClass {
    static final boolean IS_RELEASED = RELEASE.join();

    private BlockedClass() {}
  }

  @Test
  void runsAVirtualThreadForWhichAllCarriersWait() {
    VirtualThreadSchedulerMXBean scheduler =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int parallelism = scheduler.getParallelism();
    try {
      for (int count = 0; count < parallelism; count++) {
        Thread.startVirtualThread(
            () -> {
              var _ = BlockedClass.IS_RELEASED;
            });
      }
      waitUntil(
          "all carriers are occupied",
          () -> scheduler.getMountedVirtualThreadCount() >= parallelism);
      Thread.startVirtualThread(() -> RELEASE.complete(true));
      waitUntil(
          "the further thread runs",
          () -> {
            CarrierMonitor.INSTANCE.checkCarriers();
            return RELEASE.isDone();
          });
    } finally {
      RELEASE.complete(true);
    }
    waitUntil(
        "the further carriers are removed",
        () -> {
          CarrierMonitor.INSTANCE.checkCarriers();
          return scheduler.getParallelism() <= parallelism;
        });
  }
}
