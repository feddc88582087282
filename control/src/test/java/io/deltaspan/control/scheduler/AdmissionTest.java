package io.deltaspan.control.scheduler;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.TestRequests;
import io.deltaspan.control.catalog.Catalog;
import io.deltaspan.control.catalog.ClusterSettings;
import io.deltaspan.control.membership.Member;
import io.deltaspan.control.membership.TestMembers;
import io.deltaspan.control.model.JobRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings("cluster", 2, true, false, null);

  @Test
  void refusesSubmissionsAtTheCatalogsLimit() {
    List<Member> members = TestMembers.createUp(1, 2, 3);
    long limitBytes = Admission.computeCatalogLimit(members);
    Admission.checkCatalogSize(new Catalog.Size(7, limitBytes - 1, 0), members);
    TestRequests.assertFails(
        ErrorCode.BUSY,
        "retry when",
        () -> Admission.checkCatalogSize(new Catalog.Size(7, limitBytes - 1, 1), members));
    TestRequests.assertFails(
        ErrorCode.INSUFFICIENT_CAPACITY,
        "prune",
        () -> Admission.checkCatalogSize(new Catalog.Size(7, limitBytes, 0), members));
  }

  private static void checkDisk(long diskGibibytes, List<Member> members) {
    JobRequest request = TestRequests.createWithEstimates(0, diskGibibytes << 30);
    Admission.checkCapacity(request, SETTINGS, members);
  }

  @Test
  void refusesAJobBeyondAllDisksAsTooLargeWhileANodeIsDown() {
    List<Member> members =
        IntStream.rangeClosed(1, 4)
            .mapToObj(id -> TestMembers.createWithDisk(id, 30L << 30, 30L << 30, id < 4))
            .toList();
    checkDisk(26, members);
    TestRequests.assertFails(
        ErrorCode.INSUFFICIENT_CAPACITY, "too large", () -> checkDisk(27, members));
  }

  @Test
  void refusesToDrainALiveNodeWhileTooManyOthersAreDown() {
    List<Member> members = TestMembers.createUp(1, 2, 3, 4, 5);
    members.add(TestMembers.createDown(6, true));
    assertThatThrownBy(() -> Admission.checkDrain(List.of(1), SETTINGS, members))
        .hasMessageContaining("would leave 4 machines that are up");
    assertThatCode(() -> Admission.checkDrain(List.of(6), SETTINGS, members))
        .doesNotThrowAnyException();
    members.addAll(TestMembers.createUp(7));
    assertThatCode(() -> Admission.checkDrain(List.of(1), SETTINGS, members))
        .doesNotThrowAnyException();
  }

  /** A new leader does not know how long the node has been down. */
  @Test
  void refusesADrainThatNeedsANodeThatThisLeaderHasNeverSeen() {
    List<Member> members = TestMembers.createUp(1, 2, 3, 4, 5);
    members.add(TestMembers.createDown(6, false));
    assertThatThrownBy(() -> Admission.checkDrain(List.of(1), SETTINGS, members))
        .hasMessageContaining("would leave 4 machines that are up");
  }
}
