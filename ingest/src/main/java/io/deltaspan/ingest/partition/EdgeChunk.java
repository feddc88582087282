package io.deltaspan.ingest.partition;

import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import java.util.stream.LongStream;

/** Bit-packed edges in a worker's store. Their endpoints are the user's ids, and later handles. */
public record EdgeChunk(
    int edgeCount,
    SpillBuffer sources,
    SpillBuffer targets,
    SpillBuffer weights,
    SpillBuffer edgeIds) {
  public static EdgeChunk storeBatch(SpillStore store, EdgeBatch batch) {
    return new EdgeChunk(
        batch.getEdgeCount(),
        store.storeLongs(batch.sources()),
        store.storeLongs(batch.targets()),
        store.storeLongs(batch.weights()),
        store.storeLongs(batch.edgeIds()));
  }

  /**
   * Returns this chunk with consecutive edge ids from {@code firstId}, and releases the old ones.
   */
  public EdgeChunk renumberEdges(SpillStore store, long firstId) {
    edgeIds.clear();
    long[] ids = LongStream.range(firstId, firstId + edgeCount).toArray();
    return new EdgeChunk(edgeCount, sources, targets, weights, store.storeLongs(ids));
  }

  /** Returns the edges and releases them in the store. */
  public EdgeBatch takeBatch() {
    return new EdgeBatch(
        sources.takeLongs(), targets.takeLongs(), weights.takeLongs(), edgeIds.takeLongs());
  }
}
