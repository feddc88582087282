package io.deltaspan.faults;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Futures;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Sleeps and parallel tasks whose failures are unchecked. */
final class Threads {
  private Threads() {}

  static void sleepMillis(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
  }

  /** Runs each task on its own thread, waits for all, and throws the first failure. */
  static void runInParallel(List<Runnable> tasks) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      tasks.stream().map(executor::submit).toList().forEach(Futures::awaitResult);
    }
  }
}
