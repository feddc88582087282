package io.deltaspan.ingest.records;

import io.deltaspan.common.AscendingIds;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.common.RadixSort;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;

/**
 * One worker's partitions of rows whose first column is a non-negative id. The rows travel and wait
 * in packed blocks of ascending ids, so rows that were sorted at their senders need no second sort.
 */
public final class RowPartitions {
  /** Queues the rows from {@code start} to {@code end - 1}, whose ids ascend. */
  public interface Sender {
    void sendRows(int partition, long[][] columns, int start, int end);

    /** See {@link Exchange.Outbox#pollFrames}. */
    default void pollFrames() {}

    /** Sends each of the ascending rows to the partition of the last first id not above its own. */
    default void sendRanges(long[] firstIds, long[][] columns) {
      long[] ids = columns[0];
      for (int start = 0, end, partition = 0; start < ids.length; start = end) {
        int next = AscendingIds.findLowerBound(firstIds, partition, ids[start]);
        boolean isFirst = next < firstIds.length && firstIds[next] == ids[start];
        partition = isFirst ? next : Math.max(0, next - 1);
        end =
            partition + 1 == firstIds.length
                ? ids.length
                : AscendingIds.findLowerBound(ids, start, firstIds[partition + 1]);
        sendRows(partition, columns, start, end);
      }
    }
  }

  private static final int BLOCK_LENGTH = 4096;

  private record Block(long firstId, long lastId, int rowCount, ByteReader columns) {}

  /** Encodes each block in {@code block}, since its length precedes it. */
  private record BlockSender(
      Exchange.Outbox outbox, IntUnaryOperator rankOfPartition, ByteWriter block)
      implements Sender {
    @Override
    public void sendRows(int partition, long[][] columns, int start, int end) {
      for (int from = start; from < end; from += BLOCK_LENGTH) {
        int to = Math.min(end, from + BLOCK_LENGTH);
        block.clear();
        block
            .putVarLong(columns[0][from])
            .putVarLong(columns[0][to - 1] - columns[0][from])
            .putVarLong(to - (long) from);
        PatchedColumn.writeAscendingLongs(block, columns[0], from, to);
        for (int column = 1; column < columns.length; column++) {
          PatchedColumn.writeLongs(block, columns[column], from, to);
        }
        outbox
            .beginRecord(rankOfPartition.applyAsInt(partition))
            .putVarLong(partition)
            .putVarLong(to - (long) from)
            .putVarLong(block.getSize())
            .putBytes(block.getArray(), 0, block.getSize());
      }
    }

    @Override
    public void pollFrames() {
      outbox.pollFrames();
    }
  }

  /** The blocks that are read together. */
  private static final class Segment {
    final SpillBuffer blocks;
    int rowCount;

    Segment(SpillBuffer blocks) {
      this.blocks = blocks;
    }
  }

  private final SpillStore store;
  private final int columnCount;
  private final int maxBatchLength;
  private final SortedMap<Integer, List<Segment>> segmentsOfPartition = new TreeMap<>();

  /** Only the batches of a partition with more than {@code maxBatchLength} rows may overlap. */
  public RowPartitions(SpillStore store, int columnCount, int maxBatchLength) {
    this.store = store;
    this.columnCount = columnCount;
    this.maxBatchLength = maxBatchLength;
  }

  /** Collective: adds the rows that any worker's {@code producer} sends to the own partitions. */
  public void shuffleRows(
      Exchange exchange, IntUnaryOperator rankOfPartition, Consumer<Sender> producer) {
    ByteWriter stored = new ByteWriter();
    exchange.exchangeRecords(
        outbox -> producer.accept(new BlockSender(outbox, rankOfPartition, new ByteWriter())),
        (_, records) -> {
          while (records.hasRemaining()) {
            Segment segment = reserveRows(records.getVarInt(), records.getVarInt());
            int length = records.getVarInt();
            stored.clear();
            stored.putInt(length).putBytes(records.getBytes(length), 0, length);
            segment.blocks.appendBytes(stored.getArray(), 0, stored.getSize());
          }
        });
  }

