package io.deltaspan.control;

import static io.deltaspan.control.ControlCluster.getAddress;
import static io.deltaspan.control.TestRequests.createQuery;
import static io.deltaspan.testing.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.transport.PeerUnreachableException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs finish while three of five machines reach each other, whichever other links are broken. */
class PartialPartitionTest {
  /** L leads when the links break, and A, B and C stay connected. */
  private static final String ROLES = "LABCD";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {"LA LB DA DB DC", "LA LB DA DC", "LA DB DC", "LA DA DB DC", "LA LB LC DA DB"})
  void completesJob(String brokenLinks) {
    try (ControlCluster cluster = ControlCluster.start(directory, 5, 2, ControlCluster.TIMINGS)) {
      SnapshotRecord snapshot = cluster.loadSnapshot("roads");
      int leader = cluster.getLeaderIndex();
      setBrokenLinks(cluster, leader, brokenLinks);
      ControlPlane control = cluster.getNode(findIndex('C', leader)).control().getControlPlane();

      String jobId = control.submitJob(createQuery("ana", snapshot, 3)).jobId();

      JobStatus job = control.awaitJobStatus(jobId, ControlCluster.TIMEOUT);
      assertThat(job.state()).as("%s", job).isEqualTo(JobState.COMPLETE);
    }
  }

  @Test
  void usesARepairedLinkOfAMachineThatStaysExcluded() {
    try (ControlCluster cluster = ControlCluster.start(directory, 5, 2, ControlCluster.TIMINGS)) {
      SnapshotRecord snapshot = cluster.loadSnapshot("roads");
      int leader = cluster.getLeaderIndex();
      ControlPlane control = cluster.getNode(leader).control().getControlPlane();
      for (String brokenLinks : List.of("DA DB DC", "DA DB DC BC")) {
        setBrokenLinks(cluster, leader, brokenLinks);
        String jobId = control.submitJob(createQuery("ana", snapshot, 1)).jobId();
        assertThat(control.awaitJobStatus(jobId, ControlCluster.TIMEOUT).state())
            .isEqualTo(JobState.COMPLETE);
      }
      cluster.killNode(findIndex('A', leader));
      String jobId = control.submitJob(createQuery("ana", snapshot, 1)).jobId();
      waitUntil("every link has failed", () -> control.getJobStatus(jobId).attemptCount() > 20);

      setBrokenLinks(cluster, leader, "DB DC");

      JobStatus job = control.awaitJobStatus(jobId, ControlCluster.TIMEOUT);
      assertThat(job.state()).as("%s", job).isEqualTo(JobState.COMPLETE);
    }
  }

  private static void setBrokenLinks(ControlCluster cluster, int leader, String brokenLinks) {
    cluster.network.healLinks();
    Set<List<String>> cutLinks = new HashSet<>();
    for (String link : brokenLinks.split(" ", -1)) {
      String first = getAddress(findIndex(link.charAt(0), leader));
      String second = getAddress(findIndex(link.charAt(1), leader));
      cluster.network.cutLink(first, second);
      cluster.network.cutLink(second, first);
      cutLinks.add(List.of(first, second));
    }
    cluster.setHook((assignment, rank, _) -> reportCutLink(assignment, rank, cutLinks));
  }

  /** A real step's exchange fails in this way after its timeout. */
  private static void reportCutLink(
      StageAssignment assignment, int rank, Set<List<String>> cutLinks) {
    List<String> addresses =
        assignment.participants().stream().map(each -> each.node().address()).toList();
    for (String peer : addresses) {
      if (cutLinks.contains(List.of(addresses.get(rank), peer))) {
        LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
        throw new PeerUnreachableException(peer, "the link is cut");
      }
    }
  }

  private static int findIndex(char role, int leader) {
    return (leader + ROLES.indexOf(role)) % ROLES.length();
  }
}
