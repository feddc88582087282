package io.deltaspan.ingest.input;

import io.deltaspan.ingest.input.InputPlan.Chunk;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.rows.ParsedChunk;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * One worker's part in parsing all chunks of a load.
 *
 * <p>Every chunk is parsed on the speculation that it starts at a record boundary. A chunk that
 * ends inside a record passes the remainder to the next chunk, which is parsed again. When no
 * remainder changes any more, the result equals that of a sequential parser, by induction from the
 * first chunk. Errors count only then, since a failed speculation produces false ones.
 */
final class ParallelParser {
  private static final byte[] NO_BYTES = new byte[0];

  private final Worker worker;
  private final Exchange exchange;
  private final DeferredFailures failures;
  private final InputPlan plan;
  private final ChunkReader reader;
  private final LoadMemory memory;
  private final List<Chunk> ownChunks;

  private final Map<Chunk, ParsedChunk> parsedChunks =
      new TreeMap<>(Comparator.comparingInt(Chunk::index));
  private final Map<Chunk, byte[]> sentRemainders = new HashMap<>();
  private long rowCount;
  private long parseNanos;

  ParallelParser(Worker worker, InputPlan plan, ChunkReader reader, LoadMemory memory) {
    this.memory = memory;
    this.worker = worker;
    this.plan = plan;
    exchange = worker.getExchange();
    failures = new DeferredFailures(exchange);
    this.reader = reader;
    ownChunks =
        plan.getChunks().stream()
            .filter(chunk -> plan.getRank(chunk) == exchange.getRank())
            .toList();
  }

  ParsedInput parseInput() {
    // The rows of a large input will go to all workers.
    if (plan.getChunks().size() >= exchange.getWorkerCount()) {
      exchange.openConnections();
    }
    Map<Chunk, byte[]> prefixes = new LinkedHashMap<>();
    ownChunks.forEach(chunk -> prefixes.put(chunk, NO_BYTES));
    do {
      prefixes.forEach(
          (chunk, prefix) -> {
            exchange.checkAborted();
            if (!failures.hasLocalFailure()) {
              failures.runAction(chunk.index(), () -> parseChunk(chunk, prefix));
            }
          });
    } while (passRemainders(prefixes));
    return new ParsedInput(
        exchange, plan, parsedChunks, (long) (1e9 * rowCount / Math.max(1, parseNanos)));
  }

  private void parseChunk(Chunk chunk, byte[] prefix) {
    ParsedChunk previous = parsedChunks.remove(chunk);
    if (previous != null) {
      rowCount -= previous.getRowCount();
      previous.discardRows();
    }
    memory.requireParserCapacity(rowCount + reader.getDeclaredRowCount(chunk));
    memory.reserveBytes(
        reader.estimateSliceBytes(chunk),
        "reading a row group of " + plan.getFile(chunk.fileIndex()).getName(),
        "write smaller row groups");
    long startNanos = System.nanoTime();
    ParsedChunk parsed = reader.parseChunk(chunk, prefix);
    parseNanos += System.nanoTime() - startNanos;
    parsed.moveToStore(memory.store());
    parsedChunks.put(chunk, parsed);
    rowCount += parsed.getRowCount();
    memory.requireParserCapacity(rowCount);
    worker.reportProgress("parse", (double) parsedChunks.size() / ownChunks.size());
  }

  /**
   * Sends each remainder that changed to the next chunk, and replaces {@code prefixes} by those
   * received. Returns whether any worker sent one, or throws the first failure of any worker.
   */
  private boolean passRemainders(Map<Chunk, byte[]> prefixes) {
    List<Chunk> changed =
        prefixes.keySet().stream()
            .filter(_ -> !failures.hasLocalFailure())
            .filter(
                chunk ->
                    !Arrays.equals(
                        getRemainder(chunk), sentRemainders.getOrDefault(chunk, NO_BYTES)))
            .toList();
    prefixes.clear();
    long[] counts =
        exchange.runSuperstep(
            outbox -> {
              for (Chunk chunk : changed) {
                Chunk next = plan.getChunks().get(chunk.index() + 1);
                outbox
                    .beginRecord(plan.getRank(next))
                    .putInt(next.index())
                    .putByteArray(getRemainder(chunk));
                sentRemainders.put(chunk, getRemainder(chunk));
              }
              return new long[] {changed.size(), failures.hasLocalFailure() ? 1 : 0};
            },
            (_, records) -> {
              while (records.hasRemaining()) {
                prefixes.put(plan.getChunks().get(records.getInt()), records.getByteArray());
              }
            },
            Exchange.Reducer.SUM);
    if (counts[1] > 0) {
      failures.throwFirstFailure();
    }
    return counts[0] > 0;
  }

  private byte[] getRemainder(Chunk chunk) {
    return Objects.requireNonNull(parsedChunks.get(chunk)).getRemainder();
  }
}
