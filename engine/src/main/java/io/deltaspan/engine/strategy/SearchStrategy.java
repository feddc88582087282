package io.deltaspan.engine.strategy;

import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;

/**
 * One way to compute and store a batch of sources. An implementation is stateless, is either a
 * {@link CollectiveStrategy} or a {@link TaskStrategy}, and is listed in {@code SearchPlanner}.
 */
public interface SearchStrategy {
  /**
   * Whether a strategy is tried. One that is tried may still decline when it has read the parts.
   */
  enum Applicability {
    NEVER,

    /** It is tried, but a job's predicted method and resources are those of a later strategy. */
    POSSIBLE,

    LIKELY
  }

  /**
   * The least memory in which a batch of one source runs.
   *
   * @param clusterBytes the sum over all workers
   * @param workerBytes what each worker needs in addition while it processes the largest cell
   */
  record MemoryEstimate(long clusterBytes, long workerBytes) {}

  /** Strategies of one method must store the same format, and estimate the same resources. */
  SearchMethod getMethod();

  Applicability assessProblem(SearchProblem problem);

  /**
   * Returns the time of the whole job on one worker. The constants of the implementations are
   * fitted to the shapes of docs/performance.md.
   */
  double estimateNanos(SearchProblem problem);

  MemoryEstimate estimateMemory(SnapshotLayout layout);

  /** Returns one source's share of a replica of the result, fitted to docs/deployment.md. */
  double estimateBytesPerSource(SnapshotLayout layout, SearchPlan.Reason reason);

  /** Returns whether one more halving of {@code backoff} lowers the memory of a batch. */
  default boolean canShrinkBatch(MemoryBackoff backoff) {
    return backoff.canHalveWidth();
  }

  /** {@code indexParts} is read only if the method uses the index. */
  BatchReader openReader(
      SnapshotLayout layout,
      PartSource snapshotParts,
      PartSource indexParts,
      PartSource batchParts);
}
