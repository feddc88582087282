package io.deltaspan.ingest.partition;

import io.deltaspan.common.SpillStore;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.ingest.records.RecordSender;
import io.deltaspan.ingest.records.RecordStore;
import io.deltaspan.runtime.Exchange;
import java.util.Arrays;
import java.util.Collection;

/**
 * Counts the edge ends at each vertex. A sender combines the repeats of a frequent vertex in a
 * direct-mapped cache, so that a hub does not flood its owner.
 */
final class DegreeCounter {
  private static final int CACHE_BITS = 11;

  /** A repeated handle keeps its slot for this many endpoints at most. */
  private static final int FLUSH_INTERVAL = 1 << 16;

  private static final long NO_HANDLE = -1;

  private final HandleCodec codec;
  private final RecordSender firstEnds;
  private final RecordSender repeats;
  private final long[] cachedHandles = new long[1 << CACHE_BITS];
  private final int[] repeatCounts = new int[1 << CACHE_BITS];
  private final long[][] indexes = new long[1][RecordFormat.BATCH_LENGTH];
  private final int[] ranks = new int[RecordFormat.BATCH_LENGTH];
  private int unflushedCount;

  private DegreeCounter(HandleCodec codec, RecordSender firstEnds, RecordSender repeats) {
    this.codec = codec;
    this.firstEnds = firstEnds;
    this.repeats = repeats;
    Arrays.fill(cachedHandles, NO_HANDLE);
  }

  /**
   * Collective: returns the degree at each index of this worker, at most {@link CellPlan#MAX_LOAD}.
   */
  static int[] countDegrees(
      Exchange exchange,
      Collection<EdgeChunk> chunks,
      VertexNumbering numbering,
      HandleSpace handles,
      SpillStore store) {
    int[] degrees = new int[numbering.getIndexCount()];
    HandleCodec codec = handles.codec();
    Field countField = Field.upTo(2 * FLUSH_INTERVAL);
    RecordStore repeats =
        new RecordStore(store, new RecordFormat(handles.getHandleField(), countField));
    new RecordFormat(handles.getIndexField())
        .shuffleRecords(
            exchange,
            sender ->
                repeats.appendRecords(
                    repeatSender ->
                        new DegreeCounter(codec, sender, repeatSender)
                            .addChunks(chunks, numbering)),
            (columns, count) -> {
              long[] vertices = columns[0];
              for (int row = 0; row < count; row++) {
                degrees[(int) vertices[row]] =
                    Math.min(CellPlan.MAX_LOAD, degrees[(int) vertices[row]] + 1);
              }
            });
    handles.addAtOwners(
        exchange,
        countField,
        degrees,
        sink ->
            repeats.takeRecords(
                (columns, count) -> {
                  for (int row = 0; row < count; row++) {
                    sink.addValue(columns[0][row], (int) columns[1][row]);
                  }
                }));
    return degrees;
  }

  private void addChunks(Collection<EdgeChunk> chunks, VertexNumbering numbering) {
    byte[][] buffers = new byte[2][0];
    for (EdgeChunk chunk : chunks) {
      chunk.readBatches(
          2,
          buffers,
          (columns, count) -> {
            for (long[] endpoints : columns) {
              numbering.convertToHandles(endpoints, count);
              addHandles(endpoints, count);
            }
          });
    }
    flushRepeats();
  }

  private void addHandles(long[] handles, int count) {
    int sentCount = 0;
    for (int row = 0; row < count; row++) {
      long handle = handles[row];
      int slot = (int) ((handle * 0x9e3779b97f4a7c15L) >>> -CACHE_BITS);
      if (cachedHandles[slot] == handle) {
        repeatCounts[slot]++;
        continue;
      }
      if (repeatCounts[slot] == 0) {
        cachedHandles[slot] = handle;
      }
      indexes[0][sentCount] = codec.getIndex(handle);
      ranks[sentCount++] = codec.getOwner(handle);
    }
    firstEnds.sendBatch(indexes, ranks, sentCount);
    unflushedCount += count;
    if (unflushedCount >= FLUSH_INTERVAL) {
      flushRepeats();
    }
  }

  private void flushRepeats() {
    for (int slot = 0; slot < repeatCounts.length; slot++) {
      if (repeatCounts[slot] > 0) {
        repeats.addRecord(0, cachedHandles[slot], repeatCounts[slot]);
        repeatCounts[slot] = 0;
      }
    }
    unflushedCount = 0;
  }
}
