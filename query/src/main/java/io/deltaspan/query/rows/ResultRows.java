package io.deltaspan.query.rows;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.query.result.DecodedJobCache;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.tables.TableFormat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The distances or the forest of a job.
 *
 * @param timeout how long a read waits for the memory of the decoded job
 */
public record ResultRows(ExportPlanner planner, String jobId, Duration timeout)
    implements RowSource {
  /** Spans the write of a split, so that other readers do not evict the job before the next one. */
  private static final Duration PIN_RETENTION = Duration.ofSeconds(2);

  @Override
  public ExportPlan planExport(ExportRequest request) {
    return planner.planExport(planner.results().openResult(jobId), request);
  }

  @Override
  public long estimateSplitBytes(ExportPiece split) {
    return readPinned(
        result ->
            split.block() != null
                ? planner.getPairExporter().estimateSplitBytes(result, split)
                : ExportSelection.parseSplit(result, split).estimateSplitBytes(split));
  }

  @Override
  public byte[] fetchSplit(ExportPiece split) {
    return split.block() != null
        ? planner.getPairExporter().fetchSplit(jobId, split)
        : planner.splits().fetchSplit(jobId, split);
  }

  @Override
  public Function<ExportPiece, Future<List<byte[]>>> openReader(ExportRequest export) {
    BiFunction<ResultCatalog.Result, ExportPiece, CompletableFuture<List<byte[]>>> reader =
        planner.splits().openReader();
    return split ->
        readPinned(
            result -> {
              if (split.block() != null) {
                return planner.getPairExporter().submitSplit(result, split);
              }
              CompletableFuture<List<byte[]>> read = reader.apply(result, split);
              DecodedJobCache.Pin pin = pinJob();
              var _ =
                  read.whenCompleteAsync(
                      (_, _) -> pin.close(),
                      CompletableFuture.delayedExecutor(
                          PIN_RETENTION.toMillis(), TimeUnit.MILLISECONDS, Runnable::run));
              return read;
            });
  }

  /** Long weights and long ids give smaller splits. */
  @Override
  public List<Object> listCutParameters(ExportRequest request) {
    ResultCatalog.Result result = planner.results().openResult(jobId);
    int weightBytes = result.weightLength().boundBytes(TableFormat.parse(request.format()));
    List<Object> parameters = new ArrayList<>();
    if (weightBytes > ExportSelection.MAX_NUMBER_BYTES) {
      parameters.add(weightBytes);
    }
    if (ExportSelection.needsPairBlocks(result, request)) {
      parameters.addAll(planner.getPairExporter().listCutParameters(result, request));
    }
    return parameters;
  }

  @Override
  public long countDetailBytes() {
    return readPinned(result -> result.job().details().countBytes());
  }

  private DecodedJobCache.Pin pinJob() {
    return planner.results().getCache().pinJob(jobId, ResultCatalog.Result.class);
  }

  private <T> T readPinned(Function<ResultCatalog.Result, T> reader) {
    try (var _ = pinJob()) {
      return reader.apply(planner.results().loadResult(jobId, timeout));
    }
  }
}
