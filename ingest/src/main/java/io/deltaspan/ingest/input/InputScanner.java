package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.compression.TextDecoder;
import java.util.List;
import java.util.Objects;

/** Collective checks that a load's files are not truncated. */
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
    DeferredFailures failures = new DeferredFailures(exchange);
    for (int index = exchange.getRank(); index < pipes.size(); index += exchange.getWorkerCount()) {
      LoadRequest.InputFile pipe = pipes.get(index);
      FileContent content =
          new UploadedFile(
              pipe.name(), Objects.requireNonNull(pipe.chunks()), context.uploadReader());
      failures.runAction(
          index,
          () -> {
            if (TextDecoder.lacksFinalNewline(content)) {
              throw createError(
                  pipe.name()
                      + ": the piped text does not end with a newline, so it may be truncated; check the program that wrote it, or pass --allow-missing-newline");
            }
          });
    }
    failures.throwFirstFailure();
  }
}
