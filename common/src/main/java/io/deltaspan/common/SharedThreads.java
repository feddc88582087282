package io.deltaspan.common;

import java.io.Closeable;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The platform threads for work that may block, such as on a hung disk, and so must not hold the
 * carrier of a virtual thread. A thousand nodes on one host have about 32 threads each, so work
 * that mostly waits for its next turn has no thread of its own.
 */
public final class SharedThreads {
  /** Starts a thread whenever none is idle, so no task waits for another. */
  public static final Executor POOL =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("pool-", 0).factory());

  private SharedThreads() {}

  /**
   * Returns a task that runs {@code task} on {@link #POOL} and waits for it. {@code task} must
   * handle its own failures.
   */
  public static Runnable wrapInPool(Runnable task) {
    // Unlike a future, a semaphore needs no memory to complete.
    Semaphore completions = new Semaphore(0);
    Runnable pooled =
        () -> {
          try {
            task.run();
          } finally {
            completions.release();
          }
        };
    return () -> {
      POOL.execute(pooled);
      completions.acquireUninterruptibly();
    };
  }

  /**
   * Runs {@code task} on {@link #POOL} now, and {@code interval} after each end of it. Closing the
   * result ends the repetition, and does not interrupt {@code task}.
   */
  public static Closeable startLoop(PeriodicTask task, Duration interval) {
    Runnable iteration = new PeriodicTask(task.name(), wrapInPool(task));
    Runnable loop =
        () -> {
          while (true) {
            try {
              iteration.run();
              Thread.sleep(interval);
            } catch (OutOfMemoryError _) {
              // The sleep of a virtual thread needs memory, which a job has exhausted.
            } catch (InterruptedException _) {
              return;
            }
          }
        };
    return Thread.ofVirtual().name("timer").start(loop)::interrupt;
  }
}
