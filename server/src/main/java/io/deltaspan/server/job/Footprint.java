package io.deltaspan.server.job;

import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.partition.LoadMemory;

/** A job's estimated minimum memory over all nodes, and the size of one replica of its output. */
record Footprint(long memoryBytes, long diskBytes) {

  /** With 63-bit or text ids, and a margin for the spill files. */
  private static final long SNAPSHOT_BYTES_PER_EDGE = 18;

  private static final long INDEX_MEMORY_PER_EDGE = 22;
  private static final long INDEX_BYTES_PER_EDGE = 10;
  private static final long JOB_MEMORY_PER_EDGE = 22;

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
    // Every word of an exact sum takes about as much again in arcs.
    int wordCount = layout.weightFormat().toDistanceLayout().getWordCount();
    return new Footprint(
        wordCount
            * (indexed
                ? INDEXED_RUN_MEMORY_PER_EDGE * layout.edgeCount()
                : estimateJob(layout, 0).memoryBytes),
        storedCount * sourceCount / STORED_DISTANCES_PER_BYTE);
  }

  static Footprint estimateJob(SnapshotLayout layout, long diskBytes) {
    return new Footprint(
        JOB_MEMORY_PER_EDGE * (layout.edgeCount() + layout.cutEdgeCount()), diskBytes);
  }
}
