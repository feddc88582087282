package io.deltaspan.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LinkFailuresTest {
  private final LinkFailures failures = new LinkFailures(() -> Duration.ofNanos(100));
  private final List<Member> members = TestMembers.createUp(1, 2, 3, 4, 5, 12);

  @Test
  void excludesTheMachineOfTheReportedPeerUntilTheReportExpires() {
    failures.recordFailure(1, 2, 10);
    assertThat(selectIds(110)).containsExactly(1, 3, 4, 5);
    assertThat(selectIds(111)).hasSize(6);
    failures.recordFailure(1, 2, 120);
    assertThat(selectIds(320)).containsExactly(1, 3, 4, 5);
    assertThat(selectIds(321)).hasSize(6);
  }

  @Test
  void excludesAReporterOfSeveralPeers() {
    failures.recordFailure(1, 2, 10);
    failures.recordFailure(1, 3, 11);
    assertThat(selectIds(20)).containsExactly(2, 3, 4, 5, 12);
  }

  @Test
  void excludesBothEndsOfASingleLinkInALargeCluster() {
    IntStream.range(100, 160).mapToObj(TestMembers::createOnOwnMachine).forEach(members::add);
    failures.recordFailure(100, 101, 10);
    failures.recordFailure(110, 112, 11);
    failures.recordFailure(111, 112, 12);
    assertThat(selectIds(20)).doesNotContain(100, 101, 112).hasSize(members.size() - 3);
  }

  @Test
  void keepsEnoughMachinesAndPrefersNewReports() {
    IntStream.rangeClosed(1, 4).forEach(id -> failures.recordFailure(id, id, 10 + id));
    assertThat(selectIds(20)).containsExactly(1, 2, 5, 12);
  }

  @Test
  void ignoresAReportAboutANodeThatHasBeenDownSince() {
    failures.recordFailure(1, 2, 10);
    members.set(1, new Member(members.get(1).entry(), true, false, false, 15, 0, 0));
    assertThat(selectIds(20)).hasSize(6);
  }

  private List<Integer> selectIds(long nowNanos) {
    return failures.excludeFailedLinks(members, 3, nowNanos).stream().map(Member::getId).toList();
  }
}
