package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.common.Hashing;
import io.deltaspan.ingest.input.ParsedInput.KeyedChunk;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.tables.rows.ParsedChunk;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Checks that the values of the edge_id column are unique across all workers. */
record EdgeIdValidator(Exchange exchange, ParsedInput input) {
  private static final long NONE = -1;

  /** Throws, on all workers, for the smallest duplicated id, naming its first two rows. */
  void validateUniqueness() {
    if (areIdsIncreasing()) {
      return;
    }
    // The offset makes the order unsigned, in which NONE is last.
    long edgeId =
        Reductions.minValue(exchange, findSmallestDuplicate() - Long.MIN_VALUE) + Long.MIN_VALUE;
    if (edgeId != NONE) {
      List<KeyedChunk> chunks = new ArrayList<>();
      input
          .getOwnChunks()
          .forEach(
              (chunk, parsed) ->
                  chunks.add(
                      new KeyedChunk(chunk, parsed, () -> parsed.getEdgeIds().toLongArray())));
      List<String> rows = input.locateRows(chunks, edgeId);
      throw createError(
          rows.get(1)
              + ": duplicate edge_id "
              + edgeId
              + ", first used at "
              + rows.getFirst()
              + "; to ignore the column and number the edges by row, pass --columns edge_id=-");
    }
  }

  /** Proves uniqueness without moving the ids in the common case of a table sorted by them. */
  private boolean areIdsIncreasing() {
    int chunkCount = input.getChunkCount();
    long[] bounds = new long[2 * chunkCount + 1];
    int unsortedFlagIndex = 2 * chunkCount;
    Arrays.fill(bounds, NONE);
    input
        .getOwnChunks()
        .forEach(
            (chunk, parsed) -> {
              LongArrayList ids = parsed.getEdgeIds();
              if (!ids.isEmpty()) {
                bounds[2 * chunk.index()] = ids.getLong(0);
                bounds[2 * chunk.index() + 1] = ids.topLong();
              }
              if (IntStream.range(1, ids.size())
                  .anyMatch(row -> ids.getLong(row - 1) >= ids.getLong(row))) {
                bounds[unsortedFlagIndex] = 1;
              }
            });
    long[] allBounds = exchange.allReduce(bounds, Exchange.Reducer.MAX);
    long previousId = NONE;
    for (int i = 0; i < unsortedFlagIndex; i += 2) {
      if (allBounds[i] != NONE && allBounds[i] <= previousId) {
        return false;
      }
      previousId = Math.max(previousId, allBounds[i + 1]);
    }
    return allBounds[unsortedFlagIndex] == NONE;
  }

  /** Partitions the ids by hash and returns the smallest duplicate in this worker's partition. */
  private long findSmallestDuplicate() {
    int workerCount = exchange.getWorkerCount();
    // The margin covers the hash's imbalance, so that the list does not grow.
    LongArrayList received = new LongArrayList((int) (1.02 * input.getRowCount() / workerCount));
    exchange.exchangeRecords(
        outbox -> {
          for (ParsedChunk parsed : input.getOwnChunks().values()) {
            // Sorting lets each chunk send an id at most twice, so a constant column floods no
            // worker.
            long[] ids = parsed.getEdgeIds().toLongArray();
            LongArrays.radixSort(ids);
            for (int i = 0; i < ids.length && (i < 2 || ids[i - 1] != ids[i - 2]); i++) {
              outbox.beginRecord(Hashing.selectBucket(ids[i], workerCount)).putLong(ids[i]);
            }
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            received.add(records.getLong());
          }
        });
    long[] ids = received.elements();
    LongArrays.radixSort(ids, 0, received.size());
    return IntStream.range(1, received.size())
        .filter(i -> ids[i - 1] == ids[i])
        .mapToLong(i -> ids[i])
        .findFirst()
        .orElse(NONE);
  }
}
