package io.deltaspan.transport.rpc;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks, which may block, on at most {@code maxThreadCount} threads of a shared pool. Only one
 * thread is starting at any time, so a burst of short tasks on a busy host takes few threads.
 */
public final class TaskQueue implements Executor {
  private final Executor pool;
  private final int maxThreadCount;
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private int threadCount;
  private boolean isThreadStarting;

  public TaskQueue(Executor pool, int maxThreadCount) {
    this.pool = pool;
    this.maxThreadCount = maxThreadCount;
  }

  /** {@code task} must handle its own failures. */
  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      waitingTasks.add(task);
    }
    startThreadIfNeeded();
  }

  synchronized int countWaitingTasks() {
    return waitingTasks.size();
  }

  private void startThreadIfNeeded() {
    synchronized (this) {
      if (isThreadStarting || waitingTasks.isEmpty() || threadCount == maxThreadCount) {
        return;
      }
      isThreadStarting = true;
      threadCount++;
    }
    try {
      pool.execute(this::runTasks);
    } catch (OutOfMemoryError noThread) {
      // The host has no thread to spare; a running thread or the next task's thread takes over.
      synchronized (this) {
        isThreadStarting = false;
        threadCount--;
      }
    }
  }

  private void runTasks() {
    synchronized (this) {
      isThreadStarting = false;
    }
    for (Runnable task = pollTask(); task != null; task = pollTask()) {
      startThreadIfNeeded();
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        Thread thread = Thread.currentThread();
        thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
      }
    }
  }

  /** Returns null, and releases the calling thread, if no task waits. */
  private synchronized @Nullable Runnable pollTask() {
    Runnable task = waitingTasks.poll();
    threadCount -= task == null ? 1 : 0;
    return task;
  }
}
