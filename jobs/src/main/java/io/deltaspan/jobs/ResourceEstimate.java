package io.deltaspan.jobs;

import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.engine.hierarchy.build.CellContractionTasks;
import io.deltaspan.engine.hierarchy.build.IndexBuilder;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.verify.DistanceVerifier;
import io.deltaspan.engine.verify.ForestVerifier;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.query.result.SearchPlan;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * A job's estimated minimum memory over all nodes, and the size of one replica of its output. The
 * memory constants are fitted to the smallest heaps in which jobs complete
 * (journal/priorities-and-memory.md).
 *
 * @param workerBytes what each worker needs while it processes the largest cell
 */
public record ResourceEstimate(long memoryBytes, long workerBytes, long diskBytes) {

  /** With 63-bit or text ids, and a margin for the spill files. */
  private static final long SNAPSHOT_BYTES_PER_EDGE = 18;

  private static final long INDEX_MEMORY_PER_EDGE = 15;
  private static final long INDEX_BYTES_PER_EDGE = 10;

  /** In a small heap, the node's own objects and the gaps between large arrays exceed a fifth. */
  private static final long MAX_CONTRACTION_MARGIN_BYTES = 16 << 20;

  /** What a node needs beside a search's arrays. */
  private static final long NODE_OVERHEAD_BYTES = 32 << 20;

  private static final long FOREST_MEMORY_PER_EDGE = 15;
  private static final long FOREST_MEMORY_PER_CUT_EDGE = 36;

  /** What the passes of a tree keep beside their half of the budget, and that half. */
  private static final long FOREST_MEMORY_PER_VERTEX = 2 * 5;

  private static final long FOREST_MEMORY_PER_BOUNDARY_VERTEX = 2 * 40;
  private static final long DISTANCE_CHECK_MEMORY_PER_EDGE = 15;

  /** A distance and its flags, in an array whose length is rounded up to a power of two. */
  private static final long SEARCH_MEMORY_PER_SLOT_WORD = 17;

  /** Per edge of a cell while it is decoded: its bytes, its columns and their sort keys. */
  private static final long DECODING_MEMORY_PER_EDGE = 24;

  private static final long DECODING_MEMORY_PER_EDGE_WORD = 24;

  /** The run streams the index, and narrows its waves until their rows fit. */
  private static final long INDEXED_RUN_MEMORY_PER_EDGE = 3;

  // Bytes per source and vertex, from the shapes of docs/sizing.md.
  private static final double SMALL_CORE_BYTES_PER_DISTANCE = 0.007;
  private static final double LARGE_CORE_BYTES_PER_DISTANCE = 0.1;
  private static final double LANDMARK_BYTES_PER_DISTANCE = 0.25;

  /** With the index, a source also stores this many times the root of its cell's vertices. */
  private static final double UPWARD_SEARCH_BYTES = 15;

  /** The other methods store the distances of boundary vertices only. */
  private static final double BYTES_PER_BOUNDARY_DISTANCE = 1.4;

  /** The size of a result with fewer sources is mostly fixed costs. */
  public static final int MIN_MEASURED_SOURCE_COUNT = 64;

  public static ResourceEstimate estimateLoad(long edgeCount) {
    return new ResourceEstimate(
        LoadMemory.estimateBytes(0, edgeCount), 0, SNAPSHOT_BYTES_PER_EDGE * edgeCount);
  }

  /** For the build that follows a load, which sizes its cells by the workers' memory. */
  public static ResourceEstimate estimateIndex(long edgeCount) {
    return new ResourceEstimate(
        INDEX_MEMORY_PER_EDGE * edgeCount, 0, INDEX_BYTES_PER_EDGE * edgeCount);
  }

  public static ResourceEstimate estimateIndex(SnapshotLayout layout) {
    ResourceEstimate total = estimateIndex(layout.edgeCount());
    long cellBytes =
        IndexBuilder.isWorthBuilding(layout)
            ? CellContractionTasks.estimateCellBytes(layout, layout.findMaxDecodedEdges())
            : 0;
    // The estimate for further words includes the margin, since only the weights grow with them.
    long oneWordBytes = cellBytes / countWords(layout);
    long workerBytes =
        Math.max(
            cellBytes, oneWordBytes + Math.min(oneWordBytes / 4, MAX_CONTRACTION_MARGIN_BYTES));
    return new ResourceEstimate(total.memoryBytes, workerBytes, total.diskBytes);
  }

