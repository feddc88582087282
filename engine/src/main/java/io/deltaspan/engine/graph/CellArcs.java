package io.deltaspan.engine.graph;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.CellWeights;
import io.deltaspan.format.snapshot.SnapshotReader;

/**
 * The decoded arcs of a cell: one for each direction in which a row of the input can be used. In an
 * undirected snapshot an arc also stands for its reverse. The arcs ascend by arc index, and so by
 * edge id; code that needs them by weight reads {@link EdgesByWeight}. Only these two classes of
 * the engine know how a cell is stored (journal/cell-views.md).
 *
 * @param vertexIds the user's id of every local index, mirrors and ghosts included
 * @param sources the local index that each arc leaves, in the view's {@link Direction}
 * @param targets the local index that each arc enters
 * @param edgeIds the id of each arc's row
 * @param arcIndexes as in {@link CellWeights}
 */
public record CellArcs(
    CellLayout layout,
    long[] vertexIds,
    int[] sources,
    int[] targets,
    long[] weights,
    long[] edgeIds,
    int[] arcIndexes) {
  private static final PartSource.DerivedKey<CellArcs> KEY = new PartSource.DerivedKey<>() {};

  /** Decodes a cell's open arcs, past the cache. */
  public static CellArcs read(SnapshotReader snapshot, int cellIndex, Direction direction) {
    return fromRows(snapshot.readRows(cellIndex)).orientArcs(direction);
  }

  /** Returns a cell's open arcs, from the node's cache when they are there. */
  public static CellArcs load(SnapshotReader snapshot, int cellIndex, Direction direction) {
    return snapshot
        .loadView(
            cellIndex, KEY, () -> fromRows(snapshot.readRows(cellIndex)), CellArcs::getMemoryBytes)
        .orientArcs(direction);
  }

  /** Returns the forward arcs, which may share the arrays of {@code rows}. */
  public static CellArcs fromRows(CellRows rows) {
    CellTopology topology = rows.topology();
    CellWeights weights = rows.weights();
    int[] arcIndexes = weights.listOpenArcs();
    if (weights.arcCodes() == null && weights.closed().isEmpty()) {
      return new CellArcs(
          topology.layout(),
          topology.vertexIds(),
          topology.sources(),
          topology.targets(),
          weights.weights(),
          topology.edgeIds(),
          arcIndexes);
    }
    int count = arcIndexes.length;
    CellArcs arcs =
        new CellArcs(
            topology.layout(),
            topology.vertexIds(),
            new int[count],
            new int[count],
            new long[count],
            new long[count],
            arcIndexes);
    for (int arc = 0; arc < count; arc++) {
      int row = arcIndexes[arc] >>> 1;
      boolean isReverse = (arcIndexes[arc] & 1) == 1;
      arcs.sources[arc] = (isReverse ? topology.targets() : topology.sources())[row];
      arcs.targets[arc] = (isReverse ? topology.sources() : topology.targets())[row];
      arcs.weights[arc] = weights.getArcWeight(arcIndexes[arc]);
      arcs.edgeIds[arc] = topology.edgeIds()[row];
    }
    return arcs;
  }

  public int getArcCount() {
    return sources.length;
  }

  private CellArcs orientArcs(Direction direction) {
    return direction == Direction.FORWARD
        ? this
        : new CellArcs(
            layout,
            vertexIds,
            /* sources= */ targets,
            /* targets= */ sources,
            weights,
            edgeIds,
            arcIndexes);
  }

  private long getMemoryBytes() {
    return 8L * (vertexIds.length + layout.ghostAddresses().length) + 28L * getArcCount();
  }
}
