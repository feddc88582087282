package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.control.ControlCluster.getAddress;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.Upload;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.storage.BlobId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The life cycle of an upload's artifact, on three nodes that keep two copies. */
class UploadLeaseTest {
  private static final int SIZE_BYTES = 10;

  /** A job keeps its chunks only until it fails, and the blocked one must outlast seven hours. */
  private static final Duration JOB_TIMEOUT = Duration.ofDays(1);

  private ControlCluster cluster;
  private volatile List<Upload> uploads = List.of();
  private volatile boolean isBlocked = true;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    ControlTimings timings =
        new ControlTimings(
            TIMINGS.probeInterval(),
            TIMINGS.probeTimeout(),
            TIMINGS.replacementDelay(),
            TIMINGS.callTimeout(),
            JOB_TIMEOUT,
            JOB_TIMEOUT,
            TIMINGS.maxRetryDelay(),
            TIMINGS.exclusionDuration(),
            TIMINGS.inventoryInterval(),
            TIMINGS.clock());
    cluster = ControlCluster.start(directory, 3, 1, timings);
    cluster.setHook(
        new FakeStageDriver.Hook() {
          @Override
          public void interceptStage(
              StageAssignment assignment, int rank, BooleanSupplier isAborted) {
            while (isBlocked && !isAborted.getAsBoolean()) {
              LockSupport.parkNanos(1_000_000);
            }
          }

          @Override
          public List<Upload> listUploads() {
            return uploads;
          }
        });
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void expiresOnlyTheOldChunksThatNoJobNames() {
    Upload abandoned = storeUpload(0);
    Upload named = storeUpload(0);
    JobRecord load = submitLoad(named);
    // A lease starts when the chunk's size is committed, which happens in the background.
    advanceClock(Duration.ZERO);
    advanceClock(Duration.ofHours(4));
    Upload recent = storeUpload(0);

    // The retention clock continues in the next term, whatever the wall clocks show.
    for (int index = 0; index < 3; index++) {
      cluster.killNode(index);
      cluster.setClockError(index, Duration.ofDays(30));
    }
    IntStream.range(0, 3).forEach(cluster::startNode);
    advanceClock(Duration.ofHours(1));
    assertThat(listReplicaNodes(abandoned)).containsExactly(0);

    advanceClock(Duration.ofHours(2));
    waitUntil("the abandoned chunk is deleted", () -> listReplicaNodes(abandoned).isEmpty());
    assertThat(listReplicaNodes(recent)).containsExactly(0);
    assertThat(listReplicaNodes(named)).hasSizeGreaterThanOrEqualTo(2);
    TestRequests.assertFails(ErrorCode.INPUT_LOST, "no live node has", () -> submitLoad(abandoned));
    isBlocked = false;
    assertThat(cluster.awaitJob(load).state()).isEqualTo(JobState.COMPLETE);
    waitUntil("the job's chunk is deleted", () -> listReplicaNodes(named).isEmpty());
  }

  @Test
  void countsAChunkThatNoJobNamesInTheHeadroom() {
    Upload upload = storeUpload(0);
    ControlPlane control = cluster.getControlPlane();
    long heldBytes = countHeldBytes();
    control.admitUpload(upload.artifactId(), 60 << 20);
    waitUntil("the chunk counts", () -> countHeldBytes() >= 60 << 20);
    control.releaseUpload(upload.artifactId());
    waitUntil("the chunk is deleted", () -> listReplicaNodes(upload).isEmpty());
    assertThat(countHeldBytes()).isLessThanOrEqualTo(heldBytes);
  }

  @Test
  void findsTheCopiesOfAChunkWhoseClientNamesOtherNodes() {
    Upload upload = storeUpload(0);
    var _ = submitLoad(new Upload("chunk", upload.artifactId(), SIZE_BYTES, List.of(-1, 99)));
    assertThat(listReplicaNodes(upload)).hasSize(2).contains(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void countsNoCopyThatAnotherProcessLists(int nodeIndex) {
    Upload upload = storeUpload(0);
    cluster.network.redirectCalls(getAddress(nodeIndex), NodeProtocol.LIST_COPIES, getAddress(0));
    var _ = submitLoad(upload);
    assertThat(listReplicaNodes(upload)).containsExactly(0, 3 - nodeIndex);
  }

  /** One of the two nodes is the leader's first choice for the second copy. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void countsNoCopyThatAnotherProcessWasAskedFor(int nodeIndex) {
    Upload upload = storeUpload(0);
    cluster.network.redirectCalls(getAddress(nodeIndex), NodeProtocol.MAKE_COPIES, getAddress(0));
    var _ = submitLoad(upload);
    assertThat(listReplicaNodes(upload)).containsExactly(0, 3 - nodeIndex);
  }

  private long countHeldBytes() {
    var disk = cluster.getControlPlane().getClusterView().disk();
    return disk.capacityBytes() - disk.headroomBytes();
  }

  /** Returns once the leader has committed the new time, with the release of another chunk. */
  private void advanceClock(Duration duration) {
    cluster.waitUntilHealthy();
    cluster.clock.advanceBy(duration);
    cluster.waitUntilHealthy();
    Upload marker = storeUpload(0);
    cluster.getControlPlane().releaseUpload(marker.artifactId());
    waitUntil("the released chunk is deleted", () -> listReplicaNodes(marker).isEmpty());
  }

  private Upload storeUpload(int nodeIndex) {
    ControlCluster.Node node = cluster.getNode(nodeIndex);
    int nodeId = node.control().getNodeId();
    long artifactId = cluster.getControlPlane().openUpload(nodeId).artifactId();
    assertThat(artifactId).isPositive();
    node.store().writeBlob(new BlobId(artifactId, 0), new byte[SIZE_BYTES]);
    cluster.getControlPlane().admitUpload(artifactId, SIZE_BYTES);
    return new Upload("chunk", artifactId, SIZE_BYTES, List.of(nodeId));
  }

  private JobRecord submitLoad(Upload upload) {
    uploads = List.of(upload);
    return cluster
        .getControlPlane()
        .submitJob(TestRequests.createLoad("g" + upload.artifactId(), null));
  }

  private List<Integer> listReplicaNodes(Upload upload) {
    return IntStream.range(0, 3)
        .filter(
            index ->
                cluster.getNode(index).store().containsBlob(new BlobId(upload.artifactId(), 0)))
        .boxed()
        .toList();
  }
}
