package io.deltaspan.runtime;

/** What an algorithm gets from the node that runs it. One instance belongs to one thread. */
public interface Worker {
  Exchange getExchange();

  /** Returns the bytes that this worker may allocate, cached values included. */
  long getMemoryBudgetBytes();

  /** Returns the workers of this node, which share its cached values and have equal budgets. */
  default int countNodeWorkers() {
    return 1;
  }

  /** Reports how much of the current step is done, from 0 to 1. */
  void reportProgress(String phase, double fraction);

  /** Reports how much of the job's remaining work the current step does; 1 unless reported. */
  default void reportStepShare(double share) {}

  /**
   * Collective: ends the current stage, a checkpoint that {@code detail} describes. The worker goes
   * on while the checkpoint is committed, and its later parts belong to the job's next stage.
   */
  default void finishCheckpoint(Object detail) {
    throw new UnsupportedOperationException("this worker has a single stage");
  }

  /** Writes one part of the step's output. The step completes only when its parts are durable. */
  void writePart(int partIndex, byte[] content);
}
