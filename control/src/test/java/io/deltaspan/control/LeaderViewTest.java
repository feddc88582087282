package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.control.ControlCluster.getAddress;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.ClusterView;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.NodeFault;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.control.model.ReplicaHealth;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.protocol.LeaderProtocol;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the leader and the nodes know of each other when probes are late or the leader changes. */
class LeaderViewTest {
  private static final String PROBE = "control.probe";
  private static final Set<String> PROBES = Set.of(PROBE, "control.urgent_probe");

  @TempDir Path directory;
  private ControlCluster cluster;

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void reportsNoDeficitWhileANewLeaderCountsTheCopies() {
    cluster = ControlCluster.start(directory, 3, 1, TIMINGS);
    cluster.loadSnapshot("roads");
    cluster.network.setDeliveryHook(
        (_, method) -> {
          if (method.equals("control.list_copies")) {
            throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the listing is late");
          }
        });
    List.of(0, 1, 2).forEach(cluster::killNode);
    List.of(0, 1, 2).forEach(cluster::startNode);

    assertThat(awaitView(3).health()).isEqualTo(new ReplicaHealth(0, 0, 0, 3));

    cluster.network.setDeliveryHook((_, _) -> {});
    cluster.waitUntilHealthy();
  }

  @Test
  void reportsNoLossWhileNodesMayBeReturningFromARestart() {
    loadOnTwoNodesWithOneCopy();
    cluster.killNode(1);
    waitUntil("the loss is reported", () -> awaitView(1).health().lostCount() > 0);
    cluster.killNode(0);
    cluster.setTimings(withReplacementDelay(Duration.ofMinutes(10)));
    cluster.startNode(0);

    waitUntil("the node is down", () -> awaitView(1).health().underReplicatedCount() > 0);

    ReplicaHealth health = awaitView(1).health();
    assertThat(health.lostCount()).isZero();
    assertThat(health.uncountedNodeCount()).isPositive();
    cluster.killNode(0);
    cluster.setTimings(TIMINGS);
    cluster.startNode(0);
    waitUntil("the loss is reported", () -> awaitView(1).health().lostCount() > 0);
  }

  @Test
  void reportsNoDeficitWhileManyNodesMayBeReturningFromARestart() {
    cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
    List.of(1, 2, 3).forEach(cluster::startNode);
    cluster.waitUntilHealthy();
    cluster.loadSnapshot("roads");
    List.of(1, 2, 3, 0).forEach(cluster::killNode);
    cluster.setTimings(withReplacementDelay(Duration.ofMinutes(10)));
    cluster.startNode(0);

    waitUntil("only the dead are awaited", () -> awaitView(1).health().uncountedNodeCount() == 3);

    assertThat(awaitView(1).health()).isEqualTo(new ReplicaHealth(0, 0, 0, 3));
    cluster.killNode(0);
    cluster.setTimings(TIMINGS);
    cluster.startNode(0);
    waitUntil("the loss is reported", () -> awaitView(1).health().lostCount() > 0);
  }

  @Test
  void namesTheDrainOfANodeThatIsDown() {
    loadOnTwoNodesWithOneCopy();
    int nodeId = cluster.getNode(1).control().getNodeId();
    cluster.killNode(1);

    cluster.getControlPlane().drainNodes(List.of(nodeId));

    assertThat(awaitView(1).drainingNodeIds()).containsExactly(nodeId);
  }

  /** Node 0 is the only voter. */
  private void loadOnTwoNodesWithOneCopy() {
    cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
    cluster.startNode(1);
    cluster.waitUntilHealthy();
    cluster.loadSnapshot("roads");
  }

  /** Returns the first view in which {@code liveCount} nodes are not down. */
  private ClusterView awaitView(int liveCount) {
    AtomicReference<ClusterView> view = new AtomicReference<>();
    waitUntil(
        liveCount + " nodes are live",
        () -> {
          view.set(cluster.getControlPlane().getClusterView());
          return view.get().nodes().stream()
                  .filter(node -> node.state() != NodeRecord.State.DOWN)
                  .count()
              == liveCount;
        });
    return view.get();
  }

  private static ControlTimings withReplacementDelay(Duration delay) {
    return new ControlTimings(
        TIMINGS.probeInterval(),
        TIMINGS.probeTimeout(),
        delay,
        TIMINGS.callTimeout(),
        TIMINGS.blockedTimeout(),
        TIMINGS.stallTimeout(),
        TIMINGS.maxRetryDelay(),
        TIMINGS.exclusionDuration(),
        TIMINGS.inventoryInterval(),
        TIMINGS.clock());
  }

