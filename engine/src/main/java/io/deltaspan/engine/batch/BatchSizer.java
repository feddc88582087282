package io.deltaspan.engine.batch;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;

/**
 * Chooses how many sources share a batch. A batch is the unit of recovery and of fair scheduling,
 * so it should be short; its sources share barriers and even out each other's load, so it should be
 * wide.
 *
 * @param fixedBytes memory that this worker needs for any width
 * @param bytesPerSource memory that this worker needs for each source
 * @param largestColumnLength the most distances that this worker stores per source in one part
 * @param estimatedNanosPerSource this worker's time per source, used for a job's first batch
 * @param minWidth the width below which barriers and imbalance dominate; only memory and {@link
 *     #MAX_NANOS} override it
 * @param widthStep the sources that cost as much as one, being the lanes of one SIMD pass
 */
public record BatchSizer(
    long fixedBytes,
    long bytesPerSource,
    int largestColumnLength,
    double estimatedNanosPerSource,
    int minWidth,
    int widthStep) {

  private static final double TARGET_NANOS = 2e9;

  /**
   * A lost machine repeats its batch. Only a single {@code widthStep} may take longer than this.
   */
  public static final double MAX_NANOS = 55e9;

  /** Bounds the barrier's operand, which has six words per source. */
  public static final int MAX_WIDTH = 1024;

  /** A part of incompressible columns must fit one request. Most are a third of that or less. */
  public static final long MAX_PART_BYTES = 240 << 20;

  private record Limit(long width, long neededBytes, long budgetBytes) {}

  /** Like {@link #chooseWidth}, but returns 0 if one source exceeds any worker's memory budget. */
  public int findWidth(Worker worker, SourceBatchRequest request) {
    Limit narrowest = findNarrowestLimit(worker, request);
    return narrowest.width() < 1 ? 0 : divideSources(worker, request, narrowest);
  }

  /**
   * Collective: returns the width, the same on all workers.
   *
   * @throws DeltaspanException on all workers, with {@code INSUFFICIENT_CAPACITY}, if one source
   *     exceeds the memory budget of any worker
   */
  public int chooseWidth(Worker worker, SourceBatchRequest request) {
    Limit narrowest = findNarrowestLimit(worker, request);
    if (narrowest.width() < 1) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "a search from one source needs %d bytes on a worker whose memory budget is %d bytes"
              .formatted(narrowest.neededBytes(), narrowest.budgetBytes()));
    }
    return divideSources(worker, request, narrowest);
  }

  private Limit findNarrowestLimit(Worker worker, SourceBatchRequest request) {
    long columnBytes = SourceBatchPart.getMaxColumnBytes(largestColumnLength);
    long budgetBytes = worker.getMemoryBudgetBytes();
    long memoryWidth = (budgetBytes - fixedBytes) / (bytesPerSource + columnBytes);
    long recoveryWidth =
        widthStep
            * (long)
                Math.clamp(MAX_NANOS / estimateNanosPerSource(request) / widthStep, 1, MAX_WIDTH);
    long partWidth = Math.max(1, MAX_PART_BYTES / columnBytes);
    long timeWidth = Math.max(minWidth, (long) (TARGET_NANOS / estimateNanosPerSource(request)));
    long width =
        Math.min(
            Math.min(Math.min(memoryWidth, partWidth), recoveryWidth),
            roundUpToStep((int) Math.min(timeWidth, MAX_WIDTH)));
    return Reductions.reduceRecord(
        worker.getExchange(),
        new Limit(width, fixedBytes + bytesPerSource + columnBytes, budgetBytes),
        (left, right) -> Arrays.compare(left, right) <= 0 ? left : right);
  }

  private int divideSources(Worker worker, SourceBatchRequest request, Limit narrowest) {
    // Equal batches, so that the last one is not narrow.
    int remainingCount = request.sourceAddresses().length;
    int maxWidth = request.backoff().limitWidth((int) narrowest.width());
    int batchCount = Math.max(1, Math.ceilDiv(remainingCount, maxWidth));
    int equalWidth = roundUpToStep(Math.ceilDiv(remainingCount, batchCount));
    int chosenWidth = Math.min(equalWidth, Math.min(remainingCount, maxWidth));
    worker.reportStepShare((double) chosenWidth / remainingCount);
    return chosenWidth;
  }

  private int roundUpToStep(int width) {
    return Math.ceilDiv(width, widthStep) * widthStep;
  }

  private double estimateNanosPerSource(SourceBatchRequest request) {
    SourceBatchOutput previousBatch = request.previousBatch();
    return previousBatch == null || previousBatch.sources().isEmpty()
        ? estimatedNanosPerSource
        : 1e6 * (double) request.previousBatchMillis() / previousBatch.sources().size();
  }
}