  private Segment reserveRows(int partition, int rowCount) {
    List<Segment> segments = segmentsOfPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
    if (segments.isEmpty() || segments.getLast().rowCount >= maxBatchLength) {
      segments.add(new Segment(store.createBuffer()));
    }
    segments.getLast().rowCount += rowCount;
    return segments.getLast();
  }

  /** Returns the own partitions that have rows, ascending. */
  public int[] listPartitions() {
    return segmentsOfPartition.keySet().stream().mapToInt(Integer::intValue).toArray();
  }

  public boolean hasRows(int partition) {
    return segmentsOfPartition.containsKey(partition);
  }

  /**
   * Passes the columns of each batch of {@code partition} to {@code handler}, sorted by id. A batch
   * ends after {@code minLength} rows where no blocks overlap, so that it can stay in the cache.
   */
  public void readBatches(int partition, int minLength, Consumer<long[][]> handler) {
    for (Segment segment : segmentsOfPartition.getOrDefault(partition, List.of())) {
      List<Block> blocks = listBlocks(segment.blocks.readBytes());
      for (int start = 0, end = 0; start < blocks.size(); start = end) {
        int rowCount = 0;
        for (long lastId = -1;
            end < blocks.size() && (rowCount < minLength || blocks.get(end).firstId <= lastId);
            end++) {
          rowCount += blocks.get(end).rowCount;
          lastId = Math.max(lastId, blocks.get(end).lastId);
        }
        handler.accept(sortRows(decodeBlocks(blocks.subList(start, end), rowCount)));
      }
    }
  }

  /**
   * Passes the columns of each block of {@code partition} to {@code handler}. The ids ascend within
   * a block, but blocks may overlap.
   */
  public void readBlocks(int partition, Consumer<long[][]> handler) {
    for (Segment segment : segmentsOfPartition.getOrDefault(partition, List.of())) {
      for (Block block : listBlocks(segment.blocks.readBytes())) {
        handler.accept(decodeBlocks(List.of(block), block.rowCount));
      }
    }
  }

  public void releasePartition(int partition) {
    segmentsOfPartition
        .getOrDefault(partition, List.of())
        .forEach(segment -> segment.blocks.clear());
    segmentsOfPartition.remove(partition);
  }

  /** Returns {@code columns} in the order of the first, which is stable. */
  public static long[][] sortRows(long[][] columns) {
    long[] ids = columns[0];
    int row = 1;
    while (row < ids.length && ids[row - 1] <= ids[row]) {
      row++;
    }
    if (row >= ids.length) {
      return columns;
    }
    int[] order = RadixSort.sortRows(ids);
    return Arrays.stream(columns)
        .map(column -> RadixSort.permute(column, order))
        .toArray(long[][]::new);
  }

  /** Returns the blocks by their first ids. */
  private static List<Block> listBlocks(byte[] bytes) {
    List<Block> blocks = new ArrayList<>();
    for (int offset = 0; offset < bytes.length; ) {
      int length = new ByteReader(bytes, offset, Integer.BYTES).getInt();
      ByteReader input = new ByteReader(bytes, offset + Integer.BYTES, length);
      long firstId = input.getVarLong();
      blocks.add(new Block(firstId, firstId + input.getVarLong(), input.getVarInt(), input));
      offset += Integer.BYTES + length;
    }
    blocks.sort(Comparator.comparingLong(Block::firstId));
    return blocks;
  }

  private long[][] decodeBlocks(List<Block> blocks, int rowCount) {
    long[][] columns = new long[columnCount][rowCount];
    int start = 0;
    for (Block block : blocks) {
      PatchedColumn.readAscendingLongs(block.columns, columns[0], start);
      for (int column = 1; column < columnCount; column++) {
        var _ = PatchedColumn.readLongs(block.columns, columns[column], start);
      }
      start += block.rowCount;
    }
    return columns;
  }
}