  /**
   * Applies {@code estimator} to {@code layout}. If two edges per row might not fit {@code nodes},
   * it counts each cell's edges from {@code survey} instead, since most rows may be one-way.
   */
  public static ResourceEstimate estimateWithSurvey(
      SnapshotLayout layout,
      List<NodeRecord> nodes,
      Supplier<int[]> survey,
      Function<SnapshotLayout, ResourceEstimate> estimator) {
    ResourceEstimate bound = estimator.apply(layout);
    LongSummaryStatistics budgets = streamBudgets(nodes).summaryStatistics();
    boolean fits = bound.memoryBytes <= (budgets.getMin() - bound.workerBytes) * budgets.getCount();
    return fits || !layout.twoWayRows()
        ? bound
        : estimator.apply(layout.withDecodedEdgeCounts(survey.get()));
  }

  private static LongStream streamBudgets(List<NodeRecord> nodes) {
    return nodes.stream()
        .filter(node -> node.state() == NodeRecord.State.UP)
        .mapToLong(NodeRecord::memoryBytes);
  }

  /**
   * Adds the part of {@link #NODE_OVERHEAD_BYTES} that exceeds the fifth of a heap beside its
   * budget, up to a quarter of the job's memory. The heap of a small node with one thread may grow
   * instead.
   */
  public ResourceEstimate addNodeOverhead(List<NodeRecord> nodes) {
    long missingBytes =
        streamBudgets(nodes.stream().filter(node -> node.threadCount() > 1).toList())
            .map(budgetBytes -> NODE_OVERHEAD_BYTES - budgetBytes / 4)
            .max()
            .orElse(0);
    return new ResourceEstimate(
        memoryBytes, workerBytes + Math.clamp(missingBytes, 0, memoryBytes / 4), diskBytes);
  }

  public ResourceEstimate addEstimate(ResourceEstimate other) {
    return new ResourceEstimate(
        memoryBytes + other.memoryBytes,
        workerBytes + other.workerBytes,
        diskBytes + other.diskBytes);
  }

  public ResourceEstimate scaleDisk(double factor) {
    return new ResourceEstimate(memoryBytes, workerBytes, (long) (factor * diskBytes));
  }

  /**
   * The disk follows the largest of {@code earlierResults} with the same method, or else the
   * method's typical size. The scheduler measures it again after each batch of sources.
   *
   * @param earlierResults complete searches of the same snapshot
   */
  public static ResourceEstimate estimateSssp(
      SnapshotLayout layout, SearchPlan plan, boolean indexed, List<JobTotals> earlierResults) {
    double bytesPerSource =
        earlierResults.stream()
            .filter(result -> result.plan() != null && result.plan().method() == plan.method())
            .filter(result -> result.storedSourceCount() >= MIN_MEASURED_SOURCE_COUNT)
            .max(Comparator.comparingInt(JobTotals::storedSourceCount))
            .map(result -> (double) result.resultBytes() / result.storedSourceCount())
            .orElseGet(() -> estimateBytesPerSource(layout, plan));
    long diskBytes = (long) (bytesPerSource * plan.sourceCount());
    return indexed
        ? new ResourceEstimate(
            countWords(layout) * INDEXED_RUN_MEMORY_PER_EDGE * layout.edgeCount(),
            estimateSweepBytes(layout),
            diskBytes)
        : new ResourceEstimate(
            estimateSearchBytes(layout), estimateDecodingBytes(layout), diskBytes);
  }

  /**
   * Adds the wide cells of {@code survey} if they matter, and the snapshot or a base may predate
   * their record.
   */
  public static SnapshotLayout completeLayout(
      LoadDetail load, List<NodeRecord> nodes, Supplier<WideCells> survey) {
    SnapshotLayout layout = load.layout();
    return (load.schema() == null || load.derivation() != null) && dependsOnWideCells(layout, nodes)
        ? layout.withWideCells(survey.get())
        : layout;
  }

  /**
   * Returns whether a search without the index may fit {@code nodes}, but might not if all cells
   * were wide. That takes half as much again; the rest of the margin is for unequal nodes.
   */
  private static boolean dependsOnWideCells(SnapshotLayout layout, List<NodeRecord> nodes) {
    LongSummaryStatistics budgets =
        streamBudgets(nodes)
            .map(bytes -> bytes - estimateDecodingBytes(layout))
            .filter(bytes -> bytes > 0)
            .summaryStatistics();
    long searchBytes = estimateSearchBytes(layout);
    return layout.weightFormat().equals(WeightFormat.INTEGER)
        && (layout.twoWayRows() || searchBytes <= budgets.getSum())
        && 2 * searchBytes > budgets.getMin() * budgets.getCount();
  }

