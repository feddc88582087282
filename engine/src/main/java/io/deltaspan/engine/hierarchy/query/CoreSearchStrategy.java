package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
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
  /** A top graph with less than one arc per this many vertices costs less than the sweeps. */
  private static final int MAX_VERTICES_PER_TOP_ARC = 16;

  /** With this many hubs, most paths through the core have few hops. */
  private static final int MIN_SMALL_WORLD_HUB_COUNT = 32;

  @Override
  public Optional<SourceBatchOutput> runBatch(
      Worker worker, Input input, SourceBatchRequest request) {
    PartSource indexParts = Objects.requireNonNull(input.indexParts());
    SnapshotLayout layout = input.snapshot().layout();
    boolean usesLanes = isSmallWorld(layout, IndexSummary.load(indexParts, layout.countCells()));
    return new CoreBatch(worker, input.snapshot(), indexParts, usesLanes).runBatch(request);
  }

  /**
   * Returns whether this strategy beats separate searches of the top graph. It does where long
   * edges or hubs have kept that graph large: a single search then misses the cache at every arc,
   * while all sources reach a vertex after about equally many hops (journal/row-search.md).
   */
  static boolean isFasterThanReplication(SnapshotLayout layout, IndexSummary summary) {
    IndexLevel top = summary.levels.getLast();
    return isSmallWorld(layout, summary)
        && top.remainingArcCount() > layout.vertexCount() / MAX_VERTICES_PER_TOP_ARC
        && CoreBatch.NANOS_PER_LANE_ARC * (double) summary.levels.getFirst().remainingArcCount()
            < CoreBatch.NANOS_PER_SEPARATE_ARC * (double) top.remainingArcCount();
  }

  /** Returns whether the top graph has many hubs, or consists of the ends of long edges. */
  private static boolean isSmallWorld(SnapshotLayout layout, IndexSummary summary) {
    long topCount = summary.levels.getLast().remainingVertexCount();
    return layout.hubCount() >= MIN_SMALL_WORLD_HUB_COUNT
        || (topCount <= 2 * layout.boundaryVertexCount()
            && layout.boundaryVertexCount() <= 4 * topCount);
  }
}
