package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceCosts;
import io.deltaspan.engine.deltastepping.single.SingleSourceStrategy;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.strategy.CollectiveStrategy;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Worker;
import java.util.Objects;
import java.util.Optional;

/**
 * Uses only the first level of the index, and searches what that leaves with distributed
 * Δ-stepping, which suits a large top graph. It declines if one source does not fit the memory.
 */
public final class CoreSearchStrategy extends IndexStrategy implements CollectiveStrategy {
  /** The share of a core's arcs that miss the cache. */
  private static final double CUT_SHARE = 0.03;

  /** What a batch spends on barriers and on its sequential steps, whatever its size. */
  private static final double FIXED_NANOS = 0.5e9;

  private static final double IMBALANCE = 1.1;

  /** The rows of a core are long, so lanes of two words filter their arcs by the first. */
  private static final double FILTERED_COST_SHARE = 0.6;

  @Override
  public Optional<SourceBatchOutput> runBatch(
      Worker worker, Input input, SourceBatchRequest request) {
    PartSource indexParts = Objects.requireNonNull(input.indexParts());
    SnapshotLayout layout = input.snapshot().layout();
    IndexLevel core = IndexSummary.load(indexParts, layout.countCells()).levels.getFirst();
    int sourceCount = request.sourceAddresses().length;
    boolean usesLanes =
        estimateSearchNanos(layout, core, sourceCount, true)
            < estimateSearchNanos(layout, core, sourceCount, false);
    return new CoreBatch(worker, input.snapshot(), indexParts, usesLanes).runBatch(request);
  }

  /**
   * Returns whether this strategy is predicted to beat the searches of copies of the top graph in
   * {@code plan}.
   */
  static boolean isFasterThanReplication(
      SnapshotLayout layout, IndexSummary summary, IndexedBatchPlan plan, int workerCount) {
    int sourceCount = plan.sourceAddresses().length;
    int blockWidth = Math.min(sourceCount, plan.blockWidths()[summary.levels.size()]);
    double replicatedNanos =
        Math.ceilDiv(Math.ceilDiv(sourceCount, blockWidth), workerCount)
            * TopSearch.estimateNanos(
                describeCosts(layout, summary.top.size.arcCount()), blockWidth);
    IndexLevel core = summary.levels.getFirst();
    double searchNanos =
        Math.min(
            estimateSearchNanos(layout, core, sourceCount, true),
            estimateSearchNanos(layout, core, sourceCount, false));
    return FIXED_NANOS
            + IMBALANCE * searchNanos / Math.min(workerCount, core.groups().countGroups())
        < replicatedNanos;
  }

  /** Returns the processor time of a distributed search of what {@code level} leaves. */
  static double estimateSearchNanos(
      SnapshotLayout layout, IndexLevel level, int sourceCount, boolean usesLanes) {
    MultiSourceCosts costs = describeCosts(layout, level.remainingArcCount());
    return usesLanes
        ? costs.estimatePartitionedNanos(sourceCount)
            * (costs.layout().getWordCount() == 2 ? FILTERED_COST_SHARE : 1)
        : SingleSourceStrategy.estimateArcNanos(costs.layout(), CUT_SHARE)
            * costs.arcCount()
            * sourceCount;
  }

  private static MultiSourceCosts describeCosts(SnapshotLayout layout, long arcCount) {
    return new MultiSourceCosts(
        layout.weightFormat().toDistanceLayout(), (double) arcCount, CUT_SHARE);
  }
}
