package io.deltaspan.format.snapshot;

import io.deltaspan.common.PartId;
import io.deltaspan.format.WeightSpan;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog has only of a snapshot that is stored in layers, as all are since 0.3.0. Layer 0
 * has the {@link CellWeights} of each cell. Layer 1 has, in this order:
 *
 * <pre>
 * the {@link CellTopology} of each cell
 * the {@link DirectoryShard}s
 * the {@link VertexNames} of each cell, if the ids are text
 * the overlay of the vertex directory, which may be empty
 * the table of the edge directory's shards
 * the overlay of the edge directory, which may be empty
 * the shards of the edge directory
 * </pre>
 *
 * <p>The layers of the {@link SnapshotColumns} may be absent.
 *
 * @param shardTablePart the {@link PartId} of the table of the edge directory's shards
 * @param closedEdgeCount the removed edges that cells still store
 * @param weightSpan with exact sums, the non-zero {@link WeightSpan#counts} of the open edges
 */
public record SnapshotLayers(
    int cellCount,
    int shardTablePart,
    int edgeShardCount,
    long closedEdgeCount,
    @Nullable SortedMap<Integer, Long> weightSpan) {
  public static final int WEIGHTS = 0;
  public static final int TOPOLOGY = 1;
  public static final int ATTRIBUTES = 2;
  public static final int COORDINATES = 3;
  public static final int LAYER_COUNT = 4;

  /** Returns the {@link PartId} of the part of layer 1 at {@code index}. */
  public static int getTopologyPart(int index) {
    return PartId.pack(TOPOLOGY, index);
  }

  /**
   * Returns the {@link #shardTablePart} of a snapshot; the vertex overlay is the part before it.
   */
  public static int findShardTablePart(int cellCount, int directoryShardCount, boolean hasTextIds) {
    return getTopologyPart((hasTextIds ? 2 : 1) * cellCount + directoryShardCount + 1);
  }

  public int findEdgeOverlayPart() {
    return shardTablePart + 1;
  }

  public int findEdgeShardPart(int shard) {
    return shardTablePart + 2 + shard;
  }

  /** Returns the number of parts in layer 1. */
  public int countTopologyParts() {
    return PartId.getIndex(findEdgeShardPart(edgeShardCount));
  }
}
