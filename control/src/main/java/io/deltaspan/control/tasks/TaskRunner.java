package io.deltaspan.control.tasks;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.runtime.TaskSet;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that one node has taken in a stage. A task is queued, prepared, computed and
 * written. Only the node's event thread calls this.
 */
final class TaskRunner {
  /** Tasks are prepared ahead, so that no thread waits for an input or for the event thread. */
  private static final long PREPARED_TASKS_PER_THREAD = 2;

  /** Tasks whose inputs take longer than this make room for others, up to a larger limit. */
  private static final long PREPARATION_NANOS = 40_000_000;

  private static final long MAX_TASKS_PER_THREAD = 8;

  /** How many times its expected duration a run may take before another node duplicates it. */
  private static final int OVERDUE_FACTOR = 3;

  /** With less work per thread, a task finishes sooner here than on a node with a cold cache. */
  private static final long MIN_SHARED_BACKLOG_NANOS = 100_000_000;

  /** A task that moves also fetches its inputs, so it takes this many times its computation. */
  private static final int MOVE_FACTOR = 2;

  /** A smaller difference between two backlogs may be an error of their estimates. */
  private static final long MIN_EARLY_MOVE_LEAD_NANOS = 1_000_000_000;

  private final TaskSet taskSet;
  private final boolean movesTasksEarly;
  private final List<TaskSet.Task> tasks;
  private final StagePeers node;
  private final StagePartWriter output;
  private final Executor events;
  private final IntConsumer finishListener;
  private final SequencedSet<Integer> queue = new LinkedHashSet<>();
  private final Map<Integer, Run> runs = new LinkedHashMap<>();
  private long finishedNanos;
  private long finishedCost;
  private long computedNanos;
  private long computedCost;
  private int computedCount;

  /**
   * Creates a runner without tasks.
   *
   * @param events runs a function on the event thread, and fails the stage if it throws
   * @param finishListener receives each task whose parts exist, from whichever node
   */
  TaskRunner(
      TaskSet taskSet,
      List<TaskSet.Task> tasks,
      StagePeers node,
      StagePartWriter output,
      Executor events,
      IntConsumer finishListener) {
    this.taskSet = taskSet;
    movesTasksEarly = taskSet.movesTasksEarly();
    this.tasks = tasks;
    this.node = node;
    this.output = output;
    this.events = events;
    this.finishListener = finishListener;
  }

  void addTask(int taskIndex) {
    if (!runs.containsKey(taskIndex)) {
      queue.add(taskIndex);
    }
  }

  /** Returns false unless the task was queued or waited for its inputs. */
  boolean removeUnpreparedTask(int taskIndex) {
    Run run = runs.get(taskIndex);
    if (run != null && !run.isPrepared) {
      run.cancel();
      return true;
    }
    return queue.remove(taskIndex);
  }

  /** Starts queued tasks while there is room. */
  void startTasks() {
    while (!queue.isEmpty() && hasRoom()) {
      int taskIndex = queue.removeFirst();
      if (output.holdsParts(tasks.get(taskIndex))) {
        finishListener.accept(taskIndex);
      } else {
        Run run = new Run(taskIndex);
        runs.put(taskIndex, run);
        run.start();
      }
    }
  }

  private boolean hasRoom() {
    long nowNanos = System.nanoTime();
    long activeCount =
        runs.values().stream()
            .filter(
                run ->
                    !run.isComputed
                        && (run.isPrepared || nowNanos - run.createdNanos < PREPARATION_NANOS))
            .count();
    return activeCount < PREPARED_TASKS_PER_THREAD * node.countThreads()
        && countUncomputedRuns() < MAX_TASKS_PER_THREAD * node.countThreads();
  }

  /** Cancels the computations whose parts another node has written here. */
  void cancelDuplicates() {
    for (Run run : List.copyOf(runs.values())) {
      if (!run.hasWritten && output.holdsParts(tasks.get(run.taskIndex))) {
        run.cancel();
        finishListener.accept(run.taskIndex);
      }
    }
  }

  void cancelTasks() {
    queue.clear();
    List.copyOf(runs.values()).forEach(Run::cancel);
  }

  boolean hasQueuedTask() {
    return !queue.isEmpty();
  }

  boolean hasFreeThread() {
    return countUncomputedTasks() < node.countThreads();
  }

