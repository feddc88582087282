package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskSet;
import java.util.List;
import java.util.Optional;

/**
 * Runs {@link IndexedBatchTasks}, in which nodes search their own copies of the index's top graph.
 * It declines if that graph is too large to copy, or {@link CoreSearchStrategy} is faster.
 */
public final class ReplicatedTopStrategy extends IndexStrategy
    implements TaskStrategy<IndexedBatchPlan> {
  /** The arcs of the merged graph are one array. */
  private static final long MAX_TOP_BYTES = 6L << 30;

  /** Retries keep replicating a top graph whose merge takes at most this share. */
  private static final double MIN_MERGE_SHARE = IndexedBatchPlan.MAX_MERGE_SHARE / 4;

  @Override
  public Class<IndexedBatchPlan> getBatchType() {
    return IndexedBatchPlan.class;
  }

  @Override
  public Optional<IndexedBatchPlan> planBatch(
      Input input, long[] sourceAddresses, MemoryBackoff backoff) {
    SnapshotLayout layout = input.layout();
    IndexSummary summary = loadSummary(input);
    PartSize top = summary.top.size;
    int workerCount = input.workerCount();
    long workerBytes = input.workerMemoryBytes();
    long searchBytes =
        top.vertexCount() * GraphShape.countWords(layout) * TopBlocks.SEARCH_BYTES_PER_WORD;
    double mergeShare = IndexedBatchPlan.computeMergeShare(summary, input.nodeMemoryBytes());
    boolean fits =
        IndexedBatchPlan.estimateSourceBytes(layout, summary, 1) <= workerCount * workerBytes
            && top.memoryBytes() <= MAX_TOP_BYTES
            && mergeShare <= computeMaxMergeShare(backoff)
            && mergeShare + (double) searchBytes / (double) workerBytes <= 1;
    if (!fits) {
      return Optional.empty();
    }
    return Optional.of(
            IndexedBatchPlan.create(
                layout, summary, sourceAddresses, workerCount, workerBytes, backoff))
        .filter(
            plan -> !CoreSearchStrategy.isFasterThanReplication(layout, summary, plan, workerCount))
        .map(
            plan ->
                plan.withPackedCells(
                    PackedCells.isPreferred(
                        summary,
                        plan,
                        input.targetAddresses().length,
                        GraphShape.countWords(layout))));
  }

  /** Even a batch of one source shrinks, once its top graph exceeds the halved share. */
  @Override
  public boolean canShrinkBatch(MemoryBackoff backoff) {
    return backoff.canHalveWidth() || computeMaxMergeShare(backoff) > MIN_MERGE_SHARE;
  }

  private static double computeMaxMergeShare(MemoryBackoff backoff) {
    return Math.max(
        MIN_MERGE_SHARE, Math.scalb(IndexedBatchPlan.MAX_MERGE_SHARE, -backoff.halvingCount()));
  }

  @Override
  public int countSources(IndexedBatchPlan batch) {
    return batch.sourceAddresses().length;
  }

  @Override
  public MemoryShares estimateShares(Input input, IndexedBatchPlan batch) {
    return batch.estimateShares(
        input.layout(), loadSummary(input), input.workerCount(), input.nodeMemoryBytes());
  }

  @Override
  public TaskSet createTasks(StageNode node, Input input, IndexedBatchPlan batch) {
    return new IndexedBatchTasks(
        node,
        input.layout(),
        input.indexParts(),
        batch,
        input.targetAddresses(),
        input.reference());
  }

  @Override
  public SourceBatchOutput decodeOutput(Input input, IndexedBatchPlan batch, List<byte[]> totals) {
    return SweepTotals.decodeBatch(input.layout(), batch, totals);
  }

  private static IndexSummary loadSummary(Input input) {
    return IndexSummary.load(input.indexParts(), input.layout().countCells());
  }
}
