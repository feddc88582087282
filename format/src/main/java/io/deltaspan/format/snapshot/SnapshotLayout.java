package io.deltaspan.format.snapshot;

import io.deltaspan.common.Hashing;
import io.deltaspan.format.WeightFormat;

/**
 * What every worker knows of a snapshot. Its parts are the cells, in order, and then the directory
 * shards.
 *
 * @param cutEdgeCount edges that are stored in two cells
 * @param cellVertexCounts owned vertices of each cell
 * @param cellEdgeCounts stored edges of each cell
 */
public record SnapshotLayout(
    boolean directed,
    WeightFormat weightFormat,
    long vertexCount,
    long edgeCount,
    int hubCount,
    long boundaryVertexCount,
    long cutEdgeCount,
    int directoryShardCount,
    int[] cellVertexCounts,
    int[] cellEdgeCounts) {

  public int countCells() {
    return cellVertexCounts.length;
  }

  /** Returns the index of the part that holds the {@link DirectoryShard} of {@code vertexId}. */
  public int getDirectoryPart(long vertexId) {
    return countCells() + Hashing.selectBucket(vertexId, directoryShardCount);
  }
}
