package io.deltaspan.engine.strategy;

import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A strategy whose batch is a task stage on the index.
 *
 * @param <P> the choices of one batch, which the leader commits as JSON
 */
public interface TaskStrategy<P> extends SearchStrategy {
  /**
   * The stored inputs of a stage, and the size of the cluster.
   *
   * @param workerMemoryBytes the smallest memory budget of any worker
   * @param nodeMemoryBytes the smallest memory budget of any node
   * @param targetAddresses ascending; the vertices whose distances the batch should store
   * @param reference the batch from which this one stores only its differences, if any
   */
  record Input(
      SnapshotLayout layout,
      PartSource indexParts,
      int workerCount,
      long workerMemoryBytes,
      long nodeMemoryBytes,
      long[] targetAddresses,
      @Nullable Reference reference) {
    public Input(
        SnapshotLayout layout,
        PartSource indexParts,
        int workerCount,
        long workerMemoryBytes,
        long nodeMemoryBytes,
        long[] targetAddresses) {
      this(
          layout,
          indexParts,
          workerCount,
          workerMemoryBytes,
          nodeMemoryBytes,
          targetAddresses,
          null);
    }
  }

  /**
   * A stored batch of the same sources, on an index with the same groups and weight format.
   *
   * @param id that of the stage which computed it
   * @param batchParts has a part for each cell
   * @param indexParts oriented like those of the {@link Input}
   * @param changedParts ascending; the parts of the input's index that are other blobs than these
   */
  record Reference(long id, PartSource batchParts, PartSource indexParts, int[] changedParts) {}

  /**
   * Shares of every node's memory budget.
   *
   * @param total what the batch reserves
   * @param peak what it reserves if its job is interactive; at most {@code total}
   * @param own the part that it does not share with other batches on the same index
   */
  record MemoryShares(double total, double peak, double own) {}

  Class<P> getBatchType();

  /** Plans a batch of a prefix of {@code sourceAddresses}, or declines by returning empty. */
  Optional<P> planBatch(Input input, long[] sourceAddresses, MemoryBackoff backoff);

  int countSources(P batch);

  MemoryShares estimateShares(Input input, P batch);

  TaskSet createTasks(StageNode node, Input input, P batch);

  /** {@code totals} are the results of {@link TaskSet#addTotals} on all nodes. */
  SourceBatchOutput decodeOutput(Input input, P batch, List<byte[]> totals);
}
