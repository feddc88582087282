package io.deltaspan.ingest.input;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot from which another is derived, as the workers of one step see it.
 *
 * @param schema how the load at the start of its chain of derivations read its files
 */
public record BaseSnapshot(
    SnapshotLayout layout,
    @Nullable TextIds textIds,
    InputSchema schema,
    PartSource parts,
    int partCount,
    int[] rankOfCell) {
  /** Returns the ascending indexes of the cells that {@code rank} reads and rewrites. */
  public int[] listCells(int rank) {
    return IntStream.range(0, rankOfCell.length).filter(cell -> rankOfCell[cell] == rank).toArray();
  }

  boolean hasVertex(long vertexId) {
    return DirectoryShard.openLookup(
                parts, layout.getDirectoryPart(vertexId), layout.directoryOverlayPart())
            .applyAsLong(vertexId)
        != VertexAddress.ABSENT;
  }
}