  @Test
  void fetchesTheNodeListAgainAfterAFailure() {
    cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
    ControlNode node = cluster.getNode(0).control();
    waitUntil("one node is known", () -> node.getKnownNodes().size() == 1);
    AtomicInteger failureCount = new AtomicInteger();
    cluster.network.setDeliveryHook(
        (_, method) -> {
          if (method.equals("control.list_nodes")) {
            failureCount.incrementAndGet();
            throw new DeltaspanException(ErrorCode.INTERNAL, "the planted failure");
          }
        });
    cluster.startNode(1);
    cluster.waitUntilHealthy();
    // By now the node has been told of the last change of the list.
    delayProbes(Duration.ZERO, 10, _ -> true, cluster.network::setSendHook);
    assertThat(node.getKnownNodes()).hasSize(1);
    assertThat(failureCount).hasPositiveValue();
    cluster.network.setDeliveryHook((_, _) -> {});
    waitUntil("both nodes are known", () -> node.getKnownNodes().size() == 2);
  }

  @Test
  void reportsOneLateNodeButNotALateCluster() {
    cluster = ControlCluster.start(directory, 5, 1, TIMINGS);
    Duration delay = Duration.ofMillis(200);
    // Twelve late probes in a row make a node slow.
    delayProbes(delay, 5 * 20, _ -> true, cluster.network::setDeliveryHook);
    assertThat(listSlowAddresses()).isEmpty();
    String address = getAddress((cluster.getLeaderIndex() + 1) % 5);
    delayProbes(delay, 1, address::equals, cluster.network::setDeliveryHook);
    waitUntil("the late node is slow", () -> listSlowAddresses().contains(address));
  }

  @Test
  void reportsALateNodeBesideDrainedOnes() {
    cluster = ControlCluster.start(directory, 8, 1, TIMINGS);
    for (int index = 5; index < 8; index++) {
      cluster.getControlPlane().drainNodes(List.of(cluster.getNode(index).control().getNodeId()));
    }
    waitUntil(
        "three nodes are drained",
        () ->
            cluster.getControlPlane().getClusterView().nodes().stream()
                    .filter(node -> node.state() == NodeRecord.State.DRAINED)
                    .count()
                == 3);
    List.of(5, 6, 7).forEach(cluster::killNode);
    String address = getAddress((cluster.getLeaderIndex() + 1) % 5);
    delayProbes(Duration.ofMillis(200), 1, address::equals, cluster.network::setDeliveryHook);
    waitUntil("the late node is slow", () -> listSlowAddresses().contains(address));
  }

  @Test
  void keepsAVoterUpThatAnswersOnlyOtherCallsForOneTimeout() {
    cluster = ControlCluster.start(directory, 3, 1, TIMINGS);
    // A new leader has had no answer from the voter, and rightly reports it as down.
    List<NodeRecord> nodes =
        Stream.generate(this::listNodesAfterUnansweredProbes)
            .limit(5)
            .flatMap(Optional::stream)
            .findFirst()
            .orElseThrow(() -> new AssertionError("the term changed in each of 5 attempts"));
    assertThat(nodes).extracting(NodeRecord::state).doesNotContain(NodeRecord.State.DOWN);
  }

  /** Blocks the probes of a follower for over one timeout. Empty if the term changes meanwhile. */
  private Optional<List<NodeRecord>> listNodesAfterUnansweredProbes() {
    long startMillis = cluster.getControlPlane().fetchLeaderTimes().deadlineClockMillis();
    cluster.waitUntilHealthy();
    int leader = cluster.getLeaderIndex();
    ControlPlane control = cluster.getNode(leader).control().getControlPlane();
    String address = getAddress((leader + 1) % 3);
    CompletableFuture<Void> probesReleased = new CompletableFuture<>();
    AtomicInteger probeCount = new AtomicInteger();
    cluster.network.setDeliveryHook(
        (destination, method) -> {
          if (PROBES.contains(method) && destination.equals(address)) {
            probeCount.incrementAndGet();
            probesReleased.join();
          }
        });
    try {
      // An unanswered probe is repeated four times per timeout.
      waitUntil("6 probes were sent", () -> probeCount.get() >= 6);
      List<NodeRecord> nodes = control.getClusterView().nodes();
      // The deadline clock of each term has a random origin.
      Duration elapsed =
          Duration.ofMillis(control.fetchLeaderTimes().deadlineClockMillis() - startMillis);
      return elapsed.abs().toHours() == 0 ? Optional.of(nodes) : Optional.empty();
    } finally {
      probesReleased.complete(null);
    }
  }

