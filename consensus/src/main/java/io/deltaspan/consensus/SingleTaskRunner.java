package io.deltaspan.consensus;

import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/** Runs at most one task at a time. A thread that fails to start does not block the next task. */
final class SingleTaskRunner {
  private final ThreadFactory threadFactory;
  private @Nullable Thread thread;

  SingleTaskRunner(ThreadFactory threadFactory) {
    this.threadFactory = threadFactory;
  }

  /** Starts {@code task} on a new thread, unless the previous task is still running. */
  synchronized void startIfIdle(Runnable task) {
    if (thread == null || !thread.isAlive()) {
      thread = threadFactory.newThread(task);
      thread.start();
    }
  }
}
