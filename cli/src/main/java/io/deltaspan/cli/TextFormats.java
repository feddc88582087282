package io.deltaspan.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.deltaspan.api.ClusterStatus;
import io.deltaspan.api.Job;
import io.deltaspan.api.JobTrace;
import io.deltaspan.api.Snapshot;
import io.deltaspan.common.Json;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The output of the commands without {@code --json}. */
final class TextFormats {
  private static final int SHOWN_SOURCE_COUNT = 10;

  private TextFormats() {}

  /** Lists the scalar fields of a record under their JSON names. */
  static TextTable tabulateFields(Object... values) {
    TextTable table = new TextTable();
    for (Object value : values) {
      Json.toTree(value)
          .forEachEntry(
              (name, field) -> {
                if (field.isFloatingPointNumber()) {
                  table.addRow(name, String.format(Locale.ROOT, "%.3f", field.asDouble()));
                } else if (field.isValueNode()) {
                  table.addRow(name, field.asText());
                } else if (name.equals("attributes") && !field.isEmpty()) {
                  table.addRow(
                      name,
                      field.valueStream().map(JsonNode::asText).collect(Collectors.joining(",")));
                }
              });
    }
    return table;
  }

  /** Prints the job and its result, and then how it ran. */
  static String formatJob(Job job) {
    Job.Summary summary = job.summary();
    TextTable fields =
        tabulatePresent(
            job, job.progress(), job.error(), summary, summary == null ? null : summary.backup());
    if (summary != null && summary.violations() != null) {
      summary.violations().forEach(violation -> fields.addRow("violation", violation));
    }
    String sources =
        summary == null || summary.sources() == null
            ? ""
            : formatSources(summary.sources()) + "\n\n";
    return fields + "\n\n" + sources + tabulatePresent(job.search(), job.metrics());
  }

  private static TextTable tabulatePresent(@Nullable Object... sections) {
    return tabulateFields(Stream.of(sections).filter(Objects::nonNull).toArray());
  }

  /** Shows only the first sources, so that the job's id stays on the screen. */
  static String formatSources(List<Job.SourceSummary> sources) {
    TextTable table =
        new TextTable().addRow("source", "reached_count", "max_distance", "distance_sum");
    for (Job.SourceSummary source : sources.stream().limit(SHOWN_SOURCE_COUNT).toList()) {
      table.addRow(
          source.source(), source.reachedCount(), source.maxDistance(), source.distanceSum());
    }
    int omittedCount = sources.size() - SHOWN_SOURCE_COUNT;
    return table
        + (omittedCount > 0 ? "\n(" + omittedCount + " more sources; --json lists all)" : "");
  }

  static String formatJobs(List<Job> jobs) {
    TextTable table =
        new TextTable()
            .addRow("job_id", "kind", "state", "snapshot", "user", "submitted_at", "elapsed_s");
    for (Job job : jobs) {
      table.addRow(
          job.jobId(),
          job.kind(),
          job.state(),
          job.snapshot(),
          job.user(),
          job.submittedAt(),
          formatMillis(job.metrics().elapsedSeconds()));
    }
    return table.toString();
  }

  static String formatPhases(List<JobTrace.Phase> phases) {
    TextTable table =
        new TextTable()
            .addRow(
                "step", "phase", "count", "total_s", "first_start_s", "median_end_s", "last_end_s");
    for (JobTrace.Phase phase : phases) {
      table.addRow(
          phase.stepIndex(),
          phase.name(),
          phase.count(),
          formatMillis(phase.totalSeconds()),
          formatMillis(phase.firstStartSeconds()),
          formatMillis(phase.medianEndSeconds()),
          formatMillis(phase.lastEndSeconds()));
    }
    return table.toString();
  }

  /** Returns {@code seconds} with three decimals. */
  private static String formatMillis(double seconds) {
    return String.format(Locale.ROOT, "%.3f", seconds);
  }

  static String formatSnapshots(List<Snapshot> snapshots) {
    TextTable table =
        new TextTable()
            .addRow(
                "snapshot",
                "vertex_count",
                "edge_count",
                "directed",
                "index_state",
                "created_at",
                "method");
    for (Snapshot snapshot : snapshots) {
      table.addRow(
          snapshot.snapshot(),
          snapshot.vertexCount(),
          snapshot.edgeCount(),
          snapshot.directed(),
          snapshot.indexState(),
          snapshot.createdAt(),
          snapshot.search().method());
    }
    return table.toString();
  }

  static String formatCluster(ClusterStatus status) {
    TextTable table =
        new TextTable()
            .addRow("id", "machine", "zone", "state", "role", "address", "pid", "data_directory");
    for (ClusterStatus.Node node : status.nodes()) {
      String role = node.leader() ? "leader" : node.voter() ? "voter" : "worker";
      table.addRow(
          node.id(),
          node.machine(),
          node.zone().equals(node.machine()) ? "-" : node.zone(),
          node.draining() && node.state().equals("down") ? "down,draining" : node.state(),
          role,
          node.address(),
          node.pid(),
          node.dataDirectory());
    }
    TextTable fields =
        tabulateFields(status).addRow("redundancy", Redundancy.findDeficit(status).orElse("full"));
    status.nodes().stream()
        .filter(node -> node.fault() != null)
        .map(
            node ->
                "machine %s: %s: %s".formatted(node.machine(), node.fault(), node.faultDetail()))
        .distinct()
        .forEach(line -> fields.addRow("fault", line));
    status.nodes().stream()
        .filter(node -> node.speedPercent() != null)
        .map(
            node ->
                "machine %s: %d%% of the median processor time"
                    .formatted(node.machine(), node.speedPercent()))
        .distinct()
        .forEach(line -> fields.addRow("slow", line));
    return table + "\n\n" + fields;
  }
}
