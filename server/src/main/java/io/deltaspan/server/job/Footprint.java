package io.deltaspan.server.job;

import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.server.record.JobTotals;
import io.deltaspan.server.record.SearchPlan;
import java.util.Comparator;
import java.util.List;

/**
 * A job's estimated minimum memory over all nodes, and the size of one replica of its output. The
 * memory constants are fitted to the smallest heaps in which jobs complete
 * (journal/priorities-and-memory.md).
 */
record Footprint(long memoryBytes, long diskBytes) {

  /** With 63-bit or text ids, and a margin for the spill files. */
  private static final long SNAPSHOT_BYTES_PER_EDGE = 18;

  private static final long INDEX_MEMORY_PER_EDGE = 15;
  private static final long INDEX_BYTES_PER_EDGE = 10;
  private static final long FOREST_MEMORY_PER_EDGE = 15;
  private static final long FOREST_MEMORY_PER_CUT_EDGE = 36;
  private static final long FOREST_CHECK_MEMORY_PER_CUT_EDGE = 70;
  private static final long DISTANCE_CHECK_MEMORY_PER_EDGE = 21;
  private static final long SEARCH_MEMORY_PER_EDGE = 22;
  private static final long SEARCH_MEMORY_PER_CUT_EDGE = 34;

  /** Added for each word of an exact sum after the first. */
  private static final long SEARCH_MEMORY_PER_EDGE_WORD = 28;

  /** The run streams the index, and narrows its waves until their rows fit. */
  private static final long INDEXED_RUN_MEMORY_PER_EDGE = 3;

  // Bytes per source and vertex, from the shapes of docs/sizing.md.
  private static final double SMALL_CORE_BYTES_PER_DISTANCE = 0.007;
  private static final double LARGE_CORE_BYTES_PER_DISTANCE = 0.1;
  private static final double LANDMARK_BYTES_PER_DISTANCE = 0.25;

  /** The other methods store the distances of boundary vertices only. */
  private static final double BYTES_PER_BOUNDARY_DISTANCE = 1.4;

  /** The size of a result with fewer sources is mostly fixed costs. */
  static final int MIN_MEASURED_SOURCE_COUNT = 64;

  static Footprint estimateLoad(long edgeCount) {
    return new Footprint(
        LoadMemory.estimateBytes(0, edgeCount), SNAPSHOT_BYTES_PER_EDGE * edgeCount);
  }

  /** The build holds one cell per worker, a small part of the graph. */
  static Footprint estimateIndex(long edgeCount) {
    return new Footprint(INDEX_MEMORY_PER_EDGE * edgeCount, INDEX_BYTES_PER_EDGE * edgeCount);
  }

  Footprint scaleDisk(double factor) {
    return new Footprint(memoryBytes, (long) (factor * diskBytes));
  }

  /**
   * The disk follows the largest of {@code earlierResults} with the same method, or else the
   * method's typical size. The scheduler measures it again after each batch of sources.
   *
   * @param earlierResults complete searches of the same snapshot
   */
  static Footprint estimateSssp(
      SnapshotLayout layout, SearchPlan plan, boolean indexed, List<JobTotals> earlierResults) {
    double bytesPerSource =
        earlierResults.stream()
            .filter(result -> result.plan() != null && result.plan().method() == plan.method())
            .filter(result -> result.storedSourceCount() >= MIN_MEASURED_SOURCE_COUNT)
            .max(Comparator.comparingInt(JobTotals::storedSourceCount))
            .map(result -> (double) result.resultBytes() / result.storedSourceCount())
            .orElseGet(() -> estimateBytesPerSource(layout, plan));
    int wordCount = layout.weightFormat().toDistanceLayout().getWordCount();
    return new Footprint(
        indexed
            ? wordCount * INDEXED_RUN_MEMORY_PER_EDGE * layout.edgeCount()
            : sumEdgeBytes(
                layout,
                SEARCH_MEMORY_PER_EDGE + (wordCount - 1) * SEARCH_MEMORY_PER_EDGE_WORD,
                wordCount * SEARCH_MEMORY_PER_CUT_EDGE),
        (long) (bytesPerSource * plan.sourceCount()));
  }

  private static double estimateBytesPerSource(SnapshotLayout layout, SearchPlan plan) {
    double vertexCount = (double) layout.vertexCount();
    return switch (plan.method()) {
      case INDEX ->
          vertexCount
              * (plan.reason() == SearchPlan.Reason.LARGE_CORE
                  ? LARGE_CORE_BYTES_PER_DISTANCE
                  : SMALL_CORE_BYTES_PER_DISTANCE);
      case LANDMARK_LANES -> vertexCount * LANDMARK_BYTES_PER_DISTANCE;
      case SOURCE_LANES, DELTA_STEPPING ->
          (double) (layout.boundaryVertexCount() + layout.hubCount()) * BYTES_PER_BOUNDARY_DISTANCE;
    };
  }

  static Footprint estimateForest(SnapshotLayout layout) {
    return new Footprint(
        sumEdgeBytes(layout, FOREST_MEMORY_PER_EDGE, FOREST_MEMORY_PER_CUT_EDGE),
        layout.edgeCount() / Byte.SIZE);
  }

  static Footprint estimateVerify(SnapshotLayout layout, boolean isForest) {
    return new Footprint(
        isForest
            ? sumEdgeBytes(layout, FOREST_MEMORY_PER_EDGE, FOREST_CHECK_MEMORY_PER_CUT_EDGE)
            : sumEdgeBytes(layout, DISTANCE_CHECK_MEMORY_PER_EDGE, SEARCH_MEMORY_PER_CUT_EDGE),
        0);
  }

  /** An edge between two cells takes {@code bytesPerCutEdge} in addition. */
  private static long sumEdgeBytes(SnapshotLayout layout, long bytesPerEdge, long bytesPerCutEdge) {
    return bytesPerEdge * layout.edgeCount() + bytesPerCutEdge * layout.cutEdgeCount();
  }
}
