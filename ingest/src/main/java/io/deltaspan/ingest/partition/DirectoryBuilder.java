package io.deltaspan.ingest.partition;

import io.deltaspan.common.Hashing;
import io.deltaspan.common.RadixSort;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.ingest.records.RecordSender;
import io.deltaspan.ingest.records.RecordStore;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Collects the address of every vertex in the directory shards, which workers write in turn. */
final class DirectoryBuilder {
  private static final int VERTICES_PER_SHARD = 1 << 17;

  /** The fields of an entry: the shard's position among its writer's, an id and its address. */
  private static final int POSITION = 0;

  private static final int VERTEX_ID = 1;
  private static final int CELL = 2;
  private static final int LOCAL_INDEX = 3;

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

  void addCell(CellTopology cell) {
    CellLayout layout = cell.layout();
    ownedIdsOfCell.put(
        layout.cellIndex(), store.storeLongs(Arrays.copyOf(cell.vertexIds(), layout.ownedCount())));
  }

  /** Collective: writes the shards of the snapshot that has {@code layout}. */
  void writeShards(Field idField, SnapshotLayout layout) {
    Exchange exchange = worker.getExchange();
    int workerCount = exchange.getWorkerCount();
    int cellCount = layout.countCells();
    RecordFormat format =
        new RecordFormat(
            Field.upTo(shardCount / workerCount),
            idField,
            Field.upTo(cellCount - 1L),
            Field.upTo(Arrays.stream(layout.cellVertexCounts()).max().orElseThrow() - 1L));
    List<RecordStore> shards =
        RecordStore.createStores(
            store, format, Math.ceilDiv(shardCount - exchange.getRank(), workerCount));
    RecordStore.shuffleToStores(
        exchange,
        format,
        sender -> ownedIdsOfCell.forEach((cell, ids) -> sendEntries(sender, cell, ids.takeLongs())),
        POSITION,
        shards);
    ownedIdsOfCell.clear();
    for (int position = 0; position < shards.size(); position++) {
      worker.writePart(
          layout.getDirectoryShardPart(position * workerCount + exchange.getRank()),
          buildShard(shards.get(position).takeColumns()).encode());
    }
  }

  private void sendEntries(RecordSender sender, int cell, long[] ids) {
    int workerCount = worker.getExchange().getWorkerCount();
    for (int localIndex = 0; localIndex < ids.length; localIndex++) {
      int shard = Hashing.selectBucket(ids[localIndex], shardCount);
      sender.addRecord(shard % workerCount, shard / workerCount, ids[localIndex], cell, localIndex);
    }
  }

  private static DirectoryShard buildShard(long[][] entries) {
    int[] order = RadixSort.sortRows(entries[VERTEX_ID]);
    int[] cells = new int[order.length];
    int[] localIndexes = new int[order.length];
    for (int position = 0; position < order.length; position++) {
      cells[position] = (int) entries[CELL][order[position]];
      localIndexes[position] = (int) entries[LOCAL_INDEX][order[position]];
    }
    return new DirectoryShard(RadixSort.permute(entries[VERTEX_ID], order), cells, localIndexes);
  }
}
