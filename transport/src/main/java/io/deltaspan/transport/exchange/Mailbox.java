package io.deltaspan.transport.exchange;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The messages for one worker, separated by superstep parity, and the worker's wait strategy. */
final class Mailbox {
  /**
   * How long a worker yields before it parks. Yielding shortens small supersteps, but doubles them
   * if other processes keep all processors busy, so test JVMs set 0 (journal/test-time.md).
   */
  private static final long YIELD_NANOS = Long.getLong("deltaspan.yieldNanos", 30_000);

  private final Queue<GroupMessage> evenMessages = new ConcurrentLinkedQueue<>();
  private final Queue<GroupMessage> oddMessages = new ConcurrentLinkedQueue<>();
  private volatile @Nullable Thread parkedThread;

  void addMessage(GroupMessage message) {
    getQueue(message.superstep()).add(message);
  }

  @Nullable GroupMessage pollMessage(long superstep) {
    return getQueue(superstep).poll();
  }

  boolean isWorkerWaiting() {
    return parkedThread != null;
  }

  void wakeWorker() {
    LockSupport.unpark(parkedThread);
  }

  /**
   * Waits until {@code superstep} has a message, {@code condition} holds or {@code timeoutNanos}
   * has passed, and may return earlier. Whoever makes the condition true calls {@link #wakeWorker}.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Yielding is an optimization of the wait only.
  void awaitMessage(long superstep, BooleanSupplier condition, long timeoutNanos) {
    Queue<GroupMessage> queue = getQueue(superstep);
    long startNanos = System.nanoTime();
    while (queue.isEmpty() && !condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos < YIELD_NANOS) {
        Thread.yield();
        continue;
      }
      parkedThread = Thread.currentThread();
      if (queue.isEmpty() && !condition.getAsBoolean()) {
        LockSupport.parkNanos(this, timeoutNanos);
      }
      parkedThread = null;
      return;
    }
  }

  private Queue<GroupMessage> getQueue(long superstep) {
    return (superstep & 1) == 0 ? evenMessages : oddMessages;
  }
}
