package io.deltaspan.ingest.input;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.edges.FileContent;
import io.deltaspan.tables.edges.TextDecoder;
import java.util.List;
import java.util.Objects;

/** Collective calls on the bytes of a load's files, before they are parsed. */
public final class InputScanner {
  private InputScanner() {}

  /** A pipe does not report that its writer has failed, but the last row then rarely ends. */
  static void requireFinalNewlines(
      Exchange exchange, LoadRequest request, InputReader.NodeContext context) {
    List<LoadRequest.InputFile> pipes =
        request.files().stream()
            .filter(file -> Boolean.TRUE.equals(file.piped()) && file.chunks() != null)
            .toList();
    if (pipes.isEmpty() || Boolean.TRUE.equals(request.allowMissingNewline())) {
      return;
    }
    Agreement agreement = new Agreement(exchange);
    for (int index = exchange.getRank(); index < pipes.size(); index += exchange.getWorkerCount()) {
      LoadRequest.InputFile pipe = pipes.get(index);
      FileContent content =
          new UploadedFile(
              pipe.name(), Objects.requireNonNull(pipe.chunks()), context.uploadReader());
      agreement.runDeferringFailure(
          index,
          () -> {
            if (TextDecoder.lacksFinalNewline(content)) {
              throw new DeltaspanException(
                  ErrorCode.INVALID_INPUT,
                  pipe.name()
                      + ": the piped text does not end with a newline, so it may be truncated; check the program that wrote it, or pass --allow-missing-newline");
            }
          });
    }
    agreement.throwFirstFailure();
  }
}
