package io.deltaspan.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * What a {@link TaskSet} gets from its node, so that tasks can share deterministic intermediate
 * values instead of computing them again. Any other node may be slow or lost, so every value needs
 * a second source. Thread-safe.
 */
public interface StageNode {
  int getNodeId();

  /** Returns a positive number that no other stage of the cluster has. */
  long getStageId();

  /** Returns the nodes of the stage, the same on all of them. */
  int[] listNodeIds();

  /** Returns the workers of all nodes of the stage. */
  default int countWorkers() {
    return listNodeIds().length;
  }

  /** Returns {@code nodeIds} with the slow nodes last, in the same order on all nodes. */
  default int[] sortSlowLast(int[] nodeIds) {
    return nodeIds;
  }

  /**
   * Returns the nodes of the stage that hold a part of the snapshot, or that stand in for its
   * replica nodes: at least one, the preferred one first, slow ones last, and the same on all
   * nodes.
   */
  int[] listReplicaNodeIds(int snapshotPart);

  /**
   * Like {@link #listReplicaNodeIds}, for work that takes less time than filling another node's
   * cache for it. The first node rarely changes between stages, so it may be a slow one.
   */
  default int[] listStableReplicaNodeIds(int snapshotPart) {
    return listReplicaNodeIds(snapshotPart);
  }

  /**
   * Like {@link #listReplicaNodeIds}, with the first replica node of {@code standbyPart} in the
   * second position.
   */
  default int[] listReplicaAndStandbyNodeIds(int snapshotPart, int standbyPart) {
    return insertStandby(listReplicaNodeIds(snapshotPart), listReplicaNodeIds(standbyPart)[0]);
  }

  /** Returns the distinct ids of {@code nodeIds} with {@code standbyId} after the first. */
  static int[] insertStandby(int[] nodeIds, int standbyId) {
    return IntStream.concat(IntStream.of(nodeIds[0], standbyId), IntStream.of(nodeIds))
        .distinct()
        .toArray();
  }

  /** Returns the factor for timeouts, which is above 1 where many nodes share a processor. */
  default int getTimeoutScale() {
    return 1;
  }

  ResponseDelays getResponseDelays();

  /** Returns whether this node has taken over the tasks of {@code nodeId}, which is silent. */
  default boolean isSuspected(int nodeId) {
    return false;
  }

  /** Adds a step that ends now to the job's trace. {@code startNanos} is a system time. */
  default void recordPhase(String name, long startNanos) {}

  /** Calls {@link TaskSet#handleRequest} on a node, after the stage has started there. */
  CompletableFuture<byte[]> callNode(int nodeId, byte[] request, Duration timeout);

  /** Like {@link #callNode}, for a large response, which must not delay the small ones. */
  default CompletableFuture<byte[]> callNodeInBulk(int nodeId, byte[] request, Duration timeout) {
    return callNode(nodeId, request, timeout);
  }

  /** Long work from {@link #submitWork} calls this; see {@link TaskExecutor#yieldThread}. */
  default void yieldThread() {}

  /** Runs {@code function} on the node's executor, before the stage's waiting tasks. */
  <T> CompletableFuture<T> submitWork(long memoryBytes, Supplier<T> function);

  /**
   * The same, and also before work of a lower {@code urgency}, which is 1 by default and at most
   * {@link TaskExecutor#IMMEDIATE}.
   */
  default <T> CompletableFuture<T> submitWork(int urgency, long memoryBytes, Supplier<T> function) {
    return submitWork(memoryBytes, function);
  }

  /**
   * Submits optional work that outlives the stage, as to {@link IdleExecutor#submitWork}. A node
   * without such an executor runs it at once.
   */
  default void submitIdleWork(long memoryBytes, BooleanSupplier step) {
    while (step.getAsBoolean()) {}
  }
}
