package io.deltaspan.runtime;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of all of a node's stages and reads, on one thread per core. Each stage or read
 * has a {@link Queue}. The queues share the threads' time in proportion to their {@link Priority}
 * (stride scheduling), so none starves. A task must not wait for another task.
 */
public final class TaskExecutor implements AutoCloseable {
  private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);

  /** The time that is charged in advance for a queue's first task. */
  private static final long INITIAL_ESTIMATE_NANOS = 1_000_000;

  private record Entry<T>(
      Queue queue, long memoryBytes, Supplier<T> function, CompletableFuture<T> result) {}

  private final int threadCount;
  private final MemoryPool memory;
  private final LongSupplier nanoClock;
  private final PriorityGate priorityGate = new PriorityGate();

  /** The queues with waiting tasks. The executor's monitor guards the state of all queues. */
  private final Set<Queue> backloggedQueues = new LinkedHashSet<>();

  /** The virtual time of the queue that was served last. A queue that was idle resumes here. */
  private long virtualNanos;

  private boolean closed;

  public TaskExecutor(int threadCount, MemoryPool memory) {
    this(threadCount, memory, System::nanoTime);
  }

  TaskExecutor(int threadCount, MemoryPool memory, LongSupplier nanoClock) {
    this.threadCount = threadCount;
    this.memory = memory;
    this.nanoClock = nanoClock;
    for (int index = 0; index < threadCount; index++) {
      Thread.ofPlatform().name("task-" + index).daemon().start(this::runTasks);
    }
  }

  public MemoryPool getMemory() {
    return memory;
  }

  /** Returns the gate at which collective workers yield to this node's other stages. */
  public PriorityGate getPriorityGate() {
    return priorityGate;
  }

  public int countThreads() {
    return threadCount;
  }

  /** A queue without tasks costs nothing, and need not be closed. */
  public Queue createQueue(Priority priority) {
    return new Queue(priority.getWeight());
  }

  /** The tasks of one stage or read, which start in the order of their submission. */
  public final class Queue {
    private final int weight;
    private final Deque<Entry<?>> entries = new ArrayDeque<>();
    private final Deque<Entry<?>> urgentEntries = new ArrayDeque<>();
    private long usedVirtualNanos;
    private long estimateNanos = INITIAL_ESTIMATE_NANOS;

    private Queue(int weight) {
      this.weight = weight;
    }

    /**
     * Runs {@code function} while {@code memoryBytes} are reserved. Cancelling the result removes a
     * task that has not started. Its dependent actions run on the executor's thread.
     */
    public <T> CompletableFuture<T> submitTask(long memoryBytes, Supplier<T> function) {
      return addEntry(entries, memoryBytes, function);
    }

    /** Like {@link #submitTask}, but starts before all tasks that were submitted in that way. */
    public <T> CompletableFuture<T> submitUrgentTask(long memoryBytes, Supplier<T> function) {
      return addEntry(urgentEntries, memoryBytes, function);
    }

    private <T> CompletableFuture<T> addEntry(
        Deque<Entry<?>> target, long memoryBytes, Supplier<T> function) {
      Entry<T> entry = new Entry<>(this, memoryBytes, function, new CompletableFuture<>());
      synchronized (TaskExecutor.this) {
        if (closed) {
          return CompletableFuture.failedFuture(createClosedFailure());
        }
        if (backloggedQueues.add(this)) {
          usedVirtualNanos = Math.max(usedVirtualNanos, virtualNanos);
        }
        target.add(entry);
        TaskExecutor.this.notifyAll();
      }
      return entry.result();
    }
  }

  /** Fails the waiting tasks. Running ones finish. */
  @Override
  public void close() {
    List<Entry<?>> waiting = new ArrayList<>();
    synchronized (this) {
      closed = true;
      for (Queue queue : backloggedQueues) {
        waiting.addAll(queue.urgentEntries);
        waiting.addAll(queue.entries);
      }
      notifyAll();
    }
    waiting.forEach(entry -> entry.result().completeExceptionally(createClosedFailure()));
  }

  private static DeltaspanException createClosedFailure() {
    return new DeltaspanException(ErrorCode.UNAVAILABLE, "the node is stopping");
  }

  private void runTasks() {
    try {
      while (runNextTask()) {}
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns false once the executor is closed. */
  private boolean runNextTask() throws InterruptedException {
    Entry<?> entry;
    long chargedNanos;
    synchronized (this) {
      entry = takeEntry();
      if (entry == null) {
        return false;
      }
      // Charging in advance keeps the idle threads from all choosing one queue.
      chargedNanos = entry.queue().estimateNanos;
      entry.queue().usedVirtualNanos += chargedNanos / entry.queue().weight;
    }
    runEntry(entry, chargedNanos);
    return true;
  }

  private synchronized @Nullable Entry<?> takeEntry() throws InterruptedException {
    while (!closed) {
      Queue queue =
          backloggedQueues.stream()
              .min(Comparator.comparingLong(each -> each.usedVirtualNanos))
              .orElse(null);
      if (queue == null) {
        wait();
        continue;
      }
      Entry<?> entry =
          (queue.urgentEntries.isEmpty() ? queue.entries : queue.urgentEntries).remove();
      if (queue.entries.isEmpty() && queue.urgentEntries.isEmpty()) {
        backloggedQueues.remove(queue);
      }
      if (!entry.result().isDone()) {
        virtualNanos = Math.max(virtualNanos, queue.usedVirtualNanos);
        return entry;
      }
    }
    return null;
  }

  private <T> void runEntry(Entry<T> entry, long chargedNanos) {
    long startNanos = nanoClock.getAsLong();
    try {
      T value;
      try (var _ = memory.reserveBytes(entry.memoryBytes(), MEMORY_TIMEOUT)) {
        value = entry.function().get();
      } finally {
        correctCharge(entry.queue(), chargedNanos, nanoClock.getAsLong() - startNanos);
      }
      entry.result().complete(value);
    } catch (RuntimeException | Error failure) {
      entry.result().completeExceptionally(DeltaspanException.from(failure));
    }
  }

  private synchronized void correctCharge(Queue queue, long chargedNanos, long elapsedNanos) {
    queue.usedVirtualNanos += (elapsedNanos - chargedNanos) / queue.weight;
    queue.estimateNanos = elapsedNanos;
  }
}
