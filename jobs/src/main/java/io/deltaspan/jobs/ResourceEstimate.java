package io.deltaspan.jobs;

import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.format.snapshot.SnapshotLayout;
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

  /** What a node needs beside a search's arrays. */
  private static final long NODE_OVERHEAD_BYTES = 32 << 20;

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

  /** Returns the memory of each of {@code nodes} that is up. */
  public static LongStream streamBudgets(List<NodeRecord> nodes) {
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
}
