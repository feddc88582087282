package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.format.snapshot.VertexRange;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/** Numbers sparse ids in hash tables: each id's owner gives it the next index at first sight. */
final class VertexDictionary implements VertexNumbering {
  /** Repeated ids are found in a direct-mapped cache, so that a hub does not flood its owner. */
  private static final int CACHE_BITS = 12;

  private final Exchange exchange;
  private final WorkerShares shares;
  private final HandleCodec codec;
  private final VertexTable table = new VertexTable();
  private final int[] cachedKeyIndexes = new int[1 << CACHE_BITS];
  private final long[] cachedKeys = new long[1 << CACHE_BITS];
  private long[] keys = new long[0];
  private int[] ranks = new int[0];
  private int keyCount;

  VertexDictionary(Exchange exchange, WorkerShares shares) {
    this.exchange = exchange;
    this.shares = shares;
    codec = HandleCodec.forOwnerCount(exchange.getWorkerCount());
  }

  /** Collective: registers the ids in {@code columns} and replaces them by handles. */
  void translateColumns(List<long[]> columns) {
    int capacity = columns.stream().mapToInt(column -> column.length).sum();
    keys = LongArrays.ensureCapacity(keys, capacity, 0);
    ranks = IntArrays.ensureCapacity(ranks, capacity, 0);
    keyCount = 0;
    Arrays.fill(cachedKeyIndexes, -1);
    columns.forEach(this::replaceByKeyIndexes);
    Collectives.queryOwners(exchange, keys, ranks, keyCount, table::addVertices);
    columns.forEach(this::replaceByHandles);
  }

  /**
   * Collective: adds the missing ids of {@code range}, {@code sliceLength} per worker at a time.
   */
  void declareVertices(VertexRange range, int sliceLength) {
    long roundLength = (long) sliceLength * exchange.getWorkerCount();
    for (long offset = 0; offset < range.vertexCount(); offset += roundLength) {
      long ownOffset = offset + (long) sliceLength * exchange.getRank();
      long[] ids = new long[Math.clamp(range.vertexCount() - ownOffset, 0, sliceLength)];
      Arrays.setAll(ids, index -> range.firstId() + ownOffset + index);
      translateColumns(List.of(ids));
    }
  }

  @Override
  public int getOwner(long vertexId) {
    return shares.selectRank(vertexId);
  }

  @Override
  public int getIndexCount() {
    return table.getVertexCount();
  }

  @Override
  public long[] takeVertexIds() {
    keys = new long[0];
    ranks = new int[0];
    return table.takeVertexIds();
  }

  /** The chunks already hold handles. */
  @Override
  public void convertToHandles(long[] endpoints, int count) {}

  private void replaceByKeyIndexes(long[] column) {
    for (int row = 0; row < column.length; row++) {
      long id = column[row];
      int slot = (int) Hashing.mixBits(id) & ((1 << CACHE_BITS) - 1);
      if (cachedKeys[slot] != id || cachedKeyIndexes[slot] < 0) {
        cachedKeys[slot] = id;
        cachedKeyIndexes[slot] = keyCount;
        keys[keyCount] = id;
        ranks[keyCount++] = getOwner(id);
      }
      column[row] = cachedKeyIndexes[slot];
    }
  }

  private void replaceByHandles(long[] column) {
    for (int row = 0; row < column.length; row++) {
      int key = (int) column[row];
      column[row] = codec.pack(ranks[key], (int) keys[key]);
    }
  }
}
