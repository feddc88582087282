package io.deltaspan.ingest.directory;

import io.deltaspan.common.AscendingIds;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.EdgeEntries;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.ingest.records.RowPartitions;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Collects the entries of one worker's cells, and writes them to an {@link EdgeDirectory}. */
public final class EdgeDirectoryBuilder {
  /** A larger overlay is merged into the shards. */
  private static final int MAX_OVERLAY_LENGTH = 1 << 16;

  /** With this many samples, the largest shard of shuffled ids has under twice the mean size. */
  private static final int SAMPLES_PER_SHARD = 32;

  /** The id and the two cells of an entry. */
  private static final int COLUMN_COUNT = 3;

  private final Worker worker;
  private final Exchange exchange;
  private final SpillStore store;

  /** The columns of each added cell. */
  private final List<List<SpillBuffer>> runs = new ArrayList<>();

  private long entryCount;

  public EdgeDirectoryBuilder(Worker worker, SpillStore store) {
    this.worker = worker;
    this.store = store;
    exchange = worker.getExchange();
  }

  /** Adds an entry for each primary row of {@code cell}. */
  public void addCell(CellTopology cell) {
    int[] rows = new int[cell.getRowCount()];
    Arrays.setAll(rows, row -> row);
    addRows(cell, rows);
  }

  /** Adds an entry for each of the ascending {@code rows} of {@code cell} that is primary. */
  public void addRows(CellTopology cell, int[] rows) {
    CellLayout layout = cell.layout();
    int firstGhost = layout.getFirstGhost();
    long[] ids = new long[rows.length];
    long[] secondCells = new long[ids.length];
    int count = 0;
    for (int row : rows) {
      if (cell.sources()[row] < firstGhost) {
        int ghost = cell.targets()[row] - firstGhost;
        ids[count] = cell.edgeIds()[row];
        secondCells[count++] =
            ghost < 0
                ? EdgeEntries.NO_CELL
                : VertexAddress.getCellIndex(layout.ghostAddresses()[ghost]);
      }
    }
    long[] firstCells = new long[count];
    Arrays.fill(firstCells, layout.cellIndex());
    runs.add(storeRun(Arrays.copyOf(ids, count), firstCells, Arrays.copyOf(secondCells, count)));
    entryCount += count;
  }

  private List<SpillBuffer> storeRun(long[]... columns) {
    return Arrays.stream(columns).map(store::storeLongs).toList();
  }

  /**
   * Collective: writes an empty overlay and, after it, up to {@code shardCount} shards. Returns
   * their first ids.
   */
  public long[] writeDirectory(int overlayPartId, int shardCount) {
    long shardLength = Math.ceilDiv(Reductions.sumValue(exchange, entryCount), shardCount);
    long[] firstIds = selectFirstIds(runs, -1, shardLength);
    RowPartitions entries = shuffleRuns(runs, firstIds);
    for (int shard : entries.listPartitions()) {
      exchange.checkAborted();
      worker.writePart(overlayPartId + 1 + shard, takeEntries(entries, shard).encode());
    }
    writeOverlay(overlayPartId, EdgeEntries.EMPTY);
    return firstIds;
  }

  /**
   * Collective: writes the parts that the entries change in {@code base}, whose shards have about
   * {@code shardLength} entries. Returns the first ids of all shards. A few entries could touch
   * every shard, so they go to the overlay.
   */
  public long[] updateDirectory(EdgeDirectory base, long shardLength) {
    long addedCount = Reductions.sumValue(exchange, entryCount);
    if (addedCount == 0) {
      return base.shardFirstIds();
    }
    EdgeEntries overlay = base.readOverlay();
    if (overlay.getEntryCount() + addedCount > Math.min(MAX_OVERLAY_LENGTH, shardLength)) {
      return mergeIntoShards(base, overlay, shardLength);
    }
    RowPartitions entries = shuffleRuns(runs, new long[1]);
    writeOverlay(base.overlayPartId(), overlay.mergeEntries(takeEntries(entries, 0)));
    return base.shardFirstIds();
  }