  /** Returns the size of all cells' search graphs, and of one source's distances and columns. */
  private static long estimateSearchBytes(SnapshotLayout layout) {
    long wordCount = countWords(layout);
    // A weight below 2^31 shares one word with its target.
    long arcBytes =
        Long.BYTES * wordCount
            + (layout.weightFormat().equals(WeightFormat.INTEGER) ? 0 : Integer.BYTES);
    long slotBytes = wordCount * SEARCH_MEMORY_PER_SLOT_WORD;
    return 2 * layout.edgeCount() * arcBytes
        + estimateWideCellBytes(layout)
        + layout.vertexCount() * (Integer.BYTES + slotBytes)
        + countCopies(layout) * (Long.BYTES + slotBytes)
        + 2 * wordCount * Long.BYTES * layout.boundaryVertexCount();
  }

  /** Returns what the arcs of the wide cells take beyond two words per edge. */
  private static long estimateWideCellBytes(SnapshotLayout layout) {
    WideCells cells = Objects.requireNonNullElse(layout.wideCells(), WideCells.NONE);
    return Math.max(
        0, (Long.BYTES + Integer.BYTES) * cells.arcCount() - 2 * Long.BYTES * cells.edgeCount());
  }

  private static long estimateSweepBytes(SnapshotLayout layout) {
    return IndexedBatchPlan.estimateSweepBytes(
        layout, findMax(layout.cellVertexCounts()), findMax(layout.cellEdgeCounts()));
  }

  private static long estimateDecodingBytes(SnapshotLayout layout) {
    return (DECODING_MEMORY_PER_EDGE + countWords(layout) * DECODING_MEMORY_PER_EDGE_WORD)
        * layout.findMaxDecodedEdges();
  }

  private static double estimateBytesPerSource(SnapshotLayout layout, SearchPlan plan) {
    double vertexCount = (double) layout.vertexCount();
    return switch (plan.method()) {
      case INDEX ->
          countWords(layout)
              * (vertexCount
                      * (plan.reason() == SearchPlan.Reason.LARGE_CORE
                          ? LARGE_CORE_BYTES_PER_DISTANCE
                          : SMALL_CORE_BYTES_PER_DISTANCE)
                  + UPWARD_SEARCH_BYTES * Math.sqrt(findMax(layout.cellVertexCounts())));
      case LANDMARK_LANES -> vertexCount * LANDMARK_BYTES_PER_DISTANCE;
      case SOURCE_LANES, DELTA_STEPPING ->
          (double) (layout.boundaryVertexCount() + layout.hubCount()) * BYTES_PER_BOUNDARY_DISTANCE;
    };
  }

  public static ResourceEstimate estimateForest(SnapshotLayout layout) {
    long passBytes =
        FOREST_MEMORY_PER_VERTEX * (layout.vertexCount() + countMirrors(layout))
            + FOREST_MEMORY_PER_BOUNDARY_VERTEX
                * (layout.boundaryVertexCount() + layout.hubCount());
    return new ResourceEstimate(
        Math.max(
            passBytes,
            FOREST_MEMORY_PER_EDGE * layout.edgeCount()
                + FOREST_MEMORY_PER_CUT_EDGE * layout.cutEdgeCount()),
        0,
        layout.edgeCount() / Byte.SIZE);
  }

  public static ResourceEstimate estimateVerify(SnapshotLayout layout, boolean isForest) {
    return new ResourceEstimate(
        isForest
            ? FOREST_MEMORY_PER_EDGE * layout.edgeCount()
                + ForestVerifier.estimateClaimedBytes(layout)
            : DISTANCE_CHECK_MEMORY_PER_EDGE * layout.edgeCount()
                + DistanceVerifier.estimateBytes(
                    layout.vertexCount(), countCopies(layout), countWords(layout)),
        estimateDecodingBytes(layout),
        0);
  }

  private static int countWords(SnapshotLayout layout) {
    return layout.weightFormat().toDistanceLayout().getWordCount();
  }

  /** Returns an upper bound of the ghosts and mirrors. */
  private static long countCopies(SnapshotLayout layout) {
    return Math.min(2 * layout.cutEdgeCount(), layout.countCells() * layout.boundaryVertexCount())
        + countMirrors(layout);
  }

  /** Returns an upper bound. */
  private static long countMirrors(SnapshotLayout layout) {
    return Math.min((long) layout.hubCount() * layout.countCells(), layout.edgeCount());
  }

  private static int findMax(int[] counts) {
    return Arrays.stream(counts).max().orElse(0);
  }
}
