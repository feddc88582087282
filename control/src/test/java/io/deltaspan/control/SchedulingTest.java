package io.deltaspan.control;

import static io.deltaspan.control.TestRequests.assertFails;
import static io.deltaspan.control.TestRequests.createIndexBuild;
import static io.deltaspan.control.TestRequests.createLoad;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.control.TestRequests.withPriority;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scheduling, admission and failing steps, on one cluster of three nodes that stay up. */
class SchedulingTest {
  @TempDir static Path directory;
  private static ControlCluster cluster;
  private static ControlPlane control;
  private static SnapshotRecord snapshot;

  @BeforeAll
  static void startCluster() {
    cluster = ControlCluster.start(directory, 3, 1, ControlCluster.TIMINGS);
    control = cluster.getControlPlane();
    snapshot = cluster.loadSnapshot("roads");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void removeHook() {
    cluster.setHook((_, _, _) -> {});
  }

  @Test
  void runsStepsInOrderAndReturnsTheSameJobForARetry() {
    JobRequest request = createQuery("ana", snapshot, 3);
    JobRecord job = cluster.runJob(request);
    assertThat(job.state()).isEqualTo(JobState.COMPLETE);
    assertThat(job.steps())
        .extracting(step -> step.output().unpack(Integer.class))
        .containsExactly(1, 2, 3);
    assertThat(control.submitJob(request).jobId()).isEqualTo(job.jobId());
  }

  @Test
  void readsTheSameDetailsFromTheirBlobAndDeletesItWithTheJob() {
    waitUntil(
        "earlier jobs allocate no more ids", () -> control.getTotals().unmovedJobCount() == 0);
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 2));
    waitUntil("the details have moved", () -> control.getJobStatus(job.jobId()).summary() != null);
    assertThat(control.getJobStatus(job.jobId()).summary()).containsExactly(2);
    assertThat(control.getJob(job.jobId()).details()).isEqualTo(job.details());
    control.deleteJob(job.jobId());
    long firstId = job.steps().getFirst().artifactId();
    waitUntil(
        "the steps and the details are deleted",
        () -> LongStream.range(firstId, firstId + 10).noneMatch(SchedulingTest::hasBlobs));
  }

  @Test
  void retriesAFailedIndexBuildButNotACancelledOne() {
    StageGate gate = holdStages(assignment -> assignment.job().request().kind() == JobKind.INDEX);
    cluster.runJob(createLoad("cancelled", createIndexBuild()));
    String cancelledId = control.cancelJob(control.getSnapshot("cancelled").indexJobId()).jobId();
    gate.openGate();
    Set<String> buildIds = ConcurrentHashMap.newKeySet();
    cluster.setHook(
        (assignment, _, _) -> {
          if (assignment.job().request().kind() == JobKind.INDEX
              && assignment.job().request().snapshotName().equals("retried")) {
            buildIds.add(assignment.job().jobId());
            if (buildIds.size() < 3) {
              throw new DeltaspanException(ErrorCode.INTERNAL, "the planted failure");
            }
          }
        });
    cluster.runJob(createLoad("retried", createIndexBuild()));
    cluster.advanceUntil(
        "the index exists",
        Duration.ofSeconds(1),
        () -> control.getSnapshot("retried").index() != null);
    assertThat(buildIds).hasSize(3);
    assertThat(control.getSnapshot("cancelled").indexJobId()).isEqualTo(cancelledId);
  }

  @Test
  void alternatesBetweenUsersAndBetweenTheJobsOfOneUser() {
    StageGate gate = holdStages(_ -> true);
    JobRecord first = control.submitJob(createQuery("ana", snapshot, 2));
    gate.waitUntilHeld(3);
    JobRecord second = control.submitJob(createQuery("ana", snapshot, 2));
    JobRecord other = control.submitJob(createQuery("bo", snapshot, 2));
    gate.openGate();
    List.of(first, second, other).forEach(cluster::awaitJob);
    assertThat(gate.getAssignments())
        .extracting(assignment -> assignment.job().jobId())
        .containsExactlyElementsOf(
            Stream.of(first, other, second, other, first, second).map(JobRecord::jobId).toList());
  }

  @Test
  void runsInteractiveJobsBesideALongStepAndLimitsThemPerUser() {
    StageGate gate = holdStages(assignment -> !assignment.job().request().user().equals("bo"));
    List<JobRecord> jobs =
        new ArrayList<>(List.of(control.submitJob(createQuery("ana", snapshot, 1))));
    jobs.add(control.submitJob(createQuery("script", snapshot, 1, true, 0, 0)));
    gate.waitUntilHeld(3 * (1 + 1));
    for (int index = 0; index < 8; index++) {
      jobs.add(control.submitJob(createQuery("script", snapshot, 1, true, 0, 0)));
    }
    gate.waitUntilHeld(3 * (1 + 4));
    assertThat(cluster.runJob(createQuery("bo", snapshot, 1, true, 0, 0)).state())
        .isEqualTo(JobState.COMPLETE);
    assertThat(gate.getAssignments()).hasSize(1 + 4 + 1);
    gate.openGate();
    assertThat(jobs)
        .extracting(cluster::awaitJob)
        .allMatch(job -> job.state() == JobState.COMPLETE && job.attemptCount() == 1);
  }

  @Test
  void runsAQueryBesideABuildUnlessItNeedsTheIndexOrTheMemory() {
    StageGate gate = holdStages(assignment -> assignment.job().request().kind() == JobKind.INDEX);
    JobRequest build =
        new JobRequest(
            JobKind.INDEX,
            "ana",
            "",
            0,
            "",
            0,
            null,
            null,
            false,
            false,
            1000,
            0,
            PackedJson.pack(1));
    cluster.runJob(createLoad("rail", build));
    gate.waitUntilHeld(3);
    JobRecord indexed = control.submitJob(createQuery("ana", control.getSnapshot("rail"), 1));
    assertThat(cluster.runJob(createQuery("ana", snapshot, 1, 1000, 0)).state())
        .isEqualTo(JobState.COMPLETE);
    JobRecord large = control.submitJob(createQuery("ana", snapshot, 1, 1001, 0));
    assertThat(control.awaitJob(large.jobId(), Duration.ofMillis(300)).state())
        .isEqualTo(JobState.QUEUED);
    assertThat(control.getJob(indexed.jobId()).state()).isEqualTo(JobState.QUEUED);
    gate.openGate();
    assertThat(List.of(indexed, large))
        .extracting(job -> cluster.awaitJob(job).state())
        .containsOnly(JobState.COMPLETE);
    assertThat(gate.getAssignments())
        .filteredOn(assignment -> assignment.job().jobId().equals(indexed.jobId()))
        .isNotEmpty()
        .allMatch(assignment -> assignment.artifacts().size() == 2);
  }

  @Test
  void startsAJobOfHighPriorityBesideARunningStepAndOneOfLowPriorityLast() {
    StageGate gate =
        holdStages(assignment -> assignment.job().request().priority() != Priority.HIGH);
    JobRecord normal = control.submitJob(createQuery("ana", snapshot, 1, 750, 0));
    gate.waitUntilHeld(3);
    assertThat(
            cluster
                .runJob(withPriority(createQuery("bo", snapshot, 2, 1500, 0), Priority.HIGH))
                .state())
        .isEqualTo(JobState.COMPLETE);
    JobRecord low =
        control.submitJob(withPriority(createQuery("cy", snapshot, 1, 3000, 0), Priority.LOW));
    JobRecord later = control.submitJob(createQuery("di", snapshot, 1, 3000, 0));
    gate.openGate();
    assertThat(List.of(normal, low, later))
        .extracting(cluster::awaitJob)
        .allMatch(job -> job.attemptCount() == 1);
    assertThat(gate.getAssignments())
        .extracting(each -> each.job().request().user() + " " + each.plan().memoryShare())
        .containsExactly("ana 0.5", "bo 0.5", "bo 0.5", "di 1.0", "cy 1.0");
  }

  @Test
  void takesTheMemoryOfALowerPriorityAtMostTwicePerStep() {
    StageGate gate =
        holdStages(assignment -> assignment.job().request().priority() != Priority.HIGH);
    JobRecord normal = control.submitJob(createQuery("ana", snapshot, 1, 3000, 0));
    for (int index = 0; index < 2; index++) {
      gate.waitUntilHeld(3);
      cluster.runJob(withPriority(createQuery("bo", snapshot, 1), Priority.HIGH));
    }
    gate.waitUntilHeld(3);
    JobRecord third =
        control.submitJob(withPriority(createQuery("bo", snapshot, 1), Priority.HIGH));
    assertThat(control.awaitJob(third.jobId(), Duration.ofMillis(300)).state())
        .isEqualTo(JobState.QUEUED);
    gate.openGate();
    assertThat(cluster.awaitJob(normal).attemptCount()).isEqualTo(3);
    assertThat(cluster.awaitJob(third).state()).isEqualTo(JobState.COMPLETE);
  }

  @Test
  void failsAfterTheFirstStepIfItsSizeShowsThatTheOthersCannotFit() {
    StageGate gate = holdStages(_ -> false);
    JobRecord job = cluster.runJob(createQuery(FakeStageDriver.LARGE_OUTPUT_USER, snapshot, 3));
    assertThat(job.failure().code()).isEqualTo(ErrorCode.INSUFFICIENT_CAPACITY);
    assertThat(job.failure().message()).contains("at the size of its first results");
    assertThat(gate.getAssignments()).hasSize(1);
  }

  @Test
  void halvesTheStagesOfAJobUntilTheyFitTheHeap() {
    assertThat(runJobThatNeedsHalvings(3).state()).isEqualTo(JobState.COMPLETE);
    assertThat(runJobThatNeedsHalvings(4).failure().message()).contains("exceeded its memory");
  }

  private static JobRecord runJobThatNeedsHalvings(int halvingCount) {
    cluster.setHook(
        (assignment, _, _) -> {
          if (assignment.plan().decodeHalvingCount() < halvingCount) {
            throw DeltaspanException.from(new OutOfMemoryError());
          }
        });
    return cluster.runJob(createQuery(FakeStageDriver.HALVING_USER, snapshot, 2));
  }

  @Test
  void abortsTheIndexBuildOfADeletedSnapshot() {
    StageGate gate = holdStages(assignment -> assignment.job().request().kind() == JobKind.INDEX);
    cluster.runJob(createLoad("sea", createIndexBuild()));
    gate.waitUntilHeld(3);
    control.deleteSnapshot("sea", control.getSnapshot("sea").load().artifactId());
    gate.waitUntilHeld(0);
    assertFails(ErrorCode.NOT_FOUND, "sea", () -> control.getSnapshot("sea"));
  }

  @Test
  void reportsProgressAndReclaimsTheStepsOfACancelledJob() {
    StageGate gate = holdStages(assignment -> assignment.job().steps().size() == 1);
    String jobId = control.submitJob(createQuery("ana", snapshot, 2)).jobId();
    gate.waitUntilHeld(3);
    waitUntil(
        "progress arrives",
        () ->
            new JobRecord.Progress("rank 0", 0.5)
                .equals(
                    Optional.ofNullable(control.getJobStatus(jobId).progress())
                        .map(progress -> progress.withStageMillis(0))
                        .orElse(null)));
    long artifactId = control.getJob(jobId).steps().getFirst().artifactId();
    assertThat(hasBlobs(artifactId)).isTrue();
    assertThat(control.cancelJob(jobId).state()).isEqualTo(JobState.CANCELLED);
    gate.waitUntilHeld(0);
    waitUntil("the blobs are deleted", () -> !hasBlobs(artifactId));
  }

  @Test
  void failsWithTheRootCauseRatherThanASecondaryFailure() {
    cluster.setHook(
        (_, rank, _) -> {
          throw new DeltaspanException(
              rank == 0 ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_INPUT, "rank " + rank);
        });
    JobRecord job = cluster.runJob(createLoad("bad", null));
    assertThat(job.failure().code()).isEqualTo(ErrorCode.INVALID_INPUT);
    assertFails(ErrorCode.NOT_FOUND, "bad", () -> control.getSnapshot("bad"));
  }

  @Test
  void boundsTheAttemptsAtOneStep() {
    cluster.setHook(
        (_, _, _) -> {
          throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the planted failure");
        });
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 1));
    assertThat(job.state()).isEqualTo(JobState.FAILED);
    assertThat(job.failure().message()).contains("100 attempts", "the planted failure");
  }

  @Test
  void refusesWhatExceedsTheMemoryOrTheDisk() {
    assertFails(
        ErrorCode.INSUFFICIENT_CAPACITY,
        "of memory",
        () -> control.submitJob(createQuery("ana", snapshot, 1, 3001, 0)));
    assertFails(
        ErrorCode.INSUFFICIENT_CAPACITY,
        "of disk",
        () -> control.submitJob(createQuery("ana", snapshot, 1, 0, 1L << 55)));
    holdStages(_ -> true);
    long diskBytes = control.getClusterView().disk().headroomBytes() / 3 * 2;
    JobRecord job = control.submitJob(createQuery("ana", snapshot, 1, 0, diskBytes));
    assertFails(
        ErrorCode.BUSY,
        "retry when",
        () -> control.submitJob(createQuery("ana", snapshot, 1, 0, diskBytes)));
    control.cancelJob(job.jobId());
  }

  private static StageGate holdStages(Predicate<StageAssignment> selector) {
    StageGate gate = new StageGate(selector);
    cluster.setHook(gate);
    return gate;
  }

  private static boolean hasBlobs(long artifactId) {
    return IntStream.range(0, 3)
        .anyMatch(
            index ->
                cluster.getNode(index).store().listBlobs().stream()
                    .anyMatch(id -> id.artifactId() == artifactId));
  }
}
