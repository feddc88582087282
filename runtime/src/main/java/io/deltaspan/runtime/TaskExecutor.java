package io.deltaspan.runtime;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import io.deltaspan.common.SharedThreads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks of all of a node's stages and reads, on one thread per core. Each stage or read
 * has a {@link Queue}. The queues share the threads' time in proportion to their {@link Priority}
 * (stride scheduling), so none starves. Within a priority, short stages go before long ones. A task
 * must not wait for another task, and a long one calls {@link #yieldThread}.
 */
public final class TaskExecutor implements AutoCloseable {
  /**
   * The urgency of tasks that take about a millisecond and that other nodes wait for. One extra
   * thread runs them, so they do not wait for the end of a running task.
   */
  public static final int IMMEDIATE = Integer.MAX_VALUE;

  private static final Comparator<Entry<?>> START_ORDER =
      Comparator.<Entry<?>>comparingInt(entry -> -entry.urgency())
          .thenComparingLong(Entry::sequenceNumber);

  private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);

  /** The time that is charged in advance for a queue's first task. */
  private static final long INITIAL_ESTIMATE_NANOS = 1_000_000;

  /** How long a task runs before it yields, and between two yields. */
  private static final long SLICE_NANOS = 5_000_000;

  /** A task yields to those of its own priority only if they are this many times shorter. */
  private static final int SHORTER_FACTOR = 4;

  /** A task of each priority, and then a read. Each has a thread with its own buffers. */
  private static final int MAX_NESTING_DEPTH = 4;

  /** A stage is long once it has used this time per thread (journal/what-if-load.md). */
  private static final long LONG_STAGE_NANOS = 500_000_000;

  /** Short stages go first for at most this multiple of the time that the long ones get. */
  private static final int SHORT_STAGE_FACTOR = 8;

  /** For so long after a short stage ran, a background task pauses this multiple of each slice. */
  private static final long BACKGROUND_PERIOD_NANOS = 1_500_000_000;

  private static final int BACKGROUND_PAUSE_FACTOR = 3;

  private static final long FULL_HEAP_DELAY_NANOS = 10_000_000;
  private static final int MAX_REPORT_ATTEMPT_COUNT = 500;

  private record Entry<T>(
      Queue queue,
      int urgency,
      long sequenceNumber,
      MemoryPool.Kind kind,
      long memoryBytes,
      Supplier<T> function,
      CompletableFuture<T> result) {
    MemoryPool.Reservation reserveMemory(MemoryPool memory, Duration timeout) {
      return memory.reserveBytes(kind, memoryBytes, timeout);
    }
  }

  private final int threadCount;
  private final MemoryPool memory;
  private final LongSupplier nanoClock;
  private final PriorityGate priorityGate = new PriorityGate();
  private final ResponseDelays responseDelays = new ResponseDelays();
  private final AtomicInteger runningCount = new AtomicInteger();
  private final IdleExecutor idleExecutor;

  /** The queues with waiting tasks. The executor's monitor guards the state of all queues. */
  private final Set<Queue> backloggedQueues = new LinkedHashSet<>();

  /** The virtual time of the queue that was served last. A queue that was idle resumes here. */
  private long virtualNanos;

  /** The time for which short stages may still go before long ones. */
  private long shortStageCreditNanos;

  /** Until then, the tasks of background stages pause. */
  private long backgroundResumeNanos;

  private long submittedCount;
  private int startedCount;
  private boolean hasExtraThread;
  private boolean closed;

  public TaskExecutor(int threadCount, MemoryPool memory) {
    this(threadCount, memory, System::nanoTime);
  }

  TaskExecutor(int threadCount, MemoryPool memory, LongSupplier nanoClock) {
    this.threadCount = threadCount;
    this.memory = memory;
    this.nanoClock = nanoClock;
    backgroundResumeNanos = nanoClock.getAsLong();
    idleExecutor = new IdleExecutor(threadCount, memory, this::countSpareProcessors);
  }

  public MemoryPool getMemory() {
    return memory;
  }

  /** Returns the gate at which collective workers yield to this node's other stages. */
  public PriorityGate getPriorityGate() {
    return priorityGate;
  }

  /** Returns the measurements that this node's stages share. */
  public ResponseDelays getResponseDelays() {
    return responseDelays;
  }

  public IdleExecutor getIdleExecutor() {
    return idleExecutor;
  }

  /** A collective stage uses all processors. */
  int countSpareProcessors() {
    return memory.hasStageReservations() ? 0 : threadCount - runningCount.get();
  }

  public int countThreads() {
    return threadCount;
  }

  /** A queue without tasks costs nothing, and need not be closed. */
  public Queue createQueue(Priority priority) {
    return new Queue(priority.getWeight(), false);
  }

  /** Like {@link #createQueue}, for one stage, which yields to short ones once it is long. */
  public Queue createStageQueue(Priority priority) {
    return new Queue(priority.getWeight(), true);
  }

  /** The tasks of one stage or read, which start by urgency and then by submission. */
  public final class Queue {
    private final int weight;
    private final boolean isStage;
    private final PriorityQueue<Entry<?>> entries = new PriorityQueue<>(START_ORDER);
    private long usedVirtualNanos;
    private long estimateNanos = INITIAL_ESTIMATE_NANOS;

    private long usedNanos;
    private boolean isBackground;

    /** Earlier short stages, such as those of its own job, do not pause a background stage. */
    private long initialResumeNanos;

    private Queue(int weight, boolean isStage) {
      this.weight = weight;
      this.isStage = isStage;
    }

    /**
     * Makes this stage long from its start, and pauses its tasks for most of the time while short
     * stages of a normal priority or more run. Those also need processors, memory and disks outside
     * the executor.
     */
    public void moveToBackground() {
      synchronized (TaskExecutor.this) {
        isBackground = weight <= Priority.NORMAL.getWeight();
        initialResumeNanos = backgroundResumeNanos;
      }
    }

    private boolean isLongStage() {
      return isBackground || (isStage && usedNanos > LONG_STAGE_NANOS * threadCount);
    }

    private boolean yieldsTo(Queue other) {
      return shortStageCreditNanos > 0 && isLongerThan(other);
    }

    private boolean isLongerThan(Queue other) {
      return isLongStage()
          && other.isStage
          && other.weight >= weight
          && !other.isBackground
          && (isBackground || !other.isLongStage() || SHORTER_FACTOR * other.usedNanos < usedNanos);
    }

    private void recordUse(long nanos) {
      boolean wasLong = isLongStage();
      usedNanos += nanos;
      if (isStage && !isLongStage() && weight >= Priority.NORMAL.getWeight()) {
        backgroundResumeNanos = nanoClock.getAsLong() + BACKGROUND_PERIOD_NANOS;
      }
      long maxCreditNanos = SHORT_STAGE_FACTOR * LONG_STAGE_NANOS * threadCount;
      if (isLongStage() && backloggedQueues.stream().noneMatch(other -> other.isLongerThan(this))) {
        long earnedNanos = SHORT_STAGE_FACTOR * (wasLong ? nanos : usedNanos);
        shortStageCreditNanos = Math.min(maxCreditNanos, shortStageCreditNanos + earnedNanos);
      } else if (isStage) {
        shortStageCreditNanos = Math.max(0, shortStageCreditNanos - nanos);
      }
    }

    /**
     * Runs {@code function} while {@code memoryBytes} are reserved. Cancelling the result removes a
     * task that has not started. Its dependent actions run on the executor's thread.
     */
    public <T> CompletableFuture<T> submitTask(long memoryBytes, Supplier<T> function) {
      return addEntry(0, MemoryPool.Kind.CLAMPED, memoryBytes, function);
    }

    /** Like {@link #submitTask}, but fails with {@code BUSY} if the stages leave less memory. */
    public <T> CompletableFuture<T> submitExactTask(long memoryBytes, Supplier<T> function) {
      return addEntry(0, MemoryPool.Kind.EXACT, memoryBytes, function);
    }

    /** Like {@link #submitTask}, whose urgency is 0, but starts before all less urgent tasks. */
    public <T> CompletableFuture<T> submitUrgentTask(
        int urgency, long memoryBytes, Supplier<T> function) {
      return addEntry(urgency, MemoryPool.Kind.CLAMPED, memoryBytes, function);
    }

    /** See {@link TaskExecutor#yieldThread}. */
    public void yieldThread() {
      TaskExecutor.this.yieldThread();
    }

    /** Drops cancelled tasks, and returns the entries of which the first is the next to start. */
    private PriorityQueue<Entry<?>> getEntries() {
      while (!entries.isEmpty() && entries.element().result().isDone()) {
        entries.remove();
      }
      return entries;
    }

    private <T> CompletableFuture<T> addEntry(
        int urgency, MemoryPool.Kind kind, long memoryBytes, Supplier<T> function) {
      CompletableFuture<T> result = new CompletableFuture<>();
      synchronized (TaskExecutor.this) {
        if (closed) {
          return CompletableFuture.failedFuture(createClosedFailure());
        }
        // The threads start with the first task, since an idle node needs none.
        for (; startedCount < threadCount; startedCount++) {
          new TaskThread("task-" + startedCount).start();
        }
        if (getEntries().isEmpty()) {
          usedVirtualNanos = Math.max(usedVirtualNanos, virtualNanos);
        }
        backloggedQueues.add(this);
        entries.add(
            new Entry<>(this, urgency, submittedCount++, kind, memoryBytes, function, result));
        TaskExecutor.this.notifyAll();
        if (urgency == IMMEDIATE && !hasExtraThread) {
          SharedThreads.POOL.execute(TaskExecutor.this::runImmediateTasks);
          hasExtraThread = true;
        }
      }
      return result;
    }
  }

  /** Fails the waiting tasks. Running ones finish. */
  @Override
  public void close() {
    idleExecutor.close();
    List<Entry<?>> waiting = new ArrayList<>();
    synchronized (this) {
      closed = true;
      for (Queue queue : backloggedQueues) {
        waiting.addAll(queue.entries);
      }
      notifyAll();
    }
    waiting.forEach(entry -> entry.result().completeExceptionally(createClosedFailure()));
  }

  private static DeltaspanException createClosedFailure() {
    return new DeltaspanException(ErrorCode.UNAVAILABLE, "the node is stopping");
  }

  /**
   * Suspends the calling task while shorter or more important ones, whose turn it is, use its
   * processor. They run on another thread, which has its own thread-local buffers, and may yield in
   * turn.
   */
  public void yieldThread() {
    if (Thread.currentThread() instanceof RunThread thread
        && thread.depth < MAX_NESTING_DEPTH
        && thread.run != null
        && nanoClock.getAsLong() - thread.run.resumedNanos >= SLICE_NANOS) {
      Run<?> suspended = thread.run;
      long nowNanos = nanoClock.getAsLong();
      long deadlineNanos = nowNanos + BACKGROUND_PAUSE_FACTOR * (nowNanos - suspended.resumedNanos);
      suspended.stopClock();
      do {
        for (Run<?> next = takePreemptingRun(suspended);
            next != null;
            next = takePreemptingRun(suspended)) {
          Run<?> preempting = next;
          CompletableFuture.runAsync(() -> RunThread.executeRun(preempting), thread.substitute)
              .join();
        }
      } while (pauseRun(suspended, deadlineNanos));
      suspended.resumedNanos = nanoClock.getAsLong();
    }
  }

  /** Waits briefly and returns true if {@code run} is a background task that should pause. */
  private synchronized boolean pauseRun(Run<?> run, long deadlineNanos) {
    long nowNanos = nanoClock.getAsLong();
    run.isPaused =
        run.entry.queue().isBackground
            && run.entry.queue().initialResumeNanos != backgroundResumeNanos
            && !closed
            && !Thread.currentThread().isInterrupted()
            && nowNanos - backgroundResumeNanos < 0
            && nowNanos - deadlineNanos < 0;
    try {
      if (run.isPaused) {
        // A new task ends the wait, and then runs in this thread's position.
        TimeUnit.NANOSECONDS.timedWait(this, SLICE_NANOS);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return run.isPaused;
  }

  private synchronized @Nullable Run<?> takePreemptingRun(Run<?> suspended) {
    Queue own = suspended.entry.queue();
    long lengthNanos = Math.max(suspended.elapsedNanos, own.estimateNanos);
    suspended.chargeQueue(Math.max(suspended.chargedNanos, suspended.elapsedNanos));
    Queue queue =
        findNextQueue(
            other ->
                own.yieldsTo(other)
                    || (suspended.isPaused && !other.isBackground)
                    || (other.usedVirtualNanos < own.usedVirtualNanos
                        && !other.yieldsTo(own)
                        && (other.weight > own.weight
                            || SHORTER_FACTOR * other.estimateNanos < lengthNanos)));
    if (queue == null || closed) {
      return null;
    }
    try {
      // Waiting for memory could mean waiting for the suspended task.
      return startRun(queue, queue.entries.element().reserveMemory(memory, Duration.ZERO));
    } catch (DeltaspanException _) {
      return null;
    }
  }

  /** Returns null once the executor is closed. */
  private synchronized @Nullable Run<?> takeRun() throws InterruptedException {
    while (!closed) {
      Queue queue = findNextQueue(_ -> true);
      if (queue != null) {
        return startRun(queue, null);
      }
      wait();
    }
    return null;
  }

  private void runImmediateTasks() {
    for (Run<?> run = takeImmediateRun(); run != null; run = takeImmediateRun()) {
      run.execute();
    }
  }

  /** Releases the extra thread unless it returns a task. */
  private synchronized @Nullable Run<?> takeImmediateRun() {
    hasExtraThread = false;
    Queue queue = findNextQueue(each -> each.entries.element().urgency() == IMMEDIATE);
    Run<?> run = queue == null || closed ? null : startRun(queue, null);
    hasExtraThread = run != null;
    return run;
  }

  private @Nullable Queue findNextQueue(Predicate<Queue> filter) {
    backloggedQueues.removeIf(queue -> queue.getEntries().isEmpty());
    Queue next = null;
    for (Queue queue : backloggedQueues) {
      if (queue.isLongStage() && backloggedQueues.stream().anyMatch(queue::yieldsTo)) {
        // It does not claim the time afterwards.
        queue.usedVirtualNanos = Math.max(queue.usedVirtualNanos, virtualNanos);
      } else if (filter.test(queue)
          && (next == null || queue.usedVirtualNanos < next.usedVirtualNanos)) {
        next = queue;
      }
    }
    return next;
  }

  private Run<?> startRun(Queue queue, MemoryPool.@Nullable Reservation reservation) {
    Run<?> run = new Run<>(queue.entries.remove(), reservation);
    virtualNanos = Math.max(virtualNanos, queue.usedVirtualNanos);
    // Charging in advance keeps the idle threads from all choosing one queue.
    run.chargeQueue(queue.estimateNanos);
    return run;
  }

  /** A task that has left its queue. */
  private final class Run<T> {
    final Entry<T> entry;
    private final MemoryPool.@Nullable Reservation reservation;
    long chargedNanos;
    long elapsedNanos;
    long resumedNanos;
    boolean isPaused;

    Run(Entry<T> entry, MemoryPool.@Nullable Reservation reservation) {
      this.entry = entry;
      this.reservation = reservation;
    }

    void execute() {
      runningCount.incrementAndGet();
      try {
        resumedNanos = nanoClock.getAsLong();
        T value;
        try (var _ =
            reservation != null ? reservation : entry.reserveMemory(memory, MEMORY_TIMEOUT)) {
          value = entry.function().get();
        } finally {
          stopClock();
          synchronized (TaskExecutor.this) {
            chargeQueue(elapsedNanos);
            entry.queue().estimateNanos = elapsedNanos;
          }
        }
        entry.result().complete(value);
      } catch (RuntimeException | Error failure) {
        reportFailure(failure);
      } finally {
        runningCount.decrementAndGet();
      }
    }

    /** Other tasks may keep the heap full for a while. After the last attempt, the node exits. */
    private void reportFailure(Throwable failure) {
      for (int attempt = 1; ; attempt++) {
        try {
          entry.result().completeExceptionally(DeltaspanException.from(failure));
          return;
        } catch (OutOfMemoryError exhaustion) {
          if (attempt == MAX_REPORT_ATTEMPT_COUNT) {
            throw exhaustion;
          }
          LockSupport.parkNanos(FULL_HEAP_DELAY_NANOS);
        }
      }
    }

    void stopClock() {
      long nanos = nanoClock.getAsLong() - resumedNanos;
      elapsedNanos += nanos;
      synchronized (TaskExecutor.this) {
        entry.queue().recordUse(nanos);
      }
    }

    /** Replaces the time that the queue has been charged for this task. */
    void chargeQueue(long nanos) {
      entry.queue().usedVirtualNanos += (nanos - chargedNanos) / entry.queue().weight;
      chargedNanos = nanos;
    }
  }

  /** A thread whose task can yield, unless it is the last of {@link #MAX_NESTING_DEPTH}. */
  private static class RunThread extends Thread {
    /** Runs the tasks to which this thread's task yields. Its thread ends when it is idle. */
    final Executor substitute;

    final int depth;
    @Nullable Run<?> run;

    RunThread(@Nullable Runnable target, String name, int depth) {
      super(target, name);
      setDaemon(true);
      this.depth = depth;
      substitute =
          new ThreadPoolExecutor(
              0,
              1,
              10,
              TimeUnit.SECONDS,
              new LinkedBlockingQueue<>(),
              worker -> new RunThread(worker, name + "-substitute", depth + 1));
    }

    static void executeRun(Run<?> run) {
      RunThread thread = (RunThread) Thread.currentThread();
      thread.run = run;
      try {
        run.execute();
      } finally {
        thread.run = null;
      }
    }
  }

  private final class TaskThread extends RunThread {
    TaskThread(String name) {
      super(null, name, 1);
    }

    @Override
    public void run() {
      try {
        while (runNextTask()) {
          run = null;
        }
      } catch (InterruptedException _) {
        interrupt();
      }
    }

    /** Returns false once the executor is closed. */
    private boolean runNextTask() throws InterruptedException {
      try {
        run = takeRun();
      } catch (OutOfMemoryError _) {
        // The task is still in its queue.
        LockSupport.parkNanos(FULL_HEAP_DELAY_NANOS);
        return true;
      }
      if (run == null) {
        return false;
      }
      run.execute();
      return true;
    }
  }
}
