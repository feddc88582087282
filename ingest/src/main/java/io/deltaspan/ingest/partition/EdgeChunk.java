package io.deltaspan.ingest.partition;

import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Bit-packed edges in a worker's store. Their endpoints are the user's ids, and later handles.
 *
 * @param columns as {@link EdgeBatch#listColumns} orders them
 */
public record EdgeChunk(int edgeCount, List<SpillBuffer> columns) {
  private static final int EDGE_ID_COLUMN = 3;

  public static EdgeChunk storeBatch(SpillStore store, EdgeBatch batch) {
    return new EdgeChunk(
        batch.getEdgeCount(), batch.listColumns().stream().map(store::storeLongs).toList());
  }

  SpillBuffer sources() {
    return columns.get(0);
  }

  SpillBuffer targets() {
    return columns.get(1);
  }

  SpillBuffer weights() {
    return columns.get(2);
  }

  /**
   * Returns this chunk with consecutive edge ids from {@code firstId}, and releases the old ones.
   */
  public EdgeChunk renumberEdges(SpillStore store, long firstId) {
    columns.get(EDGE_ID_COLUMN).clear();
    List<SpillBuffer> renumbered = new ArrayList<>(columns);
    renumbered.set(
        EDGE_ID_COLUMN, store.storeLongs(LongStream.range(firstId, firstId + edgeCount).toArray()));
    return new EdgeChunk(edgeCount, renumbered);
  }

  /** Returns the edges and releases them in the store. */
  public EdgeBatch takeBatch() {
    return EdgeBatch.fromColumns(columns.stream().map(SpillBuffer::takeLongs).toList());
  }
}
