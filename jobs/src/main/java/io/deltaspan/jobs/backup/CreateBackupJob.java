package io.deltaspan.jobs.backup;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.deltaspan.api.BackupRequest;
import io.deltaspan.api.BackupSummary;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.CapturedBackup;
import io.deltaspan.control.leader.BackupCatalog;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.filestore.FileStore;
import io.deltaspan.filestore.ParallelCalls;
import io.deltaspan.jobs.Submission;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.runtime.TaskSet;
import io.deltaspan.storage.PlacementTable;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Copies the parts that the location lacks, each on a node that stores it, and then the catalog's
 * entries.
 */
final class CreateBackupJob extends BackupJob {
  private record MissingParts(ArtifactEntry artifact, int[] indexes) {}

  private static final int MAX_ARTIFACT_COUNT = 1024;
  private static final int CONCURRENT_LISTING_COUNT = 32;

  /** Tasks follow the placement table of one artifact, so only a small batch may have several. */
  private static final long MAX_MIXED_BYTES = 64 << 20;

  private final LoadingCache<String, Object> startLocks =
      Caffeine.newBuilder().weakValues().build(_ -> new Object());

  CreateBackupJob(BackupServices services) {
    super(
        services,
        "backup",
        JobKind.Output.BACKUP,
        "Copies snapshots and their results to a location under the export directory.");
  }

