package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.control.ControlCluster.listArtifactIds;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves of placement groups, with their copy requests held while something else happens. */
class GroupMoveTest {
  @TempDir Path directory;
  private final AtomicInteger heldCount = new AtomicInteger();
  private final CompletableFuture<Void> release = new CompletableFuture<>();
  private ControlCluster cluster;
  private SnapshotRecord snapshot;

  @AfterEach
  void stopCluster() {
    release.complete(null);
    cluster.close();
  }

  @Test
  void keepsEveryCopyWhenStepsAndADeletionRaceWithAMove() {
    startCluster(3);
    JobRecord deletedJob = cluster.runJob(createQuery("ana", snapshot, 1));
    StageGate gate = new StageGate(assignment -> assignment.job().request().user().equals("early"));
    cluster.setHook(gate);
    JobRecord earlyJob = cluster.getControlPlane().submitJob(createQuery("early", snapshot, 1));
    gate.waitUntilHeld(3);
    long version = getSnapshotArtifact().table().version();

    holdCopies();
    cluster.startNode(3);
    waitUntil("a move has started", () -> heldCount.get() > 0);
    gate.openGate();
    earlyJob = cluster.awaitJob(earlyJob);
    JobRecord lateJob = cluster.runJob(createQuery("ana", snapshot, 1));
    cluster.getControlPlane().deleteJob(deletedJob.jobId());
    assertThat(getSnapshotArtifact().table().version()).isEqualTo(version);
    assertThat(cluster.getNode(3).store().listBlobs())
        .as("the new replica node receives writes before the move ends")
        .anyMatch(id -> id.artifactId() == lateJob.steps().getFirst().artifactId());

    release.complete(null);
    waitUntilSettled(listArtifactIds(snapshot, earlyJob, lateJob));
    assertThat(getSnapshotArtifact().table().listPartsByNode()).containsKey(getNodeId(3));
  }