  @Test
  void lengthensTheTimeoutsWhileACollectiveStageIsOld() {
    // The jump of the clock must not exceed the probe timeout, or the running stage is aborted.
    cluster =
        ControlCluster.start(
            directory, 1, 0, createTimings(Duration.ofMinutes(2), TIMINGS.blockedTimeout()));
    SnapshotRecord snapshot = cluster.loadSnapshot("roads");
    StageGate gate = new StageGate(_ -> true);
    cluster.setHook(gate);
    JobRecord job = cluster.getControlPlane().submitJob(createQuery("ana", snapshot, 1));
    gate.waitUntilHeld(1);
    IntSupplier scale = cluster.getNode(0).endpoint()::getTimeoutScale;
    cluster.clock.advanceBy(Duration.ofSeconds(20));
    waitUntil("the timeouts are longer", () -> scale.getAsInt() >= 2);
    gate.openGate();
    assertThat(cluster.awaitJob(job).state()).isEqualTo(JobState.COMPLETE);
    AtomicLong polledAtNanos = new AtomicLong(System.nanoTime());
    waitUntil(
        "the timeout scale is 1, plus 1 per 250 ms for which this JVM has just been paused",
        () -> {
          long nowNanos = System.nanoTime();
          Duration pause = Duration.ofNanos(nowNanos - polledAtNanos.getAndSet(nowNanos));
          return scale.getAsInt() <= 1 + pause.toMillis() / 250;
        });
  }

  @Test
  void showsNoNodeAsDownBeforeANewLeaderHasHeardFromMost() {
    // No probe can time out during the test.
    cluster = ControlCluster.start(directory, 3, 1, TIMINGS.scaleBy(10));
    int leader = cluster.getLeaderIndex();
    ControlPlane control = cluster.getNode((leader + 1) % 3).control().getControlPlane();
    CompletableFuture<Void> probesReleased = new CompletableFuture<>();
    AtomicInteger viewCount = new AtomicInteger();
    cluster.network.setDeliveryHook(
        (destination, method) -> {
          if (destination.equals(getAddress(leader))) {
            return;
          }
          if (PROBES.contains(method)) {
            probesReleased.join();
          } else if (method.equals(LeaderProtocol.GET_CLUSTER_VIEW.name())
              && viewCount.incrementAndGet() == 3) {
            probesReleased.complete(null);
          }
        });
    cluster.killNode(leader);
    try {
      assertThat(control.confirmClusterView().nodes())
          .filteredOn(node -> node.state() == NodeRecord.State.UP)
          .isNotEmpty();
    } finally {
      probesReleased.complete(null);
    }
  }

  @Test
  void refusesACopiedDirectoryBeforeANewLeaderHasProbedTheOriginal() throws IOException {
    // The probes of the original cannot time out during the test.
    cluster = ControlCluster.start(directory, 2, 0, TIMINGS.scaleBy(10));
    cluster.killNode(0);
    AtomicInteger registrationCount = new AtomicInteger();
    CompletableFuture<Void> probesReleased = new CompletableFuture<>();
    cluster.network.setDeliveryHook(
        (destination, method) -> {
          if (PROBES.contains(method) && destination.equals(getAddress(1))) {
            probesReleased.join();
          } else if (method.equals(LeaderProtocol.REGISTER_NODE.name())) {
            registrationCount.incrementAndGet();
          }
        });
    cluster.startNode(0);
    ControlPlane control = cluster.getNode(0).control().getControlPlane();
    waitUntil("the leader is up", () -> control.getClusterView().voterAddresses().size() == 1);
    Files.copy(
        cluster.getDirectory(1).resolve(ControlNode.IDENTITY_FILE),
        Files.createDirectory(cluster.getDirectory(2)).resolve(ControlNode.IDENTITY_FILE));
    registrationCount.set(0);
    cluster.startNode(2);
    Supplier<List<String>> addresses =
        () -> control.getClusterView().nodes().stream().map(each -> each.node().address()).toList();
    waitUntil(
        "the copy has tried to register",
        () -> registrationCount.get() >= 3 || addresses.get().contains(getAddress(2)));
    probesReleased.complete(null);
    assertThat(addresses.get()).containsExactlyInAnyOrder(getAddress(0), getAddress(1));
  }

