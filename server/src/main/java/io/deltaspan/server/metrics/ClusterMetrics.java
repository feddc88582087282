package io.deltaspan.server.metrics;

import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.Snapshot;
import io.deltaspan.control.model.CatalogTotals;
import io.deltaspan.control.model.JobState;
import io.deltaspan.server.job.JobViews;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The leader's view of the cluster as Prometheus gauges. */
public final class ClusterMetrics {
  private static final List<String> NODE_STATES =
      List.of("up", "excluded", "down", "draining", "drained");
  private static final List<String> JOB_STATES =
      List.of("queued", "running", "complete", "failed", "cancelled");

  private ClusterMetrics() {}

  /** Returns the metrics in Prometheus's text format. */
  public static byte[] formatMetrics(
      ClusterStatus status, Stream<Snapshot> snapshots, CatalogTotals totals) throws IOException {
    MetricSet metrics = new MetricSet();
    List<String> nodeStates = status.nodes().stream().map(ClusterStatus.Node::state).toList();
    addStateCounts(
        metrics,
        "deltaspan_nodes",
        "Nodes by state.",
        NODE_STATES,
        state -> Collections.frequency(nodeStates, state));
    metrics.addGauges(
        "deltaspan_node_fault",
        "1 for each node whose machine has a fault.",
        List.of("node", "machine", "fault"),
        callback ->
            status.nodes().stream()
                .filter(node -> node.fault() != null)
                .forEach(
                    node ->
                        callback.call(1, String.valueOf(node.id()), node.machine(), node.fault())));
    metrics.addGauge(
        "deltaspan_live_voters",
        "Voters that are not down.",
        () ->
            status.nodes().stream()
                .filter(node -> node.voter() && !node.state().equals("down"))
                .count());
    metrics.addGauge(
        "deltaspan_under_replicated_parts",
        "Parts with too few copies on live, distinct machines.",
        status::underReplicatedCount);
    metrics.addGauge(
        "deltaspan_lost_parts", "Parts without a copy on any live machine.", status::lostCount);
    metrics.addGauge(
        "deltaspan_misplaced_parts", "Parts with two copies in one zone.", status::misplacedCount);
    metrics.addGauge(
        "deltaspan_uncounted_nodes",
        "Nodes whose copies a new leader has yet to count.",
        status::uncountedNodeCount);
    metrics.addGauge(
        "deltaspan_capacity_bytes",
        "Size of one copy of all data that leaves room for repair.",
        status::capacityBytes);
    metrics.addGauge(
        "deltaspan_headroom_bytes",
        "Capacity left for new jobs; negative if the room for repair is short.",
        status::headroomBytes);
    metrics.addGauge(
        "deltaspan_accepting_jobs",
        "1 while the cluster accepts loads and jobs, else 0.",
        () -> status.writeRefusal() == null ? 1 : 0);
    LongSummaryStatistics sizes =
        snapshots.mapToLong(each -> each.sizeBytes() + each.indexSizeBytes()).summaryStatistics();
    metrics.addGauge("deltaspan_snapshots", "Stored snapshots.", sizes::getCount);
    metrics.addGauge(
        "deltaspan_snapshot_bytes",
        "Size of one replica of all snapshots and indexes.",
        sizes::getSum);
    addStateCounts(
        metrics,
        "deltaspan_jobs",
        "Stored jobs by state.",
        JOB_STATES,
        state ->
            totals.jobCounts().getOrDefault(JobState.valueOf(state.toUpperCase(Locale.ROOT)), 0L));
    metrics.addGauge(
        "deltaspan_catalog_bytes", "Estimated heap of the catalog on a voter.", totals::sizeBytes);
    metrics.addGauge(
        "deltaspan_catalog_limit_bytes",
        "The catalog's size at which submissions are refused.",
        totals::limitBytes);
    metrics.addGauge(
        "deltaspan_unmoved_jobs",
        "Complete jobs whose details are not yet in blobs.",
        totals::unmovedJobCount);
    metrics.addGauges(
        "deltaspan_last_success_timestamp_seconds",
        "When the latest complete job of each kind and user was submitted.",
        List.of("kind", "user"),
        callback ->
            totals
                .latestCompleteJobs()
                .forEach(
                    job ->
                        callback.call(
                            job.submittedAtMillis() / 1000.0, job.kind().getName(), job.user())));
    addLastJobs(metrics, totals.latestCompleteJobs().stream().map(JobViews::describeJob).toList());
    return metrics.formatText();
  }

  private static void addStateCounts(
      MetricSet metrics,
      String name,
      String help,
      List<String> allStates,
      ToLongFunction<String> countState) {
    metrics.addGauges(
        name,
        help,
        List.of("state"),
        callback ->
            allStates.forEach(
                state -> callback.call((double) countState.applyAsLong(state), state)));
  }

  private static void addLastJobs(MetricSet metrics, List<Job> jobs) {
    Map<String, Job.Metrics> lastByKind = new TreeMap<>();
    jobs.forEach(job -> lastByKind.put(job.kind(), job.metrics()));
    Map.<String, ToDoubleFunction<Job.Metrics>>of(
            "elapsed_seconds", Job.Metrics::elapsedSeconds,
            "work_imbalance", Job.Metrics::workImbalance,
            "relaxations_per_arc", Job.Metrics::relaxationsPerArc,
            "receive_imbalance", Job.Metrics::receiveImbalance)
        .forEach(
            (field, reader) ->
                metrics.addGauges(
                    "deltaspan_last_job_" + field,
                    "The " + field + " of the latest complete job of each kind.",
                    List.of("kind"),
                    callback ->
                        lastByKind.forEach(
                            (kind, values) -> callback.call(reader.applyAsDouble(values), kind))));
  }
}
