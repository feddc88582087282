package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The entries of all jobs, by number, key and state. Lists are in order of submission. */
final class JobIndex {
  private final TreeMap<Long, JobEntry> jobs = new TreeMap<>();
  private final Map<Long, JobEntry> unfinishedJobs = new TreeMap<>();

  /** Complete jobs whose details are still in the catalog. */
  private final Map<Long, JobEntry> unmovedJobs = new TreeMap<>();

  private final Map<UUID, JobEntry> jobOfKey = new HashMap<>();
  private long detailBytes;
  private long messageBytes;

  Optional<JobEntry> findJob(String jobId) {
    return Optional.ofNullable(jobs.get(JobStatus.parseId(jobId)));
  }

  JobEntry getJob(String jobId) {
    return findJob(jobId)
        .orElseThrow(
            () -> new DeltaspanException(ErrorCode.NOT_FOUND, "job " + jobId + " does not exist"));
  }

  Optional<JobEntry> findByKey(UUID keyDigest) {
    return Optional.ofNullable(jobOfKey.get(keyDigest));
  }

  boolean isUnfinished(@Nullable String jobId) {
    return jobId != null && unfinishedJobs.containsKey(JobStatus.parseId(jobId));
  }

  boolean isUnmoved(String jobId) {
    return unmovedJobs.containsKey(JobStatus.parseId(jobId));
  }

  Stream<JobEntry> streamJobs() {
    return jobs.values().stream();
  }

  /** Returns the first page of the jobs that {@code filter} selects. */
  List<JobEntry> listJobs(JobFilter filter) {
    long afterNumber = Objects.requireNonNullElse(filter.afterNumber(), 0L);
    long beforeNumber = Objects.requireNonNullElse(filter.beforeNumber(), Long.MAX_VALUE);
    NavigableMap<Long, JobEntry> range =
        jobs.subMap(afterNumber, false, Math.max(afterNumber, beforeNumber), false);
    boolean selectsLast = filter.limit() != null && filter.afterNumber() == null;
    int limit = Objects.requireNonNullElse(filter.limit(), JobFilter.PAGE_SIZE);
    List<JobEntry> matches = new ArrayList<>();
    for (JobEntry entry : (selectsLast ? range.descendingMap() : range).values()) {
      if (matches.size() >= (selectsLast ? limit : Math.min(limit, JobFilter.PAGE_SIZE))) {
        break;
      }
      if (filter.matches(entry.status())) {
        matches.add(entry);
      }
    }
    return (selectsLast ? matches.reversed() : matches)
        .stream().limit(JobFilter.PAGE_SIZE).toList();
  }

  List<JobEntry> listUnfinishedJobs() {
    return List.copyOf(unfinishedJobs.values());
  }

  /** The last job of the list may exceed {@code maxBytes}. */
  List<JobEntry> listUnmovedJobs(int maxCount, long maxBytes) {
    List<JobEntry> batch = new ArrayList<>();
    long batchBytes = 0;
    for (JobEntry entry : unmovedJobs.values()) {
      if (batch.size() == maxCount || batchBytes >= maxBytes) {
        break;
      }
      batch.add(entry);
      batchBytes += countDetailBytes(entry);
    }
    return batch;
  }

  int countJobs() {
    return jobs.size();
  }

  int countUnmovedJobs() {
    return unmovedJobs.size();
  }

  long getDetailBytes() {
    return detailBytes;
  }

  /** Returns the size of the failed jobs' messages. */
  long getMessageBytes() {
    return messageBytes;
  }

  void putJob(JobEntry entry) {
    Long jobNumber = entry.status().jobNumber();
    Optional.ofNullable(jobs.get(jobNumber)).ifPresent(this::removeJob);
    jobs.put(jobNumber, entry);
    if (entry.keyDigest() != null) {
      jobOfKey.put(entry.keyDigest(), entry);
    }
    if (!entry.status().state().isTerminal()) {
      unfinishedJobs.put(jobNumber, entry);
    } else if (entry.status().state() == JobState.COMPLETE && entry.detailsId() == 0) {
      unmovedJobs.put(jobNumber, entry);
    }
    detailBytes += countDetailBytes(entry);
    messageBytes += countMessageBytes(entry.status());
  }

  void removeJob(JobEntry entry) {
    Stream.of(jobs, unfinishedJobs, unmovedJobs)
        .forEach(entries -> entries.remove(entry.status().jobNumber()));
    jobOfKey.remove(entry.keyDigest());
    detailBytes -= countDetailBytes(entry);
    messageBytes -= countMessageBytes(entry.status());
  }

  private static long countMessageBytes(JobStatus job) {
    return job.failure() == null ? 0 : job.failure().message().length();
  }

  private static long countDetailBytes(JobEntry entry) {
    return entry.details() == null ? 0 : entry.details().countBytes();
  }
}