  boolean hasTask(IntPredicate filter) {
    return Stream.concat(runs.keySet().stream(), queue.stream()).anyMatch(filter::test);
  }

  /** Returns the time from a task's start to its durable parts per unit of cost, or 0. */
  double getNanosPerCost() {
    return finishedCost == 0 ? 0 : (double) finishedNanos / finishedCost;
  }

  /** Like {@link #getNanosPerCost}, without the time to store the parts. */
  double getComputeNanosPerCost() {
    return computedCost == 0 ? 0 : (double) computedNanos / computedCost;
  }

  /**
   * Gives up the last task of {@code offered} that has not started, or returns null. Unless {@code
   * offer} is overdue, the task must finish sooner on the offering node than this node's backlog. A
   * task that waits for its inputs stays for the nanoseconds of its {@code preparationTimeout}.
   */
  @Nullable Integer withdrawTask(
      IntPredicate offered, TaskStealer.Offer offer, IntToLongFunction preparationTimeout) {
    long backlogNanos =
        offer.backlogNanos() > 0 ? estimateRemainingNanos() : estimateBacklogNanos();
    if (!offer.isOverdue() && backlogNanos < MIN_SHARED_BACKLOG_NANOS) {
      return null;
    }
    // A node that has computed nothing is taken to be as fast as this one.
    boolean hasSurplus = countUncomputedTasks() > (long) MOVE_FACTOR * node.countThreads();
    IntPredicate isMovable =
        offered.and(
            taskIndex -> {
              double nanos = offer.computeNanosPerCost() * tasks.get(taskIndex).cost();
              return offer.isOverdue()
                  || (nanos == 0
                      ? hasSurplus
                      : offer.backlogNanos() + MOVE_FACTOR * nanos < backlogNanos);
            });
    for (Integer taskIndex : queue.reversed()) {
      if (isMovable.test(taskIndex)) {
        queue.remove(taskIndex);
        return taskIndex;
      }
    }
    for (Run run : List.copyOf(runs.values()).reversed()) {
      if (isMovable.test(run.taskIndex)
          && run.startNanos == 0
          && (run.isPrepared
              || System.nanoTime() - run.createdNanos
                  >= preparationTimeout.applyAsLong(run.taskIndex))) {
        run.cancel();
        return run.taskIndex;
      }
    }
    return null;
  }

  /**
   * Returns a task of {@code offered} that has run for longer than {@code minNanos} and much longer
   * than expected, or null. It is returned again only after twice that time.
   */
  @Nullable Integer selectOverdueTask(IntPredicate offered, double nanosPerCost, long minNanos) {
    for (Run run : runs.values()) {
      long elapsedNanos = run.startNanos == 0 ? 0 : System.nanoTime() - run.startNanos;
      double expectedNanos = nanosPerCost * tasks.get(run.taskIndex).cost();
      if (offered.test(run.taskIndex)
          && elapsedNanos > Math.max(minNanos, 2 * run.duplicatedAfterNanos)
          && elapsedNanos > OVERDUE_FACTOR * expectedNanos) {
        run.duplicatedAfterNanos = elapsedNanos;
        return run.taskIndex;
      }
    }
    return null;
  }

  /** Returns whether this node is busy, and yet should take a task from a peer's backlog. */
  boolean isFarAheadOf(long peerBacklogNanos) {
    long taskNanos = computedNanos / Math.max(1, computedCount);
    return movesTasksEarly
        && computedCount > 0
        && !hasFreeThread()
        && peerBacklogNanos - estimateRemainingNanos()
            > Math.max(MIN_EARLY_MOVE_LEAD_NANOS, MOVE_FACTOR * taskNanos);
  }

  /**
   * Returns the time until this node has computed its tasks. Unlike {@link #estimateBacklogNanos},
   * it does not drop when a task starts, so the estimates of two busy nodes can be compared.
   */
  long estimateRemainingNanos() {
    long nowNanos = System.nanoTime();
    long taskNanos = Math.max(computedNanos / Math.max(1, computedCount), estimateTaskNanos());
    long spentNanos =
        runs.values().stream()
            .filter(run -> !run.isComputed && run.startNanos != 0)
            .mapToLong(run -> Math.min(taskNanos, nowNanos - run.startNanos))
            .sum();
    return (taskNanos * countUncomputedTasks() - spentNanos) / node.countThreads();
  }

