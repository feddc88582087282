package io.deltaspan.control.scheduler;

import static io.deltaspan.control.membership.TestMembers.createWithMemory;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.TestRequests;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.TestMembers;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.NodeRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerAllocationTest {
  private static final WorkerAllocation.Demand FIRST = new WorkerAllocation.Demand(false, 0);
  private static final List<Member> WITH_SMALL_NODE =
      List.of(
          createWithMemory(1, 2000, 4), createWithMemory(2, 2000, 4), createWithMemory(3, 280, 4));

  private static JobRequest createRequest(long memoryBytes) {
    return TestRequests.createWithEstimates(memoryBytes, 0);
  }

  private static List<Integer> listWorkerCounts(
      long memoryBytes, List<Member> nodes, int replicaCount, WorkerAllocation.Demand demand) {
    return WorkerAllocation.select(createRequest(memoryBytes), nodes, replicaCount, demand)
        .listRecords(new WorkerAllocation.Demand(false, 0))
        .stream()
        .map(NodeRecord::threadCount)
        .toList();
  }

  @Test
  void usesEveryThreadOfEqualNodes() {
    List<Member> nodes = List.of(createWithMemory(1, 1001, 4), createWithMemory(2, 1001, 4));
    JobRequest request = createRequest(2002);
    assertThat(listWorkerCounts(2002, nodes, 1, new WorkerAllocation.Demand(true, 0)))
        .containsExactly(4, 4);
    assertThat(WorkerAllocation.computeCapacity(request, nodes, 1)).isEqualTo(2002);
  }

  @Test
  void runsFewerWorkersOnEqualNodesAfterEachFailure() {
    List<Member> nodes = List.of(createWithMemory(1, 1001, 4), createWithMemory(2, 1001, 4));
    JobRequest request = createRequest(2002);
    WorkerAllocation.Demand demand = FIRST;
    for (int expectedCount : new int[] {2, 1}) {
      long largerBytes =
          WorkerAllocation.select(request, nodes, 1, demand)
              .findLargerWorkerBytes(request, nodes, 1)
              .orElseThrow();
      demand = new WorkerAllocation.Demand(true, largerBytes);
      assertThat(listWorkerCounts(2002, nodes, 1, demand)).containsOnly(expectedCount);
    }
    assertThat(
            WorkerAllocation.select(request, nodes, 1, demand)
                .findLargerWorkerBytes(request, nodes, 1))
        .isEmpty();
  }

  @Test
  void runsOnlyAsManyWorkersAsCanEachHoldACell() {
    List<Member> nodes = List.of(createWithMemory(1, 1000, 4), createWithMemory(2, 1000, 4));
    JobRequest request = TestRequests.withWorkerBytes(createRequest(300), 300);
    WorkerAllocation workers = WorkerAllocation.select(request, nodes, 1, FIRST);
    assertThat(workers.listRecords(new WorkerAllocation.Demand(false, 0)))
        .map(NodeRecord::threadCount)
        .containsExactly(2, 2);
    assertThat(workers.computeMinShare(request)).isEqualTo(0.75);
    assertThat(WorkerAllocation.findShortage(request, nodes, 1)).isEmpty();
    assertThat(WorkerAllocation.findShortage(TestRequests.withWorkerBytes(request, 900), nodes, 1))
        .contains(new WorkerAllocation.Shortage(2100, 2000));
  }

  @Test
  void givesASmallNodeFewerWorkersAsTheJobGrows() {
    assertThat(listWorkerCounts(400, WITH_SMALL_NODE, 2, FIRST)).containsExactly(4, 4, 4);
    assertThat(listWorkerCounts(1000, WITH_SMALL_NODE, 2, FIRST)).containsExactly(4, 4, 1);
    assertThat(listWorkerCounts(3000, WITH_SMALL_NODE, 2, FIRST)).containsExactly(4, 4);
  }

  @Test
  void keepsASmallNodeWhoseZoneTheCopiesNeed() {
    List<Member> nodes =
        List.of(
            TestMembers.createInZone(1, "a", 2000),
            TestMembers.createInZone(2, "a", 2000),
            TestMembers.createInZone(3, "b", 2000),
            TestMembers.createInZone(4, "c", 300));
    assertThat(listWorkerCounts(1000, nodes, 3, FIRST)).hasSize(4);
  }

  @Test
  void leavesOutASmallNodeIfZonesAreTooFewToSeparateCopies() {
    List<Member> nodes =
        List.of(
            TestMembers.createInZone(1, "a", 2000),
            TestMembers.createInZone(2, "a", 2000),
            TestMembers.createInZone(3, "a", 2000),
            TestMembers.createInZone(4, "b", 300));
    assertThat(listWorkerCounts(3000, nodes, 3, FIRST)).hasSize(3);
  }

  @Test
  void keepsASmallNodeThatTheCopiesNeed() {
    assertThat(listWorkerCounts(2000, WITH_SMALL_NODE, 3, FIRST)).containsExactly(4, 4, 1);
    assertThat(WorkerAllocation.computeCapacity(createRequest(0), WITH_SMALL_NODE, 3))
        .isEqualTo(9 * 280);
  }

  @Test
  void endsWithTheLargestWorkersAfterRepeatedFailures() {
    List<Member> nodes =
        List.of(
            createWithMemory(1, 800, 1), createWithMemory(2, 100, 1), createWithMemory(3, 100, 16));
    JobRequest request = createRequest(100);
    long largerBytes =
        WorkerAllocation.select(request, nodes, 1, FIRST)
            .findLargerWorkerBytes(request, nodes, 1)
            .orElseThrow();
    assertThat(listWorkerCounts(100, nodes, 1, new WorkerAllocation.Demand(true, largerBytes)))
        .containsExactly(1);
  }
}
