package io.deltaspan.control;

import static io.deltaspan.control.FakeTasks.TASK_COUNT;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Clock;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskContext;
import io.deltaspan.storage.BlobId;
import io.deltaspan.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskStageTest {
  private record Run(int nodeIndex, int task) {}

  private static final int NODE_COUNT = 6;

  /** No node is declared down for its silence, so a stage that waited for that would time out. */
  private final ControlTimings timings =
      new ControlTimings(
          Duration.ofMillis(50),
          Duration.ofMinutes(10),
          Duration.ofMinutes(10),
          Duration.ofSeconds(60),
          Duration.ofSeconds(60),
          Duration.ofMinutes(10),
          Duration.ofMillis(20),
          Duration.ofSeconds(60),
          Duration.ofSeconds(2),
          Clock.SYSTEM);

  private final List<Run> runs = new CopyOnWriteArrayList<>();
  private final Set<Long> stageIds = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean released = new AtomicBoolean();
  private ControlCluster cluster;
  private SnapshotRecord snapshot;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = ControlCluster.start(directory, NODE_COUNT, 2, timings);
    snapshot = cluster.loadSnapshot("roads");
    setHook((_, _, _, _) -> {});
  }

  @AfterEach
  void stopCluster() {
    released.set(true);
    cluster.close();
  }

  @Test
  void runsConcurrentStagesOnAllNodes() {
    List<JobRecord> jobs = IntStream.range(0, 6).mapToObj(_ -> submitJob()).toList();
    jobs.forEach(job -> assertCompleteInOneStage(job, Set.of()));
    assertThat(runs.stream().map(Run::nodeIndex).distinct()).hasSize(NODE_COUNT);
  }

  private JobRecord submitExport(String name) {
    JobRequest query = TestRequests.createQuery(FakeTasks.USER, snapshot, 1);
    return cluster
        .getControlPlane()
        .submitJob(
            new JobRequest(
                JobKind.of("EXPORT", JobKind.Output.FILES, false),
                query.user(),
                name,
                JobStatus.computeFilesDigest(name, name),
                query.snapshotName(),
                query.snapshotArtifactId(),
                null,
                null,
                false,
                false,
                0,
                0,
                query.spec()));
  }

  @Test
  @Tag("slow")
  void runsAnExportWhileOthersHangInAllSlots() {
    Set<String> hungIds = ConcurrentHashMap.newKeySet();
    cluster.setTaskHook(
        new FakeTasks.Hook() {
          @Override
          public void interceptTask(
              StageAssignment assignment, int nodeIndex, int task, TaskContext context) {}

          @Override
          public CompletableFuture<?> fetchInputs(StageAssignment assignment, int task) {
            if (assignment.job().request().idempotencyKey().startsWith("hung")) {
              hungIds.add(assignment.job().jobId());
              return new CompletableFuture<>();
            }
            return CompletableFuture.completedFuture(true);
          }
        });
    IntStream.range(0, 4).forEach(index -> submitExport("hung" + index));
    waitUntil("four exports hang", () -> hungIds.size() == 4);
    String jobId = submitExport("healthy").jobId();
    assertThat(cluster.getControlPlane().awaitJobStatus(jobId, Duration.ofSeconds(90)).state())
        .isEqualTo(JobState.COMPLETE);
    assertThat(hungIds)
        .allMatch(id -> cluster.getControlPlane().getJobStatus(id).state() == JobState.RUNNING);
  }

  @Test
  void delaysAllButSmallStagesWhileATaskStageHoldsTheMemory() {
    JobRecord first = submitBlockedJob(1);
    JobRecord second = submitJob(FakeTasks.USER, 0.5, Priority.NORMAL);
    assertWaitsForMemory(second);
    assertCompleteInOneStage(submitJob(FakeTasks.USER, 0.05, Priority.NORMAL), Set.of());
    released.set(true);
    assertCompleteInOneStage(first, Set.of());
    assertCompleteInOneStage(second, Set.of());
  }

  @Test
  void runsAnInteractiveJobWhileAStageWaitsForTheMemoryOfALargeOne() {
    submitBlockedJob(0.5);
    JobRecord waiting = submitJob(FakeTasks.USER, 0.75, Priority.NORMAL);
    assertWaitsForMemory(waiting);
    for (int count = 0; count < 2; count++) {
      JobRecord search = cluster.runJob(TestRequests.createQuery("ana", snapshot, 1, true, 0, 0));
      assertThat(search.state()).isEqualTo(JobState.COMPLETE);
    }
    assertWaitsForMemory(waiting);
    released.set(true);
    assertCompleteInOneStage(waiting, Set.of());
  }

  private JobRecord submitInteractiveJobWithALargeIndex(SnapshotRecord input) {
    long memoryBytes = NODE_COUNT * ControlCluster.NODE_MEMORY_BYTES / 2;
    return cluster
        .getControlPlane()
        .submitJob(TestRequests.createQuery(FakeTasks.USER, input, 1, true, memoryBytes, 0));
  }

  @Test
  void runsAnInteractiveJobWithALargeIndexBesideALargeStage() {
    JobRecord large = submitBlockedJob(0.75);
    JobRecord search = submitInteractiveJobWithALargeIndex(snapshot);
    assertStartsWithoutWaitingForMemory(search);
    assertCompleteInOneStage(search, Set.of());
    assertThat(cluster.getControlPlane().getJobStatus(large.jobId()).state())
        .isEqualTo(JobState.RUNNING);
    released.set(true);
    assertCompleteInOneStage(large, Set.of());
  }

  @Test
  @ExpectedFailure("state of the interactive job")
  void runsAnInteractiveJobWithALargeIndexBesideALargeStageOfAnotherSnapshot() {
    SnapshotRecord other = cluster.loadSnapshot("rails");
    submitBlockedJob(0.75);
    assertStartsWithoutWaitingForMemory(submitInteractiveJobWithALargeIndex(other));
  }

  private void assertStartsWithoutWaitingForMemory(JobRecord job) {
    ControlPlane control = cluster.getControlPlane();
    waitUntil(
        "the job starts or waits for memory",
        () -> {
          JobStatus status = control.getJobStatus(job.jobId());
          return status.state() != JobState.QUEUED
              || String.valueOf(status.progress()).contains("memory");
        });
    assertThat(control.getJobStatus(job.jobId()).state())
        .as("state of the interactive job")
        .isNotEqualTo(JobState.QUEUED);
  }

  @Test
  void sharesTheMemoryBetweenTaskStagesAndCollectiveStages() {
    submitBlockedJob(0.5);
    assertCompleteInOneStage(submitJob(FakeTasks.USER, 0.5, Priority.NORMAL), Set.of());
    StageGate gate = new StageGate(_ -> true);
    cluster.setHook(gate);
    assertWaitsForMemory(submitJob("ana", 0.75, Priority.NORMAL));
    JobRecord later = submitJob(FakeTasks.USER, 0.5, Priority.LOW);
    assertWaitsForMemory(later);
    released.set(true);
    gate.waitUntilHeld(NODE_COUNT);
    assertWaitsForMemory(later);
    gate.openGate();
    assertCompleteInOneStage(later, Set.of());
  }

  @Test
  void preemptsATaskStageOfALowerPriority() {
    JobRecord first = submitBlockedJob(1);
    assertCompleteInOneStage(submitJob(FakeTasks.USER, 1, Priority.HIGH), Set.of());
    released.set(true);
    JobRecord complete = cluster.awaitJob(first);
    assertComplete(complete, Set.of());
    assertThat(complete.attemptCount()).isEqualTo(2);
  }

  @Test
  void countsTheMemoryOfAnInheritedStage() {
    JobRecord first = submitBlockedJob(0.75);
    JobRecord second = submitJob(FakeTasks.USER, 0.5, Priority.NORMAL);
    int leader = cluster.getLeaderIndex();
    cluster.killNode(leader);
    assertWaitsForMemory(second);
    released.set(true);
    assertCompleteInOneStage(first, Set.of(leader));
    assertComplete(cluster.awaitJob(second), Set.of(leader));
  }

  @Test
  void duplicatesTheTaskOfAHungThreadAndIgnoresItsLateResult() {
    int hung = selectFollower();
    AtomicBoolean hasEnded = new AtomicBoolean();
    setHook(
        (_, node, _, _) -> {
          if (node == hung) {
            waitUntil("the task is released", released::get);
            hasEnded.set(true);
          }
        });
    JobRecord job = submitJob();
    assertCompleteInOneStage(job, Set.of());
    released.set(true);
    waitUntil("the late task ends", hasEnded::get);
    assertCompleteInOneStage(job, Set.of());
  }

  /** Each node gets the inputs of only its first task, so none has a free thread. */
  @Test
  void movesATaskFromASlowNodeToABusyOne() {
    int slow = selectFollower();
    CompletableFuture<Boolean> inputs = new CompletableFuture<>();
    Set<Integer> startedNodes = ConcurrentHashMap.newKeySet();
    Set<Integer> tasksOfSlowNode = ConcurrentHashMap.newKeySet();
    Set<Integer> tasksOfOtherNodes = ConcurrentHashMap.newKeySet();
    cluster.setTaskHook(
        new FakeTasks.Hook() {
          @Override
          public void interceptTask(
              StageAssignment assignment, int node, int task, TaskContext context) {
            awaitCondition(context, () -> node != slow || inputs.isDone());
          }

          @Override
          public boolean movesTasksEarly() {
            return true;
          }

          @Override
          public CompletableFuture<?> fetchInputs(StageAssignment assignment, int node, int task) {
            (node == slow ? tasksOfSlowNode : tasksOfOtherNodes).add(task);
            return startedNodes.add(node) ? CompletableFuture.completedFuture(true) : inputs;
          }
        });
    JobRecord job = submitJob();
    waitUntil(
        "a task of the slow node has moved",
        () -> !Collections.disjoint(tasksOfSlowNode, tasksOfOtherNodes));
    inputs.complete(true);
    assertCompleteInOneStage(job, Set.of());
  }

  @Test
  void passesATaskThatAwaitsItsInputsAmongIdleNodesOnlyRarely() throws InterruptedException {
    CompletableFuture<Boolean> inputs = new CompletableFuture<>();
    AtomicInteger fetchCount = new AtomicInteger();
    cluster.setTaskHook(
        new FakeTasks.Hook() {
          @Override
          public void interceptTask(
              StageAssignment assignment, int node, int task, TaskContext context) {}

          @Override
          public CompletableFuture<?> fetchInputs(int task) {
            if (task > 0) {
              return CompletableFuture.completedFuture(true);
            }
            fetchCount.incrementAndGet();
            return inputs;
          }
        });
    JobRecord job = submitJob();
    waitUntil("the task has moved", () -> fetchCount.get() > 1);
    long startNanos = System.nanoTime();
    Thread.sleep(Duration.ofSeconds(3));
    // Per preparation timeout of 2 s: to another node, and back to the owner.
    long timeoutCount = 1 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() / 2;
    assertThat((long) fetchCount.get()).isLessThanOrEqualTo(3 + 2 * timeoutCount);
    inputs.complete(true);
    assertCompleteInOneStage(job, Set.of());
  }

  @Test
  void releasesAStageThatExhaustsTheHeapWithoutTheLeader() {
    int exhausted = selectFollower();
    CompletableFuture<StageNode> closedNode = new CompletableFuture<>();
    AtomicInteger exhaustedId = new AtomicInteger(-1);
    cluster.setTaskHook(
        new FakeTasks.Hook() {
          @Override
          public void interceptTask(
              StageAssignment assignment, int node, int task, TaskContext context) {
            if (node == exhausted) {
              cluster.isolateNode(node);
              exhaustedId.set(
                  assignment
                      .getParticipant(cluster.getNode(node).endpoint().getAddress())
                      .node()
                      .id());
              throw new OutOfMemoryError();
            }
            awaitCondition(context, released::get);
          }

          @Override
          public void interceptClose(StageNode node) {
            if (node.getNodeId() == exhaustedId.get()) {
              closedNode.complete(node);
            }
          }
        });
    submitJob();
    waitUntil("the tasks are closed", closedNode::isDone);
    assertThat(closedNode.join().submitWork(0, () -> 1))
        .failsWithin(Duration.ofSeconds(30))
        .withThrowableThat()
        .withMessageContaining("the stage has ended");
  }

  @Test
  void leavesItsTasksToANodeThatIsStartingTheStage() throws InterruptedException {
    Set<Integer> lateIndexes = Set.of(1, 3, 5);
    cluster.setTaskHook(
        new FakeTasks.Hook() {
          @Override
          public void interceptStart(int nodeIndex) {
            waitUntil(
                "the node may start", () -> !lateIndexes.contains(nodeIndex) || released.get());
          }

          @Override
          public void interceptTask(
              StageAssignment assignment, int node, int task, TaskContext context) {
            runs.add(new Run(node, task));
          }
        });
    JobRecord job = submitJob();
    waitUntil("the other nodes run tasks", () -> !runs.isEmpty());

    // Longer than the timeout of a silent node with its largest allowance.
    Thread.sleep(Duration.ofSeconds(5));

    // Each node owns about a sixth of the tasks.
    assertThat(runs.stream().map(Run::task).distinct()).hasSizeLessThan(2 * TASK_COUNT / 3);
    released.set(true);
    assertCompleteInOneStage(job, Set.of());
  }

  /** The late answers raise the node's pause allowance, within which its tasks are duplicated. */
  @Test
  void runsTheTasksOfANodeThatAnswersEveryCallLate() {
    int paused = selectFollower();
    setHook(
        (_, node, _, context) -> {
          if (node == paused) {
            awaitCondition(context, released::get);
          }
        });
    cluster.network.delayIoThreads(ControlCluster.getAddress(paused), Duration.ofMillis(700));
    JobRecord first = cluster.awaitJob(submitJob());
    JobRecord second = cluster.awaitJob(submitJob());
    cluster.network.healLinks();
    assertComplete(first, Set.of());
    assertComplete(second, Set.of());
  }

  @Test
  void replacesTheTasksAndTheCopiesOfASilentNode() {
    int silent = selectFollower();
    JobRecord job = submitHeldJob();
    cluster.isolateNode(silent);
    released.set(true);
    assertCompleteInOneStage(job, Set.of(silent));
    assertFirstTasksRanOnce();
  }

  @Test
  void stopsTheTasksOfANodeThatIsExcludedDuringTheStage() {
    int faulty = selectFollower();
    AtomicBoolean hasStarted = new AtomicBoolean();
    AtomicBoolean hasEnded = new AtomicBoolean();
    setHook(
        (_, node, _, context) -> {
          hasStarted.compareAndSet(false, node == faulty);
          try {
            awaitCondition(context, released::get);
          } finally {
            hasEnded.compareAndSet(false, node == faulty);
          }
        });
    JobRecord job = submitJob();
    waitUntil("the node runs a task", hasStarted::get);
    cluster
        .getNode(faulty)
        .store()
        .getDiskMonitor()
        .setWriteHook(() -> waitUntil("the disk recovers", released::get));

    waitUntil("its task is cancelled", hasEnded::get);

    released.set(true);
    assertCompleteInOneStage(job, Set.of());
  }

  @Test
  void keepsTheFinishedTasksOfALostLeader() {
    JobRecord job = submitHeldJob();
    int leader = cluster.getLeaderIndex();
    cluster.killNode(leader);
    released.set(true);
    assertCompleteInOneStage(job, Set.of(leader));
    assertFirstTasksRanOnce();
  }

  @Test
  void writesOnlyTheLostCopiesAgainAfterTheLossOfTheLeaderAndAnotherNode() {
    setHook(
        (_, _, task, context) -> {
          if (task == TASK_COUNT - 1) {
            awaitCondition(context, released::get);
          }
        });
    JobRecord job = submitJob();
    waitUntil(
        "all other tasks are durable",
        () ->
            countCopies().values().stream().filter(count -> count >= 3).count() == TASK_COUNT - 1);
    Set<Integer> lostIndexes = Set.of(cluster.getLeaderIndex(), selectFollower());
    lostIndexes.forEach(cluster::killNode);
    int lostCount = countCopies().values().stream().mapToInt(count -> Math.max(0, 3 - count)).sum();
    AtomicInteger writeCount = new AtomicInteger();
    cluster.network.setDeliveryHook(
        (_, method) -> writeCount.addAndGet(method.equals("blob.write") ? 1 : 0));
    released.set(true);
    assertCompleteInOneStage(job, lostIndexes);
    // The last part, the manifest and the job's details are written too, and may be hedged.
    assertThat(writeCount.get()).isBetween(lostCount, lostCount + 24);
  }

  @Test
  void adoptsAStageWhosePartsHaveTakenTheFreeDisk() {
    setHook(
        (assignment, _, _, context) -> {
          if (!assignment.job().steps().isEmpty()) {
            awaitCondition(context, released::get);
          }
        });
    JobRecord job =
        cluster.getControlPlane().submitJob(TestRequests.createQuery(FakeTasks.USER, snapshot, 2));
    waitUntil("the second stage runs", () -> stageIds.size() == 2);
    killLeaderWithScarceDisk();
    released.set(true);
    assertThat(cluster.awaitJob(job).state()).isEqualTo(JobState.COMPLETE);
  }

  @Test
  void deletesThePartsOfAFailedStageWhileItsJobWaitsForDisk() {
    cluster.setHook(
        (assignment, rank, isAborted) -> {
          if (rank == 0 && !assignment.job().steps().isEmpty()) {
            stageIds.add(assignment.artifactId());
            waitUntil("the stage is aborted", () -> released.get() || isAborted.getAsBoolean());
          }
        });
    JobRecord job =
        cluster.getControlPlane().submitJob(TestRequests.createQuery("ana", snapshot, 2));
    waitUntil("the second stage has parts", () -> !stageIds.isEmpty() && countWrittenParts() > 0);
    killLeaderWithScarceDisk();
    waitUntil("the parts are deleted", () -> countWrittenParts() == 0);
    assertThat(cluster.getControlPlane().getJobStatus(job.jobId()).state())
        .isEqualTo(JobState.RUNNING);
  }

  private void killLeaderWithScarceDisk() {
    cluster.setHook(
        new FakeStageDriver.Hook() {
          @Override
          public void interceptStage(
              StageAssignment assignment, int rank, BooleanSupplier isAborted) {}

          @Override
          public boolean exceedsDisks(JobRecord job) {
            return true;
          }
        });
    cluster.killNode(cluster.getLeaderIndex());
  }

  @Test
  void finishesItsTasksWithoutALeader() {
    JobRecord job = submitHeldJob();
    cluster.network.setSendHook(
        (_, method) -> {
          if (method.equals("tasks.poll")) {
            waitUntil("all tasks have run", () -> countWrittenParts() == TASK_COUNT);
          }
        });
    released.set(true);
    assertCompleteInOneStage(job, Set.of());
  }

  @Test
  void startsAnotherGenerationForTasksThatAllCandidatesFailed() {
    AtomicInteger failureCount = new AtomicInteger();
    setHook(
        (_, _, task, _) -> {
          if (task == TASK_COUNT - 1 && failureCount.incrementAndGet() <= 4) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "an input is unreachable");
          }
        });
    assertCompleteInOneStage(submitJob(), Set.of());
    assertThat(failureCount).hasValueGreaterThan(4);
  }

  @Test
  void failsTheJobWithATasksError() {
    setHook(
        (_, _, task, _) -> {
          if (task == 7) {
            throw new DeltaspanException(ErrorCode.DISTANCE_OVERFLOW, "too far");
          }
        });
    assertThat(cluster.awaitJob(submitJob()).failure())
        .isEqualTo(new JobRecord.Failure(ErrorCode.DISTANCE_OVERFLOW, "too far"));
    waitUntil("the parts are deleted", () -> countWrittenParts() == 0);
  }

  @Test
  void failsTheJobIfADuplicateDiffers() {
    setHook(
        (assignment, nodeIndex, task, _) -> {
          // Another run of the task has left other content on all other nodes.
          for (int index = 0; task == 0 && index < NODE_COUNT; index++) {
            if (index != nodeIndex) {
              BlobId id = new BlobId(assignment.artifactId(), 0);
              cluster.getNode(index).store().writeBlob(id, FakeTasks.encodeNumber(0));
            }
          }
        });
    JobRecord failed = cluster.awaitJob(submitJob());
    assertThat(failed.state()).isEqualTo(JobState.FAILED);
    assertThat(failed.failure().code()).isEqualTo(ErrorCode.CONFLICT);
  }

  @Test
  void failsTheJobAfterThreeStagesWithoutProgress() {
    setHook((_, _, _, context) -> awaitCondition(context, released::get));
    JobRecord job = submitJob();
    for (int stageCount = 1; stageCount <= 3; stageCount++) {
      int expectedCount = stageCount;
      waitUntil("the next stage runs", () -> stageIds.size() == expectedCount);
      cluster.clock.advanceBy(timings.stallTimeout());
    }
    assertThat(cluster.awaitJob(job).failure())
        .isEqualTo(
            new JobRecord.Failure(ErrorCode.UNAVAILABLE, "no node reported progress for 600 s"));
  }

  @Test
  void cancelsRunningTasks() {
    JobRecord job = submitHeldJob();
    waitUntil(
        "the job shows its progress",
        () -> {
          JobRecord.Progress progress =
              cluster.getControlPlane().getJob(job.jobId()).status().progress();
          return progress != null && progress.fraction() > 0;
        });
    cluster.getControlPlane().cancelJob(job.jobId());
    waitUntil("the parts are deleted", () -> countWrittenParts() == 0);
    setHook((_, _, _, _) -> {});
    assertCompleteInOneStage(submitJob(), Set.of());
  }

  @Test
  void completesStagesWhileNodesRestart() {
    Random random = new Random(1);
    setHook(
        (_, _, _, _) -> {
          LockSupport.parkNanos(20_000_000);
        });
    for (int round = 0; round < 4; round++) {
      int runCount = runs.size() + 1 + random.nextInt(TASK_COUNT);
      JobRecord job = submitJob();
      waitUntil("some tasks have run", () -> runs.size() >= runCount);
      int[] victims = random.ints(0, NODE_COUNT).distinct().limit(2).toArray();
      Arrays.stream(victims).forEach(cluster::killNode);
      Arrays.stream(victims).forEach(cluster::startNode);
      JobRecord complete = cluster.awaitJob(job);
      cluster.waitUntilHealthy();
      assertComplete(complete, Set.of());
    }
  }

  private void setHook(FakeTasks.Hook hook) {
    cluster.setTaskHook(
        (assignment, node, task, context) -> {
          stageIds.add(assignment.artifactId());
          runs.add(new Run(node, task));
          hook.interceptTask(assignment, node, task, context);
        });
  }

  private int selectFollower() {
    return cluster.getLeaderIndex() == 0 ? 1 : 0;
  }

  private JobRecord submitJob() {
    return cluster
        .getControlPlane()
        .submitJob(TestRequests.createQuery(FakeTasks.USER, snapshot, 1));
  }

  private JobRecord submitJob(String user, double memoryShare, Priority priority) {
    long memoryBytes = (long) (memoryShare * NODE_COUNT * ControlCluster.NODE_MEMORY_BYTES);
    return cluster
        .getControlPlane()
        .submitJob(
            TestRequests.createQuery(user, snapshot, 1, memoryBytes, 0).withPriority(priority));
  }

  /**
   * Returns once every node runs a task that blocks until {@code released}; later stages do not
   * block.
   */
  private JobRecord submitBlockedJob(double memoryShare) {
    setHook(
        (assignment, _, _, context) -> {
          if (assignment.artifactId() == Collections.min(stageIds)) {
            awaitCondition(context, released::get);
          }
        });
    JobRecord job = submitJob(FakeTasks.USER, memoryShare, Priority.NORMAL);
    waitUntil("every node runs a task", () -> runs.size() >= NODE_COUNT);
    return job;
  }

  private void assertWaitsForMemory(JobRecord job) {
    waitUntil(
        job.jobId() + " waits for memory",
        () -> {
          JobStatus current = cluster.getControlPlane().getJobStatus(job.jobId());
          assertThat(current.state()).isEqualTo(JobState.QUEUED);
          return String.valueOf(current.progress()).contains("memory");
        });
  }

  /** Returns once each node has written its first task, and waits in its second. */
  private JobRecord submitHeldJob() {
    Set<Integer> startedNodes = ConcurrentHashMap.newKeySet();
    setHook(
        (_, node, _, context) -> {
          if (!startedNodes.add(node)) {
            awaitCondition(context, released::get);
          }
        });
    JobRecord job = submitJob();
    waitUntil(
        "the first tasks are durable",
        () -> countCopies().values().stream().filter(count -> count >= 3).count() == NODE_COUNT);
    return job;
  }

  private static void awaitCondition(TaskContext context, BooleanSupplier condition) {
    waitUntil(
        "the task is released",
        () -> {
          context.checkCancelled();
          return condition.getAsBoolean();
        });
  }

  private void assertFirstTasksRanOnce() {
    Map<Integer, Integer> firstTasksByNode = new HashMap<>();
    runs.forEach(run -> firstTasksByNode.putIfAbsent(run.nodeIndex(), run.task()));
    assertThat(runs.stream().filter(run -> firstTasksByNode.containsValue(run.task())))
        .hasSize(NODE_COUNT);
  }

  private int countWrittenParts() {
    return countCopies().size();
  }

  private Map<BlobId, Integer> countCopies() {
    Map<BlobId, Integer> counts = new HashMap<>();
    for (ControlCluster.Node node : cluster.listNodes()) {
      node.store().listBlobs().stream()
          .filter(id -> stageIds.contains(id.artifactId()) && id.partIndex() < TASK_COUNT)
          .forEach(id -> counts.merge(id, 1, Integer::sum));
    }
    return counts;
  }

  private void assertCompleteInOneStage(JobRecord job, Set<Integer> lostIndexes) {
    JobRecord complete = cluster.awaitJob(job);
    assertComplete(complete, lostIndexes);
    assertThat(complete.attemptCount()).isEqualTo(1);
  }

  /** Checks the total, and that three nodes outside {@code lostIndexes} hold each part. */
  private void assertComplete(JobRecord job, Set<Integer> lostIndexes) {
    assertThat(job.state()).as(String.valueOf(job.failure())).isEqualTo(JobState.COMPLETE);
    assertThat(job.steps().getFirst().output().unpack(Long.class)).isEqualTo(FakeTasks.TOTAL);
    long artifactId = job.steps().getFirst().artifactId();
    Map<Integer, ControlCluster.Node> nodesById = new HashMap<>();
    IntStream.range(0, NODE_COUNT)
        .filter(index -> !lostIndexes.contains(index))
        .mapToObj(cluster::getNode)
        .forEach(node -> nodesById.put(node.control().getNodeId(), node));
    ArtifactRecord artifact = getArtifact(artifactId);
    for (int part = 0; part < TASK_COUNT; part++) {
      assertCopies(artifact, part, nodesById);
    }
  }

  private ArtifactRecord getArtifact(long artifactId) {
    return cluster.getControlPlane().getArtifacts(List.of(artifactId)).getFirst();
  }

  /** A copy may be missing only if it has moved since {@code artifact} was read. */
  private void assertCopies(
      ArtifactRecord artifact, int part, Map<Integer, ControlCluster.Node> nodesById) {
    assertThat(artifact.findReplicaNodeIds(part)).hasSize(3).doesNotHaveDuplicates();
    for (int replicaNodeId : artifact.findReplicaNodeIds(part)) {
      assertThat(nodesById).containsKey(replicaNodeId);
      BlobId blobId = new BlobId(artifact.artifactId(), part);
      try {
        assertThat(nodesById.get(replicaNodeId).store().readRange(blobId, 0, 9))
            .isEqualTo(FakeTasks.encodeNumber(1L << part));
      } catch (DeltaspanException failure) {
        ArtifactRecord current = getArtifact(artifact.artifactId());
        assertThat(current.findReplicaNodeIds(part))
            .as(failure.getMessage())
            .doesNotContain(replicaNodeId);
        assertCopies(current, part, nodesById);
        return;
      }
    }
  }
}
