package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.runtime.StageNode;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the functions of one task on its own thread, and on those of the node that become idle. The
 * task's thread can run them all, so it never waits for a free one. The task reserves the memory.
 */
final class TaskThreads implements Executor {
  private final StageNode node;
  private final Queue<Runnable> queue = new ArrayDeque<>();
  private boolean isOwnerIdle = true;

  TaskThreads(StageNode node) {
    this.node = node;
  }

  /** {@code function} must not throw. */
  @Override
  public void execute(Runnable function) {
    synchronized (this) {
      queue.add(function);
      if (isOwnerIdle) {
        isOwnerIdle = false;
        notifyAll();
        return;
      }
    }
    var _ = node.submitWork(0, () -> runFunction(pollFunction()));
  }

  /** Runs functions on the task's thread until {@code result} is complete. */
  void runUntil(CompletableFuture<?> result) {
    var _ = result.whenComplete((_, _) -> wakeOwner());
    boolean hasRun = true;
    while (hasRun) {
      hasRun = runFunction(takeFunction(result));
    }
  }

  private static boolean runFunction(@Nullable Runnable function) {
    if (function != null) {
      function.run();
    }
    return function != null;
  }

  private synchronized void wakeOwner() {
    notifyAll();
  }

  private synchronized @Nullable Runnable pollFunction() {
    return queue.poll();
  }

  private synchronized @Nullable Runnable takeFunction(CompletableFuture<?> result) {
    try {
      while (queue.isEmpty() && !result.isDone()) {
        isOwnerIdle = true;
        wait();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw DeltaspanException.from(interruption);
    }
    isOwnerIdle = false;
    return queue.poll();
  }
}
