package io.deltaspan.ingest.derive;

import io.deltaspan.api.Change;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.schema.ColumnRole;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ObjIntConsumer;
import java.util.stream.LongStream;

/**
 * Finds the edges that the changes name. A snapshot has no index by edge id, so this is a hash
 * join: the changes are partitioned by id, and each cell sends its ids to their partitions. If the
 * changes are few, a Bloom filter keeps nearly all ids from being sent. If they exceed the memory,
 * the join takes several passes.
 */
final class EdgeJoin {
  private static final int MAX_FILTERED_ROW_COUNT = 1 << 17;
  private static final int FILTER_BITS_PER_ROW = 32;
  private static final long MAX_MAP_BYTES = 4L << 30;
  private static final int ROWS_PER_RECORD = 256;

  /** Makes the values of a {@link ChangeMap} non-negative, for their variable-length encoding. */
  private static final long VALUE_BIAS = -ChangeTable.VERTEX_ROW;

  /**
   * Receives a change of the edge at {@code position} in its cell, in the terms of {@link
   * ChangeMap}.
   */
  interface MatchConsumer {
    void acceptMatch(int position, long weight, long reverseWeight);
  }

  private final Worker worker;
  private final Exchange exchange;
  private final BaseSnapshot base;
  private final SpillStore store;
  private final List<ChangeTable> tables;
  private final boolean hasReverseWeights;
  private final int passCount;
  private final long[] filter;
  private final Map<Integer, SpillBuffer> matchesOfCell = new HashMap<>();
  private long maxEdgeId;

  /** Collective: runs the join. Throws, naming the row, for an unknown or a repeated edge id. */
  EdgeJoin(Worker worker, LoadMemory memory, BaseSnapshot base, List<ChangeTable> tables) {
    this.worker = worker;
    this.base = base;
    this.tables = tables;
    exchange = worker.getExchange();
    store = memory.store();
    hasReverseWeights =
        tables.stream()
            .anyMatch(
                table ->
                    table.change == Change.UPDATE_WEIGHTS
                        && table.columnNames.containsKey(ColumnRole.REVERSE_WEIGHT));
    long rowCount = tables.stream().mapToLong(table -> table.rowCount).sum();
    long mapBytes =
        ChangeMap.estimateBytes(rowCount, hasReverseWeights) / exchange.getWorkerCount();
    passCount = (int) (1 + mapBytes / Math.min(MAX_MAP_BYTES, memory.budgetBytes() / 2));
    store.setHeapLimit(memory.budgetBytes() / 4);
    filter =
        new long
            [rowCount > MAX_FILTERED_ROW_COUNT
                ? 0
                : (int) (1024 + rowCount * FILTER_BITS_PER_ROW / Long.SIZE)];
    long[] partitionSizes = inspectRows();
    maxEdgeId = Objects.requireNonNullElse(base.schema().maxEdgeId(), -1L);
    for (int pass = 0; pass < passCount; pass++) {
      ChangeMap changes =
          new ChangeMap(
              partitionSizes[pass * exchange.getWorkerCount() + exchange.getRank()],
              hasReverseWeights);
      partitionRows(pass, changes);
      matchCells(pass, changes);
      refuseId(changes.streamInvalidIds(false), "%2$s: edge_id %1$d is not in the base snapshot");
      refuseId(
          changes.streamInvalidIds(true),
          "%2$s: edge_id %1$d is already in the base snapshot; to number the added edges automatically, pass --columns edge_id=-");
    }
    maxEdgeId = Reductions.maxValue(exchange, maxEdgeId);
  }

  /** Returns the largest id that the base or one of its own bases has used. */
  long getMaxEdgeId() {
    return maxEdgeId;
  }

  boolean hasMatches(int cell) {
    return matchesOfCell.containsKey(cell);
  }

