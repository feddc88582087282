package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.RadixSort;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Collects the address of every vertex in the directory shards, which workers write in turn. */
final class DirectoryBuilder {
  private static final int VERTICES_PER_SHARD = 1 << 17;

  private final Worker worker;
  private final SpillStore store;
  private final int shardCount;

  /** The ids of the owned vertices of each added cell. */
  private final SortedMap<Integer, SpillBuffer> ownedIdsOfCell = new TreeMap<>();

  DirectoryBuilder(Worker worker, SpillStore store, long vertexCount) {
    this.store = store;
    this.worker = worker;
    shardCount = Math.toIntExact(Math.ceilDiv(vertexCount, VERTICES_PER_SHARD));
  }

  int getShardCount() {
    return shardCount;
  }

  void addCell(Cell cell) {
    CellLayout layout = cell.layout();
    ownedIdsOfCell.put(
        layout.cellIndex(), store.storeLongs(Arrays.copyOf(cell.vertexIds(), layout.ownedCount())));
  }

  /** Collective: writes shard {@code s} as part {@code firstPart + s}. */
  void writeShards(int firstPart) {
    Exchange exchange = worker.getExchange();
    int workerCount = exchange.getWorkerCount();
    List<ByteWriter> entriesOfShard = new ArrayList<>();
    for (int shard = exchange.getRank(); shard < shardCount; shard += workerCount) {
      entriesOfShard.add(new ByteWriter());
    }
    int[] entryCounts = new int[entriesOfShard.size()];
    exchange.exchangeRecords(
        outbox -> ownedIdsOfCell.forEach((cell, ids) -> sendEntries(outbox, cell, ids.takeLongs())),
        (_, records) -> {
          while (records.hasRemaining()) {
            long vertexId = records.getVarLong();
            int position = Hashing.selectBucket(vertexId, shardCount) / workerCount;
            entryCounts[position]++;
            entriesOfShard
                .get(position)
                .putVarLong(vertexId)
                .putVarLong(records.getVarLong())
                .putVarLong(records.getVarLong());
          }
        });
    ownedIdsOfCell.clear();
    for (int position = 0; position < entryCounts.length; position++) {
      DirectoryShard shard = buildShard(entriesOfShard.get(position), entryCounts[position]);
      worker.writePart(firstPart + position * workerCount + exchange.getRank(), shard.encode());
    }
  }

  private void sendEntries(Exchange.Outbox outbox, int cell, long[] ids) {
    int workerCount = worker.getExchange().getWorkerCount();
    for (int localIndex = 0; localIndex < ids.length; localIndex++) {
      outbox
          .beginRecord(Hashing.selectBucket(ids[localIndex], shardCount) % workerCount)
          .putVarLong(ids[localIndex])
          .putVarLong(cell)
          .putVarLong(localIndex);
    }
  }

  private static DirectoryShard buildShard(ByteWriter entries, int entryCount) {
    ByteReader input = new ByteReader(entries.getArray(), 0, entries.getSize());
    long[] ids = new long[entryCount];
    int[] cells = new int[entryCount];
    int[] localIndexes = new int[entryCount];
    for (int entry = 0; entry < entryCount; entry++) {
      ids[entry] = input.getVarLong();
      cells[entry] = input.getVarInt();
      localIndexes[entry] = input.getVarInt();
    }
    int[] order = RadixSort.sortRows(ids);
    return new DirectoryShard(
        RadixSort.permute(ids, order),
        RadixSort.permute(cells, order),
        RadixSort.permute(localIndexes, order));
  }
}
