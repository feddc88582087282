package io.deltaspan.query.routes;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.engine.route.RouteTracer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Runs the tasks that call cells and assemble their responses. Those wait for the executors of
 * other nodes, so they have threads and memory of their own. Each request has a queue, and the
 * queues are served round-robin. A task cannot be preempted, so every second turn goes to the
 * smallest one.
 */
public final class RouteExecutor {
  /** A task waits only for the few that have a thread, and its request can interrupt it. */
  private static final Duration MEMORY_TIMEOUT = Duration.ofHours(1);

  private record SizedTask(long pairCount, Runnable action) {}

  private final long capacityBytes;
  private final MemoryPool memory;
  private final ThreadPoolExecutor threads;
  private final SequencedMap<Object, Deque<SizedTask>> tasksOfRequest = new LinkedHashMap<>();
  private long turnCount;

  /** Half of {@code capacityBytes} is divided among the threads' tracers. */
  RouteExecutor(int threadCount, long capacityBytes) {
    this.capacityBytes = capacityBytes;
    memory = new MemoryPool(capacityBytes, "routes");
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("routes").daemon().factory());
    threads.allowCoreThreadTimeOut(true);
  }

  /** The reservation of one task. */
  public final class TaskMemory implements RouteTracer.Memory {
    private final MemoryPool.Reservation reservation;
    private final long dataBytes;
    private long tracerBytes = capacityBytes / 2 / countThreads();
    private boolean isExclusive;

    private TaskMemory(long dataBytes) {
      this.dataBytes = dataBytes;
      reservation = memory.reserveBytes(dataBytes + tracerBytes, MEMORY_TIMEOUT);
    }

    @Override
    public long getSizeBytes() {
      return tracerBytes;
    }

    /** Returns the most that {@link #expandReservation} can reserve. */
    public long getCapacityBytes() {
      return capacityBytes;
    }

    /** Takes the memory of all tasks. It first releases its own, so two tasks cannot deadlock. */
    @Override
    public boolean expandReservation() {
      if (isExclusive) {
        return false;
      }
      reservation.close();
      reservation.resize(capacityBytes, MEMORY_TIMEOUT);
      tracerBytes = Math.max(capacityBytes / 2, capacityBytes - dataBytes);
      isExclusive = true;
      return true;
    }
  }

  /**
   * Cancelling the result interrupts the task.
   *
   * @param requestKey equal for the tasks of one request
   * @param dataBytes the memory that the task needs beside its tracer's
   */
  public <T> CompletableFuture<T> submitTask(
      Object requestKey, long pairCount, long dataBytes, Function<TaskMemory, T> function) {
    CompletableFuture<T> result = new CompletableFuture<>();
    FutureTask<?> task = new FutureTask<>(() -> runTask(dataBytes, function, result), null);
    var _ = result.whenComplete((_, _) -> task.cancel(result.isCancelled()));
    synchronized (this) {
      tasksOfRequest
          .computeIfAbsent(requestKey, _ -> new ArrayDeque<>())
          .add(new SizedTask(pairCount, task));
    }
    threads.execute(() -> takeNextTask().run());
    return result;
  }

  private <T> void runTask(
      long dataBytes, Function<TaskMemory, T> function, CompletableFuture<T> result) {
    try {
      TaskMemory taskMemory = new TaskMemory(dataBytes);
      T value;
      try (var _ = taskMemory.reservation) {
        value = function.apply(taskMemory);
      }
      result.complete(value);
    } catch (RuntimeException | Error failure) {
      result.completeExceptionally(failure);
    }
  }

  private synchronized Runnable takeNextTask() {
    Object requestKey =
        turnCount++ % 2 == 0
            ? tasksOfRequest.firstEntry().getKey()
            : Collections.min(
                tasksOfRequest.keySet(),
                Comparator.comparingLong(
                    key -> Objects.requireNonNull(tasksOfRequest.get(key)).element().pairCount()));
    Deque<SizedTask> tasks = Objects.requireNonNull(tasksOfRequest.remove(requestKey));
    SizedTask task = tasks.remove();
    if (!tasks.isEmpty()) {
      tasksOfRequest.put(requestKey, tasks);
    }
    return task.action();
  }

  /** Returns how many tasks of one request should be submitted at a time. */
  public int countThreads() {
    return threads.getMaximumPoolSize();
  }
}
