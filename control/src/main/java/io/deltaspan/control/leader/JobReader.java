package io.deltaspan.control.leader;

import io.deltaspan.control.StageDriver;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.CatalogTotals;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.scheduler.Admission;
import io.deltaspan.control.scheduler.Scheduler;
import io.deltaspan.storage.StorageNode;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Answers reads of jobs from the catalog and the scheduler. It reads no blob. */
record JobReader(Catalog catalog, Membership membership, Scheduler scheduler, StageDriver driver) {
  LeaderProtocol.JobReply readJob(String jobId, boolean withDetails) {
    JobEntry entry = catalog.getEntry(jobId);
    JobStatus status = entry.status().withReport(entry.status().summary(), findProgress(entry));
    if (!withDetails || entry.detailsId() == 0) {
      return new LeaderProtocol.JobReply(
          status, withDetails ? entry.job().details() : null, 0, List.of());
    }
    List<StorageNode> replicaNodes =
        Arrays.stream(catalog.getArtifact(entry.detailsId()).findReplicaNodeIds(0))
            .mapToObj(membership.getMembers()::get)
            .filter(Objects::nonNull)
            .map(member -> member.entry().toStorageNode())
            .toList();
    return new LeaderProtocol.JobReply(status, null, entry.detailsId(), replicaNodes);
  }

  JobStatus[] listJobs(JobFilter filter) {
    return catalog.listJobs(filter).stream()
        .map(this::summarizeJob)
        .map(catalog::completeDates)
        .toArray(JobStatus[]::new);
  }

  CatalogTotals getTotals() {
    Map<JobState, Long> jobCounts = new EnumMap<>(JobState.class);
    SequencedMap<List<Object>, JobEntry> latestJobs = new LinkedHashMap<>();
    for (JobEntry entry : catalog.listAllJobs()) {
      jobCounts.merge(entry.status().state(), 1L, Long::sum);
      if (entry.status().state() == JobState.COMPLETE) {
        latestJobs.putLast(List.of(entry.status().kind(), entry.status().user()), entry);
      }
    }
    return new CatalogTotals(
        jobCounts,
        latestJobs.values().stream().map(this::summarizeJob).toList(),
        catalog.estimateSize().getTotalBytes(),
        Admission.computeCatalogLimit(membership.getMembers().values()),
        catalog.countUnmovedJobs());
  }

  private JobStatus summarizeJob(JobEntry entry) {
    return entry.status().summary() != null
        ? entry.status()
        : entry.status().withReport(driver.summarizeJob(entry.job()), findProgress(entry));
  }

  private JobRecord.@Nullable Progress findProgress(JobEntry entry) {
    String jobId = entry.status().jobId();
    return switch (entry.status().state()) {
      case QUEUED -> scheduler.describeWait(jobId).orElse(null);
      case RUNNING -> scheduler.getProgress(jobId);
      default -> null;
    };
  }
}
