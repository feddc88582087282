package io.deltaspan.server.job;

import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.PruneRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.AgeBounds;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.SnapshotRecord;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Selects what a prune deletes. The client then deletes each item with its own rights. */
public record PrunePlanner(String owner, String prefix) {
  /** A job or snapshot that is selected if it is old enough. */
  private record Candidate(String name, long dateMillis, long snapshotId, boolean isPinning) {}

  public static PrunePlan planPrune(ControlPlane control, String user, PruneRequest request) {
    BiPredicate<AgeBounds, Long> isOld = parseAgeFilter(request);
    PrunePlanner planner =
        new PrunePlanner(
            Objects.requireNonNullElse(request.user(), user),
            Objects.requireNonNullElse(request.prefix(), ""));
    List<Candidate> jobs = new ArrayList<>();
    Set<Long> pinnedIds = new HashSet<>();
    control
        .streamJobs(JobFilter.ALL)
        .forEachOrdered(
            job -> {
              if (job.state().isTerminal() && planner.isSelected(job.user(), job.snapshotName())) {
                jobs.add(
                    new Candidate(
                        job.jobId(),
                        job.submittedAtMillis(),
                        job.snapshotArtifactId(),
                        job.pinsSnapshot()));
              } else if (job.pinsSnapshot()) {
                pinnedIds.add(job.snapshotArtifactId());
              }
            });
    Stream<SnapshotRecord> records =
        Boolean.TRUE.equals(request.snapshots()) ? control.streamSnapshots("") : Stream.empty();
    List<Candidate> snapshots =
        records
            .filter(snapshot -> planner.isSelected(snapshot.user(), snapshot.name()))
            .map(
                snapshot ->
                    new Candidate(
                        snapshot.name(),
                        snapshot.createdAtMillis(),
                        snapshot.load().artifactId(),
                        false))
            .toList();
    // The bounds cover only the objects that exist when they are read.
    AgeBounds bounds =
        control
            .fetchAgeBounds()
            .includeClientTime(
                Objects.requireNonNullElse(request.clientTimeMillis(), Long.MAX_VALUE));
    List<String> jobIds = new ArrayList<>();
    for (Candidate job : jobs) {
      if (isOld.test(bounds, job.dateMillis())) {
        jobIds.add(job.name());
      } else if (job.isPinning()) {
        pinnedIds.add(job.snapshotId());
      }
    }
    List<Candidate> oldSnapshots =
        snapshots.stream()
            .filter(snapshot -> isOld.test(bounds, snapshot.dateMillis()))
            .filter(snapshot -> !pinnedIds.contains(snapshot.snapshotId()))
            .toList();
    return new PrunePlan(
        jobIds,
        oldSnapshots.stream().map(Candidate::name).toList(),
        oldSnapshots.stream().map(Candidate::snapshotId).toList());
  }

  /** Returns whether an object with a given date is certainly old enough for {@code request}. */
  private static BiPredicate<AgeBounds, Long> parseAgeFilter(PruneRequest request) {
    Long ageMillis = request.olderThanMillis();
    if (ageMillis == null && request.createdBefore() != null) {
      Instant createdBefore = parseTime(request.createdBefore());
      return (bounds, dateMillis) ->
          Instant.ofEpochMilli(bounds.computeLatestMillis(dateMillis)).isBefore(createdBefore);
    }
    if (ageMillis == null || ageMillis < 0 || request.createdBefore() != null) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "the request needs either 'created_before' or a non-negative 'older_than_millis'");
    }
    return (bounds, dateMillis) -> bounds.computeMinAgeMillis(dateMillis) >= ageMillis;
  }

  private boolean isSelected(String user, String snapshotName) {
    return user.equals(owner) && snapshotName.startsWith(prefix);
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
