package io.deltaspan.ingest.input;

import io.deltaspan.common.SpillStore;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.ingest.partition.EdgeChunk;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Evens out the workers' edges after parsing. A Parquet file may have fewer row groups than there
 * are workers, and the memory and the time of the later phases follow the largest share.
 */
final class EdgeBalancer {
  /** Shares are left as they are unless the largest exceeds the mean by this factor and count. */
  private static final double MAX_IMBALANCE = 1.15;

  private static final int MIN_EXCESS_EDGE_COUNT = 1 << 15;
  private static final int EDGES_PER_RECORD = 1 << 15;

  private record Received(int senderRank, EdgeChunk chunk) {}

  private EdgeBalancer() {}

  /** Replaces the content of {@code chunks} by an even share. A collective call. */
  static void balanceEdges(Exchange exchange, List<EdgeChunk> chunks, SpillStore store) {
    int rank = exchange.getRank();
    long[] operand = new long[exchange.getWorkerCount()];
    operand[rank] = chunks.stream().mapToLong(EdgeChunk::edgeCount).sum();
    long[] counts = exchange.allReduce(operand, Exchange.Reducer.SUM);
    long share = Math.ceilDiv(Arrays.stream(counts).sum(), counts.length);
    if (Arrays.stream(counts).max().orElse(0) <= MAX_IMBALANCE * share + MIN_EXCESS_EDGE_COUNT) {
      return;
    }
    List<Received> received = new ArrayList<>();
    exchange.exchangeRecords(
        outbox -> {
          // All workers match surpluses with deficits in rank order, and each sends its own.
          int receiver = 0;
          for (int sender = 0; sender <= rank; sender++) {
            while (counts[sender] > share) {
              while (counts[receiver] >= share) {
                receiver++;
              }
              long count = Math.min(counts[sender] - share, share - counts[receiver]);
              counts[sender] -= count;
              counts[receiver] += count;
              if (sender == rank) {
                sendLastEdges(chunks, store, count, receiver, outbox);
              }
            }
          }
        },
        (senderRank, records) -> {
          while (records.hasRemaining()) {
            List<long[]> columns =
                Stream.generate(records::getPackedLongs).limit(records.getByte()).toList();
            received.add(
                new Received(
                    senderRank, EdgeChunk.storeBatch(store, EdgeBatch.fromColumns(columns))));
          }
        });
    received.sort(Comparator.comparingInt(Received::senderRank));
    received.forEach(entry -> chunks.add(entry.chunk()));
  }

  private static void sendLastEdges(
      List<EdgeChunk> chunks,
      SpillStore store,
      long edgeCount,
      int receiver,
      Exchange.Outbox outbox) {
    for (long remaining = edgeCount; remaining > 0; ) {
      EdgeBatch batch = chunks.removeLast().takeBatch();
      int keptCount = (int) Math.max(0, batch.getEdgeCount() - remaining);
      remaining -= batch.getEdgeCount() - keptCount;
      for (int start = keptCount; start < batch.getEdgeCount(); start += EDGES_PER_RECORD) {
        List<long[]> columns =
            batch
                .copyRange(start, Math.min(start + EDGES_PER_RECORD, batch.getEdgeCount()))
                .listColumns();
        columns.forEach(outbox.beginRecord(receiver).putByte(columns.size())::putPackedLongs);
      }
      if (keptCount > 0) {
        chunks.add(EdgeChunk.storeBatch(store, batch.copyRange(0, keptCount)));
      }
    }
  }
}
