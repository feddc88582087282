package io.deltaspan.server.load;

import io.deltaspan.common.Json;
import io.deltaspan.engine.Worker;
import io.deltaspan.formats.edges.ChunkParser;
import io.deltaspan.formats.edges.ColumnResolver;
import io.deltaspan.formats.edges.FileLayout;
import io.deltaspan.formats.edges.LayoutDetector;
import io.deltaspan.formats.edges.ParsedChunk;
import io.deltaspan.formats.edges.WeightOptions;
import io.deltaspan.server.load.ChunkReader.Content;
import io.deltaspan.server.load.InputPlan.Chunk;
import io.deltaspan.transport.Exchange;
import java.nio.ByteBuffer;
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
 * <p>The owner of a file's first chunk detects the layout and sends it to the owners of the others.
 * Every chunk is then parsed on the speculation that it starts at a record boundary. A chunk that
 * ends inside a record passes the remainder to the next chunk, which is parsed again. When no
 * remainder changes any more, the result equals that of a sequential parser, by induction from the
 * first chunk. Errors count only then, since a failed speculation produces false ones.
 */
final class ParallelParser {
  private static final byte[] NO_BYTES = new byte[0];

  private final Worker worker;
  private final Exchange exchange;
  private final Agreement agreement;
  private final InputPlan plan;
  private final ChunkReader reader;
  private final long nodeBudgetBytes;
  private final List<Chunk> ownChunks;
  private final Map<Integer, FileLayout> layoutsByFile = new HashMap<>();
  private final Map<Chunk, ParsedChunk> parsedChunks =
      new TreeMap<>(Comparator.comparingInt(Chunk::index));
  private final Map<Chunk, byte[]> sentRemainders = new HashMap<>();
  private long rowCount;

  ParallelParser(Worker worker, InputPlan plan, InputReader.NodeContext context) {
    this.worker = worker;
    this.plan = plan;
    exchange = worker.getExchange();
    agreement = new Agreement(exchange);
    reader = new ChunkReader(plan, context);
    ownChunks =
        plan.getChunks().stream().filter(chunk -> chunk.rank() == exchange.getRank()).toList();
    int nodeId = context.nodeIdOfRank()[exchange.getRank()];
    long localWorkerCount =
        Arrays.stream(context.nodeIdOfRank()).filter(id -> id == nodeId).count();
    nodeBudgetBytes =
        Math.min(worker.getMemoryBudgetBytes(), Long.MAX_VALUE / localWorkerCount)
            * localWorkerCount;
  }

  ParsedInput parseInput(ColumnResolver columns, WeightOptions options) {
    distributeLayouts(gatherHeads(), columns);
    Map<Chunk, byte[]> prefixes = new LinkedHashMap<>();
    ownChunks.forEach(chunk -> prefixes.put(chunk, NO_BYTES));
    do {
      prefixes.forEach(
          (chunk, prefix) -> {
            exchange.checkAborted();
            if (!agreement.hasLocalFailure()) {
              agreement.runDeferringFailure(
                  chunk.index(), () -> parseChunk(chunk, prefix, options));
            }
          });
      agreement.throwFirstFailure();
    } while (passRemainders(prefixes));
    return new ParsedInput(exchange, plan, layoutsByFile, parsedChunks);
  }

  /** Returns the heads of the files whose first chunk this worker owns, by file index. */
  private Map<Integer, byte[]> gatherHeads() {
    Map<Integer, byte[]> heads = new TreeMap<>();
    for (Chunk chunk : ownChunks) {
      if (chunk.equals(plan.getChunksOfFile(chunk.fileIndex()).getFirst())) {
        heads.put(
            chunk.fileIndex(),
            new byte
                [(int) Math.min(LayoutDetector.HEAD_SIZE_BYTES, plan.getFile(chunk).sizeBytes())]);
      }
    }
    exchange.exchangeRecords(
        outbox ->
            ownChunks.stream()
                .filter(chunk -> chunk.offset() < LayoutDetector.HEAD_SIZE_BYTES)
                .forEach(
                    chunk ->
                        agreement.runDeferringFailure(
                            chunk.index(), () -> sendHeadPart(chunk, outbox))),
        (_, records) -> {
          while (records.hasRemaining()) {
            byte[] head = Objects.requireNonNull(heads.get(records.getInt()));
            int offset = records.getInt();
            byte[] part = records.getByteArray();
            System.arraycopy(part, 0, head, offset, part.length);
          }
        });
    agreement.throwFirstFailure();
    return heads;
  }

