package io.deltaspan.ingest.input;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.tables.edges.ColumnRole;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot from which another is derived, as the workers of one step see it.
 *
 * @param columnNames the header name of each role that had a column in its input
 * @param maxEdgeId the largest id of an edge that it or its bases have had, or -1 if unrecorded
 */
public record BaseSnapshot(
    SnapshotLayout layout,
    @Nullable TextIds textIds,
    Map<ColumnRole, String> columnNames,
    long maxEdgeId,
    PartSource parts,
    int partCount,
    int[] rankOfCell) {
  /** Returns the ascending indexes of the cells that {@code rank} reads and rewrites. */
  public int[] listCells(int rank) {
    return IntStream.range(0, rankOfCell.length).filter(cell -> rankOfCell[cell] == rank).toArray();
  }
}