  /** Returns the time per thread of the uncomputed tasks, as far as the started ones show it. */
  private long estimateBacklogNanos() {
    return estimateTaskNanos() * countUncomputedTasks() / node.countThreads();
  }

  /** Returns the mean time of the started tasks so far. */
  private long estimateTaskNanos() {
    long nowNanos = System.nanoTime();
    long nanos = computedNanos;
    int count = computedCount;
    for (Run run : runs.values()) {
      if (!run.isComputed && run.startNanos != 0) {
        nanos += nowNanos - run.startNanos;
        count++;
      }
    }
    return nanos / Math.max(1, count);
  }

  private long countUncomputedTasks() {
    return queue.size() + countUncomputedRuns();
  }

  private long countUncomputedRuns() {
    return runs.values().stream().filter(run -> !run.isComputed).count();
  }

  /** One run of a task on this node. */
  private final class Run implements TaskContext {
    final int taskIndex;

    /** Taken by the computation, or by the cancellation if that comes first. */
    private final AtomicBoolean claimed = new AtomicBoolean();

    private final Map<Integer, CompletableFuture<?>> writes = new ConcurrentHashMap<>();
    private volatile boolean cancelled;
    volatile long startNanos;
    volatile boolean hasWritten;
    final long createdNanos = System.nanoTime();
    boolean isPrepared;
    boolean isComputed;
    long duplicatedAfterNanos;

    Run(int taskIndex) {
      this.taskIndex = taskIndex;
    }

    void start() {
      continueAfter(
          taskSet.prepareTask(taskIndex),
          () -> {
            isPrepared = true;
            continueAfter(
                node.submitTask(taskSet.estimateMemoryBytes(taskIndex), this::compute),
                this::awaitWrites);
          });
    }

    void cancel() {
      cancelled = true;
      runs.remove(taskIndex);
      if (claimed.compareAndSet(false, true)) {
        taskSet.releaseTask(taskIndex);
      }
    }

    private boolean compute() {
      if (!claimed.compareAndSet(false, true)) {
        return false;
      }
      startNanos = System.nanoTime();
      try {
        taskSet.runTask(taskIndex, this);
      } finally {
        taskSet.releaseTask(taskIndex);
      }
      return true;
    }

    private void awaitWrites() {
      List<Integer> expected = Arrays.stream(tasks.get(taskIndex).outputParts()).boxed().toList();
      if (writes.size() != expected.size() || !writes.keySet().containsAll(expected)) {
        throw new IllegalStateException(
            "task %d wrote parts %s; expected %s".formatted(taskIndex, writes.keySet(), expected));
      }
      isComputed = true;
      long endNanos = System.nanoTime();
      computedNanos += endNanos - startNanos;
      computedCost += tasks.get(taskIndex).cost();
      computedCount++;
      continueAfter(
          CompletableFuture.allOf(writes.values().toArray(CompletableFuture<?>[]::new)),
          () -> {
            runs.remove(taskIndex);
            node.recordPhase("replicate", endNanos);
            finishedNanos += System.nanoTime() - startNanos;
            finishedCost += tasks.get(taskIndex).cost();
            finishListener.accept(taskIndex);
          });
    }

    /** A cancelled run ignores its failures, except a duplicate with other content. */
    private void continueAfter(CompletableFuture<?> future, Runnable continuation) {
      var _ =
          future.whenComplete(
              (_, failure) ->
                  events.execute(
                      () -> {
                        if (failure != null) {
                          DeltaspanException cause = DeltaspanException.from(failure);
                          if (!cancelled || cause.getCode() == ErrorCode.CONFLICT) {
                            throw cause;
                          }
                        } else if (!cancelled) {
                          continuation.run();
                        }
                      }));
    }

    @Override
    public void writePart(int partIndex, byte[] content) {
      // From the first part on, the run is not a duplicate of whatever this node holds.
      checkCancelled();
      hasWritten = true;
      writes.put(partIndex, output.writePart(partIndex, content));
    }

    @Override
    public void checkCancelled() {
      node.yieldThread();
      if (cancelled) {
        throw new DeltaspanException(ErrorCode.UNAVAILABLE, "task " + taskIndex + " was cancelled");
      }
    }
  }
}
