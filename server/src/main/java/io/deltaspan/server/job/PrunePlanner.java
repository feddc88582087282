package io.deltaspan.server.job;

import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.PruneRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Selects what a prune deletes. The client then deletes each item with its own rights. */
public final class PrunePlanner {
  /**
   * The items that follow a candidate in the catalog. A restore adds items out of order, so the
   * dates must agree with that order wherever one of the two items is restored.
   */
  private final class LaterItems {
    /** The latest {@link #keptCount} dates, the earliest first. */
    private final PriorityQueue<Long> latestDates = new PriorityQueue<>();

    private int unrestoredCount;

    void addItem(long dateMillis, boolean isRestored) {
      unrestoredCount += isRestored ? 0 : 1;
      latestDates.add(dateMillis);
      if (latestDates.size() > keptCount) {
        latestDates.remove();
      }
    }

    boolean evictsItem(long dateMillis, boolean isRestored) {
      return keptCount == 0
          || (!isRestored && unrestoredCount >= keptCount)
          || (latestDates.size() == keptCount && latestDates.element() >= dateMillis);
    }
  }

  private final ControlPlane control;
  private final String owner;
  private final String prefix;
  private final int keptCount;

  /** Tests the latest of an object's dates. */
  private final LongPredicate isOld;

  private final Set<Long> pinnedSnapshotIds = new HashSet<>();

  /** All snapshots by descending id, which the catalog allocates in increasing order. */
  private final List<SnapshotRecord> snapshots;

  private PrunePlanner(ControlPlane control, String user, PruneRequest request) {
    this.control = control;
    owner = Objects.requireNonNullElse(request.user(), user);
    prefix = Objects.requireNonNullElse(request.prefix(), "");
    keptCount = Objects.requireNonNullElse(request.keepLatest(), 0);
    if (keptCount < 0) {
      throw createInputError("'keep_latest' must be at least 0, not " + keptCount);
    }
    isOld = createAgeFilter(control, request);
    snapshots =
        control
            .streamSnapshots("")
            .sorted(Comparator.comparingLong(PrunePlanner::getId).reversed())
            .toList();
  }

  public static PrunePlan planPrune(ControlPlane control, String user, PruneRequest request) {
    PrunePlanner planner = new PrunePlanner(control, user, request);
    List<String> jobIds = planner.selectJobs();
    List<SnapshotRecord> snapshots =
        Boolean.TRUE.equals(request.snapshots()) ? planner.selectSnapshots() : List.of();
    return new PrunePlan(
        jobIds,
        snapshots.stream().map(SnapshotRecord::name).toList(),
        snapshots.stream().map(PrunePlanner::getId).toList());
  }

  /**
   * Selects a job only if {@link #keptCount} complete jobs of its kind follow it, so failures evict
   * no result. Records the snapshots that the other jobs pin.
   */
  private List<String> selectJobs() {
    List<JobStatus> candidates = new ArrayList<>();
    control
        .streamJobs(JobFilter.ALL)
        .forEachOrdered(
            job -> {
              if (job.state().isTerminal() && isSelected(job.user(), job.snapshotName())) {
                candidates.add(job.withReport(null, null));
              } else {
                keepJob(job);
              }
            });
    List<String> jobIds = new ArrayList<>();
    Set<String> restoredNames =
        snapshots.stream()
            .filter(SnapshotRecord::restored)
            .map(SnapshotRecord::name)
            .collect(Collectors.toSet());
    Map<JobKind, LaterItems> laterJobsByKind = new HashMap<>();
    for (JobStatus job : candidates.reversed()) {
      LaterItems laterJobs = laterJobsByKind.computeIfAbsent(job.kind(), _ -> new LaterItems());
      long dateMillis = Math.max(job.submittedAtMillis(), job.clientTimeMillis());
      boolean isRestored = restoredNames.contains(job.snapshotName());
      if (laterJobs.evictsItem(dateMillis, isRestored) && isOld.test(dateMillis)) {
        jobIds.add(job.jobId());
      } else {
        keepJob(job);
      }
      if (job.state() == JobState.COMPLETE) {
        laterJobs.addItem(dateMillis, isRestored);
      }
    }
    return jobIds.reversed();
  }

  private void keepJob(JobStatus job) {
    if (job.pinsSnapshot()) {
      pinnedSnapshotIds.add(job.snapshotArtifactId());
    }
  }

  private List<SnapshotRecord> selectSnapshots() {
    List<SnapshotRecord> selected = new ArrayList<>();
    LaterItems laterSnapshots = new LaterItems();
    for (SnapshotRecord snapshot : snapshots) {
      if (isSelected(snapshot.user(), snapshot.name())) {
        long dateMillis = Math.max(snapshot.createdAtMillis(), snapshot.clientTimeMillis());
        if (laterSnapshots.evictsItem(dateMillis, snapshot.restored())
            && isOld.test(dateMillis)
            && !pinnedSnapshotIds.contains(getId(snapshot))) {
          selected.add(snapshot);
        }
        laterSnapshots.addItem(dateMillis, snapshot.restored());
      }
    }
    selected.sort(Comparator.comparing(SnapshotRecord::name));
    return selected;
  }

  private static long getId(SnapshotRecord snapshot) {
    return snapshot.load().artifactId();
  }

  private static LongPredicate createAgeFilter(ControlPlane control, PruneRequest request) {
    Long ageMillis = request.olderThanMillis();
    if (request.createdBefore() != null) {
      if (ageMillis != null) {
        throw createInputError("give either 'created_before' or 'older_than_millis', not both");
      }
      Instant createdBefore = parseTime(request.createdBefore());
      return dateMillis -> Instant.ofEpochMilli(dateMillis).isBefore(createdBefore);
    }
    if (ageMillis == null ? request.keepLatest() == null : ageMillis < 0) {
      throw createInputError(
          "the request needs 'keep_latest', 'created_before' or a non-negative 'older_than_millis'");
    }
    if (ageMillis == null || ageMillis == 0) {
      return _ -> true;
    }
    if (request.clientTimeMillis() == null || request.clientTimeMillis() < 0) {
      throw createInputError(
          "'older_than_millis' needs 'client_time_millis', the caller's clock in milliseconds since 1970 (date +%s000), so that a leader's wrong clock deletes nothing");
    }
    long nowMillis = Math.min(request.clientTimeMillis(), control.fetchLeaderTimes().wallMillis());
    return dateMillis -> nowMillis - dateMillis >= ageMillis;
  }

  private static DeltaspanException createInputError(String message) {
    return new DeltaspanException(ErrorCode.INVALID_INPUT, message);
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
