package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.control.ControlCluster.getIndex;
import static io.deltaspan.control.TestRequests.assertFails;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.within;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Role;
import io.deltaspan.control.agent.NodeIdentity;
import io.deltaspan.control.catalog.Command;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.TokenRecord;
import io.deltaspan.control.protocol.LeaderProtocol;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.storage.BlobId;
import io.deltaspan.testing.ExpectedFailure;
import io.deltaspan.transport.rpc.RpcEndpoint;
import io.deltaspan.transport.rpc.RpcMethod;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The loss of a majority of the voters: prevented across zones, and otherwise repaired. */
class VoterLossTest {
  @TempDir Path directory;

  @Test
  void movesVotersSoThatTheFirstZoneCanBeLost() {
    try (ControlCluster cluster = new ControlCluster(directory, 1, TIMINGS)) {
      List<String> zones = List.of("a", "a", "a", "b", "c");
      for (int index = 0; index < zones.size(); index++) {
        cluster.setZone(index, zones.get(index));
        cluster.startNode(index);
        if (index >= 2) {
          cluster.waitUntilHealthy();
        }
      }
      waitUntil(
          "each zone has one voter",
          () ->
              cluster.getControlPlane().getClusterView().voterAddresses().stream()
                  .map(address -> zones.get(getIndex(address)))
                  .sorted()
                  .toList()
                  .equals(List.of("a", "b", "c")));
      IntStream.range(0, 3).forEach(cluster::killNode);
      cluster.loadSnapshot("roads");
    }
  }

