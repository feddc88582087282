package io.deltaspan.server.query;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import io.deltaspan.runtime.TaskExecutor;
import java.time.Duration;

/**
 * The threads and memory of one node's reads.
 *
 * @param lookupThreads are apart from the node's executor, since a task of a job or an export
 *     cannot be preempted
 * @param tables a queue of its own, so that a table does not wait for a whole export
 * @param responses for responses on their way to clients, which wait for tasks and so must not hold
 *     the memory of tasks
 * @param requestBytes what one request may take of that, so that it leaves room for others
 */
public record ReadResources(
    TaskExecutor lookupThreads,
    TaskExecutor.Queue lookups,
    TaskExecutor.Queue tables,
    TaskExecutor.Queue exports,
    MemoryPool responses,
    long requestBytes)
    implements AutoCloseable {
  private static final Duration MEMORY_TIMEOUT = Duration.ofSeconds(10);

  /** {@code memoryBytes} is the node's budget. */
  public static ReadResources create(TaskExecutor tasks, long memoryBytes) {
    // Lookups reserve nothing: their caches are bounded, and so is their number.
    TaskExecutor lookupThreads =
        new TaskExecutor(tasks.countThreads() + 1, new MemoryPool(0, "lookups"));
    return new ReadResources(
        lookupThreads,
        lookupThreads.createQueue(Priority.NORMAL),
        tasks.createQueue(Priority.NORMAL),
        tasks.createQueue(Priority.NORMAL),
        new MemoryPool(memoryBytes / 4, "responses"),
        memoryBytes / 16);
  }

  @Override
  public void close() {
    lookupThreads.close();
  }

  /** Waits for {@code sizeBytes}, at most one request's share; fails with {@code BUSY}. */
  MemoryPool.Reservation reserveResponse(long sizeBytes) {
    return responses.reserveBytes(Math.min(sizeBytes, requestBytes), MEMORY_TIMEOUT);
  }

  /** Returns how many values of {@code valueBytes} fit in one request's share, and at least 1. */
  int fitWindow(long valueBytes, long maxSize) {
    return (int) Math.clamp(requestBytes / valueBytes, 1, maxSize);
  }
}
