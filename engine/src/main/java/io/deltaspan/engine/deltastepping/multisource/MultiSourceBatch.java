package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.multisource.rows.RowFormat;
import io.deltaspan.engine.deltastepping.single.PlainBatchWriter;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Sizes and runs a plain batch of a {@link MultiSourceSearch}. Columns compress by a factor that is
 * not known in advance, and machines differ in speed. So a batch whose sources are in the order of
 * their lanes takes blocks for as long as their measured size and time allow.
 */
public final class MultiSourceBatch {
  /** A batch's sources share its setup, and the more it has, the nearer are those of a block. */
  static final int MIN_WIDTH = 512;

  /** The share of the free memory that is planned. */
  static final double MEMORY_SHARE = 0.9;

  /**
   * Where paths have many hops, a batch has a block for each this many workers, even if it then
   * exceeds its time. Its supersteps take half of that time with any width (journal/row-groups.md).
   */
  private static final int WORKERS_PER_MIN_BLOCK = 160;

  /** The most sources, or 0 if one does not fit the memory; equal on all workers. */
  public final int maxWidth;

  private final Worker worker;
  private final int laneCount;

  /** The memory of the blocks and the columns, and the most that the blocks take of it. */
  private final long freeBytes;

  final long maxWindowBytes;

  /** An upper bound on what one block adds to one part. */
  private final long blockPartBytes;

  private final boolean isMeasured;

  /**
   * Collective: divides the memory between the window and the stored columns, which get at most
   * half, and what the window leaves.
   *
   * @param fixedBytes the memory of the graph and of the encoder
   * @param columnLengths the most stored words per source of each of this worker's cells
   * @param isOrdered whether the lanes will have the order of the request's sources
   */
  public MultiSourceBatch(
      Worker worker,
      SourceBatchRequest request,
      int laneCount,
      long fixedBytes,
      int[] columnLengths,
      double nanosPerSource,
      boolean isOrdered) {
    this.worker = worker;
    long columnBytes =
        Arrays.stream(columnLengths).mapToLong(SourceBatchPart::getMaxColumnBytes).sum();
    int largestLength = Arrays.stream(columnLengths).max().orElse(0);
    this.laneCount = laneCount;
    blockPartBytes = laneCount * SourceBatchPart.getMaxColumnBytes(largestLength);
    freeBytes = (long) (MEMORY_SHARE * (double) (worker.getMemoryBudgetBytes() - fixedBytes));
    // The columns of sources beyond a batch's time would take the memory of a block.
    int sourceCount =
        Math.min(
            request.sourceAddresses().length,
            (int)
                Math.clamp(
                    BatchSizer.MAX_NANOS / (1 + nanosPerSource),
                    RowFormat.MAX_LANE_COUNT,
                    BatchSizer.MAX_WIDTH));
    long reservedBytes = Math.min(freeBytes / 2, columnBytes * sourceCount);
    // The first block is stored before anything is measured.
    boolean fitsBlock =
        laneCount * columnBytes <= reservedBytes && blockPartBytes <= BatchSizer.MAX_PART_BYTES;
    long[] minima =
        worker
            .getExchange()
            .allReduce(
                new long[] {Math.max(0, freeBytes - reservedBytes), fitsBlock ? 1 : 0},
                Exchange.Reducer.MIN);
    maxWindowBytes = minima[0] >> request.backoff().halvingCount();
    isMeasured = isOrdered && minima[1] > 0;
    int minBlockCount =
        isMeasured && laneCount < RowFormat.MAX_LANE_COUNT
            ? Math.max(1, worker.getExchange().getWorkerCount() / WORKERS_PER_MIN_BLOCK)
            : 1;
    maxWidth =
        new BatchSizer(
                fixedBytes + minima[0],
                isMeasured ? 0 : columnBytes,
                isMeasured ? 0 : largestLength,
                nanosPerSource,
                Math.max(1, MIN_WIDTH >> Math.min(request.halvingCount(), 16)),
                laneCount * minBlockCount)
            .findWidth(worker, request);
  }

  /** Returns the memory of the copies of one column while it is encoded. */
  public static long estimateEncoderBytes(int largestCell, int wordCount) {
    return 5L * Long.BYTES * wordCount * largestCell;
  }

  /**
   * Collective: runs {@code search}, which has {@link #maxWidth} sources, and stores those that it
   * finishes. Returns empty if it gives up. The counters lack the traffic.
   *
   * @param encoder adds a block's columns to {@code writer}
   * @param batchStartNanos the {@link System#nanoTime} before the graph was built
   */
  public Optional<SourceBatchOutput> runSearch(
      MultiSourceSearch search,
      Consumer<SourceBlock> encoder,
      PlainBatchWriter writer,
      long batchStartNanos) {
    long startNanos = System.nanoTime();
    if (isMeasured) {
      search.setLimiter(
          (finishedCount, startedCount, searchedCount, windowBytes) -> {
            long timeLimit =
                findTimeLimit(
                    startedCount,
                    searchedCount,
                    startNanos - batchStartNanos,
                    System.nanoTime() - startNanos);
            long sizeLimit = findSizeLimit(writer, finishedCount, freeBytes - windowBytes);
            return Reductions.minValue(worker.getExchange(), Math.min(timeLimit, sizeLimit));
          });
    }
    return search
        .streamBlocks(maxWindowBytes, encoder, share -> worker.reportProgress("search", share))
        .map(work -> new SourceBatchOutput(writer.finishBatch(search.getFinishedCount()), work));
  }

  /** Returns the sources that fit a batch's time. Those that have started are always finished. */
  static long findTimeLimit(
      int startedCount, double searchedCount, long setupNanos, long searchNanos) {
    return Math.max(
        startedCount,
        (long) (searchedCount * (BatchSizer.MAX_NANOS - (double) setupNanos) / (1 + searchNanos)));
  }

  /** Returns the sources whose columns fit, if later ones are as large as the finished ones. */
  private long findSizeLimit(PlainBatchWriter writer, int finishedCount, long budgetBytes) {
    // A part's limit is hard, so its last block counts as incompressible.
    long partCount =
        finishedCount
            * (BatchSizer.MAX_PART_BYTES - blockPartBytes)
            / (1 + writer.findLargestPartBytes());
    return Math.min(
        finishedCount * budgetBytes / (1 + writer.countBufferedBytes()),
        partCount < finishedCount ? finishedCount : partCount + laneCount);
  }
}
