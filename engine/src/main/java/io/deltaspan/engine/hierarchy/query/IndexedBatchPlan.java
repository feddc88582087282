package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;

/**
 * The choices of one batch of {@link IndexedBatchTasks}.
 *
 * @param blockWidths the sources that are computed together on each level, and then in the top
 *     graph: powers of two that do not increase
 * @param workerMemoryBytes the smallest memory budget of any worker
 * @param batchesSearches whether the upward searches of one cell run as one task, because the
 *     caches may not keep its program from one search to the next
 * @param storedLevel see {@link StoredLevels}
 * @param packsCells see {@link PackedCells}
 */
public record IndexedBatchPlan(
    long[] sourceAddresses,
    int[] blockWidths,
    long workerMemoryBytes,
    boolean batchesSearches,
    int storedLevel,
    boolean packsCells) {
  /** The lanes of the widest pass. A narrower batch leaves some idle. */
  static final int FULL_WIDTH = 512;

  /** Bounds the totals that each part stores. */
  private static final int MAX_WIDTH = 1024;

  /** A narrower block of an upper level costs as much as this one. */
  private static final int MIN_BLOCK_WIDTH = 16;

  /** Each searcher's node loads the top graph, so their number is bounded. */
  private static final int MAX_SEARCHER_COUNT = 128;

  /** A larger top graph gets a searcher for each this many arcs, as far as there are workers. */
  private static final int ARCS_PER_SEARCHER = 8000;

  /** A top graph with fewer arcs is searched where the last level needs its distances. */
  private static final long SMALL_TOP_ARC_COUNT = 50_000;

  /** Merging the top graph briefly takes this many times its size, once per node. */
  private static final int MERGE_MEMORY_FACTOR = 3;

  /**
   * The merge reserves nothing and runs beside the upward searches and the loading of the groups,
   * so it may take only this share of a node's memory.
   */
  static final double MAX_MERGE_SHARE = 1.0 / 3;

  /** Per word, in a cell: its part, the decoded program and the rows of a sweep. */
  private static final int SWEEP_BYTES_PER_VERTEX = 100;

  private static final int SWEEP_BYTES_PER_EDGE = 35;

  /** The node that sweeps a cell fetches its rows, and two more compute them if one is late. */
  private static final int HEDGED_COPY_COUNT = 2;

  /** With more workers, the nodes that stand in for a late one each hold less of its rows. */
  private static final int MAX_FULLY_HEDGED_WORKER_COUNT = 16;

  /** The cores of cells have at least this many arcs per vertex. */
  private static final int MIN_CORE_DEGREE = 8;

  /** Per word and arc of a group's decoded program. */
  private static final int GROUP_BYTES_PER_WORD = 12;

  /** Sweeps may take this fraction of the memory. */
  private static final int SWEEP_MEMORY_DIVISOR = 3;

  /** A worker with less memory loses much of it to the heap's fragmentation. */
  private static final long LARGE_WORKER_BYTES = 512 << 20;

  /** An upward search reaches this many times the root of a cell's vertices or a group's arcs. */
  private static final int SEARCH_SIZE_FACTOR = 3;

  /** Per word and vertex of an upward search: the search, its encoded forms and their copies. */
  private static final int UPWARD_BYTES_PER_WORD = 48;

  static double computeMergeShare(IndexSummary summary, long nodeMemoryBytes) {
    return (double) (MERGE_MEMORY_FACTOR * summary.top.size.memoryBytes())
        / (double) nodeMemoryBytes;
  }

  /**
   * Plans a batch of a prefix of {@code sourceAddresses}, as wide as the memory allows.
   *
   * @throws DeltaspanException if one source exceeds the memory of all workers
   */
  public static IndexedBatchPlan create(
      SnapshotLayout layout,
      IndexSummary summary,
      long[] sourceAddresses,
      int workerCount,
      long workerMemoryBytes,
      MemoryBackoff backoff) {
    int maxWidth =
        backoff.limitWidth(
            findMaxWidth(layout, summary, sourceAddresses, workerCount, workerMemoryBytes));
    // A width that is a power of two fills the SIMD passes, so only the last batch has idle lanes.
    int width =
        sourceAddresses.length <= maxWidth
            ? sourceAddresses.length
            : Integer.highestOneBit(maxWidth);
    List<IndexLevel> levels = summary.levels;
    int[] blockWidths = new int[levels.size() + 1];
    blockWidths[0] = DistanceRows.BLOCK_WIDTH;
    for (int level = 1; level < levels.size(); level++) {
      // A level with few groups is divided by sources, until half of the workers are busy.
      long share = 2L * FULL_WIDTH * levels.get(level).groups().countGroups() / workerCount;
      blockWidths[level] =
          Integer.highestOneBit(Math.clamp(share, MIN_BLOCK_WIDTH, blockWidths[level - 1]));
    }
    PartSize top = summary.top.size;
    long maxSearcherCount = Math.max(MAX_SEARCHER_COUNT, top.arcCount() / ARCS_PER_SEARCHER);
    int sourcesPerSearcher = Math.ceilDiv(width, (int) Math.min(maxSearcherCount, workerCount));
    long topWordCount = top.vertexCount() * GraphShape.countWords(layout);
    long fittingWidth =
        workerMemoryBytes / SWEEP_MEMORY_DIVISOR / (1 + TopSearch.BYTES_PER_WORD * topWordCount);
    int maxTopWidth =
        Integer.highestOneBit(Math.clamp(fittingWidth, 1, blockWidths[levels.size() - 1]));
    blockWidths[levels.size()] =
        top.arcCount() < SMALL_TOP_ARC_COUNT
            ? maxTopWidth
            : Math.min(maxTopWidth, Integer.highestOneBit(2 * sourcesPerSearcher - 1));
    boolean batchesSearches =
        estimateSweepBytes(layout, layout.vertexCount(), layout.edgeCount())
            > workerCount * workerMemoryBytes / 2;
    return new IndexedBatchPlan(
        Arrays.copyOf(sourceAddresses, width),
        blockWidths,
        workerMemoryBytes,
        batchesSearches,
        StoredLevels.chooseLevel(summary, GraphShape.countWords(layout)),
        false);
  }

  public IndexedBatchPlan withPackedCells(boolean value) {
    return new IndexedBatchPlan(
        sourceAddresses, blockWidths, workerMemoryBytes, batchesSearches, storedLevel, value);
  }

  /**
   * Returns the batch's shares of every node's budget. In {@code totalShare} the unreserved values
   * take no larger fractions than they may of the whole budget, so batches whose shares add up to 1
   * stay within the limits of a single batch. {@code peakShare} suits a batch with few sources: its
   * merge runs beside one upward search per source only, and its sweeps begin after the merge.
   */
  TaskStrategy.MemoryShares estimateShares(
      SnapshotLayout layout, IndexSummary summary, int workerCount, long nodeMemoryBytes) {
    long sourceBytes = estimateSourceBytesWithCopies(layout, summary, sourceAddresses, workerCount);
    double sourceShare =
        (double) (sourceAddresses.length * sourceBytes)
            / (double) (workerCount * workerMemoryBytes);
    double groupShare = estimateGroupShare(layout, summary, workerCount, nodeMemoryBytes);
    double mergeShare = computeMergeShare(summary, nodeMemoryBytes);
    double totalShare =
        Math.min(
            1,
            Math.max(
                getSourceMemoryDivisor(workerMemoryBytes) * sourceShare,
                (mergeShare + groupShare) / MAX_MERGE_SHARE));
    double cellBytes = (double) estimateLargestCellBytes(layout);
    double sweepShare = cellBytes / (double) workerMemoryBytes;
    double searchShare =
        Math.min(sweepShare, sourceAddresses.length * cellBytes / (double) nodeMemoryBytes);
    double ownShare = sourceShare + groupShare;
    double peakShare =
        ownShare
            + Math.max(
                mergeShare + subtractGuaranteedShare(searchShare),
                mergeShare / MERGE_MEMORY_FACTOR + subtractGuaranteedShare(sweepShare));
    return new TaskStrategy.MemoryShares(totalShare, Math.min(totalShare, peakShare), ownShare);
  }

  /** Tasks have a part of the budget beside any stage. */
  private static double subtractGuaranteedShare(double taskShare) {
    return Math.max(0, taskShare - 1.0 / MemoryPool.GUARANTEED_DIVISOR);
  }

  private double estimateGroupShare(
      SnapshotLayout layout, IndexSummary summary, int workerCount, long nodeMemoryBytes) {
    double memoryBytes = (double) (workerCount * workerMemoryBytes);
    double share = 0;
    int arcBytes = GROUP_BYTES_PER_WORD * GraphShape.countWords(layout);
    for (int level = 0; level < summary.levels.size(); level++) {
      long levelBytes = arcBytes * Arrays.stream(summary.levels.get(level).groupArcCounts()).sum();
      // The node of each block loads the group, at most once.
      double copyCount = Math.ceilDiv(sourceAddresses.length, blockWidths[level]);
      if (workerMemoryBytes >= LARGE_WORKER_BYTES) {
        // A load puts consecutive cells on one node, so a group spans few nodes.
        double nodeCount = memoryBytes / (double) nodeMemoryBytes;
        copyCount =
            Math.min(copyCount, 2 + nodeCount / summary.levels.get(level).groups().countGroups());
      }
      share += (double) levelBytes / Math.max(memoryBytes / copyCount, (double) nodeMemoryBytes);
    }
    return share;
  }

  /**
   * Returns the reservation for work that allocates {@code bytes}. The rows are not reserved, so
   * work that exceeds the sweeps' share of a worker's memory reserves a multiple of its size, and
   * fewer threads run at once.
   */
  long computeReservation(long bytes) {
    return bytes <= workerMemoryBytes / SWEEP_MEMORY_DIVISOR ? bytes : SWEEP_MEMORY_DIVISOR * bytes;
  }

  /** Returns the reservation for decoding the program of {@code cell} and searching it. */
  long computeCellReservation(SnapshotLayout layout, int cell) {
    return computeReservation(
        estimateSweepBytes(layout, layout.cellVertexCounts()[cell], layout.cellEdgeCounts()[cell]));
  }

  /** Returns the memory for decoding and sweeping the largest cell. */
  static long estimateLargestCellBytes(SnapshotLayout layout) {
    return estimateSweepBytes(
        layout,
        Arrays.stream(layout.cellVertexCounts()).max().orElse(0),
        Arrays.stream(layout.cellEdgeCounts()).max().orElse(0));
  }

  private static long estimateSweepBytes(SnapshotLayout layout, long vertexCount, long edgeCount) {
    return (SWEEP_BYTES_PER_VERTEX * vertexCount + SWEEP_BYTES_PER_EDGE * edgeCount)
        * GraphShape.countWords(layout);
  }

  private static int findMaxWidth(
      SnapshotLayout layout,
      IndexSummary summary,
      long[] sourceAddresses,
      int workerCount,
      long workerMemoryBytes) {
    int wordCount = GraphShape.countWords(layout);
    IndexLevel first = summary.levels.getFirst();
    long memoryBytes = workerCount * workerMemoryBytes;
    long sourceBytes = estimateSourceBytes(layout, summary, 1);
    if (sourceBytes > memoryBytes) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "a search from one source needs %d bytes on workers whose memory budget is %d bytes"
              .formatted(sourceBytes, memoryBytes));
    }
    long memoryWidth =
        memoryBytes
            / getSourceMemoryDivisor(workerMemoryBytes)
            / estimateSourceBytesWithCopies(layout, summary, sourceAddresses, workerCount);
    long partWidth =
        StoredLevels.chooseLevel(summary, wordCount) == 0
            ? StoredLevels.findMaxPartWidth(first, wordCount)
            : MAX_WIDTH;

    return Math.clamp(Math.min(memoryWidth, partWidth), 1, MAX_WIDTH);
  }

  /** Returns the memory of one of {@code sourceAddresses}, with all copies of its cells' rows. */
  private static long estimateSourceBytesWithCopies(
      SnapshotLayout layout, IndexSummary summary, long[] sourceAddresses, int workerCount) {
    int wordCount = GraphShape.countWords(layout);
    // The searches of one cell's sources are all on one node.
    double skew = Math.max(1, workerCount * findLargestCellShare(sourceAddresses));
    double copyCount =
        1 + HEDGED_COPY_COUNT * Math.min(1, (double) MAX_FULLY_HEDGED_WORKER_COUNT / workerCount);
    long rowBytes =
        estimateCoreVertexCount(layout, summary.levels.getFirst()) * getRowBytes(wordCount);
    return estimateSourceBytes(layout, summary, skew) + (long) (copyCount * (double) rowBytes);
  }

  /**
   * Returns the inverse of the share of the memory that the sources' rows and searches may take.
   */
  private static int getSourceMemoryDivisor(long workerMemoryBytes) {
    return workerMemoryBytes < LARGE_WORKER_BYTES ? 3 : 2;
  }

  /**
   * Returns what one source keeps until the stage ends: its rows, some fetched copies of them, and
   * its upward searches. The result is positive.
   */
  static long estimateSourceBytes(SnapshotLayout layout, IndexSummary summary, double skew) {
    int wordCount = GraphShape.countWords(layout);
    long rowCount =
        estimateCoreVertexCount(layout, summary.levels.getFirst())
            + 2 * summary.levels.stream().mapToLong(IndexLevel::remainingVertexCount).sum();
    double searchBytes =
        UPWARD_BYTES_PER_WORD * wordCount * estimateUpwardVertexCount(layout, summary, skew);
    return Math.max(1, rowCount * getRowBytes(wordCount) + (long) searchBytes);
  }

  private static int getRowBytes(int wordCount) {
    return wordCount == 1 ? Integer.BYTES : Long.BYTES * wordCount;
  }

  /** Returns the largest share of the next batch's sources that start in one cell. */
  private static double findLargestCellShare(long[] sourceAddresses) {
    Int2IntOpenHashMap countOfCell = new Int2IntOpenHashMap();
    int sourceCount = Math.min(sourceAddresses.length, MAX_WIDTH);
    int maxCount = 0;
    for (int source = 0; source < sourceCount; source++) {
      int cell = VertexAddress.getCellIndex(sourceAddresses[source]);
      maxCount = Math.max(maxCount, countOfCell.addTo(cell, 1) + 1);
    }
    return (double) maxCount / Math.max(1, sourceCount);
  }

  /**
   * Returns the vertices of one source's upward searches and of their cores. Those in its cell
   * count {@code skew} times; a group's are spread over the nodes by blocks of sources.
   */
  private static double estimateUpwardVertexCount(
      SnapshotLayout layout, IndexSummary summary, double skew) {
    int cellVertexCount = Arrays.stream(layout.cellVertexCounts()).max().orElse(0);
    double coreCount = (double) layout.boundaryVertexCount();
    double count =
        skew * (SEARCH_SIZE_FACTOR * Math.sqrt(cellVertexCount) + coreCount / layout.countCells());
    for (IndexLevel level : summary.levels) {
      double arcCount = (double) Arrays.stream(level.groupArcCounts()).max().orElse(0);
      count +=
          SEARCH_SIZE_FACTOR * Math.sqrt(arcCount)
              + (double) level.remainingVertexCount() / level.groups().countGroups();
    }
    return count;
  }

  /**
   * The index does not record it. Pruning makes it much smaller than the snapshot's boundary. The
   * borders of n regions of a planar graph grow with the root of n, less 1. One or two groups leave
   * few vertices, so a group's arcs count too.
   */
  private static long estimateCoreVertexCount(SnapshotLayout layout, IndexLevel first) {
    long maxGroupArcCount = Arrays.stream(first.groupArcCounts()).max().orElse(0);
    double borderRatio =
        Math.sqrt(layout.countCells()) / Math.max(0.1, Math.sqrt(first.groups().countGroups()) - 1);
    long scaledCount =
        (long) (Math.min(8, 1.25 * borderRatio) * (double) first.remainingVertexCount());
    return Math.max(
        first.remainingVertexCount(),
        Math.min(
            layout.boundaryVertexCount(),
            Math.max(scaledCount, maxGroupArcCount / MIN_CORE_DEGREE)));
  }
}
