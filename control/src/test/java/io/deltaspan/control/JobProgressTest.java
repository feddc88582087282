package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.control.TestRequests.createIndexBuild;
import static io.deltaspan.control.TestRequests.createLoad;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.control.TestRequests.withPriority;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.JobFilter;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.testing.ExpectedFailure;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An accepted job gets its turn, shows why it waits, and ends. */
class JobProgressTest {
  private static final int MAX_ATTEMPT_COUNT = 100;

  private ControlCluster cluster;
  private ControlPlane control;
  private SnapshotRecord snapshot;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
    control = cluster.getControlPlane();
    snapshot = cluster.loadSnapshot("roads");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** Each attempt makes progress before its fault, and the faults then end. */
  @Test
  @ExpectedFailure("state after the faults")
  void completesAStageThatIsLongerThanTheTimeBetweenFaults() {
    AtomicInteger faultCount = new AtomicInteger();
    cluster.setHook(
        (_, _, _) -> {
          if (faultCount.incrementAndGet() <= MAX_ATTEMPT_COUNT) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "a participant restarted");
          }
        });
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 1));
    assertThat(faultCount).hasValueGreaterThanOrEqualTo(MAX_ATTEMPT_COUNT);
    assertThat(job.state()).as("state after the faults").isEqualTo(JobState.COMPLETE);
  }

  @Test
  void boundsTheAttemptsThatFailBeforeTheStageOpens() {
    AtomicInteger failureCount = new AtomicInteger();
    cluster.setHook(
        new FakeStageDriver.Hook() {
          @Override
          public void interceptStage(StageAssignment step, int rank, BooleanSupplier isAborted) {}

          @Override
          public void interceptPlanning() {
            failureCount.incrementAndGet();
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the input is unreadable");
          }
        });
    String jobId = control.submitJob(createQuery("ana", snapshot, 1)).jobId();
    waitUntil(
        "the job has ended or exceeded the bound",
        () -> failureCount.get() > MAX_ATTEMPT_COUNT || control.getJob(jobId).state().isTerminal());
    assertThat(control.getJob(jobId).state())
        .as("state after the last attempt")
        .isEqualTo(JobState.FAILED);
  }

  @Test
  void failsOnlyTheJobThatCannotBeScheduled() {
    JobRecord broken = control.submitJob(createQuery(FakeStageDriver.UNREADABLE_USER, snapshot, 1));
    assertThat(cluster.runJob(createQuery("ana", snapshot, 1)).state())
        .isEqualTo(JobState.COMPLETE);
    assertThat(cluster.awaitJob(broken).failure().message()).contains("the outputs are unreadable");
  }

  @Test
  void repeatsAStageThatFoundItsMemoryInUse() {
    AtomicInteger attemptCount = new AtomicInteger();
    cluster.setHook(
        (_, _, _) -> {
          if (attemptCount.incrementAndGet() <= 3) {
            throw new DeltaspanException(ErrorCode.BUSY, "reads hold the memory");
          }
        });
    assertThat(cluster.runJob(createQuery("ana", snapshot, 1)).state())
        .isEqualTo(JobState.COMPLETE);
  }

  @Test
  void givesALargeJobItsTurnBesideSmallJobsOfItsUser() {
    CompletableFuture<Boolean> submitted = new CompletableFuture<>();
    List<String> users = new CopyOnWriteArrayList<>();
    cluster.setHook(
        (assignment, _, _) -> {
          JobRequest request = assignment.job().request();
          if (!request.interactive()) {
            submitted.join();
            users.add(request.user());
            for (int count = 0; count < 2; count++) {
              cluster.runJob(createQuery("ana", snapshot, 1, true, 0, 0));
            }
          }
        });
    List<JobRecord> jobs =
        Stream.of("bo", "cy", "ana")
            .map(user -> control.submitJob(createQuery(user, snapshot, 3)))
            .toList();
    submitted.complete(true);
    jobs.forEach(cluster::awaitJob);
    assertThat(users.subList(0, 4)).as("users of the first collective stages").contains("ana");
  }

  @Test
  void runsAnUrgentJobBeforeAnUnrelatedLoadOfLowPriority() {
    JobRequest request = createQuery("bo", loadWithQueuedIndex(), 1);
    assertThat(cluster.runJob(withPriority(request, Priority.HIGH)).state())
        .as("state of the urgent job")
        .isEqualTo(JobState.COMPLETE);
    assertThat(control.getSnapshot("small").index()).isNotNull();
    JobFilter runningLoads =
        new JobFilter(JobState.RUNNING, JobKind.LOAD, "large", null, List.of(), null, null, null);
    assertThat(control.streamJobs(runningLoads).map(JobStatus::attemptCount))
        .as("attempts of the unrelated load, which is still held")
        .containsExactly(1);
  }

  @Test
  void showsWhyAJobWaitsBeforeItsFirstStage() {
    JobRequest request = createQuery("bo", loadWithQueuedIndex(), 1);
    String jobId = control.submitJob(withPriority(request, Priority.LOW)).jobId();
    waitUntil("the queued job has progress", () -> control.getJobStatus(jobId).progress() != null);
    assertThat(control.getJobStatus(jobId).state()).isEqualTo(JobState.QUEUED);
    assertThat(control.getJobStatus(jobId).progress().phase())
        .isEqualTo("waiting: the index of snapshot small is being built");
    String buildId = control.getSnapshot("small").indexJobId();
    assertThat(control.getJobStatus(buildId).progress().phase())
        .isEqualTo("waiting: other jobs of its priority have their turn");
  }

  /** Returns a snapshot whose index build waits for another load, which never ends. */
  private SnapshotRecord loadWithQueuedIndex() {
    StageGate first = new StageGate(_ -> true);
    cluster.setHook(first);
    JobRequest build = withPriority(createIndexBuild(), Priority.LOW);
    JobRecord load = control.submitJob(withPriority(createLoad("small", build), Priority.LOW));
    first.waitUntilHeld(1);
    control.submitJob(withPriority(createLoad("large", null), Priority.LOW));
    StageGate second = new StageGate(step -> step.job().request().kind() == JobKind.LOAD);
    cluster.setHook(second);
    first.openGate();
    second.waitUntilHeld(1);
    assertThat(cluster.awaitJob(load).state()).isEqualTo(JobState.COMPLETE);
    assertThat(control.getSnapshot("small").index()).isNull();
    return control.getSnapshot("small");
  }
}
