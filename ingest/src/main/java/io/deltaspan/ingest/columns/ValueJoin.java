package io.deltaspan.ingest.columns;

import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.ingest.input.ValueTable;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.ingest.records.RecordSender;
import io.deltaspan.ingest.records.RecordStore;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A distributed hash join that gives each cell the table's values of its keys. Rows and keys wait
 * in the spill store, in partitions of which a worker holds one at a time.
 */
final class ValueJoin {
  static final long NO_ROW = Long.MAX_VALUE;

  /**
   * The first row index of each kind in any worker's rows, or {@link #NO_ROW}.
   *
   * @param conflicting has a value in a column in which another row with its key has one
   * @param empty belongs to a cell, and has an {@link ValueTable#EMPTY} value
   * @param unmatched belongs to no cell
   */
  record FirstRows(long conflicting, long empty, long unmatched) {}

  private static final Field ANY_KEY = new Field(Long.MIN_VALUE, Long.MAX_VALUE);
  private static final int BUDGET_PER_VALUE = 64;

  /** Collects single records into the batches of a {@link RecordSender}. */
  private static final class Batch implements AutoCloseable {
    final RecordSender sender;
    final long[][] fields;
    final int[] ranks = new int[RecordFormat.BATCH_LENGTH];
    int count;

    Batch(RecordSender sender, int fieldCount) {
      this.sender = sender;
      fields = new long[fieldCount][RecordFormat.BATCH_LENGTH];
    }

    /** Sets the first three fields of a record, and the others from a row of {@code values}. */
    void addRecord(int rank, long first, long second, long third, long[][] values, int row) {
      ranks[count] = rank;
      fields[0][count] = first;
      fields[1][count] = second;
      fields[2][count] = third;
      for (int column = 0; column < values.length; column++) {
        fields[3 + column][count] = values[column][row];
      }
      if (++count == ranks.length) {
        close();
      }
    }

    @Override
    public void close() {
      sender.sendBatch(fields, ranks, count);
      count = 0;
    }
  }

  private final Exchange exchange;
  private final SpillStore store;
  private final long[] maxValues;
  private final int ownPartitionCount;

  /** Records of a partition, a key, a row index and the values. */
  private final List<RecordStore> rows;

  /** By own cell: records of that index, a position, 0 and the values. */
  private List<RecordStore> replies = List.of();

  private long firstConflicting = NO_ROW;
  private long firstEmpty = NO_ROW;
  private long firstUnmatched = NO_ROW;
  private long unmatchedCount;

  /** Collective: distributes the {@code rowCount} rows that all workers' {@code producer} pass. */
  ValueJoin(
      Exchange exchange,
      LoadMemory memory,
      long[] maxValues,
      long rowCount,
      Consumer<ValueTable.ChunkHandler> producer) {
    this.exchange = exchange;
    this.maxValues = maxValues;
    store = memory.store();
    long partitionLength =
        Math.clamp(
            memory.budgetBytes() / BUDGET_PER_VALUE / (4L + maxValues.length), 1 << 10, 1 << 19);
    ownPartitionCount =
        (int)
            Reductions.maxValue(
                exchange, 1 + rowCount / partitionLength / exchange.getWorkerCount());
    RecordFormat format =
        createFormat(Field.upTo(ownPartitionCount - 1L), ANY_KEY, Field.upTo(rowCount));
    rows = RecordStore.createStores(store, format, ownPartitionCount);
    RecordStore.shuffleToStores(
        exchange,
        format,
        sender -> {
          try (Batch batch = new Batch(sender, 3 + maxValues.length)) {
            producer.accept(
                (firstRowIndex, keys, values) -> {
                  for (int row = 0; row < keys.length; row++) {
                    sendKey(batch, keys[row], firstRowIndex + row, values, row);
                  }
                });
          }
        },
        0,
        rows);
  }

  private RecordFormat createFormat(Field... firstFields) {
    return new RecordFormat(
        Stream.concat(
                Stream.of(firstFields),
                Arrays.stream(maxValues).mapToObj(max -> new Field(ValueTable.ABSENT, max)))
            .toArray(Field[]::new));
  }

  private void sendKey(Batch batch, long key, long payload, long[][] values, int row) {
    int partition = Hashing.selectBucket(key, ownPartitionCount * exchange.getWorkerCount());
    batch.addRecord(
        partition / ownPartitionCount, partition % ownPartitionCount, key, payload, values, row);
  }

