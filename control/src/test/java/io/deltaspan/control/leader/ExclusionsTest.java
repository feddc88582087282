package io.deltaspan.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.NodeFault;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExclusionsTest {
  private static final NodeFault FAULT = new NodeFault(NodeFault.Kind.SLOW_DISK, "address2", "");

  private final Exclusions exclusions = new Exclusions(() -> Duration.ofNanos(100));

  @Test
  void endsAnExclusionOnlyAfterItsDurationAndDoublesThatForAFaultThatReturns() {
    long nowNanos = 0;
    for (long expectedNanos : new long[] {100, 200, 400, 800, 1600, 1600}) {
      exclusions.recordFault("machine2", FAULT, nowNanos);
      exclusions.recordFault("machine2", FAULT, nowNanos + 50);
      exclusions.recordPassedCheck("machine2", nowNanos + expectedNanos - 1);
      assertThat(exclusions.getCurrent()).hasSize(1);
      exclusions.recordPassedCheck("machine2", nowNanos + expectedNanos);
      assertThat(exclusions.getCurrent()).isEmpty();
      nowNanos += expectedNanos + 10;
    }

    exclusions.recordFault("machine2", FAULT, nowNanos + 4 * 1600);
    assertThat(exclusions.listFaults(nowNanos)).containsExactly(FAULT);
  }

  @Test
  void continuesTheDoublingUnderTheNextLeader() {
    exclusions.recordFault("machine2", FAULT, 0);
    exclusions.recordPassedCheck("machine2", 100);
    Exclusions successor = new Exclusions(() -> Duration.ofNanos(100));

    exclusions.listFaults(100).forEach(fault -> successor.inheritFault("machine2", fault, 100));
    assertThat(successor.getCurrent()).isEmpty();
    successor.recordFault("machine2", FAULT, 110);

    assertThat(successor.listFaults(110)).containsExactly(FAULT.replaceRepeatCount(1));
  }

  @Test
  void keepsEnoughMachinesAndPrefersNewExclusions() {
    List<Member> members =
        TestMembers.createUp(1, 2, 3, 4, 5, 12).stream()
            .map(
                member ->
                    member.getId() == 5
                        ? member
                        : new Member(
                            member.entry(),
                            true,
                            false,
                            new Exclusions.Exclusion(FAULT, member.getId() % 10),
                            0,
                            0,
                            0))
            .toList();

    assertThat(Exclusions.removeExcluded(members, 3))
        .extracting(Member::getId)
        .containsExactly(1, 2, 5, 12);
  }
}
