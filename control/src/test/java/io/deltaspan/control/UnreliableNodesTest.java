package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.TIMINGS;
import static io.deltaspan.control.ControlCluster.getAddress;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.SpillStore;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A step does without a node that passes every check but fails its attempts. */
class UnreliableNodesTest {
  private static final int NODE_COUNT = 5;

  private ControlCluster cluster;
  private SnapshotRecord snapshot;
  private List<Integer> nonVoterIndexes;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster = ControlCluster.start(directory, NODE_COUNT, 1, TIMINGS);
    snapshot = cluster.loadSnapshot("roads");
    List<String> voters = cluster.getControlPlane().getClusterView().voterAddresses();
    nonVoterIndexes =
        IntStream.range(0, NODE_COUNT)
            .filter(index -> !voters.contains(getAddress(index)))
            .boxed()
            .toList();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private static boolean hasNode(StageAssignment assignment, int index) {
    return assignment.participants().stream()
        .anyMatch(record -> record.node().address().equals(getAddress(index)));
  }

  /** Returns a gate that holds every attempt with a node whose worker is stuck. */
  private StageGate blockWorker(AtomicInteger reportCount) {
    int stuckIndex = nonVoterIndexes.getFirst();
    StageGate gate = new StageGate(step -> hasNode(step, stuckIndex));
    cluster.setHook(
        new FakeStageDriver.Hook() {
          @Override
          public void interceptStage(StageAssignment step, int rank, BooleanSupplier isAborted) {
            gate.interceptStage(step, rank, isAborted);
          }

          @Override
          public Duration measureBlockedTime(String address) {
            if (!address.equals(getAddress(stuckIndex))) {
              return Duration.ZERO;
            }
            reportCount.incrementAndGet();
            return Duration.ofDays(1);
          }
        });
    return gate;
  }

  @Test
  void leavesOutANodeWithAStuckWorker() {
    StageGate gate = blockWorker(new AtomicInteger());
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 1));
    assertThat(job.state()).isEqualTo(JobState.COMPLETE);
    assertThat(gate.getAssignments().getLast().participants()).hasSize(NODE_COUNT - 1);
  }

  @Test
  void leavesANodeWithAStuckWorkerOutOfTheNextJob() {
    var _ = blockWorker(new AtomicInteger());
    assertThat(cluster.runJob(createQuery("ana", snapshot, 1)).state())
        .isEqualTo(JobState.COMPLETE);
    assertThat(cluster.runJob(createQuery("ana", snapshot, 1)).attemptCount())
        .as("attempts of the second job")
        .isEqualTo(1);
  }

  /** The failed attempt frees its spill file, so the node's disk never looks full. */
  @Test
  void leavesOutANodeThatCannotSpill(@TempDir Path directory) {
    String address = getAddress(nonVoterIndexes.getFirst());
    cluster.setHook(
        (step, rank, _) -> {
          if (step.participants().get(rank).node().address().equals(address)) {
            try (SpillStore store = new SpillStore(directory.resolve("missing"))) {
              store.setHeapLimit(0);
              var _ = store.storeLongs(new long[] {1});
            }
          }
        });
    JobRecord job = cluster.runJob(createQuery("ana", snapshot, 1));
    assertThat(job.state()).isEqualTo(JobState.COMPLETE);
  }

  @Test
  void waitsForAStuckWorkerWhoseMemoryTheJobNeeds() {
    AtomicInteger reportCount = new AtomicInteger();
    StageGate gate = blockWorker(reportCount);
    long memoryBytes = NODE_COUNT * ControlCluster.NODE_MEMORY_BYTES;
    JobRecord job =
        cluster.getControlPlane().submitJob(createQuery("ana", snapshot, 1, memoryBytes, 0));
    waitUntil("the leader has had several reports", () -> reportCount.get() > 10);
    gate.openGate();
    assertThat(cluster.awaitJob(job).attemptCount()).isEqualTo(1);
  }

  /** Each attempt starts while one of the two nodes is down, and loses the other. */
  @Test
  void leavesOutTwoNodesThatRestartInTurn() {
    StageGate gate =
        new StageGate(step -> nonVoterIndexes.stream().anyMatch(i -> hasNode(step, i)));
    cluster.setHook(gate);
    JobRecord job = cluster.getControlPlane().submitJob(createQuery("ana", snapshot, 1));
    gate.waitUntilHeld(NODE_COUNT);
    for (int restartCount = 0; restartCount < 4; restartCount++) {
      int index = nonVoterIndexes.get(restartCount % 2);
      cluster.killNode(index);
      waitUntil("the next attempt runs", () -> !hasNode(gate.getAssignments().getLast(), index));
      cluster.startNode(index);
      cluster.waitUntilHealthy();
    }
    assertThat(gate.getAssignments().getLast().participants()).hasSize(NODE_COUNT - 2);
    assertThat(cluster.awaitJob(job).state()).isEqualTo(JobState.COMPLETE);
  }
}
