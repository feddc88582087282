package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.api.LoadRequest;
import io.deltaspan.runtime.DeferredFailures;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.FileContent;
import io.deltaspan.tables.compression.TextDecoder;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/** Collective checks that a load's files are not truncated. */
public final class InputScanner {
  static final String MISSING_NEWLINE_CAUSE =
      "the text does not end with a newline, so it may be truncated; check the program that wrote it, or pass --allow-missing-newline";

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

  /**
   * The same holds for text that a pipe has compressed, since the compressor ends normally, and for
   * pzstd, which cuts its frames anywhere. Any other file is cut if its last row also lacks fields.
   * Called after parsing, which decodes the text.
   */
  static void requireDecodedNewlines(LoadRequest request, ParsedInput input) {
    if (Boolean.TRUE.equals(request.allowMissingNewline())) {
      return;
    }
    Set<String> pipeNames =
        request.files().stream()
            .filter(file -> Boolean.TRUE.equals(file.piped()))
            .map(LoadRequest.InputFile::name)
            .collect(Collectors.toSet());
    input.refuseFirstRow(
        (chunk, parsed) ->
            parsed.lacksFinalNewline()
                    && (parsed.endsInsideRow()
                        || pipeNames.contains(input.getFile(chunk).getName())
                        || input.isParallelZstd(chunk))
                ? OptionalInt.of(parsed.getRowCount() - 1)
                : OptionalInt.empty(),
        MISSING_NEWLINE_CAUSE);
  }
}