  void visitMatches(int cell, MatchConsumer consumer) {
    SpillBuffer matches = matchesOfCell.get(cell);
    for (ByteReader input = new ByteReader(matches == null ? new byte[0] : matches.readBytes());
        input.hasRemaining(); ) {
      consumer.acceptMatch(
          input.getVarInt(),
          input.getVarLong() - VALUE_BIAS,
          hasReverseWeights ? input.getVarLong() - VALUE_BIAS : ChangeMap.UNCHANGED);
    }
  }

  /** Collective: fills the filter, and returns the rows of each partition. */
  private long[] inspectRows() {
    long[] sizes = new long[passCount * exchange.getWorkerCount()];
    for (ChangeTable table : tables) {
      for (ChangeTable.Rows rows : table.rows) {
        for (long edgeId : rows.edgeIds().readLongs()) {
          sizes[findPartition(edgeId)]++;
          if (filter.length > 0) {
            filter[findFilterWord(edgeId)] |= computeFilterMask(edgeId);
          }
        }
      }
    }
    long[] union =
        exchange.allReduce(filter, Exchange.Reducer.forEachElement((left, right) -> left | right));
    System.arraycopy(union, 0, filter, 0, filter.length);
    return exchange.allReduce(sizes, Exchange.Reducer.SUM);
  }

  private int findPartition(long edgeId) {
    return Hashing.selectBucket(edgeId, passCount * exchange.getWorkerCount());
  }

  private int findFilterWord(long edgeId) {
    return (int) Math.unsignedMultiplyHigh(edgeId * 0x9e3779b97f4a7c15L, filter.length);
  }

  private static long computeFilterMask(long edgeId) {
    long hash = edgeId * 0xc2b2ae3d27d4eb4fL;
    return (1L << (hash >>> 58)) | (1L << (hash >>> 52)) | (1L << (hash >>> 46));
  }

  private void partitionRows(int pass, ChangeMap changes) {
    long[] repeatedId = {-1};
    long[] ids = new long[ROWS_PER_RECORD];
    long[] weights = new long[ROWS_PER_RECORD];
    long[] reverseWeights = new long[ROWS_PER_RECORD];
    exchange.exchangeRecords(
        outbox ->
            tables.forEach(
                table -> table.rows.forEach(rows -> sendRows(outbox, pass, table.change, rows))),
        (_, records) -> {
          while (records.hasRemaining()) {
            int count = 0;
            for (; count < ROWS_PER_RECORD && records.hasRemaining(); count++) {
              ids[count] = records.getVarLong();
              weights[count] = records.getVarLong() - VALUE_BIAS;
              reverseWeights[count] =
                  hasReverseWeights ? records.getVarLong() - VALUE_BIAS : ChangeMap.UNCHANGED;
            }
            changes.prefetchSlots(ids, count);
            for (int index = 0; index < count; index++) {
              if (!changes.putChange(ids[index], weights[index], reverseWeights[index])
                  && Long.compareUnsigned(ids[index], repeatedId[0]) < 0) {
                repeatedId[0] = ids[index];
              }
            }
          }
        });
    refuseId(
        Arrays.stream(repeatedId).filter(id -> id >= 0),
        "%3$s: duplicate edge_id %1$d, first used at %2$s; a derivation can change an edge only once");
  }

  private void sendRows(Exchange.Outbox outbox, int pass, Change change, ChangeTable.Rows rows) {
    long[] ids = rows.edgeIds().readLongs();
    long[] weights = rows.weights() == null ? null : rows.weights().readLongs();
    long[] reverseWeights =
        rows.reverseWeights() == null ? null : rows.reverseWeights().readLongs();
    long otherValue =
        switch (change) {
          case UPDATE_WEIGHTS -> ChangeMap.UNCHANGED;
          case REMOVE_EDGES -> ChangeMap.REMOVED;
          case ADD_EDGES -> ChangeMap.ADDED;
        };
    sendIds(
        outbox,
        pass,
        ids,
        (output, row) -> {
          output.putVarLong(VALUE_BIAS + (weights == null ? otherValue : weights[row]));
          if (hasReverseWeights) {
            output.putVarLong(
                VALUE_BIAS + (reverseWeights == null ? otherValue : reverseWeights[row]));
          }
        });
  }