  /** Ids beyond those of the last shard start new shards. */
  private long[] mergeIntoShards(EdgeDirectory base, EdgeEntries overlay, long shardLength) {
    List<List<SpillBuffer>> overlayRuns = new ArrayList<>();
    long lastId = -1;
    if (exchange.getRank() == 0) {
      overlayRuns.add(
          storeRun(
              overlay.edgeIds(),
              Arrays.stream(overlay.firstCells()).asLongStream().toArray(),
              Arrays.stream(overlay.secondCells()).asLongStream().toArray()));
      lastId = base.findLastShardId();
    }
    long[] newFirstIds =
        selectFirstIds(
            Stream.concat(runs.stream(), overlayRuns.stream()).toList(),
            Reductions.maxValue(exchange, lastId),
            shardLength);
    long[] firstIds =
        LongStream.concat(Arrays.stream(base.shardFirstIds()), Arrays.stream(newFirstIds))
            .toArray();
    RowPartitions older = shuffleRuns(overlayRuns, firstIds);
    RowPartitions newer = shuffleRuns(runs, firstIds);
    for (int shard = 0; shard < firstIds.length; shard++) {
      if (older.hasRows(shard) || newer.hasRows(shard)) {
        exchange.checkAborted();
        EdgeEntries stored = shard < base.countShards() ? base.readShard(shard) : EdgeEntries.EMPTY;
        EdgeEntries added = takeEntries(older, shard).mergeEntries(takeEntries(newer, shard));
        worker.writePart(base.overlayPartId() + 1 + shard, stored.mergeEntries(added).encode());
      }
    }
    writeOverlay(base.overlayPartId(), EdgeEntries.EMPTY);
    return firstIds;
  }

  private void writeOverlay(int partId, EdgeEntries entries) {
    if (exchange.getRank() == 0) {
      worker.writePart(partId, entries.encode());
    }
  }

  /**
   * Collective: cuts the ids above {@code lastId} into ranges of about {@code shardLength}, at
   * quantiles of a sample. Each range starts with one of the ids.
   */
  private long[] selectFirstIds(
      List<List<SpillBuffer>> sampledRuns, long lastId, long shardLength) {
    int stride = Math.clamp(shardLength / SAMPLES_PER_SHARD, 1, Integer.MAX_VALUE / 2);
    LongArrayList samples = new LongArrayList();
    long ownMinId = Long.MAX_VALUE;
    long ownCount = 0;
    for (List<SpillBuffer> run : sampledRuns) {
      long[] ids = run.getFirst().readLongs();
      int start = AscendingIds.findLowerBound(ids, 0, lastId);
      start += start < ids.length && ids[start] == lastId ? 1 : 0;
      if (start < ids.length) {
        ownMinId = Math.min(ownMinId, ids[start]);
        ownCount += ids.length - start;
        // With equal offsets, cells of shuffled ids would all have the same samples.
        int offset = Hashing.selectBucket(ids[start], stride);
        for (long index = (long) start + offset; index < ids.length; index += stride) {
          samples.add(ids[(int) index]);
        }
      }
    }
    long count = Reductions.sumValue(exchange, ownCount);
    long minId = Reductions.minValue(exchange, ownMinId);
    long[] sorted = Collectives.gatherSorted(exchange, samples.toLongArray());
    long rangeCount = Math.min(Math.ceilDiv(count, shardLength), Math.max(1, sorted.length));
    return LongStream.range(0, rangeCount)
        .map(range -> range == 0 ? minId : sorted[(int) (range * sorted.length / rangeCount)])
        .distinct()
        .toArray();
  }

  /** Collective: moves the entries of {@code sentRuns} to the writers of their shards. */
  private RowPartitions shuffleRuns(List<List<SpillBuffer>> sentRuns, long[] firstIds) {
    RowPartitions entries = new RowPartitions(store, COLUMN_COUNT, Integer.MAX_VALUE);
    entries.shuffleRows(
        exchange,
        shard -> shard % exchange.getWorkerCount(),
        sender -> {
          for (List<SpillBuffer> run : sentRuns) {
            sender.sendRanges(
                firstIds, run.stream().map(SpillBuffer::takeLongs).toArray(long[][]::new));
          }
        });
    return entries;
  }

  private static EdgeEntries takeEntries(RowPartitions entries, int shard) {
    EdgeEntries[] result = {EdgeEntries.EMPTY};
    entries.readBatches(
        shard,
        Integer.MAX_VALUE,
        columns ->
            result[0] =
                new EdgeEntries(columns[0], narrowCells(columns[1]), narrowCells(columns[2])));
    entries.releasePartition(shard);
    return result[0];
  }

  private static int[] narrowCells(long[] column) {
    int[] cells = new int[column.length];
    for (int row = 0; row < cells.length; row++) {
      cells[row] = (int) column[row];
    }
    return cells;
  }
}
