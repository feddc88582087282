package io.deltaspan.control.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.NodeFault;
import io.deltaspan.storage.BlobSpace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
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
                            BlobSpace.Report.EMPTY,
                            0,
                            100))
            .toList();

    assertThat(Exclusions.removeExcluded(members, 3))
        .extracting(Member::getId)
        .containsExactly(1, 2, 5, 12);
  }

  /** Machines 1 and 2 have lost their links to 3 and 4; machine 5 reaches all. */
  @Test
  void retainsMachinesThatReachEachOtherInAnyOrderOfFaults() {
    for (long seed = 0; seed < 50; seed++) {
      List<int[]> links = new ArrayList<>();
      for (int left : List.of(1, 2)) {
        for (int right : List.of(3, 4)) {
          links.addAll(List.of(new int[] {left, right}, new int[] {right, left}));
        }
      }
      Collections.shuffle(links, new SplittableRandom(seed));
      Exclusions known = new Exclusions(() -> Duration.ofSeconds(30));
      for (int[] link : links) {
        known.recordFault(
            "machine" + link[0],
            NodeFault.createBrokenLink("address" + link[0], "address" + link[1], ""),
            links.indexOf(link));
      }
      assertThat(listRetainedIds(known)).isIn(List.of(1, 2, 5), List.of(3, 4, 5));
    }
  }

  @Test
  void retainsAHungDiskLast() {
    Exclusions known = new Exclusions(() -> Duration.ofSeconds(30));
    for (int id = 1; id <= 3; id++) {
      NodeFault.Kind kind = id == 1 ? NodeFault.Kind.HUNG_DISK : NodeFault.Kind.SLOW_LINK;
      known.recordFault("machine" + id, new NodeFault(kind, "address" + id, ""), id);
    }
    assertThat(listRetainedIds(known)).containsExactly(2, 4, 5);
  }

  private static List<Integer> listRetainedIds(Exclusions known) {
    List<Member> members =
        TestMembers.createUp(1, 2, 3, 4, 5).stream()
            .map(Member::entry)
            .map(
                node ->
                    new Member(
                        node,
                        true,
                        false,
                        known.getCurrent().get(node.getMachine()),
                        0,
                        BlobSpace.Report.EMPTY,
                        0,
                        100))
            .toList();
    return Exclusions.removeExcluded(members, 3).stream().map(Member::getId).toList();
  }
}