  @Override
  public JobRequest prepareJob(Submission submission, BackupRequest request) {
    String location = Submission.requireField("location", request.location());
    if (request.backupId() != null) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "a new backup takes no 'backup_id'");
    }
    List<String> names = listSnapshotNames(request);
    names.forEach(submission.services().control()::getSnapshot);
    FileStore store =
        BackupDirectory.accessFiles(location, () -> services.locations().createDirectory(location));
    return createRequest(submission, new Spec(store.getLocation(""), names, ""), 0);
  }

  /**
   * Numbers and captures {@code job} and the earlier backups of its location, unless they are. So
   * the order of their submissions is that of their numbers and of their states. A number counts
   * once the catalog has it with the state, and a failed attempt leaves a gap.
   */
  private void startBackups(JobRecord job, Spec spec, BackupNumbers numbers) throws IOException {
    BackupCatalog catalog = services.catalog().get();
    synchronized (startLocks.get(spec.location())) {
      for (JobRecord other : catalog.listUnstartedJobs(job)) {
        Spec otherSpec = other.request().spec().unpack(Spec.class);
        if (otherSpec.location().equals(spec.location())) {
          String backupId = numbers.claimBackupId(other.jobId());
          try {
            catalog.captureContents(other.jobId(), otherSpec.snapshotNames(), backupId);
          } catch (DeltaspanException failure) {
            // A missing snapshot fails only the job that names it.
            if (failure.getCode() != ErrorCode.NOT_FOUND || other.jobId().equals(job.jobId())) {
              throw failure;
            }
          }
        }
      }
    }
  }

  @Override
  StagePlan planBatch(JobRecord job, Spec spec, @Nullable Detail previous) throws IOException {
    BackupCatalog catalog = services.catalog().get();
    String sourceId =
        previous != null
            ? previous.sourceId()
            : UUID.nameUUIDFromBytes(catalog.getClusterId().getBytes(StandardCharsets.UTF_8))
                .toString();
    BackupDirectory directory = new BackupDirectory(openStore(spec), sourceId);
    startBackups(job, spec, directory.getNumbers());
    CapturedBackup backup = catalog.getCapturedBackup(job.jobId());
    if (backup.contents().snapshots().isEmpty()) {
      // After a disaster, a scheduled backup of the new cluster must not become the latest one.
      directory.getNumbers().releaseMarker(backup.backupId());
      throw new DeltaspanException(ErrorCode.CONFLICT, "the cluster has no snapshot to back up");
    }
    List<ArtifactEntry> order =
        backup.contents().artifacts().stream()
            .sorted(Comparator.comparingLong(ArtifactEntry::tableId))
            .toList();
    int start = previous == null ? 0 : previous.endPosition();
    int end = start;
    List<ArtifactEntry> artifacts = new ArrayList<>();
    List<PartBatch.Part> parts = new ArrayList<>();
    Iterator<MissingParts> listings =
        order.stream()
            .skip(start)
            .gather(Gatherers.windowFixed(CONCURRENT_LISTING_COUNT))
            .flatMap(window -> listMissingParts(spec, directory, window).stream())
            .iterator();
    for (;
        end < order.size()
            && parts.size() < PartBatch.MAX_PART_COUNT
            && artifacts.size() < MAX_ARTIFACT_COUNT;
        end++) {
      MissingParts missing = listings.next();
      ArtifactEntry artifact = missing.artifact();
      if (missing.indexes().length == 0) {
        continue;
      }
      if (!artifacts.isEmpty()
          && artifact.tableId() != artifacts.getFirst().tableId()
          && PartBatch.sumSizes(artifacts) + artifact.sizeBytes() > MAX_MIXED_BYTES) {
        break;
      }
      List<ArtifactEntry> readers = listReaders(artifact, order);
      for (int index : missing.indexes()) {
        ArtifactEntry reader =
            readers.stream()
                .filter(
                    each -> index < each.countParts() && each.findOriginId(index) == artifact.id())
                .findFirst()
                .orElseThrow();
        parts.add(new PartBatch.Part(artifacts.size(), index, reader.id()));
      }
      artifacts.add(artifact);
    }
    PlacementTable table =
        catalog.getTable(
            artifacts.isEmpty() ? PlacementTable.NO_ID : artifacts.getFirst().tableId());
    List<List<PartBatch.Part>> tasks =
        parts.stream()
            .collect(
                Collectors.groupingBy(
                    part ->
                        Arrays.stream(table.findReplicaNodeIds(part.index()))
                            .findFirst()
                            .orElse(0)))
            .values()
            .stream()
            .flatMap(nodeParts -> PartBatch.cutTasks(nodeParts, artifacts).stream())
            .toList();
    return createPlan(
        parts.stream().map(PartBatch.Part::readerId).distinct().toList(),
        PartBatch.create(
            sourceId, order, start, end, artifacts, tasks, Map.of(), backup.backupId()));
  }

  private static List<MissingParts> listMissingParts(
      Spec spec, BackupDirectory directory, List<ArtifactEntry> artifacts) {
    return BackupDirectory.accessFiles(
        spec.location(),
        () ->
            ParallelCalls.mapItems(
                artifacts, each -> new MissingParts(each, directory.listMissingParts(each))));
  }

  private static List<ArtifactEntry> listReaders(
      ArtifactEntry origin, List<ArtifactEntry> artifacts) {
    return origin.isDeleted()
        ? artifacts.stream()
            .filter(each -> each.streamOriginIds().anyMatch(id -> id == origin.id()))
            .toList()
        : List.of(origin);
  }

  @Override
  PartTasks.Transfer createTransfer(
      StageContext context, BackupDirectory directory, PartBatch batch) {
    return new PartTasks.Transfer() {
      @Override
      public TaskSet.Task describeTask(int taskIndex, List<PartBatch.Part> parts) {
        return new TaskSet.Task(
            parts.isEmpty() ? 0 : parts.getFirst().index(), new int[] {taskIndex}, 1);
      }

      @Override
      public byte[] transferParts(List<PartBatch.Part> parts) throws IOException {
        FileStore store = directory.store();
        if (!parts.isEmpty()
            && !directory.getNumbers().hasMarker(Objects.requireNonNull(batch.newBackupId()))) {
          throw new DeltaspanException(
              ErrorCode.INVALID_INPUT,
              "node %s cannot see the leader's files in %s; all nodes must share that directory, and it must not be emptied"
                  .formatted(services.address(), store.getLocation("")));
        }
        PartTotals totals = PartTotals.ZERO;
        for (PartBatch.Part part : parts) {
          byte[] content = context.getReader().openArtifact(part.readerId()).readPart(part.index());
          if (store.getAvailableBytes() < content.length) {
            throw new DeltaspanException(
                ErrorCode.INSUFFICIENT_CAPACITY,
                store.getLocation("")
                    + " is full; a later backup reuses the parts that were copied");
          }
          directory.writePart(batch.getBlobId(part), content);
          totals = totals.add(PartTotals.countPart(content));
        }
        return Json.encode(totals);
      }
    };
  }

  @Override
  BackupSummary finishJob(JobRecord job, Spec spec, BackupDirectory directory, PartTotals totals)
      throws IOException {
    CapturedBackup backup = services.catalog().get().getCapturedBackup(job.jobId());
    directory.commitBackup(backup.backupId(), job.submittedAtMillis(), backup.contents());
    return summarizeBackup(
        spec, backup.backupId(), job.submittedAtMillis(), backup.contents(), totals);
  }
}
