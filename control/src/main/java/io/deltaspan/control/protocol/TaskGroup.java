package io.deltaspan.control.protocol;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.SharedThreads;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Background threads that stop together. They are never interrupted, because an interrupt closes
 * any file channel that the thread is using; each blocking call has a timeout instead.
 */
public final class TaskGroup implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TaskGroup.class);

  private final Executor virtualThreads;
  private volatile boolean closed;

  public TaskGroup() {
    this(Thread::startVirtualThread);
  }

  TaskGroup(Executor virtualThreads) {
    this.virtualThreads = virtualThreads;
  }

  public boolean isClosed() {
    return closed;
  }

  public void startTask(String name, Runnable task) {
    Thread.ofPlatform().daemon().name("control-" + name).start(task);
  }

  /**
   * Runs {@code task} on a virtual thread, logs its failure, and then runs {@code cleanup}, also if
   * there is no memory for the thread.
   */
  public void startVirtualTask(Runnable task, Runnable cleanup) {
    try {
      virtualThreads.execute(
          () -> {
            try {
              task.run();
            } catch (RuntimeException | OutOfMemoryError failure) {
              logFailure("a background task", failure);
            } finally {
              cleanup.run();
            }
          });
    } catch (OutOfMemoryError failure) {
      cleanup.run();
      throw failure;
    }
  }

  /** Starts {@code task} unless {@code key} is in {@code runningKeys}, which has it meanwhile. */
  public <K> void startExclusiveTask(Set<K> runningKeys, K key, Runnable task) {
    // No allocation may fail between adding the key and arranging for its removal.
    Runnable cleanup = () -> runningKeys.remove(key);
    if (runningKeys.add(key)) {
      startVirtualTask(task, cleanup);
    }
  }

  /** Runs {@code iteration} after each change of {@code signal}, and at least once per interval. */
  public void startLoop(String name, Signal signal, Duration interval, Runnable iteration) {
    startTask(name, () -> runLoop(name, signal, interval, iteration));
  }

  /**
   * Like {@link #startLoop}, on a virtual thread, for work that nothing waits for. {@code
   * iteration} must not wait for a disk.
   */
  public void startVirtualLoop(String name, Duration interval, Runnable iteration) {
    Thread.ofVirtual()
        .name("control-" + name)
        .start(() -> runLoop(name, new Signal(), interval, iteration));
  }

  /** Like {@link #startLoop}, with a platform thread only while {@code iteration} runs. */
  public void startPooledLoop(String name, Signal signal, Duration interval, Runnable iteration) {
    Runnable pooled = SharedThreads.wrapInPool(() -> runIteration(name, iteration));
    Thread.ofVirtual().name("control-" + name).start(() -> runLoop(name, signal, interval, pooled));
  }

  private void runLoop(String name, Signal signal, Duration interval, Runnable iteration) {
    while (!closed) {
      long seenVersion = signal.getVersion();
      runIteration(name, iteration);
      signal.awaitChange(seenVersion, interval);
    }
  }

  private static void runIteration(String name, Runnable iteration) {
    try {
      iteration.run();
    } catch (RuntimeException | OutOfMemoryError failure) {
      logFailure(name, failure);
    }
  }

  /** Logs the failure of background work that will be repeated. */
  public static void logFailure(String taskName, Throwable failure) {
    DeltaspanException coded = DeltaspanException.from(failure);
    switch (coded.getCode()) {
      case UNAVAILABLE -> LOG.debug("{} failed: {}", taskName, coded.getMessage());
      case INTERNAL -> LOG.error("{} failed", taskName, coded);
      default -> LOG.warn("{} failed: {}", taskName, coded.getMessage());
    }
  }

  @Override
  public void close() {
    closed = true;
  }
}
