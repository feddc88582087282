package io.deltaspan.engine.batch;

import org.jspecify.annotations.Nullable;

/**
 * The input of one batch; the same on all workers.
 *
 * @param sourceAddresses {@link VertexAddress} of all sources still to do; the batch takes a prefix
 * @param delta the initial bucket width as an encoded weight, or 0 for automatic
 * @param previousBatch the output of the job's previous batch, or null for the first
 * @param previousBatchMillis the wall time of {@code previousBatch}
 * @param halvingCount how often a batch that is wider than its target time allows is halved
 */
public record SourceBatchRequest(
    long[] sourceAddresses,
    long delta,
    @Nullable SourceBatchOutput previousBatch,
    long previousBatchMillis,
    int halvingCount,
    MemoryBackoff backoff) {

  public SourceBatchRequest(
      long[] sourceAddresses,
      long delta,
      @Nullable SourceBatchOutput previousBatch,
      long previousBatchMillis) {
    this(sourceAddresses, delta, previousBatch, previousBatchMillis, 0, MemoryBackoff.NONE);
  }

  /** Returns a request whose batch is sized like a job's first one. */
  public SourceBatchRequest withoutPreviousBatch() {
    return new SourceBatchRequest(sourceAddresses, delta, null, 0, halvingCount, backoff);
  }
}
