package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.Hashing;
import io.deltaspan.engine.hierarchy.PartBroadcast;
import io.deltaspan.engine.hierarchy.query.LevelDataflow.Key;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.ValueFetcher;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/** The chunks of a {@link PartBroadcast}, as values of the {@link LevelDataflow}. */
final class ChunkValues {
  /** The level of a chunk's key, whose group is the part and whose output is the chunk. */
  static final int LEVEL = -2;

  private static final int MAX_READ_COUNT = 16;

  private final StageNode node;
  private final SnapshotLayout snapshot;
  private final PartSource indexParts;
  private final PartBroadcast broadcast;
  private final Semaphore reads = new Semaphore(MAX_READ_COUNT);
  private final FutureCache<Key, byte[]> chunks = new FutureCache<>();

  ChunkValues(
      StageNode node, SnapshotLayout snapshot, PartSource indexParts, ValueFetcher fetcher) {
    this.node = node;
    this.snapshot = snapshot;
    this.indexParts = indexParts;
    broadcast =
        new PartBroadcast(
            (part, chunk) -> fetcher.fetchValue(new Key(LEVEL, part, 0, chunk).pack()));
  }

  PartBroadcast getBroadcast() {
    return broadcast;
  }

  int[] listOwnerIds(Key key) {
    int fraction = (int) Hashing.mixBits(key.group()) + key.output() * LevelDataflow.GOLDEN_RATIO;
    return node.listReplicaNodeIds(LevelDataflow.scaleFraction(fraction, snapshot.countCells()));
  }

  CompletableFuture<byte[]> computeValue(Key key) {
    return chunks.getFuture(
        key, _ -> CompletableFuture.supplyAsync(() -> readChunk(key), Thread::startVirtualThread));
  }

  private byte[] readChunk(Key key) {
    reads.acquireUninterruptibly();
    try {
      return PartBroadcast.readChunk(indexParts, key.group(), key.output());
    } finally {
      reads.release();
    }
  }

  void close() {
    chunks.close();
  }
}
