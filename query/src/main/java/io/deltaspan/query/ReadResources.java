package io.deltaspan.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import io.deltaspan.common.SpillStore;
import io.deltaspan.runtime.TaskExecutor;
import java.io.Closeable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The threads and memory of one node's reads.
 *
 * @param threadCount of the node's executor
 * @param lookupThreads are apart from the node's executor, since a task of a job or an export
 *     cannot be preempted
 * @param preloads fills the caches for later lookups
 * @param tables a queue of its own, so that a table does not wait for a whole export
 * @param routes for the rounds of many pairs, which a table does not wait for either
 * @param memory the node's budget, which reads share with jobs
 * @param fileSplits limits server-side exports to half of the memory for responses, since a hung
 *     directory never releases theirs
 * @param requestBytes what one request should take of that, so that it leaves room for others
 */
public record ReadResources(
    int threadCount,
    TaskExecutor lookupThreads,
    TaskExecutor.Queue lookups,
    TaskExecutor.Queue preloads,
    TaskExecutor.Queue tables,
    TaskExecutor.Queue exports,
    TaskExecutor.Queue routes,
    MemoryPool memory,
    MemoryPool fileSplits,
    long requestBytes)
    implements AutoCloseable {
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);

  /** How long a read that has begun waits for a job's memory; less than the clients' timeout. */
  public static final Duration STAGE_TIMEOUT = Duration.ofMinutes(8);

  /** {@code memoryBytes} is the node's budget. */
  public static ReadResources create(TaskExecutor tasks, long memoryBytes) {
    // Lookups reserve nothing: their caches are bounded, and so is their number.
    TaskExecutor lookupThreads =
        new TaskExecutor(tasks.countThreads() + 1, new MemoryPool(0, "lookups"));
    return new ReadResources(
        tasks.countThreads(),
        lookupThreads,
        lookupThreads.createQueue(Priority.NORMAL),
        tasks.createQueue(Priority.LOW),
        tasks.createQueue(Priority.NORMAL),
        tasks.createQueue(Priority.NORMAL),
        tasks.createQueue(Priority.NORMAL),
        tasks.getMemory(),
        new MemoryPool(memoryBytes / 8, "server-side exports"),
        memoryBytes / 16);
  }

  @Override
  public void close() {
    lookupThreads.close();
  }

  /** Waits for {@code sizeBytes}; fails with {@code BUSY}, on which clients retry. */
  public MemoryPool.Reservation reserveResponse(long sizeBytes) {
    return memory.reserveBytes(MemoryPool.Kind.RESPONSE, sizeBytes, MEMORY_TIMEOUT);
  }

  /** Runs {@code reader} with a store that takes the memory for responses if its disk is full. */
  public <T> T readWithSpillStore(Path directory, Function<SpillStore, T> reader) {
    try (MemoryPool.Reservation heap = reserveResponse(0);
        SpillStore store =
            new SpillStore(directory, () -> heap.addBytes(requestBytes, MEMORY_TIMEOUT))) {
      return reader.apply(store);
    }
  }

  /**
   * Like {@link #reserveResponse}, for a split of a server-side export, which no client retries.
   */
  public Closeable reserveFileSplit(long sizeBytes) {
    MemoryPool.Reservation share = fileSplits.reserveBytes(sizeBytes, STAGE_TIMEOUT);
    try {
      MemoryPool.Reservation response =
          memory.reserveBytes(MemoryPool.Kind.RESPONSE, sizeBytes, STAGE_TIMEOUT);
      return () -> {
        response.close();
        share.close();
      };
    } catch (RuntimeException | Error failure) {
      share.close();
      throw failure;
    }
  }

  /**
   * Runs {@code function} in {@code queue} once all of {@code sizeBytes} are reserved. It takes no
   * thread of the executor while it waits for a stage. Cancelling the result ends the wait.
   */
  public <T> CompletableFuture<T> submitRead(
      TaskExecutor.Queue queue, long sizeBytes, Supplier<T> function) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Thread waiter =
        Thread.startVirtualThread(
            () -> {
              try {
                result.complete(runRead(queue, sizeBytes, function));
              } catch (RuntimeException | InterruptedException failure) {
                result.completeExceptionally(describeFailure(DeltaspanException.from(failure)));
              }
            });
    var _ = result.whenComplete((_, _) -> waiter.interrupt());
    return result;
  }

  /**
   * Like {@link #submitRead}. {@code function} often runs its argument, which lets shorter tasks
   * pass, and throws once the result is cancelled.
   */
  public <T> CompletableFuture<T> submitYieldingRead(
      TaskExecutor.Queue queue, long sizeBytes, Function<Runnable, T> function) {
    AtomicBoolean isDone = new AtomicBoolean();
    Runnable yieldPoint =
        () -> {
          queue.yieldThread();
          if (isDone.get()) {
            throw new CancellationException("the read was abandoned");
          }
        };
    CompletableFuture<T> result = submitRead(queue, sizeBytes, () -> function.apply(yieldPoint));
    var _ = result.whenComplete((_, _) -> isDone.set(true));
    return result;
  }

  private <T> T runRead(TaskExecutor.Queue queue, long sizeBytes, Supplier<T> function)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      memory.awaitRoom(sizeBytes, STAGE_TIMEOUT.minusNanos(System.nanoTime() - startNanos));
      AtomicBoolean started = new AtomicBoolean();
      CompletableFuture<T> task =
          queue.submitExactTask(
              sizeBytes,
              () -> {
                started.set(true);
                return function.get();
              });
      try {
        return Futures.awaitResult(task);
      } catch (DeltaspanException failure) {
        // A task that never started was refused memory by a stage that began while it was queued.
        if (started.get()
            || failure.getCode() != ErrorCode.BUSY
            || System.nanoTime() - startNanos > STAGE_TIMEOUT.toNanos()) {
          throw failure;
        }
      } finally {
        task.cancel(false);
      }
    }
  }

  /** Turns an exhausted heap into {@code BUSY} while a stage holds a part of {@code memory}. */
  private DeltaspanException describeFailure(DeltaspanException failure) {
    return DeltaspanException.isOutOfMemory(failure.getCause()) && memory.hasStageReservations()
        ? new DeltaspanException(
            ErrorCode.BUSY, "a running job holds this node's memory; retry later", failure)
        : failure;
  }

  /** Returns how many values of {@code valueBytes} fit in one request's share, and at least 1. */
  public int fitWindow(long valueBytes, long maxSize) {
    return (int) Math.clamp(requestBytes / valueBytes, 1, maxSize);
  }
}
