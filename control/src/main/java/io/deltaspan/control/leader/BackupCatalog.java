package io.deltaspan.control.leader;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.CapturedBackup;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.CatalogContents;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.membership.Membership;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.repair.CopyConfirmer;
import io.deltaspan.control.scheduler.Admission;
import io.deltaspan.control.term.LeaderContext;
import io.deltaspan.storage.PlacementTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** What the jobs of backups need of the catalog, on its leader. */
public record BackupCatalog(LeaderContext context, Membership membership, CopyConfirmer copies) {
  /** A page ends with the entry whose JSON reaches this size. */
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** Returns the jobs of {@code job}'s kind up to it that lack a capture, the earliest first. */
  public List<JobRecord> listUnstartedJobs(JobRecord job) {
    return context.catalog().listUnfinishedJobs().stream()
        .filter(entry -> entry.status().kind() == job.status().kind())
        .filter(entry -> entry.status().jobNumber() <= job.status().jobNumber())
        .filter(entry -> context.catalog().findCapturedBackup(entry.status().jobId()).isEmpty())
        .sorted(Comparator.comparingLong(entry -> entry.status().jobNumber()))
        .map(JobEntry::job)
        .toList();
  }

  /**
   * Fixes a job's contents and id, unless they are fixed, and keeps their artifacts until it ends.
   */
  public void captureContents(String jobId, List<String> snapshotNames, String backupId) {
    context.commitCommand(new Command.CaptureContents(jobId, snapshotNames, backupId));
  }

  public CapturedBackup getCapturedBackup(String jobId) {
    return context
        .catalog()
        .findCapturedBackup(jobId)
        .orElseThrow(() -> new DeltaspanException(ErrorCode.UNAVAILABLE, jobId + " has ended"));
  }

  public String getClusterId() {
    return context.catalog().getSettings().clusterId();
  }

  public PlacementTable getTable(long tableId) {
    return context.catalog().getTable(tableId);
  }

  /** Fails if a name of {@code contents} is in use, or if the catalog has no room for them. */
  public void checkRestore(CatalogContents contents) {
    context.catalog().checkNamesUnbound(contents.snapshots());
    Catalog.Size size = context.catalog().estimateSize();
    Admission.checkCatalogSize(
        new Catalog.Size(
            size.jobCount() + contents.jobs().size(),
            size.entryBytes() + Catalog.estimateEntryBytes(contents),
            0),
        membership.getMembers().values());
  }

  /** Makes {@code contents} what the job's last commit adds, once their parts have all copies. */
  public void prepareRestore(String jobId, CatalogContents contents) {
    List<CatalogContents> pages = new ArrayList<>();
    cutPages(
        contents.snapshots(), page -> pages.add(new CatalogContents(page, List.of(), List.of())));
    cutPages(contents.jobs(), page -> pages.add(new CatalogContents(List.of(), page, List.of())));
    cutPages(
        contents.artifacts(), page -> pages.add(new CatalogContents(List.of(), List.of(), page)));
    for (int index = 0; index < pages.size(); index++) {
      context.commitCommand(new Command.AddRestoredPage(jobId, index, pages.get(index)));
    }
    copies.confirmArtifacts(contents.artifacts().stream().map(ArtifactEntry::id).toList());
  }

  private static <T> void cutPages(List<T> entries, Consumer<List<T>> consumer) {
    for (int start = 0, end = 0; start < entries.size(); start = end) {
      for (long pageBytes = 0; end < entries.size() && pageBytes < MAX_PAGE_BYTES; end++) {
        pageBytes += Json.encode(entries.get(end)).length;
      }
      consumer.accept(entries.subList(start, end));
    }
  }
}
