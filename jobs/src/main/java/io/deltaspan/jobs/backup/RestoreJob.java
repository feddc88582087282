package io.deltaspan.jobs.backup;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.deltaspan.api.BackupSummary;
import io.deltaspan.common.Json;
import io.deltaspan.common.PartId;
import io.deltaspan.control.catalog.ArtifactEntry;
import io.deltaspan.control.catalog.CatalogContents;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobDetails;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.LayerPlan;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.jobs.stage.StageContext;
import io.deltaspan.query.result.StageOutput;
import io.deltaspan.runtime.TaskSet;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Writes each artifact of a backup as a sparse layer of a stage, which gives it a new id. Layer 0
 * is a placeholder that owns the others. The job's last commit links the artifacts as they were,
 * and adds their snapshots and jobs.
 */
final class RestoreJob extends BackupJob {
  private static final int MAX_ARTIFACT_COUNT = PartId.getLayer(Integer.MAX_VALUE);
  private static final long DETAILS_KEY = Long.MAX_VALUE;

  /** What all stages derive from the contents of a manifest. */
  private record Layout(
      List<ArtifactEntry> order,
      ToLongFunction<ArtifactEntry> tableKeys,
      Map<Long, ArtifactEntry> artifactsById) {}

  /** Weak keys are compared by identity. */
  private final LoadingCache<CatalogContents, Layout> layouts =
      Caffeine.newBuilder()
          .weakKeys()
          .expireAfterAccess(Duration.ofMinutes(1))
          .scheduler(Scheduler.systemScheduler())
          .build(RestoreJob::computeLayout);

  RestoreJob(BackupServices services) {
    super(
        services,
        "restore",
        JobKind.Output.RESTORE,
        "Adds the snapshots and results of a backup, all at once. Their names must be unused.");
  }

  @Override
  public long estimateRemainingBytes(JobRecord job) {
    Detail detail = findLastDetail(job);
    return Math.max(
        0, job.request().diskBytes() - (detail == null ? 0 : detail.totals().sizeBytes()));
  }

  /**
   * Snapshots come first and keep their order, since their ids tell which is the latest. The
   * details of jobs name other artifacts, so they come last.
   */
  private static Layout computeLayout(CatalogContents contents) {
    Map<Long, ArtifactEntry> artifacts = contents.indexArtifacts();
    ToLongFunction<ArtifactEntry> tableKeys = createTableKeys(contents);
    Set<Long> snapshotIds = new HashSet<>();
    for (SnapshotRecord snapshot : contents.snapshots()) {
      snapshotIds.add(snapshot.load().artifactId());
      Objects.requireNonNull(artifacts.get(snapshot.load().artifactId()))
          .streamLayerIds()
          .forEach(snapshotIds::add);
    }
    List<ArtifactEntry> order =
        contents.artifacts().stream()
            .sorted(
                Comparator.comparingLong(
                    each ->
                        snapshotIds.contains(each.id())
                            ? Long.MIN_VALUE
                            : tableKeys.applyAsLong(each)))
            .toList();
    return new Layout(order, tableKeys, artifacts);
  }

  /** Artifacts with one key share a placement table, except that each batch of details has one. */
  private static ToLongFunction<ArtifactEntry> createTableKeys(CatalogContents contents) {
    Set<Long> detailsIds =
        contents.jobs().stream().map(JobEntry::detailsId).collect(Collectors.toSet());
    return artifact -> detailsIds.contains(artifact.id()) ? DETAILS_KEY : artifact.tableId();
  }

  /** Returns the new ids of the artifacts that the committed stages of {@code job} have written. */
  private static Map<Long, Long> mapIds(JobRecord job, List<ArtifactEntry> order) {
    Map<Long, Long> newIds = new HashMap<>();
    for (CommittedStage step : job.steps()) {
      int endPosition = StageOutput.decodeDetail(step, Detail.class).endPosition();
      for (int layer = 1; newIds.size() < endPosition; layer++) {
        newIds.put(order.get(newIds.size()).id(), step.artifactId() + layer);
      }
    }
    return newIds;
  }

