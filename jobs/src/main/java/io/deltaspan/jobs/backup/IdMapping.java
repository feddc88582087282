package io.deltaspan.jobs.backup;

import io.deltaspan.common.PackedJson;
import io.deltaspan.control.catalog.CatalogContents;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobDetails;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.jobs.JobTotals;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * Gives the records of a backup the artifact ids of a restore, since no id may be used twice. An id
 * without a new one belongs to an artifact that the backup lacks, and only describes history.
 */
record IdMapping(Map<Long, Long> newIds) {
  /** The fields of specifications and stage outputs that name artifacts. */
  private static final Pattern ID_FIELD = Pattern.compile("(.*_)?artifact_ids?|base_id");

  CatalogContents mapContents(CatalogContents contents) {
    return new CatalogContents(
        contents.snapshots().stream().map(this::mapSnapshot).toList(),
        contents.jobs().stream().map(this::mapJob).toList(),
        contents.artifacts().stream().map(each -> each.mapIds(this::mapId)).toList());
  }

  JobDetails mapDetails(JobDetails details) {
    return new JobDetails(
        details
            .request()
            .withSnapshot(
                mapId(details.request().snapshotArtifactId()), mapJson(details.request().spec())),
        details.steps().stream().map(this::mapStage).toList(),
        List.of());
  }

  private long mapId(long artifactId) {
    return newIds.getOrDefault(artifactId, artifactId);
  }

  private PackedJson mapJson(PackedJson json) {
    return json.replaceIntegers(ID_FIELD.asMatchPredicate(), this::mapId);
  }

  private CommittedStage mapStage(CommittedStage stage) {
    return new CommittedStage(
        mapId(stage.artifactId()), stage.durationMillis(), mapJson(stage.output()));
  }

  private SnapshotRecord mapSnapshot(SnapshotRecord snapshot) {
    return new SnapshotRecord(
        snapshot.name(),
        snapshot.user(),
        snapshot.createdAtMillis(),
        snapshot.clientTimeMillis(),
        mapStage(snapshot.load()),
        snapshot.index() == null ? null : mapStage(snapshot.index()),
        snapshot.indexJobId(),
        // A base that was not restored with it is in another placement table.
        newIds.getOrDefault(snapshot.baseId(), 0L),
        snapshot.conversion() == null ? null : mapStage(snapshot.conversion()),
        true);
  }

  private JobEntry mapJob(JobEntry entry) {
    JobStatus job = entry.status();
    byte[] summary =
        job.summary() == null
            ? null
            : JobTotals.decode(job.summary()).mapSnapshotId(this::mapId).encode();
    return new JobEntry(
        job.withIds(job.jobNumber(), mapId(job.snapshotArtifactId())).withReport(summary, null),
        entry.keyDigest(),
        entry.details() == null ? null : mapDetails(entry.details()),
        mapId(entry.detailsId()),
        null,
        0,
        null,
        null);
  }
}
