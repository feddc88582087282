package io.deltaspan.ingest.partition;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;

/**
 * Bit-packed edges in a worker's store. Their endpoints are the user's ids.
 *
 * @param columns as {@link EdgeBatch#listColumns} orders them
 * @param ranges the smallest and the largest value of each column
 */
public record EdgeChunk(int edgeCount, List<SpillBuffer> columns, List<Field> ranges) {
  static final int SOURCE = 0;
  static final int TARGET = 1;
  static final int WEIGHT = 2;
  static final int EDGE_ID = 3;
  static final int ARC_CODE = 4;
  static final int CLOSURE_CODE = 5;
  static final int MAX_COLUMN_COUNT = 6;

  public static EdgeChunk storeBatch(SpillStore store, EdgeBatch batch) {
    return storeColumns(store, batch.listColumns());
  }

  /** {@code columns} are those of a batch, or only the endpoints of rows that are no edges. */
  public static EdgeChunk storeColumns(SpillStore store, List<long[]> columns) {
    return new EdgeChunk(
        columns.getFirst().length,
        columns.stream().map(store::storeLongs).toList(),
        columns.stream().map(EdgeChunk::measureRange).toList());
  }

  /**
   * Returns this chunk with consecutive edge ids from {@code firstId}, and releases the old ones.
   */
  public EdgeChunk renumberEdges(SpillStore store, long firstId) {
    long[] edgeIds = new long[edgeCount];
    Arrays.setAll(edgeIds, edge -> firstId + edge);
    return replaceColumn(store, EDGE_ID, edgeIds);
  }

  public boolean hasOnlyEndpoints() {
    return columns.size() == WEIGHT;
  }

  /** Returns the edges and releases them in the store. */
  public EdgeBatch takeBatch() {
    return EdgeBatch.fromColumns(columns.stream().map(SpillBuffer::takeLongs).toList());
  }

  /** Returns this chunk with other values in one column, and releases the old ones. */
  EdgeChunk replaceColumn(SpillStore store, int column, long[] values) {
    columns.get(column).clear();
    List<SpillBuffer> newColumns = new ArrayList<>(columns);
    List<Field> newRanges = new ArrayList<>(ranges);
    newColumns.set(column, store.storeLongs(values));
    newRanges.set(column, measureRange(values));
    return new EdgeChunk(edgeCount, newColumns, newRanges);
  }

  /**
   * Passes the first {@code columnCount} columns to {@code handler}, with zeros where the chunk
   * lacks one. {@code buffers} has an array per column, which this replaces if it is too short.
   */
  void readBatches(int columnCount, byte[][] buffers, RecordFormat.BatchHandler handler) {
    long[][] batch = new long[columnCount][RecordFormat.BATCH_LENGTH];
    ByteReader[] readers = new ByteReader[Math.min(columnCount, columns.size())];
    for (int column = 0; column < readers.length; column++) {
      int size = columns.get(column).getSize();
      if (buffers[column].length < size + Long.BYTES) {
        buffers[column] = new byte[size + size / 8 + Long.BYTES];
      }
      readers[column] = new ByteReader(columns.get(column).readBytes(buffers[column]), 0, size);
      var _ = readers[column].getVarInt();
    }
    for (int start = 0; start < edgeCount; start += RecordFormat.BATCH_LENGTH) {
      int count = Math.min(RecordFormat.BATCH_LENGTH, edgeCount - start);
      for (int column = 0; column < readers.length; column++) {
        readers[column].getPackedBlocks(batch[column], 0, count);
      }
      handler.handleBatch(batch, count);
    }
  }

  /** Collective: returns the range of one column in all workers' {@code chunks}. */
  static Field collectRange(Exchange exchange, Collection<EdgeChunk> chunks, int column) {
    // The complement reverses the order, so that one reduction finds both ends.
    long[] maxima = {Long.MIN_VALUE, Long.MIN_VALUE};
    for (EdgeChunk chunk : chunks) {
      Field range = column < chunk.ranges.size() ? chunk.ranges.get(column) : Field.upTo(0);
      maxima[0] = Math.max(maxima[0], ~range.min());
      maxima[1] = Math.max(maxima[1], range.max());
    }
    maxima = exchange.allReduce(maxima, Exchange.Reducer.MAX);
    return new Field(~maxima[0], maxima[1]);
  }

  private static Field measureRange(long[] values) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (long value : values) {
      min = Math.min(min, value);
      max = Math.max(max, value);
    }
    return new Field(min, max);
  }
}
