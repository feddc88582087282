package io.deltaspan.jobs.sssp;

import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.plan.SearchPlanner;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.engine.strategy.SearchStrategy;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.jobs.JobTotals;
import io.deltaspan.jobs.ResourceEstimate;
import io.deltaspan.jobs.SubmissionServices;
import io.deltaspan.query.result.LoadDetail;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.function.Supplier;

/** Estimates the memory and the disk of a shortest-path job. */
public final class SsspEstimator {
  /** The size of a result with fewer sources is mostly fixed costs. */
  private static final int MIN_MEASURED_SOURCE_COUNT = 64;

  private static final int MAX_MEASURED_RESULT_COUNT = 200;

  private SsspEstimator() {}

  static ResourceEstimate estimateResources(
      SubmissionServices services,
      SnapshotRecord snapshot,
      SearchPlan plan,
      List<NodeRecord> nodes,
      int targetCount) {
    LoadDetail load = LoadDetail.decode(snapshot);
    List<JobTotals> earlierResults =
        plan.sourceCount() < MIN_MEASURED_SOURCE_COUNT
            ? List.of()
            : listEarlierResults(services.control(), snapshot);
    if (plan.method().usesIndex()) {
      ResourceEstimate search = estimateSearch(load.layout(), plan, earlierResults);
      long distanceBytes = load.layout().weightFormat().float64() ? Long.BYTES : Integer.BYTES;
      return new ResourceEstimate(
          search.memoryBytes(),
          search.workerBytes(),
          search.diskBytes() + distanceBytes * targetCount * plan.sourceCount());
    }
    long snapshotId = snapshot.load().artifactId();
    return services.estimateResources(
        snapshot,
        completeLayout(
            load, nodes, () -> services.wideCells().measureSnapshot(snapshotId, load.layout())),
        measured -> estimateSearch(measured, plan, earlierResults).addNodeOverhead(nodes));
  }

  /** A result pins its snapshot, so every result with the name of {@code snapshot} is of it. */
  private static List<JobTotals> listEarlierResults(ControlPlane control, SnapshotRecord snapshot) {
    JobFilter latest =
        new JobFilter(
            JobState.COMPLETE,
            JobKind.SSSP,
            snapshot.name(),
            null,
            List.of(),
            null,
            null,
            MAX_MEASURED_RESULT_COUNT);
    return control
        .streamJobs(latest)
        .map(job -> JobTotals.decode(Objects.requireNonNull(job.summary())))
        .toList();
  }

  /**
   * The disk follows the largest of {@code earlierResults} that agrees in the use of the index, or
   * else the method's typical size. The scheduler measures it again after each batch of sources.
   *
   * @param earlierResults complete searches of the same snapshot
   */
  public static ResourceEstimate estimateSearch(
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
   * Returns the layout of {@code load}. It takes the wide cells from {@code survey} if an earlier
   * release may have stored cells without recording them, and they decide whether the job fits
   * {@code nodes}.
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
   * were wide. Wide cells add at most half of {@code searchBytes}; the rest of the factor 2 is a
   * margin for unequal nodes.
   */
  private static boolean dependsOnWideCells(SnapshotLayout layout, List<NodeRecord> nodes) {
    SearchStrategy.MemoryEstimate search =
        SearchPlanner.findStrategy(SearchMethod.DELTA_STEPPING).estimateMemory(layout);
    LongSummaryStatistics budgets =
        ResourceEstimate.streamBudgets(nodes)
            .map(bytes -> bytes - search.workerBytes())
            .filter(bytes -> bytes > 0)
            .summaryStatistics();
    long searchBytes = search.clusterBytes();
    return layout.weightFormat().equals(WeightFormat.INTEGER)
        && (layout.twoWayRows() || searchBytes <= budgets.getSum())
        && 2 * searchBytes > budgets.getMin() * budgets.getCount();
  }
}