  /** The node answers every other request at once. */
  @Test
  void keepsAHealthyNodeUpWhileTheLeadersProbesAreQueued() {
    cluster = ControlCluster.start(directory, 3, 1, TIMINGS);
    int leader = cluster.getLeaderIndex();
    ControlPlane control = cluster.getNode(leader).control().getControlPlane();
    String address = getAddress((leader + 1) % 3);
    AtomicLong delayedCount = new AtomicLong();
    AtomicLong probeCount = new AtomicLong();
    cluster.network.setDeliveryHook(
        (destination, method) -> {
          if (method.equals(PROBE) && destination.equals(address)) {
            delayedCount.incrementAndGet();
            LockSupport.parkNanos(ControlCluster.TIMEOUT.toNanos());
          } else if (method.equals(PROBE) && destination.equals(getAddress(leader))) {
            probeCount.incrementAndGet();
          }
        });
    waitUntil("a probe is delayed", () -> delayedCount.get() > 0);
    // The failure detector counts at most this step per round of probes.
    Duration step = Duration.ofMillis(250);
    for (long round = TIMINGS.probeTimeout().multipliedBy(15).dividedBy(step); round > 0; round--) {
      long seenCount = probeCount.get();
      cluster.clock.advanceBy(step);
      waitUntil("the next round of probes", () -> probeCount.get() > seenCount);
      assertThat(control.getClusterView().nodes())
          .extracting(NodeRecord::state)
          .as("states of the nodes")
          .doesNotContain(NodeRecord.State.DOWN);
    }
  }

  @Test
  void keepsTheWaitingTimeOfAJobUnderANewLeader() {
    Duration bound = Duration.ofHours(3);
    cluster = ControlCluster.start(directory, 2, 0, createTimings(bound));
    SnapshotRecord snapshot = cluster.loadSnapshot("roads");
    StageGate gate = new StageGate(_ -> true);
    cluster.setHook(gate);
    long memoryBytes = 2 * ControlCluster.NODE_MEMORY_BYTES;
    String jobId =
        cluster
            .getControlPlane()
            .submitJob(createQuery("ana", snapshot, 1, memoryBytes, 0))
            .jobId();
    gate.waitUntilHeld(2);
    cluster.killNode(1);
    waitUntil("the job is blocked", () -> isBlockedOrFinished(jobId));
    cluster.clock.advanceBy(bound.multipliedBy(2).dividedBy(3));
    // The scheduler's pass that starts the first load has ended before it starts the second.
    cluster.setHook((_, _, _) -> {});
    cluster.loadSnapshot("first");
    cluster.loadSnapshot("second");
    cluster.killNode(0);
    cluster.startNode(0);
    waitUntil("the job is blocked again", () -> isBlockedOrFinished(jobId));
    cluster.clock.advanceBy(bound.multipliedBy(2).dividedBy(3));
    JobState state = cluster.getControlPlane().awaitJob(jobId, ControlCluster.TIMEOUT).state();
    assertThat(state).as("state after the bound").isEqualTo(JobState.FAILED);
  }

  @Test
  void givesAnOverdueJobTheFirstTurnUnderANewLeader() {
    stopNodeWithOverdueJob();
    StageGate gate = new StageGate(_ -> true);
    cluster.setHook(gate);
    cluster.startNode(0);
    gate.waitUntilHeld(1);
    assertThat(gate.getAssignments().getFirst().job().request().user()).isEqualTo("cy");
  }

  @Test
  void givesAnOverdueJobTheFirstTurnIfANodeReturnsDuringAPassOfTheScheduler() {
    stopNodeWithOverdueJob();
    CompletableFuture<Void> probesReleased = new CompletableFuture<>();
    cluster.network.setDeliveryHook(
        (_, method) -> {
          if (PROBES.contains(method)) {
            probesReleased.join();
          }
        });
    StageGate gate = new StageGate(_ -> true);
    StringBuilder users = new StringBuilder();
    cluster.setHook(
        new FakeStageDriver.Hook() {
          @Override
          public void interceptStage(StageAssignment step, int rank, BooleanSupplier isAborted) {
            gate.interceptStage(step, rank, isAborted);
          }

          @Override
          public void interceptScheduling(JobRecord job) {
            users.append(job.request().user()).append(' ');
            // A pass classifies both jobs in order of submission, and then plans them by turn.
            if (users.toString().endsWith("cy cy ana ") && probesReleased.complete(null)) {
              waitUntil("the node is up", () -> !listNodeStates().contains(NodeRecord.State.DOWN));
            }
          }
        });
    cluster.startNode(0);
    gate.waitUntilHeld(1);
    assertThat(gate.getAssignments().getFirst().job().request().user()).isEqualTo("cy");
  }