  @Test
  void finishesADrainWhoseLeaderDiesDuringItsMoves() {
    startCluster(5);
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 2));
    int leader = cluster.getLeaderIndex();
    int drained = (leader + 1) % 5;
    // The next leader may request its copies before killNode or startNode returns.
    ControlCluster.Node leaderNode = cluster.getNode(leader);
    holdCopiesWhile(() -> leaderNode.equals(cluster.getNode(leader)));
    cluster.getControlPlane().drainNodes(List.of(getNodeId(drained)));
    waitUntil("a move has started", () -> heldCount.get() > 0);
    cluster.killNode(leader);
    cluster.startNode(leader);
    waitUntil(
        "the node is drained",
        () ->
            cluster.getControlPlane().getClusterView().nodes().stream()
                .anyMatch(node -> node.state() == NodeRecord.State.DRAINED));

    // The requests of the former leader arrive only now.
    release.complete(null);
    waitUntilSettled(listArtifactIds(snapshot, job));
    assertThat(cluster.getNode(drained).store().listBlobs()).isEmpty();
  }

  @Test
  void finishesADrainOnlyAfterTheAuditEventsAreCopied() {
    startCluster(5);
    ControlPlane control = cluster.getControlPlane();
    int drainedIndex = (cluster.getLeaderIndex() + 1) % 4;
    int drainedId = getNodeId(drainedIndex);
    cluster.setAuditHook(
        index -> {
          if (index == drainedIndex && !release.isDone()) {
            heldCount.incrementAndGet();
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "a replica node is silent");
          }
        });
    control.drainNodes(List.of(drainedId));
    waitUntil(
        "the node has neither a copy nor a vote",
        () ->
            cluster.getNode(drainedIndex).store().listBlobs().isEmpty()
                && !control
                    .getClusterView()
                    .voterAddresses()
                    .contains(ControlCluster.getAddress(drainedIndex)));
    int failedCount = heldCount.get();
    waitUntil("two more repairs have failed", () -> heldCount.get() >= failedCount + 2);
    BooleanSupplier isDrained =
        () ->
            control.getClusterView().nodes().stream()
                .anyMatch(node -> node.state() == NodeRecord.State.DRAINED);
    assertThat(isDrained.getAsBoolean()).as("drained").isFalse();
    assertThat(control.getClusterView().pendingAuditCount()).isPositive();

    release.complete(null);
    waitUntil("the node is drained", isDrained);
  }

  @Test
  void reportsLostPartsAndAdoptsThemFromAnOldDisk() throws IOException {
    startCluster(4);
    int[] replicaNodeIds = getSnapshotArtifact().findReplicaNodeIds(0);
    int oldReplicaNode = findIndex(replicaNodeIds[0]);
    cluster.killNode(oldReplicaNode);
    waitUntilSettled(listArtifactIds(snapshot));

    BlobId part = new BlobId(snapshot.load().artifactId(), 0);
    holdCopies();
    for (int index = 0; index < 4; index++) {
      if (index != oldReplicaNode) {
        cluster.getNode(index).store().deleteBlob(part);
      }
    }
    release.complete(null);
    waitUntil("the loss is reported", () -> getHealth().equals(new ReplicaHealth(1, 1, 0)));

    cluster.startNode(oldReplicaNode);
    waitUntilSettled(listArtifactIds(snapshot));
    assertThat(cluster.runJob(createQuery("ana", snapshot, 1)).state())
        .isEqualTo(JobState.COMPLETE);
  }

  @Test
  void separatesTheCopiesOfEarlierDataWhenNodesRestartWithZones() {
    startCluster(6);
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 1));
    cluster.close();
    for (int index = 0; index < 6; index++) {
      cluster.setZone(index, "zone" + index / 2);
      cluster.startNode(index);
    }
    List<Long> artifactIds = listArtifactIds(snapshot, job);
    waitUntilSettled(artifactIds);
    for (int first = 0; first < 6; first += 2) {
      assertThat(cluster.getNode(first).store().listBlobs())
          .filteredOn(cluster.getNode(first + 1).store()::containsBlob)
          .isEmpty();
    }
  }

  @Test
  void storesAManifestOfEachStep() {
    startCluster(3);
    ArtifactRecord artifact = getSnapshotArtifact();
    BlobId manifestId = new BlobId(artifact.artifactId(), artifact.partCount());
    List<Manifest.Entry> expected =
        IntStream.range(0, FakeStageDriver.PART_COUNT)
            .mapToObj(
                part -> {
                  byte[] content =
                      FakeStageDriver.createContent(new BlobId(artifact.artifactId(), part));
                  return new Manifest.Entry(part, content.length, Manifest.computeDigest(content));
                })
            .toList();
    assertThat(
            IntStream.range(0, 3)
                .mapToObj(index -> cluster.getNode(index).store())
                .filter(store -> store.containsBlob(manifestId))
                .map(
                    store ->
                        Manifest.decode(
                                artifact.artifactId(),
                                store.readRange(manifestId, 0, Integer.MAX_VALUE))
                            .entries()))
        .containsExactly(expected, expected);
  }

  @Test
  void writesTheManifestElsewhereWhenItsReplicaNodeFails() {
    startCluster(4);
    int failingId = getSnapshotArtifact().findReplicaNodeIds(FakeStageDriver.PART_COUNT)[0];
    String failingAddress = ControlCluster.getAddress(findIndex(failingId));
    long partCount = getSnapshotArtifact().table().listPartsByNode().get(failingId).length - 1L;
    AtomicInteger writeCount = new AtomicInteger();
    cluster.network.setDeliveryHook(
        (destination, method) -> {
          if (destination.equals(failingAddress)
              && method.equals("blob.write")
              && writeCount.incrementAndGet() == partCount + 1) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "injected");
          }
        });
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 1));
    assertThat(writeCount).hasValueGreaterThan((int) partCount);
    assertThat(job.attemptCount()).isEqualTo(1);
    waitUntilSettled(listArtifactIds(snapshot, job));
  }

  private void startCluster(int nodeCount) {
    cluster = ControlCluster.start(directory, nodeCount, 1, TIMINGS);
    snapshot = cluster.loadSnapshot("roads");
    waitUntilSettled(listArtifactIds(snapshot));
  }

  private void holdCopies() {
    holdCopiesWhile(() -> true);
  }

  /** A request that arrives while {@code condition} is true waits for {@code release}. */
  private void holdCopiesWhile(BooleanSupplier condition) {
    cluster.network.setDeliveryHook(
        (_, method) -> {
          if (method.equals(NodeProtocol.MAKE_COPIES.name()) && condition.getAsBoolean()) {
            heldCount.incrementAndGet();
            release.join();
          }
        });
  }

  private void waitUntilSettled(List<Long> artifactIds) {
    cluster.waitUntilHealthy();
    waitUntil(
        "every part is with its group",
        () ->
            getHealth().misplacedCount() == 0
                && cluster.getControlPlane().getArtifacts(artifactIds).stream()
                    .allMatch(artifact -> artifact.getLayer(0).exceptions().isEmpty()));
    cluster.waitUntilDisksMatch(artifactIds);
  }

  private ReplicaHealth getHealth() {
    return cluster.getControlPlane().getClusterView().health();
  }

  private ArtifactRecord getSnapshotArtifact() {
    return cluster.getControlPlane().getArtifacts(listArtifactIds(snapshot)).getFirst();
  }

  private int findIndex(int nodeId) {
    return IntStream.iterate(0, index -> index + 1)
        .filter(index -> getNodeId(index) == nodeId)
        .findFirst()
        .orElseThrow();
  }

  private int getNodeId(int index) {
    return cluster.getNode(index).control().getNodeId();
  }
}
