package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.getAddress;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GrayFailureTest {
  private static final int CLUSTER_SIZE = 7;
  private static final Duration CLOCK_STEP = Duration.ofSeconds(2);

  @TempDir Path directory;
  private final CompletableFuture<Boolean> recovery = new CompletableFuture<>();
  private ControlCluster cluster;
  private SnapshotRecord snapshot;
  private int leader;

  @BeforeEach
  void startCluster() {
    ControlTimings usual = ControlCluster.TIMINGS;
    ControlTimings timings =
        new ControlTimings(
            usual.probeInterval(),
            usual.probeTimeout(),
            Duration.ofSeconds(10),
            usual.callTimeout(),
            usual.blockedTimeout(),
            usual.stallTimeout(),
            usual.maxRetryDelay(),
            Duration.ofSeconds(2),
            usual.inventoryInterval(),
            usual.clock());
    cluster = ControlCluster.start(directory, CLUSTER_SIZE, 2, timings);
    snapshot = cluster.loadSnapshot("roads");
    leader = cluster.getLeaderIndex();
  }

  @AfterEach
  void stopCluster() {
    recovery.complete(true);
    cluster.close();
  }

  @Test
  void handsOverFromALeaderThatReachesOnlyTwoVoters() {
    List<String> voters = cluster.getControlPlane().getClusterView().voterAddresses();
    List<String> reached =
        voters.stream().filter(address -> !address.equals(getAddress(leader))).limit(2).toList();
    IntStream.range(0, CLUSTER_SIZE)
        .filter(index -> !reached.contains(getAddress(index)))
        .forEach(this::cutFromLeader);

    runQuery();

    ClusterView view = awaitFault(leader, NodeFault.Kind.BROKEN_LINK);
    assertThat(view.leaderAddress()).isIn(reached);
    assertThat(view.nodes()).allMatch(node -> node.state() == NodeRecord.State.UP);
  }

  @Test
  void servesANodeThatCannotReachTheLeader() {
    int other = (leader + 1) % CLUSTER_SIZE;
    cutFromLeader(other);

    assertThat(cluster.getNode(other).control().getControlPlane().getSnapshot("roads").name())
        .isEqualTo("roads");
    assertThat(awaitFault(other, NodeFault.Kind.BROKEN_LINK).leaderAddress())
        .isNotEqualTo(getAddress(leader));
  }

  /** Uploads and the parts of a backup are not among the inputs that the leader checks. */
  @Test
  void letsAStageReadFromAnExcludedNode() {
    int index = (leader + 1) % CLUSTER_SIZE;
    cluster.getNode(index).store().getDiskMonitor().setWriteHook(recovery::join);
    runQuery();
    awaitFault(index, NodeFault.Kind.HUNG_DISK);
    StageGate gate = new StageGate(_ -> false);
    cluster.setHook(gate);

    cluster.loadSnapshot("rails");

    StageAssignment stage = gate.getAssignments().getLast();
    assertThat(stage.participants())
        .noneMatch(each -> each.node().address().equals(getAddress(index)));
    assertThat(stage.readableNodes()).anyMatch(node -> node.address().equals(getAddress(index)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void writesAroundAHungDiskAndReturnsTheCopiesOnceItRecovers(boolean isLeader) {
    int index = isLeader ? leader : (leader + 1) % CLUSTER_SIZE;
    cluster.getNode(index).store().getDiskMonitor().setWriteHook(recovery::join);

    JobRecord job = runQuery();

    awaitFault(index, NodeFault.Kind.HUNG_DISK);
    waitUntil("another node leads", () -> cluster.getLeaderIndex() != index);
    recovery.complete(true);
    cluster.advanceUntil(
        "the node is readmitted",
        CLOCK_STEP,
        () -> cluster.getControlPlane().getClusterView().faults().isEmpty());
    List<Long> artifactIds = ControlCluster.listArtifactIds(snapshot, job);
    waitUntil(
        "no exception is left",
        () ->
            cluster.getControlPlane().getArtifacts(artifactIds).stream()
                .allMatch(artifact -> artifact.getLayer(0).exceptions().isEmpty()));
    cluster.waitUntilDisksMatch(artifactIds);
  }

  @Test
  void excludesASlowLinkInsteadOfThePeerThatItMisses() {
    int slow = (leader + 1) % CLUSTER_SIZE;
    int peer = (leader + 2) % CLUSTER_SIZE;
    cluster.network.cutLink(getAddress(slow), getAddress(peer));
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      if (index != slow) {
        cluster.network.delayLink(getAddress(slow), getAddress(index), Duration.ofMillis(250));
      }
    }
    cluster.getNode(slow).endpoint().getPeerHealth().recordSuspect(getAddress(peer));

    awaitFault(slow, NodeFault.Kind.SLOW_LINK);
  }

  @Test
  void keepsALeaderWhoseIoThreadsAreBusy() {
    AtomicInteger roundCount = new AtomicInteger();
    cluster.network.setDeliveryHook(
        (_, method) -> roundCount.addAndGet(method.equals("health.find_unreachable") ? 1 : 0));
    cluster.network.delayIoThreads(getAddress(leader), Duration.ofMillis(500));
    ControlPlane control = cluster.getNode(leader).control().getControlPlane();

    // Two checks run at a time, and six failed rounds of one always exclude the peer.
    waitUntil(
        "the leader has run 18 rounds of checks",
        () -> {
          IntStream.range(0, CLUSTER_SIZE)
              .filter(index -> index != leader)
              .mapToObj(index -> cluster.getNode(index).endpoint().getPeerHealth())
              .forEach(peers -> peers.recordSuspect(getAddress(leader)));
          return roundCount.get() >= 18 || !control.getClusterView().faults().isEmpty();
        });

    assertThat(control.getClusterView().faults()).isEmpty();
  }

  @Test
  void excludesANodeThatOnlyTheLeaderReaches() {
    int peer = (leader + 1) % CLUSTER_SIZE;
    int reporter = (leader + 2) % CLUSTER_SIZE;
    IntStream.range(0, CLUSTER_SIZE)
        .filter(index -> index != leader)
        .forEach(index -> cluster.network.cutLink(getAddress(index), getAddress(peer)));
    ControlPlane control = cluster.getNode(leader).control().getControlPlane();

    waitUntil(
        "a link of the node is found broken",
        () -> {
          cluster.getNode(reporter).endpoint().getPeerHealth().recordSuspect(getAddress(peer));
          return control.getClusterView().faults().values().stream()
              .anyMatch(fault -> fault.address().equals(getAddress(peer)));
        });
  }

  @Test
  void excludesBothHungDisksOfAZone() {
    List<Integer> indexes = List.of((leader + 1) % CLUSTER_SIZE, (leader + 2) % CLUSTER_SIZE);
    for (int index : indexes) {
      cluster.killNode(index);
      cluster.setZone(index, "a");
      cluster.startNode(index);
    }
    cluster.waitUntilHealthy();
    for (int index : indexes) {
      cluster.getNode(index).store().getDiskMonitor().setWriteHook(recovery::join);
    }

    runQuery();

    List<Integer> nodeIds =
        indexes.stream().map(index -> cluster.getNode(index).control().getNodeId()).toList();
    waitUntil(
        "both nodes are excluded",
        () -> cluster.getControlPlane().getClusterView().excludedNodeIds().containsAll(nodeIds));
    assertThat(cluster.getControlPlane().getClusterView().faults()).containsOnlyKeys(nodeIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readmitsAMachineWhoseFaultyNodeIsDrainedOrDead(boolean isDrained) {
    int faulty = (leader + 1) % CLUSTER_SIZE;
    int sibling = CLUSTER_SIZE;
    cluster.setMachine(sibling, "machine" + faulty);
    cluster.startNode(sibling);
    cluster.waitUntilHealthy();
    int nodeId = cluster.getNode(faulty).control().getNodeId();
    cluster.getNode(faulty).store().getDiskMonitor().setWriteHook(recovery::join);
    waitUntil(
        "the machine is excluded",
        () -> {
          runQuery();
          return cluster.getControlPlane().getClusterView().excludedNodeIds().size() == 2;
        });

    if (isDrained) {
      cluster.getControlPlane().drainNodes(List.of(nodeId));
    } else {
      recovery.complete(true);
      cluster.killNode(faulty);
    }

    cluster.advanceUntil(
        "the machine is readmitted",
        CLOCK_STEP,
        () -> cluster.getControlPlane().getClusterView().excludedNodeIds().isEmpty());
  }

  @Test
  void excludesNoNodeWhenAllDisksAreSlow() {
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      cluster
          .getNode(index)
          .store()
          .getDiskMonitor()
          .setWriteHook(() -> LockSupport.parkNanos(Duration.ofMillis(400).toNanos()));
    }

    for (int count = 0; count < 3; count++) {
      runQuery();
      assertThat(cluster.getControlPlane().getClusterView().faults()).isEmpty();
    }
  }

  private void cutFromLeader(int index) {
    cluster.network.cutLink(getAddress(leader), getAddress(index));
    cluster.network.cutLink(getAddress(index), getAddress(leader));
  }

  private JobRecord runQuery() {
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 1));
    assertThat(job.state()).isEqualTo(JobState.COMPLETE);
    return job;
  }

  /** Waits for the fault of one node, and checks that no other has any. */
  private ClusterView awaitFault(int index, NodeFault.Kind kind) {
    int nodeId = cluster.getNode(index).control().getNodeId();
    waitUntil(
        "node " + nodeId + " has the fault " + kind,
        () -> {
          NodeFault fault = cluster.getControlPlane().getClusterView().faults().get(nodeId);
          return fault != null && fault.kind() == kind;
        });
    ClusterView view = cluster.getControlPlane().getClusterView();
    assertThat(view.faults()).containsOnlyKeys(nodeId);
    assertThat(view.excludedNodeIds()).containsExactly(nodeId);
    return view;
  }
}
