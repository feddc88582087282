package io.deltaspan.ingest.input;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.SnapshotColumns;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;
import java.util.function.LongUnaryOperator;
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
    SnapshotColumns columns,
    PartSource parts,
    int[] rankOfCell,
    int[] rankOfEdgeShard) {
  public BaseSnapshot withRanks(int[] cellRanks, int[] edgeShardRanks) {
    return new BaseSnapshot(layout, textIds, schema, columns, parts, cellRanks, edgeShardRanks);
  }

  BaseSnapshot withSchema(InputSchema newSchema) {
    return new BaseSnapshot(
        layout, textIds, newSchema, columns, parts, rankOfCell, rankOfEdgeShard);
  }

  public EdgeDirectory openEdgeDirectory() {
    return EdgeDirectory.open(parts, Objects.requireNonNull(layout.layers()));
  }

  /** Returns the ascending indexes of the cells that {@code rank} reads and rewrites. */
  public int[] listCells(int rank) {
    return IntStream.range(0, rankOfCell.length).filter(cell -> rankOfCell[cell] == rank).toArray();
  }

  /**
   * Returns the ids of {@code range} that belong to this worker's directory shards and are absent.
   */
  LongArrayList listAbsentVertices(Exchange exchange, VertexRange range) {
    Int2ObjectMap<LongArrayList> idsByPart = new Int2ObjectOpenHashMap<>();
    for (long index = 0; index < range.vertexCount(); index++) {
      long vertexId = range.firstId() + index;
      int part = layout.getDirectoryPart(vertexId);
      if (part % exchange.getWorkerCount() == exchange.getRank()) {
        idsByPart.computeIfAbsent(part, _ -> new LongArrayList()).add(vertexId);
      }
    }
    LongArrayList absentIds = new LongArrayList();
    idsByPart.forEach(
        (part, ids) -> {
          exchange.checkAborted();
          LongUnaryOperator lookup =
              DirectoryShard.openLookup(parts, part, layout.directoryOverlayPart());
          ids.longStream()
              .filter(id -> lookup.applyAsLong(id) == VertexAddress.ABSENT)
              .forEach(absentIds::add);
        });
    return absentIds;
  }

  /** Returns the {@link VertexAddress} of {@code vertexId}; reads a shard unless that is cached. */
  public long findAddress(long vertexId) {
    return DirectoryShard.openLookup(
            parts, layout.getDirectoryPart(vertexId), layout.directoryOverlayPart())
        .applyAsLong(vertexId);
  }

  boolean hasVertex(long vertexId) {
    return findAddress(vertexId) != VertexAddress.ABSENT;
  }
}
