package io.deltaspan.server.job;

import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.partition.LoadMemory;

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

  private static final long STORED_DISTANCES_PER_BYTE = 2;
  private static final long VERTICES_PER_PRUNED_BOUNDARY = 100;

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
   * The disk is a low estimate, since the bytes per stored distance vary tenfold between graphs.
   * The scheduler replaces it with a measurement after the first batch of sources.
   */
  static Footprint estimateSssp(SnapshotLayout layout, int sourceCount, boolean indexed) {
    long boundaryCount = layout.boundaryVertexCount() + layout.hubCount();
    long storedCount =
        indexed
            ? Math.min(boundaryCount, layout.vertexCount() / VERTICES_PER_PRUNED_BOUNDARY)
            : boundaryCount;
    int wordCount = layout.weightFormat().toDistanceLayout().getWordCount();
    return new Footprint(
        indexed
            ? wordCount * INDEXED_RUN_MEMORY_PER_EDGE * layout.edgeCount()
            : sumEdgeBytes(
                layout,
                SEARCH_MEMORY_PER_EDGE + (wordCount - 1) * SEARCH_MEMORY_PER_EDGE_WORD,
                wordCount * SEARCH_MEMORY_PER_CUT_EDGE),
        storedCount * sourceCount / STORED_DISTANCES_PER_BYTE);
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