  /** Leaves a running job of ana, and a job of cy that has been queued for 6 minutes. */
  private void stopNodeWithOverdueJob() {
    cluster = ControlCluster.start(directory, 1, 0, createTimings(Duration.ofHours(3)));
    SnapshotRecord snapshot = cluster.loadSnapshot("roads");
    StageGate gate = new StageGate(_ -> true);
    cluster.setHook(gate);
    long memoryBytes = ControlCluster.NODE_MEMORY_BYTES;
    cluster.getControlPlane().submitJob(createQuery("ana", snapshot, 1, memoryBytes, 0));
    gate.waitUntilHeld(1);
    cluster.getControlPlane().submitJob(createQuery("cy", snapshot, 1, memoryBytes, 0));
    // Otherwise the leader sees the first attempt fail, and starts the queued job.
    cluster.getNode(0).control().close();
    cluster.killNode(0);
    cluster.clock.advanceBy(Duration.ofMinutes(6));
  }

  private List<NodeRecord.State> listNodeStates() {
    return cluster.getControlPlane().getClusterView().nodes().stream()
        .map(NodeRecord::state)
        .toList();
  }

  @Test
  void keepsTheWaitBetweenTwoStagesUnderANewLeader() {
    // The jump of the clock must not exceed the probe timeout, or the running stage is aborted.
    cluster =
        ControlCluster.start(
            directory, 1, 0, createTimings(Duration.ofMinutes(2), Duration.ofHours(3)));
    SnapshotRecord snapshot = cluster.loadSnapshot("roads");
    ControlPlane control = cluster.getControlPlane();
    long memoryBytes = ControlCluster.NODE_MEMORY_BYTES;
    StageGate firstStage = new StageGate(_ -> true);
    cluster.setHook(firstStage);
    control.submitJob(createQuery("ana", snapshot, 2, memoryBytes, 0));
    firstStage.waitUntilHeld(1);
    control.submitJob(createQuery("cy", snapshot, 2, memoryBytes, 0));
    StageGate secondStage = new StageGate(step -> !step.job().steps().isEmpty());
    cluster.setHook(secondStage);
    firstStage.openGate();
    secondStage.waitUntilHeld(1);
    cluster.clock.advanceBy(Duration.ofSeconds(20));
    // The scheduler has finished a whole round once it has seen two further jobs in turn.
    for (int round = 0; round < 2; round++) {
      String jobId = control.submitJob(createQuery("bo", snapshot, 1, memoryBytes, 0)).jobId();
      waitUntil("the job waits", () -> isBlockedOrFinished(jobId));
    }
    assertThat(secondStage.getAssignments())
        .extracting(step -> step.job().request().user())
        .containsExactly("cy", "ana");
    cluster.getNode(0).control().close();
    cluster.killNode(0);
    cluster.clock.advanceBy(Duration.ofSeconds(285));
    StageGate nextStage = new StageGate(_ -> true);
    cluster.setHook(nextStage);
    cluster.startNode(0);
    nextStage.waitUntilHeld(1);
    assertThat(nextStage.getAssignments().getFirst().job().request().user()).isEqualTo("cy");
  }

