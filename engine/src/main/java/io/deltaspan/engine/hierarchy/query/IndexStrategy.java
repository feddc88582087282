package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.hierarchy.stage.CellPreparer;
import io.deltaspan.engine.strategy.BatchReader;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.engine.strategy.SearchProblem.IndexAvailability;
import io.deltaspan.engine.strategy.SearchStrategy;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.util.Arrays;

/**
 * A search of the index's core, followed by the sweeps of its groups and cells. It writes a part
 * for each cell and for each group of the first level.
 */
public abstract class IndexStrategy implements SearchStrategy {
  /**
   * An index build costs about as much as this many plain searches; a smaller job starts at once.
   */
  private static final int MIN_SOURCES_TO_WAIT = 64;

  /** Per source and arc of the snapshot. */
  private static final double SWEEP_NANOS_PER_ARC = 0.35;

  private static final double NANOS_PER_CORE_ARC = 7;

  /** A sweep for fewer sources costs as much as one for this many. */
  private static final int MIN_COST_SOURCE_COUNT = 32;

  /** A run streams the index, and narrows its batches until their rows fit. */
  private static final long MEMORY_PER_EDGE_WORD = 3;

  private static final double SMALL_CORE_BYTES_PER_DISTANCE = 0.002;
  private static final double LARGE_CORE_BYTES_PER_DISTANCE = 0.1;

  /** A source's upward search is stored in this many times the root of its cell's vertex count. */
  private static final double UPWARD_SEARCH_BYTES = 15;

  @Override
  public SearchMethod getMethod() {
    return SearchMethod.INDEX;
  }

  @Override
  public Applicability assessProblem(SearchProblem problem) {
    boolean waitsForIndex =
        problem.index() == IndexAvailability.BUILDING
            && problem.sourceCount() >= MIN_SOURCES_TO_WAIT
            && CellPreparer.isWorthBuilding(problem.layout());
    return waitsForIndex || problem.index() == IndexAvailability.READY
        ? Applicability.LIKELY
        : Applicability.NEVER;
  }

  @Override
  public double estimateNanos(SearchProblem problem) {
    return estimateSweepNanos(problem) + estimateCoreNanos(problem);
  }

  /** Returns whether the search of the core takes longer than the sweeps. */
  public static boolean hasLargeCore(SearchProblem problem) {
    return estimateCoreNanos(problem) > estimateSweepNanos(problem);
  }

  private static double estimateSweepNanos(SearchProblem problem) {
    return SWEEP_NANOS_PER_ARC
        * problem.getLaneCostFactor()
        * problem.countSourceArcs(MIN_COST_SOURCE_COUNT);
  }

  private static double estimateCoreNanos(SearchProblem problem) {
    return NANOS_PER_CORE_ARC
        * problem.getLaneCostFactor()
        * (double) problem.coreArcCount()
        * problem.sourceCount();
  }

  @Override
  public MemoryEstimate estimateMemory(SnapshotLayout layout) {
    return new MemoryEstimate(
        GraphShape.countWords(layout) * MEMORY_PER_EDGE_WORD * layout.edgeCount(),
        IndexedBatchPlan.estimateLargestCellBytes(layout));
  }

  @Override
  public double estimateBytesPerSource(SnapshotLayout layout, SearchPlan.Reason reason) {
    double bytesPerDistance =
        reason == SearchPlan.Reason.LARGE_CORE
            ? LARGE_CORE_BYTES_PER_DISTANCE
            : SMALL_CORE_BYTES_PER_DISTANCE;
    int cellVertexCount = Arrays.stream(layout.cellVertexCounts()).max().orElse(0);
    return GraphShape.countWords(layout)
        * ((double) layout.vertexCount() * bytesPerDistance
            + UPWARD_SEARCH_BYTES * Math.sqrt(cellVertexCount));
  }

  @Override
  public BatchReader openReader(
      SnapshotLayout layout,
      PartSource snapshotParts,
      PartSource indexParts,
      PartSource batchParts) {
    return new IndexedBatchReader(batchParts, indexParts, layout);
  }
}
