package io.deltaspan.client;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.common.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Fetches the pieces of an export in parallel and writes them in order.
 *
 * <p>A piece is written only once it has arrived whole, so a failed transfer is repeated on another
 * node without affecting the output. Pieces too large for memory overflow into temporary files; a
 * node therefore never waits for the pieces ahead of the one that it sends.
 */
final class ExportDownloader {
  private static final int WINDOW_PIECE_COUNT = 16;

  /** With targets a piece is a few rows that cost a sweep, so the nodes' cores are the limit. */
  private static final int TABLE_WINDOW_PIECE_COUNT = 64;

  private final FailoverTransport transport;
  private final long memoryBytes;

  /** Buffers at most {@code memoryBytes} of pieces in memory. */
  ExportDownloader(FailoverTransport transport, long memoryBytes) {
    this.transport = transport;
    this.memoryBytes = memoryBytes;
  }

  void download(
      String jobPath,
      ExportRequest request,
      OutputStream output,
      Path temporaryDirectory,
      ProgressListener listener)
      throws IOException {
    HttpCall.ResponseReader<ExportPlan> planReader =
        HttpCall.ResponseReader.decodeJson(ExportPlan.class);
    List<ExportPlan.Piece> pieces =
        transport.send(createCall(jobPath + "/export-plan", request, planReader)).pieces();
    int windowSize = request.targets() == null ? WINDOW_PIECE_COUNT : TABLE_WINDOW_PIECE_COUNT;
    HttpCall.ResponseReader<PieceBuffer> pieceReader =
        input -> PieceBuffer.readPiece(input, memoryBytes / windowSize, temporaryDirectory);
    Deque<Future<PieceBuffer>> window = new ArrayDeque<>();
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      for (int index = 0; index < pieces.size(); index++) {
        while (window.size() < windowSize && index + window.size() < pieces.size()) {
          ExportPlan.Piece piece = pieces.get(index + window.size());
          ExportRequest pieceRequest =
              new ExportRequest(
                  request.sources(), request.targets(), request.maxDistance(), piece.cell());
          HttpCall<PieceBuffer> call = createCall(jobPath + "/export", pieceRequest, pieceReader);
          window.add(executor.submit(() -> transport.send(call, piece.httpAddresses(), 0)));
        }
        try (PieceBuffer buffer = Futures.awaitResult(window.remove())) {
          buffer.writeTo(output);
        }
        listener.reportProgress("export", (index + 1.0) / pieces.size());
      }
      output.flush();
    } finally {
      executor.shutdownNow();
      for (Future<PieceBuffer> abandoned : window) {
        if (abandoned.state() == Future.State.SUCCESS) {
          abandoned.resultNow().close();
        }
      }
    }
  }

  private static <T> HttpCall<T> createCall(
      String path, ExportRequest request, HttpCall.ResponseReader<T> reader) {
    return new HttpCall<>(
        "POST", path, HttpCall.Body.encodeJson(request), null, HttpCall.DATA_TIMEOUT, reader);
  }
}
