package io.deltaspan.jobs;

import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.hierarchy.build.CellContractionTasks;
import io.deltaspan.engine.hierarchy.build.IndexBuilder;
import io.deltaspan.engine.plan.SearchPlanner;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchStrategy;
import io.deltaspan.engine.verify.DistanceVerifier;
import io.deltaspan.engine.verify.ForestVerifier;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.query.result.LoadDetail;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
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
    long oneWordBytes = cellBytes / GraphShape.countWords(layout);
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
   * The disk follows the largest of {@code earlierResults} that agrees in the use of the index, or
   * else the method's typical size. The scheduler measures it again after each batch of sources.
   *
   * @param earlierResults complete searches of the same snapshot
   */
  public static ResourceEstimate estimateSssp(
      SnapshotLayout layout, SearchPlan plan, List<JobTotals> earlierResults) {
    SearchStrategy strategy = SearchPlanner.findStrategy(plan.method());
    boolean usesIndex = plan.method().usesIndex();
    double bytesPerSource =
        earlierResults.stream()
            .filter(
                result -> result.plan() != null && result.plan().method().usesIndex() == usesIndex)
            .filter(result -> result.storedSourceCount() >= MIN_MEASURED_SOURCE_COUNT)
            .max(Comparator.comparingInt(JobTotals::storedSourceCount))
            .map(result -> (double) result.resultBytes() / result.storedSourceCount())
            .orElseGet(() -> strategy.estimateBytesPerSource(layout, plan.reason()));
    SearchStrategy.MemoryEstimate memory = strategy.estimateMemory(layout);
    return new ResourceEstimate(
        memory.clusterBytes(), memory.workerBytes(), (long) (bytesPerSource * plan.sourceCount()));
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
    SearchStrategy.MemoryEstimate search =
        SearchPlanner.findStrategy(SearchMethod.DELTA_STEPPING).estimateMemory(layout);
    LongSummaryStatistics budgets =
        streamBudgets(nodes)
            .map(bytes -> bytes - search.workerBytes())
            .filter(bytes -> bytes > 0)
            .summaryStatistics();
    long searchBytes = search.clusterBytes();
    return layout.weightFormat().equals(WeightFormat.INTEGER)
        && (layout.twoWayRows() || searchBytes <= budgets.getSum())
        && 2 * searchBytes > budgets.getMin() * budgets.getCount();
  }

  public static ResourceEstimate estimateForest(SnapshotLayout layout) {
    long passBytes =
        FOREST_MEMORY_PER_VERTEX * (layout.vertexCount() + GraphShape.countMirrors(layout))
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
                    layout.vertexCount(),
                    GraphShape.countCopies(layout),
                    GraphShape.countWords(layout)),
        GraphShape.estimateDecodingBytes(layout),
        0);
  }
}
