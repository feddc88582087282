package io.deltaspan.control.catalog;

import static io.deltaspan.control.TestRequests.assertFails;
import static io.deltaspan.control.TestRequests.createIndexBuild;
import static io.deltaspan.control.TestRequests.createLoad;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.control.TestRequests.createRegistration;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Role;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StagePlan;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartPlacement;
import io.deltaspan.storage.PlacementTable;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatalogTest {
  private static final List<PartPlacement> PARTS =
      List.of(createPart(0, 1, 2, 3), createPart(1, 3, 4, 5));

  private Catalog catalog = new Catalog(() -> {});
  private IdRanges idRanges;
  private long term = 1;
  private long timeMillis = 1000;

  @BeforeEach
  void registerNodes() {
    for (int index = 1; index <= 5; index++) {
      registerNode("disk" + index, "machine" + index, "address" + index);
    }
  }

  @Test
  void givesAnEmptyDiskANewIdAndRestoresTheOldIdWithItsDisk() {
    assertThat(registerNode("disk2", "machine2", "address2")).isEqualTo(2);
    assertThat(registerNode("empty", "machine2", "address2")).isEqualTo(6);
    assertThat(catalog.listNodes()).extracting(NodeEntry::id).containsExactly(1, 3, 4, 5, 6);
    assertThat(registerNode("disk2", "machine2", "address2")).isEqualTo(2);
    assertThat(catalog.listNodes()).extracting(NodeEntry::id).containsExactly(1, 2, 3, 4, 5);
  }

  @Test
  void continuesTheDrainOfANodeWhoseAddressWasReused() {
    registerNode("disk6", "machine6", "address6");
    apply(new Command.StartDrain(1));
    apply(new Command.FinishDrain(1));
    registerNode("disk7", "machine7", "address1");
    registerNode("disk7", "machine7", "address1");
    assertThat(registerNode("disk1", "machine1", "address8")).isEqualTo(1);
    assertThat(catalog.listNodes().getFirst().lifecycle()).isEqualTo(NodeEntry.Lifecycle.DRAINING);
  }

  @Test
  void forgetsTheDrainOnReplayOfAnOlderRegistration() {
    registerNode("disk6", "machine6", "address6");
    apply(new Command.StartDrain(1));
    Command current =
        new Command.RegisterNode(createRegistration("disk7", "machine7", "address1"), null, 2);
    ObjectNode older = Json.MAPPER.valueToTree(current);
    assertThat(older.remove("keeps_drain")).isNotNull();
    apply(Json.fromTree(older, Command.class));
    registerNode("disk1", "machine1", "address8");
    assertThat(catalog.listNodes()).allMatch(NodeEntry::isActive);
  }

  @Test
  void keepsTheCapturedContentsOfABackupUntilItsJobEnds() {
    long snapshotId = loadSnapshot("roads", null).load().artifactId();
    long expectedMillis = catalog.listSnapshots("", 1).getFirst().clientTimeMillis();
    String jobId = submitJob(createBackupRequest(JobKind.Output.BACKUP));
    apply(new Command.CaptureContents(jobId, List.of(), "first"));
    apply(new Command.DeleteSnapshot("deletion", "roads"));
    loadSnapshot("later", null);
    apply(new Command.CaptureContents(jobId, List.of(), "second"));
    CapturedBackup backup = catalog.findCapturedBackup(jobId).orElseThrow();
    assertThat(backup.backupId()).isEqualTo("first");
    // The load has no client's date, so the backup gets the latest date that it can have.
    assertThat(backup.contents().snapshots().getFirst().clientTimeMillis())
        .isEqualTo(expectedMillis)
        .isPositive();
    assertThat(backup.contents().jobs().getFirst().status().clientTimeMillis()).isPositive();
    assertThat(backup.contents().snapshots())
        .extracting(SnapshotRecord::name)
        .containsExactly("roads");
    assertThat(catalog.hasTombstone(snapshotId)).isFalse();

    apply(new Command.CancelJob(jobId));
    assertThat(catalog.hasTombstone(snapshotId)).isTrue();
  }

  @Test
  void refusesTheLastCommitOfARestoreWhoseNameHasBeenTaken() {
    SnapshotRecord snapshot = loadSnapshot("roads", null);
    String jobId = submitJob(createBackupRequest(JobKind.Output.RESTORE));
    apply(
        new Command.AddRestoredPage(
            jobId, 0, new CatalogContents(List.of(snapshot), List.of(), List.of())));
    long artifactId = apply(new Command.OpenStage(jobId, StagePlan.createStep(List.of()))).asLong();
    ArtifactCommit artifact =
        ArtifactCommit.describeBlobs(PlacementTable.createEmpty(artifactId), PARTS, false);
    Command commit =
        new Command.CommitLayeredStage(
            jobId, createStep(artifactId), true, List.of(new Command.NewLayer(0, artifact)));
    assertFails(ErrorCode.CONFLICT, "snapshot roads already exists", () -> apply(commit));
    assertThat(catalog.findArtifact(artifactId)).isEmpty();
  }

  private static JobRequest createBackupRequest(JobKind.Output output) {
    return new JobRequest(
        JobKind.of(output.name(), output, false),
        "ana",
        "key",
        1,
        "",
        0,
        null,
        null,
        false,
        false,
        0,
        0,
        PackedJson.EMPTY_OBJECT);
  }

  @Test
  void refusesADiskOfAnotherCluster() {
    Command command =
        new Command.RegisterNode(createRegistration("disk9", "machine9", "address9"), "other", 2);
    assertFails(ErrorCode.CONFLICT, "belongs to cluster other", () -> apply(command));
  }

  @Test
  void deletesOnlyTheSnapshotOrTokenWithTheGivenId() {
    long firstId = loadSnapshot("roads", null).load().artifactId();
    apply(new Command.DeleteSnapshot("first", "roads", firstId));
    loadSnapshot("roads", null);
    Command delayedDeletion = new Command.DeleteSnapshot("delayed", "roads", firstId);
    assertFails(ErrorCode.NOT_FOUND, "another snapshot", () -> apply(delayedDeletion));

    apply(new Command.IssueToken("ada", "later", Role.ANALYST, false, null));
    Command delayedRevocation = new Command.RevokeToken("revocation", "ada", "earlier");
    assertFails(ErrorCode.NOT_FOUND, "another token", () -> apply(delayedRevocation));
    assertThat(catalog.listTokens()).hasSize(1);
  }

  @Test
  void delayedResumptionEndsNoLaterSuspension() {
    catalog.recordRebuild("first");
    Command afterRebuild = new Command.Resume(catalog.getSettings().findSuspensionId());
    apply(afterRebuild);
    apply(afterRebuild);
    apply(new Command.RecordLostCommit("one log"));
    assertFails(ErrorCode.CONFLICT, "another suspension", () -> apply(afterRebuild));

    Command afterLoss = new Command.Resume(catalog.getSettings().findSuspensionId());
    apply(new Command.RecordLostCommit("another log"));
    assertFails(ErrorCode.CONFLICT, "another suspension", () -> apply(afterLoss));
    catalog.recordRebuild("second");
    assertFails(ErrorCode.CONFLICT, "another suspension", () -> apply(afterRebuild));

    apply(new Command.Resume(catalog.getSettings().findSuspensionId()));
    assertThat(catalog.getSettings().suspendsCollection()).isFalse();
  }

  @Test
  void repeatsNeitherAResumptionNorARefusedDrain() {
    Command resumption = new Command.RunOnce("resumption", new Command.Resume(null));
    apply(resumption);
    catalog.recordRebuild("rebuilt");
    apply(resumption);
    assertThat(catalog.getSettings().suspended()).isTrue();

    Command drain = new Command.RunOnce("drain", new Command.StartDrain(1));
    assertFails(ErrorCode.CONFLICT, "add a machine", () -> apply(drain));
    registerNode("disk6", "machine6", "address6");
    assertFails(ErrorCode.CONFLICT, "add a machine", () -> apply(drain));
    assertThat(catalog.listNodes()).allMatch(NodeEntry::isActive);
  }

  @Test
  void repeatsNoIdInHistoriesWithTheSameTermAndTime() {
    String earlierJobId = submitJob(createLoad("earlier", null));
    long earlierArtifactId = apply(new Command.StartAttempt(earlierJobId)).asLong();
    byte[] backup = CatalogSnapshots.saveSnapshot(catalog);
    List<Long> allJobNumbers = new ArrayList<>();
    List<Long> allArtifactIds = new ArrayList<>();
    for (int history = 0; history < 5; history++) {
      CatalogSnapshots.restoreSnapshot(catalog, backup);
      List<Long> jobNumbers = new ArrayList<>(List.of(JobStatus.parseId(earlierJobId)));
      List<Long> artifactIds = new ArrayList<>(List.of(earlierArtifactId));
      for (int index = 0; index < 6; index++) {
        if (index % 3 == 0) {
          idRanges = catalog.drawIdRanges(term);
        }
        String jobId = submitJob(createLoad("graph-" + index, null));
        jobNumbers.add(JobStatus.parseId(jobId));
        artifactIds.add(apply(new Command.StartAttempt(jobId)).asLong());
      }
      assertThat(jobNumbers).isSorted();
      assertThat(artifactIds).isSorted();
      allJobNumbers.addAll(jobNumbers.subList(1, 7));
      allArtifactIds.addAll(artifactIds.subList(1, 7));
    }
    assertThat(allJobNumbers).doesNotHaveDuplicates();
    assertThat(allArtifactIds).doesNotHaveDuplicates();
  }

  @Test
  void bindsADiskToItsAddressAgainAtItsFirstRegistrationAfterARebuild() {
    assertThat(catalog.findBoundNode("disk1")).isPresent();
    catalog.recordRebuild("rebuilt");
    registerNode("disk1", "machine1", "new-address");
    assertThat(catalog.findBoundNode("disk1")).map(NodeEntry::getAddress).contains("new-address");
    assertThat(catalog.findBoundNode("disk2")).isEmpty();
  }

  @Test
  void keepsAKeyBoundToTheBuildThatItJoined() {
    SnapshotRecord snapshot = loadSnapshot("roads", null);
    String buildId = submitJob(createRequest(JobKind.INDEX, snapshot, "first", 7));
    apply(new Command.JoinBuild("ana", "joined", 9, buildId));
    completeJob(buildId);
    assertThat(submitJob(createRequest(JobKind.INDEX, snapshot, "joined", 9))).isEqualTo(buildId);
    assertFails(
        ErrorCode.CONFLICT, "another request", () -> catalog.findSubmission("ana", "joined", 7));
    apply(new Command.DeleteJob("request", buildId));
    assertFails(
        ErrorCode.CONFLICT, "has been deleted", () -> catalog.findSubmission("ana", "joined", 9));
  }

  @Test
  void bindsANameOnce() {
    String jobId = submitJob(createLoad("roads", null));
    assertFails(ErrorCode.CONFLICT, "being loaded", () -> submitJob(createLoad("roads", null)));
    assertFails(ErrorCode.NOT_FOUND, "roads", () -> catalog.getSnapshot("roads"));
    commitStep(jobId, startAttempt(jobId), PARTS, true);
    assertFails(ErrorCode.CONFLICT, "already exists", () -> submitJob(createLoad("roads", null)));
  }

  @Test
  void neverMakesASecondJobFromOneKeyWithinTheRetention() {
    JobRequest request = createQuery("ana", loadSnapshot("roads", null), 1);
    String jobId = submitJob(request);
    assertThat(submitJob(request)).isEqualTo(jobId);
    apply(new Command.CancelJob(jobId));
    apply(new Command.DeleteJob("request", jobId));
    timeMillis += IdempotencyTable.RETENTION.toMillis();
    assertFails(ErrorCode.CONFLICT, "has been deleted", () -> submitJob(request));
    timeMillis++;
    assertThat(submitJob(request)).isNotEqualTo(jobId);
  }

  @Test
  void forgetsKeysByTheRetentionTimeInsteadOfTheLeadersClock() {
    JobRequest request = createQuery("ana", loadSnapshot("roads", null), 1);
    String jobId = submitJob(request);
    apply(new Command.CancelJob(jobId));
    apply(new Command.DeleteJob("request", jobId));
    assertThat(catalog.getRetentionMillis()).isEqualTo(timeMillis);
    long wrongMillis = timeMillis + 2 * IdempotencyTable.RETENTION.toMillis();
    catalog.applyCommand(
        Catalog.encodeCommand(term, wrongMillis, null, timeMillis, new Command.MarkFormed()));
    assertFails(ErrorCode.CONFLICT, "has been deleted", () -> submitJob(request));
  }

  @Test
  void refusesAKeyWithAnotherRequest() {
    SnapshotRecord snapshot = loadSnapshot("roads", null);
    String jobId = submitJob(createRequest(JobKind.SSSP, snapshot, "night", 1));
    assertThat(submitJob(createRequest(JobKind.SSSP, snapshot, "night", 1))).isEqualTo(jobId);
    assertFails(
        ErrorCode.CONFLICT,
        "key night created " + jobId + " from another request",
        () -> submitJob(createRequest(JobKind.SSSP, snapshot, "night", 3)));
    assertThat(catalog.findSubmission("bo", "night", 3)).isEmpty();
  }

  @Test
  void keepsTheDetailsUntilTheLatestMoveCommitsAndDeletesTheResultWithThem() {
    String jobId = submitJob(createQuery("ana", loadSnapshot("roads", null), 1));
    long resultId = completeJob(jobId);
    long staleId = openDetails(jobId);
    long detailsId = openDetails(jobId);
    commitDetails(jobId, staleId);
    assertThat(catalog.hasTombstone(staleId)).isTrue();
    assertThat(catalog.getEntry(jobId).job().steps()).hasSize(1);
    commitDetails(jobId, detailsId);
    commitDetails(jobId, detailsId);
    assertThat(catalog.getEntry(jobId).details()).isNull();
    assertThat(catalog.listUnmovedJobs(10, 1000))
        .extracting(entry -> entry.status().kind())
        .containsExactly(JobKind.LOAD);
    assertThat(List.of(resultId, detailsId)).noneMatch(catalog::hasTombstone);
    apply(new Command.DeleteJob("request", jobId));
    assertThat(List.of(resultId, detailsId)).allMatch(catalog::hasTombstone);
  }

  @Test
  void abortsTheMoveOfADeletedJob() {
    loadSnapshot("roads", null);
    long detailsId = openDetails("job-1");
    apply(new Command.DeleteJob("request", "job-1"));
    commitDetails("job-1", detailsId);
    assertThat(catalog.hasTombstone(detailsId)).isTrue();
    assertThat(catalog.estimateSize().detailBytes()).isZero();
  }

  @Test
  void keepsAReplacedIndexForItsResultsAndOpenStages() {
    SnapshotRecord snapshot = loadSnapshot("roads", createIndexBuild());
    long oldIndexId = completeJob(snapshot.indexJobId());
    String completeId = submitJob(createQuery("ana", snapshot, 1));
    completeJob(completeId);
    commitDetails(completeId, openDetails(completeId));
    String runningId = submitJob(createQuery("ana", snapshot, 1));
    startAttempt(runningId);
    String buildId = submitJob(createRequest(JobKind.INDEX, snapshot, "first", 1));
    assertThat(catalog.hasPendingIndex("roads")).as("jobs go on with the old index").isFalse();
    assertFails(
        ErrorCode.CONFLICT,
        "being built",
        () -> submitJob(createRequest(JobKind.INDEX, snapshot, "second", 1)));
    long newIndexId = completeJob(buildId);
    assertThat(catalog.getSnapshot("roads").index().artifactId()).isEqualTo(newIndexId);
    apply(new Command.DeleteJob("request", completeId));
    assertThat(catalog.hasTombstone(oldIndexId)).isFalse();
    apply(new Command.CancelJob(runningId));
    assertThat(catalog.hasTombstone(oldIndexId)).isTrue();
    assertThat(catalog.hasTombstone(newIndexId)).isFalse();
  }

  @Test
  void deletesACheckpointWhenItsJobEnds() {
    StagePlan plan =
        new StagePlan(
            StagePlan.Execution.TASKS, StagePlan.Output.CHECKPOINT, List.of(), PackedJson.pack(7));
    for (boolean completes : List.of(false, true)) {
      String jobId = submitJob(createLoad("roads", null));
      long checkpointId = apply(new Command.OpenStage(jobId, plan)).asLong();
      assertThat(catalog.getEntry(jobId).stage().plan()).isEqualTo(plan);
      commitStep(jobId, checkpointId, PARTS, false);
      long resultId =
          apply(new Command.OpenStage(jobId, StagePlan.createStep(List.of(checkpointId)))).asLong();
      assertThat(catalog.hasTombstone(checkpointId)).isFalse();
      if (completes) {
        commitStep(jobId, resultId, PARTS, true);
      } else {
        apply(new Command.CancelJob(jobId));
      }
      assertThat(catalog.hasTombstone(checkpointId)).isTrue();
      assertThat(catalog.hasTombstone(resultId)).isEqualTo(!completes);
    }
  }

  @Test
  void listsTheLastJobsOrThoseAfterANumber() {
    SnapshotRecord snapshot = loadSnapshot("roads", null);
    for (int index = 0; index < 5; index++) {
      submitJob(createQuery("ana", snapshot, 1));
    }
    apply(new Command.CancelJob("job-4"));
    assertThat(listJobNumbers(null, null, null, 2)).containsExactly(5L, 6L);
    assertThat(listJobNumbers(JobState.QUEUED, null, 6L, 2)).containsExactly(3L, 5L);
    assertThat(listJobNumbers(null, 0L, null, 2)).containsExactly(1L, 2L);
    assertThat(listJobNumbers(null, 4L, null, null)).containsExactly(5L, 6L);
    assertThat(listJobNumbers(null, 4L, 2L, null)).isEmpty();
  }

  @Test
  void refusesTheCommitOfAStaleOrCancelledAttempt() {
    String jobId = submitJob(createLoad("roads", null));
    long staleId = startAttempt(jobId);
    long currentId = startAttempt(jobId);
    assertFails(ErrorCode.CONFLICT, "aborted", () -> commitStep(jobId, staleId, PARTS, true));
    assertThat(catalog.hasTombstone(staleId)).isTrue();
    assertThat(catalog.hasTombstone(currentId)).isFalse();
    assertThat(catalog.getEntry(jobId).status().attemptCount()).isEqualTo(2);
    apply(new Command.CancelJob(jobId));
    assertFails(ErrorCode.CONFLICT, "aborted", () -> commitStep(jobId, currentId, PARTS, true));
    assertThat(catalog.hasTombstone(currentId)).isTrue();
    assertThat(catalog.listSnapshots("", 1)).isEmpty();
  }

  @Test
  void refusesCommandsOfADeposedLeaderAndHasNoTombstoneForUnknownIds() {
    String jobId = submitJob(createLoad("roads", null));
    long firstId = startAttempt(jobId);
    term = 2;
    long secondId = startAttempt(jobId);
    assertThat(secondId).isGreaterThan(firstId + 1);
    assertThat(catalog.hasTombstone(firstId + 1)).isFalse();
    term = 1;
    assertFails(ErrorCode.UNAVAILABLE, "deposed", () -> startAttempt(jobId));
  }

  @Test
  void givesALaterClusterInTheSameTermOtherArtifactIds() {
    String jobId = submitJob(createLoad("roads", null));
    List<Long> earlierIds = List.of(startAttempt(jobId), startAttempt(jobId));
    catalog = new Catalog(() -> {});
    timeMillis += 60_000;
    registerNodes();
    assertThat(startAttempt(submitJob(createLoad("roads", null)))).isNotIn(earlierIds);
  }

  @Test
  void refusesACommitWithoutCopiesOnThreeMachines() {
    registerNode("disk6", "machine1", "address6");
    String jobId = submitJob(createLoad("roads", null));
    long artifactId = startAttempt(jobId);
    assertFails(
        ErrorCode.UNAVAILABLE,
        "on 2 machines",
        () -> commitStep(jobId, artifactId, List.of(createPart(0, 1, 2, 6)), true));
    registerNode("empty", "machine2", "address2");
    assertFails(
        ErrorCode.UNAVAILABLE, "on 2 machines", () -> commitStep(jobId, artifactId, PARTS, true));
  }

  @Test
  void keepsTerminalStates() {
    String jobId = submitJob(createQuery("ana", loadSnapshot("roads", null), 1));
    long artifactId = startAttempt(jobId);
    commitStep(jobId, artifactId, PARTS, true);
    apply(new Command.CancelJob(jobId));
    apply(new Command.FailJob(jobId, new JobRecord.Failure(ErrorCode.INTERNAL, "late")));
    assertFails(ErrorCode.CONFLICT, "has finished", () -> startAttempt(jobId));
    assertThat(catalog.getEntry(jobId).status().state()).isEqualTo(JobState.COMPLETE);
    assertThat(catalog.findArtifact(artifactId)).isPresent();
  }

  @Test
  void pinsASnapshotByJobsAndResultsButNotByItsIndexBuild() {
    SnapshotRecord snapshot = loadSnapshot("roads", createIndexBuild());
    long indexIntentId = startAttempt(snapshot.indexJobId());
    String jobId = submitJob(createQuery("ana", snapshot, 1));
    assertFails(
        ErrorCode.CONFLICT, jobId, () -> apply(new Command.DeleteSnapshot("first", "roads")));
    assertFails(
        ErrorCode.CONFLICT, "cancel it first", () -> apply(new Command.DeleteJob("second", jobId)));
    commitStep(jobId, startAttempt(jobId), PARTS, true);
    assertFails(
        ErrorCode.CONFLICT, jobId, () -> apply(new Command.DeleteSnapshot("third", "roads")));
    apply(new Command.DeleteJob("fourth", jobId));
    apply(new Command.DeleteSnapshot("fifth", "roads"));
    assertThat(catalog.getEntry(snapshot.indexJobId()).status().state())
        .isEqualTo(JobState.CANCELLED);
    assertThat(catalog.hasTombstone(indexIntentId)).isTrue();
    assertThat(catalog.getPlacements().tables()).isEmpty();
    assertThat(catalog.countTombstones()).isEqualTo(3);
  }

  @Test
  void keepsASnapshotWhenItsLoadJobIsDeleted() {
    SnapshotRecord snapshot = loadSnapshot("roads", null);
    apply(new Command.DeleteJob("request", "job-1"));
    assertThat(catalog.findArtifact(snapshot.load().artifactId())).isPresent();
  }

  @Test
  void repeatsTheOutcomeOfARetriedDeletion() {
    assertFails(
        ErrorCode.NOT_FOUND, "roads", () -> apply(new Command.DeleteSnapshot("early", "roads")));
    SnapshotRecord first = loadSnapshot("roads", null);
    apply(new Command.DeleteSnapshot("request", "roads"));
    apply(new Command.DeleteSnapshot("request", "roads"));
    SnapshotRecord second = loadSnapshot("roads", null);
    apply(new Command.DeleteSnapshot("request", "roads"));
    assertFails(
        ErrorCode.NOT_FOUND, "roads", () -> apply(new Command.DeleteSnapshot("early", "roads")));
    assertThat(catalog.getSnapshot("roads")).isEqualTo(second);
    assertFails(ErrorCode.CONFLICT, "replaced", () -> submitJob(createQuery("ana", first, 1)));
  }

  @Test
  void boundsTheQueuePerUserAndInTotal() {
    SnapshotRecord snapshot = loadSnapshot("roads", null);
    for (int index = 0; index < JobTable.MAX_UNFINISHED_JOBS; index++) {
      if (index == JobTable.MAX_UNFINISHED_JOBS_PER_USER) {
        assertFails(
            ErrorCode.BUSY, "user user0", () -> submitJob(createQuery("user0", snapshot, 1)));
      }
      submitJob(createQuery("user" + index / JobTable.MAX_UNFINISHED_JOBS_PER_USER, snapshot, 1));
    }
    assertFails(
        ErrorCode.BUSY, "the cluster has 256", () -> submitJob(createQuery("ana", snapshot, 1)));
  }

  @Test
  void drainsAllNodesOfAMachineOrNone() {
    registerNode("disk6", "machine1", "address6");
    Command drain = new Command.StartDrains(List.of(1, 6));
    assertFails(ErrorCode.CONFLICT, "nodes [1, 6] would leave 4 machines", () -> apply(drain));
    assertThat(catalog.listNodes()).allMatch(NodeEntry::isActive);
    registerNode("disk7", "machine7", "address7");
    apply(drain);
    assertThat(catalog.listNodes())
        .filteredOn(node -> !node.isActive())
        .extracting(NodeEntry::id)
        .containsExactly(1, 6);
  }

  @Test
  void refusesADrainThatLeavesTooFewMachines() {
    assertFails(ErrorCode.CONFLICT, "add a machine", () -> apply(new Command.StartDrain(1)));
    loadSnapshot("roads", null);
    registerNode("disk6", "machine6", "address6");
    apply(new Command.StartDrain(1));
    apply(new Command.FinishDrain(1));
    assertThat(catalog.listNodes().getFirst().lifecycle()).isEqualTo(NodeEntry.Lifecycle.DRAINING);
  }

  @Test
  void refusesAPlacementThatDiffersFromAnOlderTable() {
    SnapshotRecord snapshot = loadSnapshot("roads", null);
    long tableId = snapshot.load().artifactId();
    String jobId = submitJob(createQuery("ana", snapshot, 1));
    long artifactId = startAttempt(jobId);
    Command stale =
        new Command.CommitStage(
            jobId,
            createStep(artifactId),
            true,
            ArtifactCommit.describeBlobs(catalog.getTable(tableId), PARTS, false));
    moveGroup(tableId, catalog.getPlacements().sequence(), 1, 2, 4);
    assertFails(ErrorCode.CONFLICT, "changed", () -> apply(stale));

    commitStep(jobId, artifactId, PARTS, true);
    assertThat(catalog.getArtifact(artifactId).getLayer(0).exceptions()).containsOnlyKeys(0);
    assertThat(catalog.getArtifact(artifactId).findReplicaNodeIds(0)).containsExactly(1, 2, 3);
  }

  @Test
  void movesOnlyTheArtifactsThatWereCommittedBeforeTheCopying() {
    SnapshotRecord snapshot = loadSnapshot("roads", null);
    long earlierId = completeJob(submitJob(createQuery("ana", snapshot, 1)));
    long sequence = catalog.getPlacements().sequence();
    long laterId = completeJob(submitJob(createQuery("ana", snapshot, 1)));
    String jobId = submitJob(createQuery("ana", snapshot, 1));
    long redirectedId = startAttempt(jobId);
    commitStep(jobId, redirectedId, List.of(createPart(0, 4, 2, 1)), true);

    moveGroup(snapshot.load().artifactId(), sequence, 1, 2, 4);
    assertThat(catalog.getArtifact(earlierId).findReplicaNodeIds(0)).containsExactly(1, 2, 4);
    assertThat(catalog.getArtifact(laterId).findReplicaNodeIds(0)).containsExactly(1, 2, 3);
    assertThat(catalog.getArtifact(redirectedId).getLayer(0).exceptions()).isEmpty();
  }

  @Test
  void refusesAMoveThatDoesNotNameThreeMachines() {
    registerNode("disk6", "machine1", "address6");
    long tableId = loadSnapshot("roads", null).load().artifactId();
    assertFails(ErrorCode.UNAVAILABLE, "on 1 machines", () -> moveGroup(tableId, 1, 4, 4, 4));
    assertFails(ErrorCode.UNAVAILABLE, "on 2 machines", () -> moveGroup(tableId, 1, 1, 2, 6));
    assertFails(ErrorCode.UNAVAILABLE, "on 2 machines", () -> moveGroup(tableId, 1, 1, 2, 9));
    assertFails(ErrorCode.INTERNAL, "expected 3", () -> moveGroup(tableId, 1, 1, 2, 3, 4));
    assertThat(catalog.getTable(tableId).version()).isZero();
  }

  @Test
  void storesAResultBesideItsCellsInASizeThatDoesNotDependOnItsParts() {
    SplittableRandom random = new SplittableRandom(1);
    List<PartPlacement> parts =
        IntStream.range(0, 8000)
            .mapToObj(index -> createPart(index, random.ints(1, 6).distinct().limit(3).toArray()))
            .toList();
    String loadId = submitJob(createLoad("roads", null));
    commitStep(loadId, startAttempt(loadId), parts, true);
    SnapshotRecord snapshot = catalog.getSnapshot("roads");
    String jobId = submitJob(createQuery("ana", snapshot, 1));
    long artifactId = startAttempt(jobId);
    PlacementTable table = catalog.getTable(snapshot.load().artifactId());
    assertThat(Json.encode(ArtifactCommit.describeBlobs(table, parts, false))).hasSizeLessThan(200);

    commitStep(jobId, artifactId, parts, true);
    assertThat(Json.encode(catalog.findArtifact(artifactId).orElseThrow())).hasSizeLessThan(250);
    ArtifactRecord result = catalog.getArtifact(artifactId);
    assertThat(table.countGroups()).isLessThan(parts.size());
    assertThat(parts)
        .allMatch(part -> Arrays.equals(part.nodeIds(), result.findReplicaNodeIds(part.partId())));
  }

  /** Pins the JSON of the commands of layers, and their effect. */
  @Test
  void replaysTheStoredCommandsOfLayers() {
    SnapshotRecord base = loadSnapshot("base", null);
    long baseId = base.load().artifactId();
    int[] oldIds = catalog.getArtifact(baseId).findReplicaNodeIds(0);
    String jobId =
        submitJob(
            new JobRequest(
                JobKind.LOAD,
                "ana",
                "key",
                0,
                "derived",
                baseId,
                null,
                null,
                false,
                false,
                0,
                0,
                PackedJson.EMPTY_OBJECT));
    Map<String, Object> values = new HashMap<>(Map.of("JOB", jobId, "BASE", baseId));
    values.put("EMPTY", Json.toTree(PackedJson.EMPTY_OBJECT));
    values.put("OLD", Arrays.toString(oldIds));
    long id =
        applyText(
                values,
                """
                {"type": "open_stage", "job_id": "JOB", "plan": {
                  "execution": "COLLECTIVE", "output": "RESULT", "input_ids": [BASE],
                  "parameters": EMPTY, "memory_share": 0.01,
                  "scope": {"home_parts": [1], "worker_count": 1, "worker_bytes": 10},
                  "layers": [{"base_artifact_id": BASE, "part_count": 2},
                             {"base_artifact_id": 0, "part_count": 0},
                             {"base_artifact_id": 0, "part_count": 0}]}}
                """)
            .asLong();
    values.put("STAGE", id);
    applyText(
        values,
        """
        {"type": "commit_layered_stage", "job_id": "JOB", "last_step": true,
         "step": {"artifact_id": STAGE, "duration_millis": 1, "output": EMPTY},
         "new_layers": [
          {"layer": 0, "artifact": {
            "table_id": BASE, "table_version": 0, "blob_count": 2, "has_manifest": false,
            "size_bytes": 10, "exceptions": {}, "max_group_parts": 1,
            "origins": {"part_ends": [1, 2], "artifact_ids": [BASE, 0]}}},
          {"layer": 2, "artifact": {
            "table_id": BASE, "table_version": 0, "blob_count": 1, "has_manifest": false,
            "size_bytes": 10, "exceptions": {}, "max_group_parts": 1}}]}
        """);
    for (String newIds : List.of("[1, 4, 5]", "[2, 4, 5]")) {
      applyText(
          values,
          """
          {"type": "move_blobs", "moves": [
            {"blob_id": {"artifact_id": BASE, "part_index": 0}, "old_ids": OLD, "new_ids": NEW}]}
          """
              .replace("NEW", newIds));
    }
    apply(new Command.DeleteSnapshot("first", "base"));

    ArtifactRecord derived = catalog.getArtifact(id);
    assertThat(derived.streamPartIds().mapToObj(derived::resolveBlob))
        .containsExactly(new BlobId(baseId, 0), new BlobId(id, 1), new BlobId(id + 2, 0));
    assertThat(derived.findReplicaNodeIds(0)).containsExactly(1, 4, 5);
    assertThat(catalog.hasTombstone(id + 1)).isTrue();
    assertThat(catalog.getSnapshot("derived").baseId()).isEqualTo(baseId);
    apply(new Command.DeleteSnapshot("second", "derived"));
    assertThat(catalog.countArtifacts()).isZero();
  }

  private JsonNode applyText(Map<String, Object> values, String template) {
    String text = template;
    for (Map.Entry<String, Object> value : values.entrySet()) {
      text = text.replaceAll("\\b" + value.getKey() + "\\b", value.getValue().toString());
    }
    return apply(Json.decodeStrictly(text.getBytes(StandardCharsets.UTF_8), Command.class));
  }

  @Test
  void cancelsTheExtensionOfAnIndexThatIsRebuiltOrDeleted() {
    JobKind plan = JobKind.of("plan", JobKind.Output.INDEX, true);
    SnapshotRecord snapshot = loadSnapshot("roads", null);
    String buildId = submitJob(createRequest(JobKind.INDEX, snapshot, "build", 1));
    completeJob(buildId);
    String firstId = submitJob(createRequest(plan, snapshot, "first", 1));
    assertThat(catalog.getSnapshot("roads").indexJobId()).isEqualTo(buildId);

    completeJob(submitJob(createRequest(JobKind.INDEX, snapshot, "rebuild", 1)));
    String secondId = submitJob(createRequest(plan, snapshot, "second", 1));
    startAttempt(secondId);
    apply(new Command.DeleteSnapshot("deletion", "roads", snapshot.load().artifactId()));

    assertThat(List.of(firstId, secondId))
        .allMatch(jobId -> catalog.getEntry(jobId).status().state() == JobState.CANCELLED);
  }

  private void moveGroup(long tableId, long throughSequence, int... replicaNodeIds) {
    apply(
        new Command.MoveGroups(
            List.of(new Command.GroupMove(tableId, 0, replicaNodeIds, throughSequence))));
  }

  /** Applies each command to a catalog that is restored from the snapshot of the previous one. */
  private JsonNode apply(Command command) {
    Catalog restored = new Catalog(() -> {});
    CatalogSnapshots.restoreSnapshot(restored, CatalogSnapshots.saveSnapshot(catalog));
    byte[] entry = Catalog.encodeCommand(term, timeMillis, idRanges, timeMillis, command);
    byte[] response = catalog.applyCommand(entry);
    assertThat(restored.applyCommand(entry)).isEqualTo(response);
    assertThat(CatalogSnapshots.saveSnapshot(restored))
        .isEqualTo(CatalogSnapshots.saveSnapshot(catalog));
    catalog = restored;
    return Catalog.decodeResponse(response);
  }

  private int registerNode(String diskId, String machine, String address) {
    return apply(new Command.RegisterNode(createRegistration(diskId, machine, address), null, 2))
        .asInt();
  }

  private String submitJob(JobRequest request) {
    return Json.fromTree(apply(new Command.SubmitJob(request)), JobStatus.class).jobId();
  }

  private long startAttempt(String jobId) {
    JobRequest request = catalog.getEntry(jobId).job().request();
    List<Long> inputIds =
        request.kind() == JobKind.LOAD
            ? List.of()
            : catalog.listInputIds(request, catalog.getSnapshot(request.snapshotName()));
    return apply(new Command.OpenStage(jobId, StagePlan.createStep(inputIds))).asLong();
  }

  /** Returns the artifact of the job's only step. */
  private long completeJob(String jobId) {
    long artifactId = startAttempt(jobId);
    commitStep(jobId, artifactId, PARTS, true);
    return artifactId;
  }

  private long openDetails(String jobId) {
    return apply(new Command.OpenDetails(List.of(jobId))).get(0).asLong();
  }

  private void commitDetails(String jobId, long artifactId) {
    ArtifactCommit placement =
        ArtifactCommit.describeBlobs(PlacementTable.createEmpty(-1), PARTS.subList(0, 1), false);
    apply(
        new Command.CommitDetails(
            List.of(new Command.DetailsBlob(jobId, artifactId, new byte[1], placement))));
  }

  private List<Long> listJobNumbers(
      @Nullable JobState state,
      @Nullable Long after,
      @Nullable Long before,
      @Nullable Integer limit) {
    return catalog
        .listJobs(new JobFilter(state, null, null, null, List.of(), after, before, limit))
        .stream()
        .map(entry -> entry.status().jobNumber())
        .toList();
  }

  private static JobRequest createRequest(
      JobKind kind, SnapshotRecord snapshot, String key, long digest) {
    return new JobRequest(
        kind,
        "ana",
        key,
        digest,
        snapshot.name(),
        snapshot.load().artifactId(),
        null,
        null,
        false,
        false,
        0,
        0,
        PackedJson.pack(1));
  }

  private void commitStep(
      String jobId, long artifactId, List<PartPlacement> parts, boolean lastStep) {
    long snapshotId = catalog.getEntry(jobId).status().snapshotArtifactId();
    PlacementTable table = catalog.getTable(snapshotId == 0 ? artifactId : snapshotId);
    apply(
        new Command.CommitStage(
            jobId,
            createStep(artifactId),
            lastStep,
            ArtifactCommit.describeBlobs(table, parts, false)));
  }

  private SnapshotRecord loadSnapshot(String name, @Nullable JobRequest followUp) {
    String jobId = submitJob(createLoad(name, followUp));
    commitStep(jobId, startAttempt(jobId), PARTS, true);
    return catalog.getSnapshot(name);
  }

  private static CommittedStage createStep(long artifactId) {
    return new CommittedStage(
        artifactId, 1, PackedJson.pack(Map.of("sum", new BigDecimal("0.10"))));
  }

  private static PartPlacement createPart(int partIndex, int... nodeIds) {
    return new PartPlacement(partIndex, 10, 0, nodeIds);
  }
}