  @Override
  StagePlan planBatch(JobRecord job, Spec spec, @Nullable Detail previous) {
    BackupDirectory.Manifest manifest = getManifest(spec);
    Layout layout = layouts.get(manifest.contents());
    List<ArtifactEntry> order = layout.order();
    int start = previous == null ? 0 : previous.endPosition();
    if (start == 0 || start == order.size()) {
      services.catalog().get().checkRestore(manifest.contents());
    }
    ToLongFunction<ArtifactEntry> tableKeys = layout.tableKeys();
    long tableKey = start == order.size() ? 0 : tableKeys.applyAsLong(order.get(start));
    List<ArtifactEntry> artifacts = new ArrayList<>();
    List<List<PartBatch.Part>> tasks = new ArrayList<>();
    List<LayerPlan> layers = new ArrayList<>(List.of(LayerPlan.NEW));
    for (ArtifactEntry artifact :
        order.subList(start, Math.min(order.size(), start + MAX_ARTIFACT_COUNT))) {
      if (tableKeys.applyAsLong(artifact) != tableKey || tasks.size() >= PartBatch.MAX_PART_COUNT) {
        break;
      }
      PartBatch.streamStoredParts(artifact)
          .forEach(index -> tasks.add(List.of(new PartBatch.Part(artifacts.size(), index, 0))));
      artifacts.add(artifact);
      layers.add(new LayerPlan(0, artifact.countParts(), true));
    }
    Map<Long, Long> newIds = mapIds(job, order);
    // The stage writes to the table of its input.
    List<Long> inputIds =
        order.stream()
            .limit(start)
            .filter(each -> each.tableId() == tableKey)
            .limit(1)
            .map(each -> newIds.get(each.id()))
            .toList();
    newIds
        .keySet()
        .retainAll(
            tableKey == DETAILS_KEY
                ? listNamedIds(manifest.contents(), layout.artifactsById(), artifacts)
                : Set.of());
    return createPlan(
            inputIds,
            PartBatch.create(
                manifest.sourceId(),
                order,
                start,
                start + artifacts.size(),
                artifacts,
                tasks,
                newIds,
                null))
        .withLayers(layers);
  }

  /** Returns the artifacts that {@code details} may name. */
  private static Set<Long> listNamedIds(
      CatalogContents contents, Map<Long, ArtifactEntry> all, List<ArtifactEntry> details) {
    Set<Long> namedIds =
        contents.streamSnapshotArtifactIds().collect(Collectors.toCollection(HashSet::new));
    for (ArtifactEntry artifact : details) {
      for (long resultId : artifact.references()) {
        namedIds.add(resultId);
        Arrays.stream(Objects.requireNonNull(all.get(resultId)).references())
            .forEach(namedIds::add);
      }
    }
    return namedIds;
  }

  @Override
  PartTasks.Transfer createTransfer(
      StageContext context, BackupDirectory directory, PartBatch batch) {
    return new PartTasks.Transfer() {
      @Override
      public TaskSet.Task describeTask(int taskIndex, List<PartBatch.Part> parts) {
        int partId =
            parts.isEmpty()
                ? 0
                : PartId.pack(parts.getFirst().position() + 1, parts.getFirst().index());
        return new TaskSet.Task(TaskSet.Task.NO_HOME, new int[] {partId}, 1);
      }

      @Override
      public byte[] transferParts(List<PartBatch.Part> parts) throws IOException {
        if (parts.isEmpty()) {
          return new byte[0];
        }
        byte[] content = directory.readPart(batch.getBlobId(parts.getFirst()));
        return batch.newIds().isEmpty()
            ? content
            : new IdMapping(batch.newIds()).mapDetails(JobDetails.decodeBlob(content)).encodeBlob();
      }

      @Override
      public byte[] readTotals(int partId, byte[] content) {
        return Json.encode(partId == 0 ? PartTotals.ZERO : PartTotals.countPart(content));
      }
    };
  }

  @Override
  BackupSummary finishJob(JobRecord job, Spec spec, BackupDirectory directory, PartTotals totals) {
    BackupDirectory.Manifest manifest = getManifest(spec);
    CatalogContents contents = manifest.contents();
    IdMapping ids = new IdMapping(mapIds(job, layouts.get(contents).order()));
    services.catalog().get().prepareRestore(job.jobId(), ids.mapContents(contents));
    return summarizeBackup(spec, spec.backupId(), manifest.createdAtMillis(), contents, totals);
  }
}
