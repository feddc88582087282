package io.deltaspan.engine;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import java.util.stream.IntStream;

/**
 * A snapshot as the workers of one step see it. The assignment is the same on all workers, may
 * change between steps, and may leave a worker without cells.
 */
public record AssignedSnapshot(SnapshotLayout layout, PartSource parts, int[] rankOfCell) {
  /** Returns the ascending indexes of the cells assigned to {@code rank}. */
  public int[] getCellsOfRank(int rank) {
    return IntStream.range(0, rankOfCell.length).filter(cell -> rankOfCell[cell] == rank).toArray();
  }

  /** Returns this snapshot, with every arc turned around if {@code reverses}. */
  public AssignedSnapshot orientArcs(boolean reverses) {
    return new AssignedSnapshot(layout, parts.orientArcs(reverses), rankOfCell);
  }

  public SnapshotReader openReader() {
    return SnapshotReader.open(parts);
  }
}
