package io.deltaspan.server.job;

import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.PruneRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Selects what a prune deletes. The client then deletes each item with its own rights. */
public record PrunePlanner(String owner, String prefix, Instant createdBefore) {
  public static PrunePlan planPrune(ControlPlane control, String user, PruneRequest request) {
    PrunePlanner planner =
        new PrunePlanner(
            Objects.requireNonNullElse(request.user(), user),
            Objects.requireNonNullElse(request.prefix(), ""),
            computeCutoff(control, request));
    List<String> jobIds = new ArrayList<>();
    Set<Long> pinnedIds = new HashSet<>();
    control
        .streamJobs(JobFilter.ALL)
        .forEachOrdered(
            job -> {
              if (job.state().isTerminal()
                  && planner.isSelected(job.user(), job.snapshotName(), job.submittedAtMillis())) {
                jobIds.add(job.jobId());
              } else if (pinsSnapshot(job)) {
                pinnedIds.add(job.snapshotArtifactId());
              }
            });
    Stream<SnapshotRecord> snapshots =
        Boolean.TRUE.equals(request.snapshots()) ? control.streamSnapshots("") : Stream.empty();
    List<Map.Entry<String, Long>> idsByName =
        snapshots
            .filter(
                snapshot ->
                    planner.isSelected(
                        snapshot.user(), snapshot.name(), snapshot.createdAtMillis()))
            .filter(snapshot -> !pinnedIds.contains(snapshot.load().artifactId()))
            .map(snapshot -> Map.entry(snapshot.name(), snapshot.load().artifactId()))
            .toList();
    return new PrunePlan(
        jobIds,
        idsByName.stream().map(Map.Entry::getKey).toList(),
        idsByName.stream().map(Map.Entry::getValue).toList());
  }

  private static Instant computeCutoff(ControlPlane control, PruneRequest request) {
    Long ageMillis = request.olderThanMillis();
    if (ageMillis == null && request.createdBefore() != null) {
      return parseTime(request.createdBefore());
    }
    if (ageMillis == null || ageMillis < 0 || request.createdBefore() != null) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "the request needs either 'created_before' or a non-negative 'older_than_millis'");
    }
    // An age of 0 includes what was created in the current millisecond.
    return control.getTime().minusMillis(ageMillis).plusNanos(1);
  }

  private boolean isSelected(String user, String snapshotName, long createdAtMillis) {
    return user.equals(owner)
        && snapshotName.startsWith(prefix)
        && Instant.ofEpochMilli(createdAtMillis).isBefore(createdBefore);
  }

  /** Predicts the catalog's refusal to delete the snapshot. */
  private static boolean pinsSnapshot(JobStatus job) {
    return switch (job.kind()) {
      case SSSP, MST -> !job.state().isTerminal() || job.state() == JobState.COMPLETE;
      case VERIFY, LOAD -> !job.state().isTerminal();
      default -> false;
    };
  }

  private static Instant parseTime(String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException failure) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "created_before must be a time such as 2026-01-31T00:00:00Z, not '" + text + "'",
          failure);
    }
  }
}