  @Test
  void keepsThePreemptionCountOfAStageUnderANewLeader() {
    cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
    SnapshotRecord snapshot = cluster.loadSnapshot("roads");
    StageGate gate = new StageGate(step -> step.job().request().user().equals("ana"));
    cluster.setHook(gate);
    long memoryBytes = ControlCluster.NODE_MEMORY_BYTES;
    Supplier<JobRecord> urgentSubmitter =
        () ->
            cluster
                .getControlPlane()
                .submitJob(
                    createQuery("cy", snapshot, 1, memoryBytes, 0).withPriority(Priority.HIGH));
    cluster.getControlPlane().submitJob(createQuery("ana", snapshot, 1, memoryBytes, 0));
    for (int preemptionCount = 0; preemptionCount < 2; preemptionCount++) {
      gate.waitUntilHeld(1);
      assertThat(cluster.awaitJob(urgentSubmitter.get()).state()).isEqualTo(JobState.COMPLETE);
    }
    gate.waitUntilHeld(1);
    cluster.getNode(0).control().close();
    cluster.killNode(0);
    gate.waitUntilHeld(0);
    cluster.startNode(0);
    gate.waitUntilHeld(1);
    String jobId = urgentSubmitter.get().jobId();
    assertThat(cluster.getControlPlane().awaitJob(jobId, Duration.ofSeconds(1)).state())
        .isEqualTo(JobState.QUEUED);
  }

  @Test
  void returnsAJoinedJobThatIsDeletedBeforeItIsRead() {
    cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
    SnapshotRecord snapshot = cluster.loadSnapshot("roads");
    cluster.setHook(new StageGate(_ -> true));
    ControlPlane control = cluster.getControlPlane();
    String jobId = control.submitJob(createQuery("ana", snapshot, 1)).jobId();
    cluster.network.setSendHook(
        (_, method) -> {
          if (method.equals(LeaderProtocol.GET_JOB.name())) {
            cluster.network.setSendHook((_, _) -> {});
            var _ = control.cancelJob(jobId);
            control.deleteJob(jobId);
          }
        });
    assertThat(control.joinBuild("ana", "key", 1, jobId).jobId()).isEqualTo(jobId);
  }

  @Test
  void keepsTheMemoryBackoffOfAJobUnderANewLeader() {
    cluster = ControlCluster.start(directory, 1, 0, TIMINGS);
    SnapshotRecord snapshot = cluster.loadSnapshot("roads");
    StageGate first = new StageGate(_ -> true);
    cluster.setHook(
        (assignment, rank, isAborted) -> {
          if (assignment.plan().decodeHalvingCount() == 0) {
            throw DeltaspanException.from(new OutOfMemoryError());
          }
          first.interceptStage(assignment, rank, isAborted);
        });
    cluster.getControlPlane().submitJob(createQuery(FakeStageDriver.HALVING_USER, snapshot, 1));
    first.waitUntilHeld(1);
    cluster.getNode(0).control().close();
    cluster.killNode(0);
    StageGate second = new StageGate(_ -> true);
    cluster.setHook(second);
    cluster.startNode(0);
    second.waitUntilHeld(1);
    assertThat(second.getAssignments().getFirst().plan().decodeHalvingCount())
        .as("halving count under the new leader")
        .isPositive();
  }

  private static ControlTimings createTimings(Duration bound) {
    return createTimings(TIMINGS.probeTimeout(), bound);
  }

  private static ControlTimings createTimings(Duration probeTimeout, Duration bound) {
    return new ControlTimings(
        TIMINGS.probeInterval(),
        probeTimeout,
        TIMINGS.replacementDelay(),
        TIMINGS.callTimeout(),
        bound,
        TIMINGS.stallTimeout(),
        TIMINGS.maxRetryDelay(),
        TIMINGS.exclusionDuration(),
        TIMINGS.inventoryInterval(),
        TIMINGS.clock());
  }

  private boolean isBlockedOrFinished(String jobId) {
    JobStatus status = cluster.getControlPlane().getJobStatus(jobId);
    return status.state().isTerminal()
        || (status.progress() != null
            && status.progress().phase().startsWith(JobRecord.Progress.WAITING_PREFIX));
  }

  private List<String> listSlowAddresses() {
    return cluster.getControlPlane().getClusterView().faults().values().stream()
        .filter(fault -> fault.kind() == NodeFault.Kind.SLOW_NODE)
        .map(NodeFault::address)
        .toList();
  }

  /** Delays all further probes of the selected addresses, and waits for {@code probeCount}. */
  private void delayProbes(
      Duration delay,
      int probeCount,
      Predicate<String> addressFilter,
      Consumer<BiConsumer<String, String>> hookSetter) {
    AtomicInteger seenCount = new AtomicInteger();
    hookSetter.accept(
        (destination, method) -> {
          if (PROBES.contains(method) && addressFilter.test(destination)) {
            seenCount.incrementAndGet();
            cluster.parkScaled(delay);
          }
        });
    waitUntil(probeCount + " probes were sent", () -> seenCount.get() >= probeCount);
  }
}
