package io.deltaspan.runtime;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The work of a task stage: deterministic functions from immutable parts to parts. Every node
 * creates its own instance from the stage's plan, and calls it from several threads.
 *
 * <p>A task may run several times, on any nodes and at once. Every run must write the same bytes,
 * whatever the node's memory, threads, caches or processor; a differing duplicate fails the job.
 * Tasks never wait for each other, but may share values through a {@link StageNode}.
 */
public interface TaskSet {
  /**
   * One task.
   *
   * @param homePart the task runs preferably on a replica node of this part of the snapshot, or
   *     anywhere if it is {@link #NO_HOME}. Each node runs its tasks in the order of the list
   * @param outputParts the ids of the parts that it writes, at least one. No two tasks write the
   *     same part. A part is stored with the parts of the same index of the snapshot and of its
   *     index
   * @param cost its running time relative to the other tasks, at least 1
   */
  record Task(int homePart, int[] outputParts, long cost) {
    public static final int NO_HOME = -1;

    /** Returns a task that writes one part, on a replica node of that part. */
    public static Task forPart(int partIndex, long cost) {
      return new Task(partIndex, new int[] {partIndex}, cost);
    }
  }

  /** Returns the same list on every node. It is on the critical path of the stage's start. */
  List<Task> listTasks();

  /** See {@link TaskExecutor.Queue#moveToBackground}. */
  default boolean isBackground() {
    return false;
  }

  /**
   * Returns whether the {@link IdleExecutor} may use the threads that this stage leaves unused.
   * That delays its messages, and slows the tasks that share a core with those threads.
   */
  default boolean allowsIdleWork() {
    return false;
  }

  /**
   * Returns whether a busy node takes tasks from a peer that is far behind. That shortens the tail
   * of a long stage on many nodes, but moves more tasks away from their caches.
   */
  default boolean movesTasksEarly() {
    return false;
  }

  /** Returns the bytes that the node reserves while the task runs. */
  long estimateMemoryBytes(int taskIndex);

  /** Announces, once and before any task, the tasks that this node runs first. Does not block. */
  default void startStage(int[] ownTasks) {}

  /**
   * Starts to obtain what the task needs; it runs once the result completes. A node prepares a few
   * tasks per thread at a time. Does not block.
   */
  default CompletableFuture<?> prepareTask(int taskIndex) {
    return CompletableFuture.completedFuture(null);
  }

  /** Releases what was prepared for a task that has run, or that this node will not run now. */
  default void releaseTask(int taskIndex) {}

  /** Answers {@link StageNode#callNode}, until the stage ends. Does not block. */
  default CompletableFuture<byte[]> handleRequest(byte[] request) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("no shared values"));
  }

  /** Returns the work that this node has done so far, for the job's work imbalance. */
  default long countWork() {
    return 0;
  }

  /** Returns the arcs that this node's searches have scanned so far. */
  default long countRelaxations() {
    return 0;
  }

  /** Releases everything when the stage ends or exhausts the heap on this node. Idempotent. */
  default void close() {}

  void runTask(int taskIndex, TaskContext context);

  /**
   * Returns the encoded totals that are stored in an output part. The stage adds those of each part
   * exactly once, and can recover them from any copy after the part's writer was lost.
   */
  byte[] readTotals(int partIndex, byte[] content);

  /**
   * Returns the sum of one or more results of {@link #readTotals} or of this method. It must not
   * depend on their order or grouping.
   */
  byte[] addTotals(List<byte[]> operands);
}
