package io.deltaspan.ingest.input;

import static io.deltaspan.tables.compression.GzipSegment.WINDOW_BYTES;

import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.compression.GzipSegment;
import io.deltaspan.tables.compression.GzipSegment.Checksum;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Decodes one gzip file on all workers, each a segment of it. A segment refers to the window of
 * text before it, so each worker first finds its last window in terms of that unknown one, and a
 * prefix scan over the workers resolves them all (journal/parallel-gzip.md).
 */
final class ParallelGzip {
  static final int MIN_SEGMENT_BYTES = 1 << 20;

  private static final int SEARCH_BYTES = MIN_SEGMENT_BYTES / 2;
  private static final long NO_SEGMENT = -1;

  /** A symbol is a byte, or this plus an offset in an earlier window. */
  private static final int FIRST_REFERENCE = 256;

  private final Exchange exchange;
  private final DeferredFailures failures;
  private boolean isValid = true;

  private ParallelGzip(Exchange exchange) {
    this.exchange = exchange;
    failures = new DeferredFailures(exchange);
  }

  /**
   * Collective: passes consecutive parts of the text to the {@code sink} of ascending ranks.
   * Returns false if the file is not one intact member; the sinks may then have received anything.
   */
  static boolean decodeFile(
      Exchange exchange, FileContent file, long firstBit, GzipSegment.TextSink sink) {
    return new ParallelGzip(exchange).decodeSegments(file, firstBit, sink);
  }

  private boolean decodeSegments(FileContent file, long firstBit, GzipSegment.TextSink sink) {
    Optional<GzipSegment> segment = findSegment(file, firstBit);
    int[] symbols = IntStream.range(FIRST_REFERENCE, FIRST_REFERENCE + WINDOW_BYTES).toArray();
    if (!runOnAll(() -> segment.ifPresent(own -> traceWindow(own, symbols)))) {
      return false;
    }
    byte[] window = resolveWindow(symbols);
    CRC32 crc = new CRC32();
    long[] length = {0};
    GzipSegment.TextSink checkedSink =
        (bytes, offset, count) -> {
          crc.update(bytes, offset, count);
          length[0] += count;
          sink.addText(bytes, offset, count);
        };
    if (!runOnAll(() -> segment.ifPresent(own -> decodeText(own, window, checkedSink)))) {
      return false;
    }
    Checksum own = new Checksum((int) crc.getValue(), length[0]);
    List<Checksum> all =
        Collectives.gatherAll(
            exchange, List.of(new Collectives.Proposal<>(exchange.getRank(), own)), Checksum.class);
    return Collectives.computeOnce(
            exchange,
            () -> all.stream().reduce(Checksum::append).map(whole -> whole.matchesTrailer(file)),
            Boolean.class)
        .orElseThrow();
  }

  /** Collective: runs a local step, and returns whether every worker's segment is still valid. */
  private boolean runOnAll(Runnable step) {
    failures.runAction(exchange.getRank(), step);
    failures.throwFirstFailure();
    return !Reductions.matchAny(exchange, !isValid);
  }

  /** A worker that finds no block in its range leaves it to the one before. */
  private Optional<GzipSegment> findSegment(FileContent file, long firstBit) {
    int rank = exchange.getRank();
    long segmentBytes =
        Math.max(MIN_SEGMENT_BYTES, Math.ceilDiv(file.getSizeBytes(), exchange.getWorkerCount()));
    long[] ownStart = {firstBit};
    if (rank > 0) {
      failures.runAction(
          rank,
          () ->
              ownStart[0] =
                  GzipSegment.findBlock(
                          file, Math.min(rank * segmentBytes, file.getSizeBytes()), SEARCH_BYTES)
                      .orElse(NO_SEGMENT));
    }
    failures.throwFirstFailure();
    long[] starts = Reductions.gatherByRank(exchange, ownStart[0]);
    long endBit =
        Arrays.stream(starts, rank + 1, starts.length)
            .filter(start -> start != NO_SEGMENT)
            .findFirst()
            .orElse(GzipSegment.FILE_END);
    return starts[rank] == NO_SEGMENT
        ? Optional.empty()
        : Optional.of(new GzipSegment(file, starts[rank], endBit));
  }

  /**
   * Sets the symbols of the segment's last window. It decodes the segment after two windows that
   * differ in every byte, and in which each pair of bytes names its offset.
   */
  private void traceWindow(GzipSegment segment, int[] symbols) {
    byte[] low = new byte[WINDOW_BYTES];
    byte[] high = new byte[WINDOW_BYTES];
    for (int offset = 0; offset < WINDOW_BYTES; offset++) {
      low[offset] = (byte) offset;
      high[offset] = (byte) (offset + (offset >>> Byte.SIZE) + 1);
    }
    for (byte[] window : List.of(low, high)) {
      decodeText(
          segment,
          window,
          (bytes, offset, length) -> {
            int count = Math.min(length, WINDOW_BYTES);
            System.arraycopy(window, count, window, 0, WINDOW_BYTES - count);
            System.arraycopy(bytes, offset + length - count, window, WINDOW_BYTES - count, count);
          });
    }
    Arrays.setAll(
        symbols,
        offset -> (low[offset] & 0xff) + (((high[offset] - low[offset]) & 0xff) << Byte.SIZE));
  }

  private void decodeText(GzipSegment segment, byte[] window, GzipSegment.TextSink sink) {
    isValid =
        isValid
            && segment.decodeText(
                window,
                (bytes, offset, length) -> {
                  exchange.checkAborted();
                  sink.addText(bytes, offset, length);
                });
  }

  /** Collective: returns the window before this worker's segment, given the symbols after it. */
  private byte[] resolveWindow(int[] symbols) {
    for (int distance = 1; distance < exchange.getWorkerCount(); distance *= 2) {
      passWindow(symbols, distance)
          .ifPresent(
              earlier ->
                  Arrays.setAll(
                      symbols,
                      offset ->
                          symbols[offset] < FIRST_REFERENCE
                              ? symbols[offset]
                              : earlier[symbols[offset] - FIRST_REFERENCE]));
    }
    int[] previous = passWindow(symbols, 1).orElse(new int[0]);
    byte[] window = new byte[previous.length];
    for (int offset = 0; offset < window.length; offset++) {
      window[offset] = (byte) previous[offset];
    }
    return window;
  }

  /**
   * Collective: returns the symbols of the worker that is {@code distance} ranks before this one.
   */
  private Optional<int[]> passWindow(int[] symbols, int distance) {
    List<int[]> received = new ArrayList<>();
    exchange.exchangeRecords(
        outbox -> {
          if (exchange.getRank() + distance < exchange.getWorkerCount()) {
            outbox.beginRecord(exchange.getRank() + distance).putPackedInts(symbols);
          }
        },
        (_, records) -> received.add(records.getPackedInts()));
    return received.stream().findFirst();
  }
}
