package io.deltaspan.client;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.OrderedWindow;
import io.deltaspan.tables.TableFormat;
import io.deltaspan.tables.TableJoiner;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Fetches the pieces of an export in parallel from the nodes that store them, and joins them in
 * order. A piece is written only once it has arrived whole, so a failed transfer is repeated on
 * another node without affecting the output.
 */
final class ExportDownloader {
  private static final int MAX_WINDOW_SIZE = 96;

  private final FailoverTransport transport;
  private final String resourcePath;
  private final long memoryBytes;
  private final PieceReader pieceReader = new PieceReader();
  private final AtomicLong largestPieceBytes = new AtomicLong();

  /** Buffers about {@code memoryBytes} of pieces, and at least one. */
  ExportDownloader(FailoverTransport transport, String resourcePath, long memoryBytes) {
    this.transport = transport;
    this.resourcePath = resourcePath;
    this.memoryBytes = memoryBytes;
  }

  void download(ExportRequest request, OutputStream output, ProgressListener listener)
      throws IOException {
    TableJoiner joiner = TableFormat.parse(request.format()).createJoiner(output);
    ExportPlan plan =
        transport.send(
            createCall(
                "/export-plan",
                request,
                new ReportingReader<>(
                    HttpCall.ResponseReader.decodeJson(ExportPlan.class), "plan", listener)));
    plan.notes().forEach(listener::reportNote);
    Map<Integer, List<String>> addressesOfCell = new HashMap<>();
    plan.cells().forEach(cell -> addressesOfCell.put(cell.cell(), cell.httpAddresses()));
    largestPieceBytes.set(plan.pieceSizeBytes());
    double pieceCount = (double) plan.countPieces();
    AtomicLong writtenCount = new AtomicLong();
    ExecutorService executor =
        Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    PieceHedger hedger = new PieceHedger(executor);
    try {
      OrderedWindow.runTasks(
          plan.streamPieces().iterator(),
          () -> (int) Math.min(MAX_WINDOW_SIZE, memoryBytes / largestPieceBytes.get()),
          piece ->
              executor.submit(
                  () ->
                      hedger.fetchPiece(
                          addressesOfCell.getOrDefault(piece.cell(), List.of()),
                          addresses -> fetchPiece(piece, addresses))),
          table -> {
            joiner.appendTable(table.buffer(), table.sizeBytes());
            pieceReader.releaseBuffer(table);
            listener.reportProgress("export", writtenCount.incrementAndGet() / pieceCount);
          });
      joiner.finishFile();
    } finally {
      executor.shutdownNow();
    }
  }

  private PieceReader.Piece fetchPiece(ExportPiece piece, List<String> addresses) {
    PieceReader.Piece content =
        transport.send(createCall("/export-piece", piece, pieceReader), addresses, 0);
    largestPieceBytes.accumulateAndGet(content.sizeBytes(), Math::max);
    return content;
  }

  private <T> HttpCall<T> createCall(String path, Object body, HttpCall.ResponseReader<T> reader) {
    return new HttpCall<>(
        "POST",
        resourcePath + path,
        HttpCall.Body.encodeJson(body),
        null,
        HttpCall.DATA_TIMEOUT,
        reader);
  }
}