  private void sendHeadPart(Chunk chunk, Exchange.Outbox outbox) {
    Content content = reader.readChunk(chunk);
    int length =
        (int) Math.min(content.bytes().length, LayoutDetector.HEAD_SIZE_BYTES - content.offset());
    if (length > 0) {
      outbox
          .beginRecord(plan.getChunksOfFile(chunk.fileIndex()).getFirst().rank())
          .putInt(chunk.fileIndex())
          .putInt((int) content.offset())
          .putByteArray(Arrays.copyOf(content.bytes(), length));
    }
  }

  private void distributeLayouts(Map<Integer, byte[]> heads, ColumnResolver columns) {
    Map<Integer, byte[]> encodedLayouts = new TreeMap<>();
    heads.forEach(
        (fileIndex, head) ->
            agreement.runDeferringFailure(
                fileIndex,
                () -> {
                  String fileName = plan.getFiles().get(fileIndex).name();
                  encodedLayouts.put(
                      fileIndex, Json.encode(LayoutDetector.detectLayout(fileName, head, columns)));
                }));
    agreement.throwFirstFailure();
    exchange.exchangeRecords(
        outbox ->
            encodedLayouts.forEach(
                (fileIndex, layout) ->
                    plan.getChunksOfFile(fileIndex).stream()
                        .mapToInt(Chunk::rank)
                        .distinct()
                        .forEach(
                            rank ->
                                outbox.beginRecord(rank).putInt(fileIndex).putByteArray(layout))),
        (_, records) -> {
          while (records.hasRemaining()) {
            layoutsByFile.put(
                records.getInt(), Json.decode(records.getByteArray(), FileLayout.class));
          }
        });
  }

  private void parseChunk(Chunk chunk, byte[] prefix, WeightOptions options) {
    FileLayout layout = Objects.requireNonNull(layoutsByFile.get(chunk.fileIndex()));
    Content content = reader.readChunk(chunk);
    byte[] bytes = content.bytes();
    int start = Math.clamp(layout.dataOffset() - content.offset(), 0, bytes.length);
    if (start > 0 || prefix.length > 0) {
      bytes =
          ByteBuffer.allocate(prefix.length + bytes.length - start)
              .put(prefix)
              .put(bytes, start, bytes.length - start)
              .array();
    }
    ParsedChunk parsed =
        new ChunkParser(bytes, plan.isLastOfFile(chunk), layout, options).parseChunk();
    ParsedChunk replaced = parsedChunks.put(chunk, parsed);
    rowCount += parsed.getRowCount() - (replaced == null ? 0 : replaced.getRowCount());
    InputReader.requireMemory(rowCount, nodeBudgetBytes);
    worker.reportProgress("parse", (double) parsedChunks.size() / ownChunks.size());
  }

  /**
   * Sends each remainder that changed to the next chunk, and replaces {@code prefixes} by those
   * received. Returns whether any worker sent one.
   */
  private boolean passRemainders(Map<Chunk, byte[]> prefixes) {
    List<Chunk> changed =
        prefixes.keySet().stream()
            .filter(
                chunk ->
                    !Arrays.equals(
                        getRemainder(chunk), sentRemainders.getOrDefault(chunk, NO_BYTES)))
            .toList();
    prefixes.clear();
    long[] changedCount =
        exchange.runSuperstep(
            outbox -> {
              for (Chunk chunk : changed) {
                Chunk next = plan.getChunks().get(chunk.index() + 1);
                outbox
                    .beginRecord(next.rank())
                    .putInt(next.index())
                    .putByteArray(getRemainder(chunk));
                sentRemainders.put(chunk, getRemainder(chunk));
              }
              return new long[] {changed.size()};
            },
            (_, records) -> {
              while (records.hasRemaining()) {
                prefixes.put(plan.getChunks().get(records.getInt()), records.getByteArray());
              }
            },
            Exchange.Reducer.SUM);
    return changedCount[0] > 0;
  }

  private byte[] getRemainder(Chunk chunk) {
    return Objects.requireNonNull(parsedChunks.get(chunk)).getRemainder();
  }
}
