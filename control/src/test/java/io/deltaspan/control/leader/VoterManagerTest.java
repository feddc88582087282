package io.deltaspan.control.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VoterManagerTest {
  private static final List<String> VOTERS = List.of("address1", "address2", "address3");

  @Test
  void growsOnDistinctMachines() {
    assertThat(
            VoterManager.selectVoters(
                List.of("address1"), TestMembers.createUp(1, 11, 2, 12, 3, 4), Set.of(), 3))
        .isEqualTo(VOTERS);
  }

  @Test
  void replacesAVoterOnlyWhenItIsOverdueAndAnotherMachineIsUp() {
    assertThat(selectWith(TestMembers.createDown(3, false), 1, 2, 4))
        .containsExactlyInAnyOrderElementsOf(VOTERS);
    assertThat(selectWith(TestMembers.createDown(3, true), 1, 2, 12))
        .containsExactlyInAnyOrderElementsOf(VOTERS);
    assertThat(selectWith(TestMembers.createDown(3, true), 1, 2, 4))
        .containsExactly("address1", "address2", "address4");
  }

  @Test
  void removesTheExtraVoterOfAnInterruptedChange() {
    List<Member> members = TestMembers.createUp(1, 2, 4);
    members.add(TestMembers.createDown(3, true));
    assertThat(
            VoterManager.selectVoters(
                List.of("address1", "address2", "address3", "address4"), members, Set.of(), 3))
        .containsExactly("address1", "address2", "address4");
  }

  @Test
  void replacesAVoterThatCannotWriteOnlyByANodeThatCan() {
    List<Member> members = TestMembers.createUp(1, 2, 3, 4, 5);
    assertThat(VoterManager.selectVoters(VOTERS, members, Set.of("address3", "address4"), 3))
        .containsExactly("address1", "address2", "address5");
    assertThat(
            VoterManager.selectVoters(
                VOTERS, members, Set.of("address3", "address4", "address5"), 3))
        .isEqualTo(VOTERS);
  }

  private static List<String> selectWith(Member down, int... upIds) {
    List<Member> members = TestMembers.createUp(upIds);
    members.add(down);
    return VoterManager.selectVoters(VOTERS, members, Set.of(), 3);
  }
}