  /**
   * Collective: finds the values of the {@code keys} of each own cell, for {@link #takeValues}.
   *
   * @param allowsRepeats whether two rows may give a key the same value in one column
   */
  FirstRows joinCells(List<SpillBuffer> keys, boolean allowsRepeats) {
    long maxCellCount = Math.max(1, Reductions.maxValue(exchange, keys.size()));
    // An address is a worker's slot of a cell above bit 32, and a position below it.
    RecordFormat requestFormat =
        new RecordFormat(
            Field.upTo(ownPartitionCount - 1L),
            ANY_KEY,
            Field.upTo((maxCellCount * exchange.getWorkerCount()) << Integer.SIZE));
    List<RecordStore> requests = RecordStore.createStores(store, requestFormat, ownPartitionCount);
    RecordStore.shuffleToStores(
        exchange,
        requestFormat,
        sender -> {
          try (Batch batch = new Batch(sender, 3)) {
            long[][] noValues = {};
            for (int index = 0; index < keys.size(); index++) {
              exchange.checkAborted();
              long[] cellKeys = keys.get(index).readLongs();
              long slot = exchange.getRank() * maxCellCount + index;
              for (int position = 0; position < cellKeys.length; position++) {
                sendKey(batch, cellKeys[position], slot << Integer.SIZE | position, noValues, 0);
              }
            }
          }
        },
        0,
        requests);
    RecordFormat replyFormat =
        createFormat(Field.upTo(maxCellCount - 1), Field.upTo(Integer.MAX_VALUE), Field.upTo(0));
    replies = RecordStore.createStores(store, replyFormat, keys.size());
    RecordStore.shuffleToStores(
        exchange,
        replyFormat,
        sender -> {
          try (Batch batch = new Batch(sender, 3 + maxValues.length)) {
            for (int partition = 0; partition < ownPartitionCount; partition++) {
              exchange.checkAborted();
              joinPartition(
                  rows.get(partition).takeColumns(),
                  requests.get(partition),
                  maxCellCount,
                  allowsRepeats,
                  batch);
            }
          }
        },
        0,
        replies);
    return Reductions.reduceRecord(
        exchange,
        new FirstRows(firstConflicting, firstEmpty, firstUnmatched),
        Exchange.Reducer.MIN);
  }

  private void joinPartition(
      long[][] fields,
      RecordStore requests,
      long maxCellCount,
      boolean allowsRepeats,
      Batch batch) {
    long[] keys = fields[1];
    long[] rowIndexes = fields[2];
    long[][] values = Arrays.copyOfRange(fields, 3, fields.length);
    Long2IntMap rowOfKey = new Long2IntOpenHashMap(keys.length);
    rowOfKey.defaultReturnValue(-1);
    BitSet unmatched = new BitSet();
    for (int row = 0; row < keys.length; row++) {
      int other = rowOfKey.putIfAbsent(keys[row], row);
      if (other < 0) {
        unmatched.set(row);
      } else if (!mergeRows(values, row, other, allowsRepeats)) {
        firstConflicting = Math.min(firstConflicting, Math.max(rowIndexes[row], rowIndexes[other]));
      }
    }
    requests.takeRecords(
        (request, count) -> {
          for (int index = 0; index < count; index++) {
            int row = rowOfKey.get(request[1][index]);
            if (row >= 0) {
              unmatched.clear(row);
              for (long[] column : values) {
                firstEmpty =
                    column[row] == ValueTable.EMPTY
                        ? Math.min(firstEmpty, rowIndexes[row])
                        : firstEmpty;
              }
              long slot = request[2][index] >>> Integer.SIZE;
              batch.addRecord(
                  (int) (slot / maxCellCount),
                  slot % maxCellCount,
                  request[2][index] & Integer.MAX_VALUE,
                  0,
                  values,
                  row);
            }
          }
        });
    unmatched.stream().forEach(row -> firstUnmatched = Math.min(firstUnmatched, rowIndexes[row]));
    unmatchedCount += unmatched.cardinality();
  }

  /** Fills the absent values of {@code target} from {@code row}; false if the two disagree. */
  private static boolean mergeRows(long[][] values, int row, int target, boolean allowsRepeats) {
    for (long[] column : values) {
      if (column[target] == ValueTable.ABSENT) {
        column[target] = column[row];
      } else if (column[row] != ValueTable.ABSENT
          && (column[row] != column[target] || !allowsRepeats)) {
        return false;
      }
    }
    return true;
  }

  /** Collective: returns the number of keys that belong to no cell. */
  long countUnmatchedKeys() {
    return Reductions.sumValue(exchange, unmatchedCount);
  }

  /** Returns the columns of the own cell at {@code index}, with ABSENT where no row has a value. */
  long[][] takeValues(int index, int keyCount) {
    long[][] values = new long[maxValues.length][keyCount];
    for (long[] column : values) {
      Arrays.fill(column, ValueTable.ABSENT);
    }
    replies
        .get(index)
        .takeRecords(
            (reply, count) -> {
              for (int column = 0; column < values.length; column++) {
                for (int row = 0; row < count; row++) {
                  values[column][(int) reply[1][row]] = reply[3 + column][row];
                }
              }
            });
    return values;
  }
}
