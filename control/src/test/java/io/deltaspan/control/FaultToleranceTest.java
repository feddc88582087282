package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.control.ControlCluster.getAddress;
import static io.deltaspan.control.ControlCluster.listArtifactIds;
import static io.deltaspan.control.TestRequests.assertFails;
import static io.deltaspan.control.TestRequests.createLoad;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.transport.PeerUnreachableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FaultToleranceTest {
  @TempDir Path directory;
  private ControlCluster cluster;
  private SnapshotRecord snapshot;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void takesTheFaultToleranceOfTheFirstNodeWhicheverRegistersFirst() {
    cluster = new ControlCluster(directory, 0, TIMINGS);
    CompletableFuture<Boolean> firstRequest = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    cluster.network.setSendHook(
        (_, methodName) -> {
          if (methodName.equals(LeaderProtocol.REGISTER_NODE.name())
              && firstRequest.complete(true)) {
            release.join();
          }
        });
    try {
      cluster.startNode(0);
      waitUntil("node 0 registers", firstRequest::isDone);
      cluster.startNode(1, 2);
      waitUntil(
          "node 1 is registered",
          () -> !cluster.getControlPlane().getClusterView().nodes().isEmpty());
      assertThat(cluster.getControlPlane().getClusterView().replicaCount()).isEqualTo(1);
    } finally {
      release.complete(true);
    }
  }

  @Test
  void refusesWritesUntilEnoughMachinesHaveRegistered() {
    cluster = new ControlCluster(directory, 1, TIMINGS);
    cluster.startNode(0);
    cluster.startNode(1);
    waitUntil(
        "two nodes are known", () -> cluster.getNode(1).control().getKnownNodes().size() == 2);
    assertFails(
        ErrorCode.UNAVAILABLE,
        "2 of the 3 machines",
        () -> cluster.runJob(createLoad("roads", null)));
    cluster.startNode(2);
    cluster.waitUntilHealthy();
    cluster.loadSnapshot("roads");
  }

  @Test
  void survivesTwoLostMachinesTwiceWithTheLeaderAmongThem() {
    startCluster(7, 2, TIMINGS);
    Set<Integer> survivors = new TreeSet<>(List.of(0, 1, 2, 3, 4, 5, 6));
    List<JobRecord> jobs = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      waitUntil(
          "all voters are live",
          () -> getVoterIndexes().size() == 5 && survivors.containsAll(getVoterIndexes()));
      StageGate gate = new StageGate(assignment -> assignment.job().steps().size() == 1);
      cluster.setHook(gate);
      JobRecord job = cluster.getControlPlane().submitJob(createQuery("ana", snapshot, 3));
      gate.waitUntilHeld(survivors.size());
      CommittedStage firstStep = cluster.getControlPlane().getJob(job.jobId()).steps().getFirst();
      int leader = cluster.getLeaderIndex();
      int voter =
          getVoterIndexes().stream().filter(index -> index != leader).findFirst().orElseThrow();
      for (int index : List.of(leader, voter)) {
        cluster.killNode(index);
        survivors.remove(index);
      }
      gate.openGate();
      jobs.add(cluster.awaitJob(job));
      assertThat(jobs.getLast().steps()).hasSize(3).startsWith(firstStep);
      assertThat(jobs.getLast().attemptCount()).isGreaterThan(1);
      cluster.waitUntilDisksMatch(listArtifactIds(snapshot, jobs.toArray(JobRecord[]::new)));
    }
  }

  @Test
  void repeatsALoadWithLostInputIfANodeHasReturned() {
    startCluster(4, 1, TIMINGS);
    int worker =
        IntStream.range(0, 4)
            .filter(index -> !getVoterIndexes().contains(index))
            .findFirst()
            .orElseThrow();
    cluster.killNode(worker);
    waitUntil("the worker is down", () -> countUpNodes() == 3);
    StageGate gate = new StageGate(_ -> true);
    cluster.setHook(
        (assignment, rank, isAborted) -> {
          if (assignment.participants().size() == 3) {
            gate.interceptStage(assignment, rank, isAborted);
            throw new DeltaspanException(ErrorCode.INPUT_LOST, "the chunk is on the worker");
          }
        });
    JobRecord load = cluster.getControlPlane().submitJob(createLoad("rail", null));
    gate.waitUntilHeld(3);
    cluster.startNode(worker);
    waitUntil("the worker is up", () -> countUpNodes() == 4);
    gate.openGate();
    assertThat(cluster.awaitJob(load).state()).isEqualTo(JobState.COMPLETE);
  }

  @Test
  void limitsTheRepetitionsOfALoadWhileAllReplicaNodesOfItsInputMayBeDown() {
    startCluster(5, 1, TIMINGS);
    List<Integer> voters = getVoterIndexes();
    IntStream.range(0, 5).filter(index -> !voters.contains(index)).forEach(cluster::killNode);
    waitUntil("both workers are down", () -> countUpNodes() == 3);
    cluster.setHook(
        (_, _, _) -> {
          throw new DeltaspanException(ErrorCode.INPUT_LOST, "the chunk is on both workers");
        });
    JobRecord failed = cluster.runJob(createLoad("sea", null));
    assertThat(failed.failure().code()).isEqualTo(ErrorCode.INPUT_LOST);
    assertThat(failed.attemptCount()).isEqualTo(20);
  }

  @Test
  void routesAroundAnIsolatedLeaderAndCleansUpWhenItReturns() {
    startCluster(4, 1, TIMINGS);
    StageGate gate = new StageGate(assignment -> assignment.participants().size() == 4);
    cluster.setHook(gate);
    int leader = cluster.getLeaderIndex();
    ControlPlane control = cluster.getNode((leader + 1) % 4).control().getControlPlane();
    String jobId = control.submitJob(createQuery("ana", snapshot, 1)).jobId();
    gate.waitUntilHeld(4);
    cluster.isolateNode(leader);
    JobRecord job = control.awaitJob(jobId, ControlCluster.TIMEOUT);
    assertThat(job.state()).isEqualTo(JobState.COMPLETE);
    waitUntil(
        "the copies are restored",
        () -> control.getClusterView().health().underReplicatedCount() == 0);
    cluster.network.healLinks();
    gate.waitUntilHeld(0);
    cluster.waitUntilDisksMatch(listArtifactIds(snapshot, job));
  }

  @Test
  void excludesOneEndOfAFailingLinkAndASlowNode() {
    startCluster(4, 1, TIMINGS);
    cluster.setHook(
        (assignment, rank, _) -> {
          List<String> addresses = listAddresses(assignment);
          if (addresses.get(rank).equals(getAddress(1)) && addresses.contains(getAddress(2))) {
            throw new PeerUnreachableException(getAddress(2), "the link is cut");
          }
        });
    assertThat(cluster.runJob(createQuery("ana", snapshot, 2)).state())
        .isEqualTo(JobState.COMPLETE);
    assertThat(cluster.getControlPlane().getClusterView().excludedNodeIds())
        .contains(cluster.getNode(2).control().getNodeId());
    cluster.setHook(new StageGate(assignment -> listAddresses(assignment).contains(getAddress(3))));
    cluster.network.setDeliveryHook(
        (destination, method) -> {
          if (destination.equals(getAddress(3)) && method.equals("control.probe")) {
            cluster.parkScaled(Duration.ofMillis(300));
          }
        });
    assertThat(cluster.runJob(createQuery("ana", snapshot, 1)).state())
        .isEqualTo(JobState.COMPLETE);
  }

  @Test
  void repairsEmptyIncompleteAndDamagedDisksAndCollectsOnANodeThatWasDown() throws IOException {
    startCluster(3, 1, TIMINGS);
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 1));
    int oldId = cluster.getNode(1).control().getNodeId();
    cluster.killNode(1);
    cluster.wipeNode(1);
    cluster.startNode(1);
    cluster.waitUntilDisksMatch(listArtifactIds(snapshot, job));
    assertThat(cluster.getNode(1).control().getNodeId()).isNotEqualTo(oldId);

    BlobStore store = cluster.getNode(2).store();
    BlobId damaged = store.listBlobs().getFirst();
    Files.write(
        cluster
            .getDirectory(2)
            .resolve("blobs/%d-%d.blob".formatted(damaged.artifactId(), damaged.partIndex())),
        new byte[3]);
    assertFails(ErrorCode.DATA_LOST, "no intact copy", () -> store.readRange(damaged, 0, 1));
    cluster.waitUntilDisksMatch(listArtifactIds(snapshot, job));

    cluster.killNode(2);
    store.deleteArtifacts(snapshot.load().artifactId(), snapshot.load().artifactId());
    BlobId unknown = new BlobId(5, 0);
    store.writeBlob(unknown, new byte[1]);
    cluster.getControlPlane().deleteJob(job.jobId());
    cluster.startNode(2);
    BlobStore reopened = cluster.getNode(2).store();
    waitUntil(
        "the deleted job is collected",
        () ->
            reopened.listBlobs().stream()
                .noneMatch(id -> id.artifactId() == job.steps().getFirst().artifactId()));
    assertThat(reopened.containsBlob(unknown)).as("a blob without a tombstone").isTrue();
    reopened.deleteBlob(unknown);
    cluster.waitUntilDisksMatch(listArtifactIds(snapshot));
  }

  @Test
  void restartsAStepWhoseRequestIsLost() {
    startCluster(
        3,
        1,
        new ControlTimings(
            TIMINGS.probeInterval(),
            Duration.ofSeconds(1),
            TIMINGS.replacementDelay(),
            TIMINGS.callTimeout(),
            TIMINGS.blockedTimeout(),
            Duration.ofDays(1),
            TIMINGS.maxRetryDelay(),
            TIMINGS.exclusionDuration(),
            TIMINGS.inventoryInterval(),
            TIMINGS.clock()));
    AtomicBoolean lost = new AtomicBoolean();
    CompletableFuture<Void> testEnd = new CompletableFuture<>();
    cluster.network.setDeliveryHook(
        (_, method) -> {
          if (method.equals("control.run_step") && lost.compareAndSet(false, true)) {
            testEnd.join();
          }
        });
    ControlPlane control = cluster.getControlPlane();
    JobRecord queued = control.submitJob(createQuery("ana", snapshot, 1));
    waitUntil("the request is lost", lost::get);
    cluster.advanceUntil(
        "the step is restarted",
        Duration.ofSeconds(2),
        () -> control.getJobStatus(queued.jobId()).attemptCount() > 1);
    JobRecord job = cluster.awaitJob(queued);
    testEnd.complete(null);
    assertThat(job.state()).isEqualTo(JobState.COMPLETE);
    assertThat(job.attemptCount()).isGreaterThan(1);
  }

  @Test
  void probesANodeAgainAfterTheLeaderHadNoMemoryToSendItsProbe() {
    cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
    AtomicInteger probeCount = new AtomicInteger();
    cluster.network.setSendHook(
        (_, method) -> {
          if (method.equals("control.probe") && probeCount.incrementAndGet() == 1) {
            throw new OutOfMemoryError("injected");
          }
        });
    waitUntil("the node is probed again", () -> probeCount.get() > 1);
    cluster.waitUntilHealthy();
  }

  @Test
  void drainsTheLeaderAfterAMachineIsAdded() {
    startCluster(3, 1, TIMINGS);
    int leader = cluster.getLeaderIndex();
    int nodeId = cluster.getNode(leader).control().getNodeId();
    cluster.startNode(3);
    cluster.waitUntilHealthy();
    ControlPlane control = cluster.getControlPlane();
    JobRecord job = control.submitJob(createQuery("ana", snapshot, 10));
    control.drainNodes(List.of(nodeId));
    waitUntil(
        "the node is drained",
        () ->
            control.getClusterView().nodes().stream()
                .anyMatch(node -> node.state() == NodeRecord.State.DRAINED));
    assertThat(getVoterIndexes()).hasSize(3).doesNotContain(leader);
    cluster.killNode(leader);
    assertThat(control.getClusterView().health().underReplicatedCount()).isZero();
    assertThat(cluster.awaitJob(job).steps()).hasSize(10);
  }

  @Test
  void recoversFromARestartOfEveryNode() {
    startCluster(3, 1, TIMINGS);
    StageGate gate = new StageGate(assignment -> assignment.job().steps().size() == 1);
    cluster.setHook(gate);
    JobRecord job = cluster.getControlPlane().submitJob(createQuery("ana", snapshot, 2));
    gate.waitUntilHeld(3);
    cluster.close();
    gate.openGate();
    IntStream.range(0, 3).forEach(cluster::startNode);
    JobRecord finished = cluster.awaitJob(job);
    assertThat(finished.steps()).hasSize(2);
    cluster.waitUntilDisksMatch(listArtifactIds(snapshot, finished));
  }

  @Test
  void failsAJobWhoseInputIsLostAndOneThatStalls() {
    Duration second = Duration.ofSeconds(1);
    startCluster(
        3,
        1,
        new ControlTimings(
            TIMINGS.probeInterval(),
            TIMINGS.probeTimeout(),
            TIMINGS.replacementDelay(),
            TIMINGS.callTimeout(),
            second,
            second,
            TIMINGS.maxRetryDelay(),
            TIMINGS.exclusionDuration(),
            TIMINGS.inventoryInterval(),
            TIMINGS.clock()));
    cluster.setHook(new StageGate(assignment -> assignment.job().request().kind() == JobKind.LOAD));
    assertThat(cluster.runJob(createLoad("rail", null)).failure().message())
        .contains("no node reported progress");
    IntStream.range(0, 3)
        .forEach(
            index ->
                cluster
                    .getNode(index)
                    .store()
                    .deleteBlob(new BlobId(snapshot.load().artifactId(), 0)));
    assertThat(cluster.runJob(createQuery("ana", snapshot, 1)).failure().code())
        .isEqualTo(ErrorCode.DATA_LOST);
    waitUntil(
        "the loss is reported",
        () -> cluster.getControlPlane().getClusterView().health().underReplicatedCount() == 1);
  }

  private void startCluster(int nodeCount, int faultTolerance, ControlTimings timings) {
    cluster = ControlCluster.start(directory, nodeCount, faultTolerance, timings);
    snapshot = cluster.loadSnapshot("roads");
  }

  private long countUpNodes() {
    return cluster.getControlPlane().getClusterView().nodes().stream()
        .filter(node -> node.state() == NodeRecord.State.UP)
        .count();
  }

  private List<Integer> getVoterIndexes() {
    return cluster.getControlPlane().getClusterView().voterAddresses().stream()
        .map(ControlCluster::getIndex)
        .toList();
  }

  private static List<String> listAddresses(StageAssignment assignment) {
    return assignment.participants().stream()
        .map(participant -> participant.node().address())
        .toList();
  }
}