  /**
   * Sends each id of this pass that the filter admits, and what {@code appender} adds for its
   * index.
   */
  private void sendIds(
      Exchange.Outbox outbox, int pass, long[] ids, ObjIntConsumer<ByteWriter> appender) {
    int workerCount = exchange.getWorkerCount();
    for (int index = 0; index < ids.length; index++) {
      long edgeId = ids[index];
      if (filter.length == 0
          || (~filter[findFilterWord(edgeId)] & computeFilterMask(edgeId)) == 0) {
        int rank = findPartition(edgeId) - pass * workerCount;
        if (rank >= 0 && rank < workerCount) {
          appender.accept(outbox.beginRecord(rank).putVarLong(edgeId), index);
        }
      }
    }
  }

  /** Collective: each worker matches one cell per round, which bounds the pending answers. */
  private void matchCells(int pass, ChangeMap changes) {
    int[] cells = base.listCells(exchange.getRank());
    long roundCount = Reductions.maxValue(exchange, cells.length);
    for (int round = 0; round < roundCount; round++) {
      worker.reportProgress(
          "finding the changed edges", (pass + (double) round / roundCount) / passCount);
      int cell = round < cells.length ? cells[round] : -1;
      long[] ids = cell < 0 ? new long[0] : Cell.decodeEdgeIds(base.parts().readPart(cell));
      for (long edgeId : ids) {
        maxEdgeId = Math.max(maxEdgeId, edgeId);
      }
      Map<Integer, List<ByteWriter>> answersOfRank = new HashMap<>();
      exchange.exchangeRecords(
          outbox -> sendIds(outbox, pass, ids, ByteWriter::putVarLong),
          (rank, requests) ->
              answerRequests(
                  changes, requests, answersOfRank.computeIfAbsent(rank, _ -> new ArrayList<>())));
      exchange.exchangeRecords(
          outbox ->
              answersOfRank.forEach(
                  (rank, answers) ->
                      answers.forEach(
                          record ->
                              outbox
                                  .beginRecord(rank)
                                  .putBytes(record.getArray(), 0, record.getSize()))),
          (_, records) -> {
            byte[] bytes = records.getBytes(records.getRemaining());
            matchesOfCell
                .computeIfAbsent(cell, _ -> store.createBuffer())
                .appendBytes(bytes, 0, bytes.length);
          });
    }
  }

  private void answerRequests(ChangeMap changes, ByteReader requests, List<ByteWriter> answers) {
    long[] ids = new long[ROWS_PER_RECORD];
    int[] positions = new int[ROWS_PER_RECORD];

    while (requests.hasRemaining()) {
      int count = 0;
      for (; count < ids.length && requests.hasRemaining(); count++) {
        ids[count] = requests.getVarLong();
        positions[count] = requests.getVarInt();
      }
      changes.prefetchSlots(ids, count);
      ByteWriter output = new ByteWriter(6 * count);
      for (int index = 0; index < count; index++) {
        int slot = changes.matchEdge(ids[index]);
        if (slot != ChangeMap.NOT_FOUND) {
          output.putVarLong(positions[index]).putVarLong(VALUE_BIAS + changes.getWeight(slot));
          if (hasReverseWeights) {
            output.putVarLong(VALUE_BIAS + changes.getReverseWeight(slot));
          }
        }
      }
      if (output.getSize() > 0) {
        answers.add(output);
      }
    }
  }

  /**
   * Collective: throws if any worker has an id. The message takes the smallest one, and its rows.
   */
  void refuseId(LongStream edgeIds, String message) {
    // The smallest id has the largest code, and -1 stands for none.
    long code =
        Reductions.maxValue(exchange, edgeIds.map(id -> Long.MAX_VALUE - id).max().orElse(-1));
    if (code >= 0) {
      List<Object> arguments = new ArrayList<>(List.of(Long.MAX_VALUE - code));
      for (ChangeTable table : tables) {
        arguments.addAll(table.locateRows(Long.MAX_VALUE - code));
      }
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, message.formatted(arguments.toArray()));
    }
  }
}