  @Test
  void keepsTheResultWhoseCommitARebuildLostUntilTheClusterIsResumed() throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, TIMINGS)) {
      SnapshotRecord snapshot = cluster.loadSnapshot("roads");
      StageGate gate = new StageGate(_ -> true);
      cluster.setHook(gate);
      JobRecord job = cluster.getControlPlane().submitJob(createQuery("ana", snapshot, 1));
      gate.waitUntilHeld(3);
      cluster.waitUntilHealthy();
      Path oldLog = directory.resolve("old-log");
      copyTree(cluster.getDirectory(2).resolve("raft"), oldLog);
      gate.openGate();
      long resultId = cluster.awaitJob(job).steps().getFirst().artifactId();
      List<BlobId> resultBlobs = listBlobs(cluster, resultId);
      assertThat(resultBlobs).isNotEmpty();

      for (int index = 0; index < 3; index++) {
        cluster.killNode(index);
        Files.move(cluster.getDirectory(index).resolve("raft"), directory.resolve("lost" + index));
      }
      Files.move(oldLog, cluster.getDirectory(2).resolve("raft"));
      IntStream.range(0, 3).forEach(cluster::startNode);
      cluster.getNode(0).control().rebuildCatalog(false);
      awaitVoters(cluster);
      IntStream.range(0, 3).forEach(cluster::killNode);
      IntStream.range(0, 3).forEach(cluster::startNode);
      awaitVoters(cluster);

      ControlPlane control = cluster.getControlPlane();
      assertFails(
          ErrorCode.CONFLICT, "suspended", () -> control.submitJob(createQuery("bo", snapshot, 1)));
      assertThat(control.getJob(job.jobId()).attemptCount()).isEqualTo(1);
      assertThat(listBlobs(cluster, resultId)).containsExactlyInAnyOrderElementsOf(resultBlobs);

      resumeCluster(control);
      assertThat(cluster.awaitJob(job).state()).isEqualTo(JobState.COMPLETE);
      waitUntil("the first result is deleted", () -> listBlobs(cluster, resultId).isEmpty());
    }
  }

  private static void resumeCluster(ControlPlane control) {
    control.resumeCluster(control.getClusterView().suspensionId());
  }

  @Test
  void refusesARevokedTokenAfterARebuildFromAnOlderLog() throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, TIMINGS)) {
      cluster
          .getControlPlane()
          .createToken(new Command.IssueToken("ana", "hash", Role.ANALYST, false, null));
      // This commit needs node 2, which then has the token too.
      cluster.killNode(1);
      cluster
          .getControlPlane()
          .createToken(new Command.IssueToken("bo", "other", Role.ANALYST, false, null));
      cluster.startNode(1);
      cluster.waitUntilHealthy();
      cluster.killNode(2);
      cluster.getControlPlane().revokeToken("ana", null);
      for (int index = 0; index < 2; index++) {
        cluster.killNode(index);
        cluster.wipeNode(index);
      }
      IntStream.range(0, 3).forEach(cluster::startNode);
      ControlNode survivor = cluster.getNode(2).control();
      waitUntil("the log is found", () -> countLogs(survivor) == 1);
      survivor.rebuildCatalog(false);
      awaitVoters(cluster);
      assertThat(survivor.getControlPlane().findToken("hash")).as("the revoked token").isEmpty();

      ControlPlane control = survivor.getControlPlane();
      resumeCluster(control);
      assertFails(
          ErrorCode.CONFLICT,
          "has been revoked",
          () ->
              control.createToken(
                  new Command.IssueToken("ana", "hash", Role.ANALYST, false, null)));
      control.createToken(new Command.IssueToken("bo", "new", Role.ANALYST, true, null));
      assertThat(control.listTokens()).extracting(TokenRecord::hash).containsExactly("new");
    }
  }

  @Test
  void repeatsNoJobIdAfterAllLogsWereRestored() throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, TIMINGS)) {
      SnapshotRecord snapshot = cluster.loadSnapshot("roads");
      List<String> jobIds = new ArrayList<>();
      Runnable submission =
          () ->
              jobIds.add(
                  cluster.getControlPlane().submitJob(createQuery("ana", snapshot, 1)).jobId());
      restoreLogsAfter(cluster, submission);
      submission.run();
      assertThat(jobIds).hasSize(2).doesNotHaveDuplicates();
    }
  }

  @Test
  void repeatsNoArtifactIdAfterAllLogsWereRestored() throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, TIMINGS)) {
      AtomicLong lostId = new AtomicLong();
      restoreLogsAfter(cluster, () -> lostId.set(cluster.loadSnapshot("lost").load().artifactId()));
      assertThat(cluster.loadSnapshot("new").load().artifactId())
          .isNotCloseTo(lostId.get(), within(100L));
    }
  }

  @Test
  @ExpectedFailure("the revoked token")
  void refusesARevokedTokenAfterAllLogsWereRestored() throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, TIMINGS)) {
      cluster
          .getControlPlane()
          .createToken(new Command.IssueToken("ana", "hash", Role.ANALYST, false, null));
      restoreLogsAfter(cluster, () -> cluster.getControlPlane().revokeToken("ana", null));
      assertThat(cluster.getControlPlane().findToken("hash")).as("the revoked token").isEmpty();
    }
  }

  @Test
  void votersThatHaveSeenLaterCommitsDoNotRecoverFromRestoredLogs() throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS)) {
      Path log = cluster.getDirectory(0).resolve("raft");
      cluster.killNode(0);
      copyTree(log, directory.resolve("backup"));
      var earlierLeader = readIdentity(cluster, 0).findKnownLeader();
      cluster.startNode(0);
      cluster.waitUntilHealthy();
      waitUntil(
          "the leader is stored",
          () -> !readIdentity(cluster, 0).findKnownLeader().equals(earlierLeader));
      cluster.killNode(0);
      Files.move(log, directory.resolve("lost"));
      Files.move(directory.resolve("backup"), log);
      cluster.startNode(0);
      assertThat(findsLeaderBeforeRefusal(cluster, 0, "have seen commits")).isFalse();
    }
  }

  @Test
  void runningWorkerAcceptsTheLeaderOfRestoredVotersOnceItIsResumed() throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS)) {
      Path log = cluster.getDirectory(0);
      Path backup = directory.resolve("backup");
      cluster.killNode(0);
      copyTree(log, backup);
      cluster.startNode(1);
      for (int restartCount = 0; restartCount < 2; restartCount++) {
        cluster.startNode(0);
        cluster.waitUntilHealthy();
        cluster.loadSnapshot("lost" + restartCount);
        cluster.killNode(0);
      }
      waitUntil(
          "the worker has stored a term",
          () ->
              readIdentity(cluster, 1)
                  .findKnownLeader()
                  .filter(leader -> leader.term() > 0)
                  .isPresent());
      Files.move(log, directory.resolve("lost"));
      Files.move(backup, log);
      cluster.startNode(0);
      resumeAfterFork(cluster);
      assertThat(cluster.loadSnapshot("roads").load().artifactId()).isBetween(1L, 1L << 53);
      waitUntil(
          "both nodes know the restored leader",
          () ->
              readIdentity(cluster, 1)
                  .findKnownLeader()
                  .equals(readIdentity(cluster, 0).findKnownLeader()));
      cluster.waitUntilHealthy();
    }
  }

  @Test
  void rebuiltSoleVoterWaitsAfterTheLossOfItsIdentity() throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, TIMINGS)) {
      rebuildFromOneOfThreeVoters(cluster);
      cluster.killNode(0);
      Files.delete(cluster.getDirectory(0).resolve("node.json"));
      cluster.startNode(0, 0);
      assertThat(findsLeaderBeforeRefusal(cluster, 0, "the first voter waits until"))
          .as("the rebuilt voter leads alone")
          .isFalse();
    }
  }

  @Test
  void nodesOfARebuiltClusterAndItsFormerVotersIgnoreEachOther() {
    try (ControlCluster cluster = ControlCluster.start(directory, 3, 1, TIMINGS)) {
      replaceVotersAndStop(cluster);
      var expectedLeader = readIdentity(cluster, 5).findKnownLeader();
      IntStream.of(1, 2).forEach(cluster::startNode);
      ControlNode formerVoter = cluster.getNode(1).control();
      waitUntil(
          "the former voters wait",
          () -> catchThrowable(() -> formerVoter.recoverCluster(null)) == null);
      formerVoter.recoverCluster(formerVoter.recoverCluster(null).recoveryId());
      ControlPlane former = formerVoter.getControlPlane();
      waitUntil("the former voters lead", () -> catchThrowable(formerVoter::checkReady) == null);
      former.createToken(new Command.IssueToken("ana", "hash", Role.ANALYST, false, null));

      cluster.startNode(5);
      ControlNode worker = cluster.getNode(5).control();
      awaitRepeatedCalls(cluster, LeaderProtocol.REGISTER_NODE);
      assertFails(ErrorCode.UNAVAILABLE, "has not registered", worker::getNodeId);
      assertThat(readIdentity(cluster, 5).findKnownLeader()).isEqualTo(expectedLeader);

      IntStream.of(0, 3, 4).forEach(cluster::startNode);
      waitUntil("the worker registers", () -> catchThrowable(worker::checkReady) == null);
      assertThat(worker.getControlPlane().listTokens()).isEmpty();
      assertThat(former.listTokens()).hasSize(1);
    }
  }

  @Test
  void nodeThatWasCutOffDuringARebuildJoinsOnlyOnceItIsDetached() {
    try (ControlCluster cluster = ControlCluster.start(directory, 4, 1, TIMINGS)) {
      cluster.loadSnapshot("roads");
      List<String> voters = cluster.getControlPlane().getClusterView().voterAddresses();
      int late =
          IntStream.range(0, 4)
              .filter(index -> !voters.contains(ControlCluster.getAddress(index)))
              .findAny()
              .orElseThrow();
      int[] voterIndexes = voters.stream().mapToInt(ControlCluster::getIndex).toArray();
      ControlNode lateNode = cluster.getNode(late).control();
      int expectedId = lateNode.getNodeId();
      for (String voter : voters) {
        cluster.network.cutLink(voter, ControlCluster.getAddress(late));
        cluster.network.cutLink(ControlCluster.getAddress(late), voter);
      }
      IntStream.of(voterIndexes).forEach(cluster::killNode);
      cluster.startNode(voterIndexes[0]);
      ControlNode source = cluster.getNode(voterIndexes[0]).control();
      source.rebuildCatalog(false);
      waitUntil("the source leads", () -> catchThrowable(source::checkReady) == null);
      cluster.network.healLinks();
      assertFails(
          ErrorCode.UNAVAILABLE, "belongs to cluster", lateNode.getControlPlane()::listTokens);

      cluster.killNode(late);
      ControlNode.detachNode(cluster.getDirectory(late));
      cluster.startNode(late);
      ControlNode detached = cluster.getNode(late).control();
      waitUntil("the node registers", () -> catchThrowable(detached::checkReady) == null);
      assertThat(detached.getNodeId()).isEqualTo(expectedId);
    }
  }

  @Test
  void runningWorkerFollowsRestoredVotersThatMissedItsTermOnceTheyAreResumed() throws IOException {
    try (ControlCluster cluster = ControlCluster.start(directory, 1, 0, TIMINGS)) {
      Path backup = directory.resolve("backup");
      cluster.killNode(0);
      copyTree(cluster.getDirectory(0), backup);
      cluster.startNode(1);
      for (int restartCount = 0; restartCount < 3; restartCount++) {
        cluster.startNode(0);
        cluster.waitUntilHealthy();
        cluster.killNode(0);
      }
      cluster.wipeNode(0);
      Files.move(backup, cluster.getDirectory(0));
      cluster.network.cutLink(ControlCluster.getAddress(0), ControlCluster.getAddress(1));
      cluster.network.cutLink(ControlCluster.getAddress(1), ControlCluster.getAddress(0));
      cluster.startNode(0);
      waitUntil(
          "the voter leads",
          () -> catchThrowable(cluster.getNode(0).control()::checkReady) == null);

      cluster.network.healLinks();
      resumeAfterFork(cluster);
      cluster.loadSnapshot("roads");
    }
  }

  /** Asserts that the worker 1 stays out of the history of the voter 0, until that is resumed. */
  static void resumeAfterFork(ControlCluster cluster) {
    ControlPlane control = cluster.getNode(0).control().getControlPlane();
    waitUntil("the collection is suspended", () -> control.getClusterView().suspensionId() != null);
    assertThat(control.getClusterView().forkNotice()).contains(ControlCluster.getAddress(1));
    assertFails(
        ErrorCode.UNAVAILABLE,
        "another history",
        cluster.getNode(1).control().getControlPlane()::listTokens);
    resumeCluster(control);
    cluster.waitUntilHealthy();
    assertThat(control.getClusterView().suspensionId()).isNull();
  }

  private static void awaitRepeatedCalls(ControlCluster cluster, RpcMethod<?, ?> method) {
    AtomicLong callCount = new AtomicLong();
    cluster.network.setDeliveryHook(
        (_, name) -> callCount.addAndGet(name.equals(method.name()) ? 1 : 0));
    waitUntil(method.name() + " is repeated", () -> callCount.get() >= 3);
  }

  /** Replaces the voters 1 and 2 with 3 and 4 by a rebuild, which the worker 5 remembers. */
  private static void replaceVotersAndStop(ControlCluster cluster) {
    rebuildFromOneOfThreeVoters(cluster);
    IntStream.of(3, 4).forEach(cluster::startNode);
    awaitThreeStoredVoters(cluster, 3);
    cluster.startNode(5);
    awaitThreeStoredVoters(cluster, 5);
    IntStream.of(5, 0, 3, 4).forEach(cluster::killNode);
  }

  @Test
  void workerWithoutALeaderContactsASeedThatHasNotRefused() {
    try (ControlCluster cluster = new ControlCluster(directory, 1, TIMINGS);
        RpcEndpoint seed = cluster.network.openEndpoint(ControlCluster.getAddress(1))) {
      CompletableFuture<String> caller = new CompletableFuture<>();
      seed.register(
          NodeProtocol.FIND_LEADER,
          query -> {
            caller.complete(query.contact().address());
            return NodeProtocol.LeaderHint.create(null, List.of());
          });
      cluster.startNode(5);
      assertThat(caller)
          .succeedsWithin(Duration.ofSeconds(30))
          .isEqualTo(ControlCluster.getAddress(5));
    }
  }

  private static void rebuildFromOneOfThreeVoters(ControlCluster cluster) {
    awaitThreeStoredVoters(cluster, 0);
    IntStream.range(0, 3).forEach(cluster::killNode);
    cluster.startNode(0);
    cluster.getNode(0).control().rebuildCatalog(false);
  }

  private static void awaitThreeStoredVoters(ControlCluster cluster, int index) {
    waitUntil(
        "the voters are stored", () -> fetchHint(cluster, index).voterAddresses().size() == 3);
  }

  private static boolean findsLeaderBeforeRefusal(
      ControlCluster cluster, int index, String expectedReason) {
    waitUntil(
        "the node knows a leader or refuses with: " + expectedReason,
        () -> {
          NodeProtocol.LeaderHint hint = fetchHint(cluster, index);
          return hint.leaderAddress() != null
              || String.valueOf(hint.refusalReason()).contains(expectedReason);
        });
    return fetchHint(cluster, index).leaderAddress() != null;
  }

  private static NodeProtocol.LeaderHint fetchHint(ControlCluster cluster, int index) {
    return cluster
        .getNode(index)
        .endpoint()
        .call(
            ControlCluster.getAddress(index),
            NodeProtocol.FIND_LEADER,
            new NodeProtocol.LeaderQuery(null),
            Duration.ofMinutes(1))
        .join();
  }

  private static NodeIdentity readIdentity(ControlCluster cluster, int index) {
    return new NodeIdentity(cluster.getDirectory(index).resolve("node.json"));
  }

  /** Backs up the disks of all voters, runs {@code lostChange}, and restarts from the backups. */
  private void restoreLogsAfter(ControlCluster cluster, Runnable lostChange) throws IOException {
    IntStream.range(0, 3).forEach(cluster::killNode);
    for (int index = 0; index < 3; index++) {
      copyTree(cluster.getDirectory(index), directory.resolve("backup" + index));
    }
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.waitUntilHealthy();
    lostChange.run();
    for (int index = 0; index < 3; index++) {
      cluster.killNode(index);
      Path log = cluster.getDirectory(index);
      Files.move(log, directory.resolve("lost" + index));
      Files.move(directory.resolve("backup" + index), log);
    }
    IntStream.range(0, 3).forEach(cluster::startNode);
    cluster.waitUntilHealthy();
  }

  @Test
  void findsARebuiltLeaderThatIsNotAJoinAddress() throws IOException {
    try (ControlCluster cluster = new ControlCluster(directory, 1, TIMINGS)) {
      IntStream.of(0, 3, 4).forEach(cluster::startNode);
      cluster.waitUntilHealthy();
      SnapshotRecord snapshot = cluster.loadSnapshot("roads");
      IntStream.of(0, 3, 4).forEach(cluster::killNode);
      cluster.wipeNode(0);
      cluster.setPort(2);
      IntStream.range(0, 5).forEach(cluster::startNode);

      ControlNode seed = cluster.getNode(0).control();
      waitUntil("both logs are found", () -> countLogs(seed) == 2);
      seed.rebuildCatalog(false);
      awaitVoters(cluster);
      resumeCluster(seed.getControlPlane());
      cluster.waitUntilHealthy();
      assertThat(seed.getControlPlane().getSnapshot("roads").load().artifactId())
          .isEqualTo(snapshot.load().artifactId());
    }
  }

  static int countLogs(ControlNode node) {
    try {
      return node.rebuildCatalog(true).logAddresses().size();
    } catch (DeltaspanException _) {
      return 0;
    }
  }

  private static void awaitVoters(ControlCluster cluster) {
    waitUntil(
        "all nodes are voters",
        () -> cluster.getControlPlane().getClusterView().voterAddresses().size() == 3);
  }

  private static List<BlobId> listBlobs(ControlCluster cluster, long artifactId) {
    return IntStream.range(0, 3)
        .mapToObj(index -> cluster.getNode(index).store().listBlobs())
        .flatMap(List::stream)
        .filter(blobId -> blobId.artifactId() == artifactId)
        .toList();
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (var files = Files.walk(source)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(source.relativize(file)));
      }
    }
  }
}
