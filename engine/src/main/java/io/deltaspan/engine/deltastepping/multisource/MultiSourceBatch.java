package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;

/**
 * The size of a plain batch of a {@link MultiSourceSearch}, which is equal on all workers.
 *
 * @param width the number of sources, or 0 if one does not fit the memory
 * @param windowBytes the memory of the blocks that are searched at a time
 */
public record MultiSourceBatch(int width, long windowBytes) {
  /** A batch's sources share its setup, and the more it has, the nearer are those of a block. */
  static final int MIN_WIDTH = 512;

  /** The share of the free memory that is planned. */
  static final double MEMORY_SHARE = 0.9;

  /** Returns the memory of the copies of one column while it is encoded. */
  public static long estimateEncoderBytes(int largestCell, int wordCount) {
    return 5L * Long.BYTES * wordCount * largestCell;
  }

  /**
   * Collective: divides the memory between the window and the stored columns, which get at most
   * half.
   *
   * @param fixedBytes the memory of {@code graph} and of the encoder
   * @param columnLengths the stored words per source of each of this worker's cells
   */
  public static MultiSourceBatch planBatch(
      Worker worker,
      SourceBatchRequest request,
      MultiSourceGraph graph,
      long fixedBytes,
      int[] columnLengths,
      double nanosPerSource) {
    long columnBytes =
        Arrays.stream(columnLengths).mapToLong(SourceBatchPart::getMaxColumnBytes).sum();
    long freeBytes = (long) (MEMORY_SHARE * (double) (worker.getMemoryBudgetBytes() - fixedBytes));
    // The columns of sources beyond a batch's time would take the memory of a block.
    int sourceCount =
        Math.min(
            request.sourceAddresses().length,
            (int)
                Math.clamp(
                    BatchSizer.MAX_NANOS / (1 + nanosPerSource),
                    RowFormat.MAX_LANE_COUNT,
                    BatchSizer.MAX_WIDTH));
    long windowBytes =
        Math.max(
            0,
            Reductions.minValue(
                worker.getExchange(),
                freeBytes - Math.min(freeBytes / 2, columnBytes * sourceCount)));
    BatchSizer sizer =
        new BatchSizer(
            fixedBytes + windowBytes,
            columnBytes,
            Arrays.stream(columnLengths).max().orElse(0),
            nanosPerSource,
            Math.max(1, MIN_WIDTH >> Math.min(request.halvingCount(), 16)),
            MultiSourceSearch.getPreferredLaneCount(graph));
    return new MultiSourceBatch(
        sizer.findWidth(worker, request), windowBytes >> request.backoff().halvingCount());
  }
}
