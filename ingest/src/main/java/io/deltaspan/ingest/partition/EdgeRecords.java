package io.deltaspan.ingest.partition;

import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.ingest.records.RecordFormat;
import io.deltaspan.ingest.records.RecordFormat.Field;
import io.deltaspan.ingest.records.RecordStore;
import io.deltaspan.runtime.Exchange;
import java.util.Deque;

/**
 * The records in which edges travel: to the owner of their home vertex, and from there to its cell.
 * The home is the source, unless only the target is not a hub.
 *
 * <p>An end is a reference: twice a handle, or twice a hub index plus 1. At the home's owner, a
 * home that is no hub has its index in place of its handle.
 */
final class EdgeRecords {
  static final int HOME = EdgeChunk.SOURCE;

  /** Twice the reference of the other end, plus 1 if that is the source. */
  static final int OTHER = EdgeChunk.TARGET;

  static final int WEIGHT = EdgeChunk.WEIGHT;
  static final int EDGE_ID = EdgeChunk.EDGE_ID;
  static final int ARC_CODE = EdgeChunk.ARC_CODE;
  static final int CLOSURE_CODE = EdgeChunk.CLOSURE_CODE;

  /** A cell, in the records that name one. */
  static final int CELL = EdgeChunk.MAX_COLUMN_COUNT;

  private EdgeRecords() {}

  static boolean isHub(long reference) {
    return (reference & 1) == 1;
  }

  static Field getReferenceField(Field handleField, HubTable hubs) {
    return Field.upTo(2 * Math.max(handleField.max(), hubs.getHubCount() - 1L) + 1);
  }

  /**
   * Collective: consumes the chunks of {@code input}, and returns the edges of this worker's homes.
   */
  static RecordStore sendToHomes(
      Exchange exchange, InputGraph input, HubTable hubs, SpillStore store) {
    Deque<EdgeChunk> chunks = input.chunks();
    RecordFormat format =
        new RecordFormat(
            getReferenceField(input.handles().getIndexField(), hubs),
            Field.upTo(2 * getReferenceField(input.handles().getHandleField(), hubs).max() + 1),
            EdgeChunk.collectRange(exchange, chunks, WEIGHT),
            EdgeChunk.collectRange(exchange, chunks, EDGE_ID),
            EdgeChunk.collectRange(exchange, chunks, ARC_CODE),
            EdgeChunk.collectRange(exchange, chunks, CLOSURE_CODE),
            Field.upTo(0));
    RecordStore edges = new RecordStore(store, format);
    byte[][] buffers = new byte[EdgeChunk.MAX_COLUMN_COUNT][0];
    int[] ranks = new int[RecordFormat.BATCH_LENGTH];
    edges.receiveRecords(
        exchange,
        sender -> {
          while (!chunks.isEmpty()) {
            EdgeChunk chunk = chunks.removeFirst();
            chunk.readBatches(
                EdgeChunk.MAX_COLUMN_COUNT,
                buffers,
                (columns, count) -> {
                  input.numbering().convertToHandles(columns[EdgeChunk.SOURCE], count);
                  input.numbering().convertToHandles(columns[EdgeChunk.TARGET], count);
                  selectHomes(
                      columns, count, hubs, input.handles().codec(), exchange.getRank(), ranks);
                  sender.sendBatch(columns, ranks, count);
                });
            chunk.columns().forEach(SpillBuffer::clear);
          }
        });
    return edges;
  }

  /** Replaces the handles of sources and targets. An edge between two hubs stays on this worker. */
  private static void selectHomes(
      long[][] columns, int count, HubTable hubs, HandleCodec codec, int ownRank, int[] ranks) {
    long[] homes = columns[HOME];
    long[] others = columns[OTHER];
    for (int row = 0; row < count; row++) {
      long source = findReference(homes[row], hubs);
      long target = findReference(others[row], hubs);
      long isSwapped = source & ~target & 1;
      long difference = (source ^ target) & -isSwapped;
      long home = source ^ difference;
      others[row] = (target ^ difference) << 1 | isSwapped;
      homes[row] = isHub(home) ? home : 2L * codec.getIndex(home >>> 1);
      ranks[row] = isHub(home) ? ownRank : codec.getOwner(home >>> 1);
    }
  }

  private static long findReference(long handle, HubTable hubs) {
    int hubIndex = hubs.findHubIndex(handle);
    return hubIndex == HubTable.NOT_A_HUB ? 2 * handle : 2L * hubIndex + 1;
  }
}
