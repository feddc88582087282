package io.deltaspan.control.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.consensus.ReplicatedLog.VoterCheck;
import io.deltaspan.control.catalog.NodeEntry;
import io.deltaspan.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VoterManagerTest {
  private static final List<String> VOTERS = List.of("address1", "address2", "address3");
  private static final List<String> FIVE_VOTERS =
      List.of("address1", "address2", "address3", "address4", "address5");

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
  void movesAVoteToAnUnusedMachine() {
    List<Member> members = TestMembers.createUp(1, 2, 3, 13, 4);
    assertThat(VoterManager.selectVoters(VOTERS, members, Set.of("address3"), 3))
        .containsExactly("address1", "address2", "address4");
  }

  /** {@code MovingVoteTest} shows that the cluster can lose that machine and one more meanwhile. */
  @Test
  void movesAVoteWithinTheLastMachine() {
    List<Member> members = TestMembers.createUp(1, 2, 3, 13);
    assertThat(VoterManager.selectVoters(VOTERS, members, Set.of("address3"), 3))
        .containsExactly("address1", "address2", "address13");
  }

  /** The change passes through the union of the old and the new voters. */
  @Test
  @ExpectedFailure("machines of the votes during the change")
  void movesAVoteWithinTheLastMachineWithoutGivingItTwo() {
    List<Member> members = TestMembers.createUp(1, 2, 3, 13);
    List<String> selected = VoterManager.selectVoters(VOTERS, members, Set.of("address3"), 3);
    assertThat(members)
        .map(Member::entry)
        .filteredOn(
            node -> VOTERS.contains(node.getAddress()) || selected.contains(node.getAddress()))
        .map(NodeEntry::getMachine)
        .as("machines of the votes during the change")
        .doesNotHaveDuplicates();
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

  @ParameterizedTest
  @CsvSource({
    "aaaaabbcc, aabbc|aabcc",
    "aaaaabcdef, aabcd",
    "aaaaabc, aaabc",
    "aabbcabc, aabbc",
    "aaabbab, aaabb",
    "aaaaaaa, aaaaa"
  })
  void movesAsFewVotersAsLeaveNoZoneAMajority(String zones, String expectedZones) {
    List<Member> members = createInZones(zones);
    List<String> selected = VoterManager.selectVoters(FIVE_VOTERS, members, Set.of(), 5);
    assertThat(
            members.stream()
                .filter(member -> selected.contains(member.entry().getAddress()))
                .map(member -> member.entry().getZone())
                .sorted()
                .collect(Collectors.joining()))
        .matches(expectedZones);
    assertThat(VoterManager.selectVoters(selected, members.reversed(), Set.of(), 5))
        .containsExactlyInAnyOrderElementsOf(selected);
  }

  /** With the spare of zone a, that zone would have three of six votes during the change. */
  @Test
  void movesAVoteToTheZoneWithTheFewestVotes() {
    assertThat(
            VoterManager.selectVoters(FIVE_VOTERS, createInZones("aabbcac"), Set.of("address1"), 5))
        .containsExactly("address2", "address3", "address4", "address5", "address7");
  }

  @Test
  void movesAVoteWithinAZone() {
    assertThat(
            VoterManager.selectVoters(FIVE_VOTERS, createInZones("aabbca"), Set.of("address1"), 5))
        .containsExactlyInAnyOrder("address2", "address3", "address4", "address5", "address6");
  }

  @Test
  @ExpectedFailure("votes of zone a during the change")
  void movesAVoteWithinAZoneWithoutGivingItThree() {
    List<String> votes = new ArrayList<>(FIVE_VOTERS);
    votes.addAll(
        VoterManager.selectVoters(FIVE_VOTERS, createInZones("aabbca"), Set.of("address1"), 5));
    assertThat(List.of("address1", "address2", "address6"))
        .filteredOn(votes::contains)
        .as("votes of zone a during the change")
        .hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({
    "bbaacca, 1, 3",
    "bbaacac, 3, 5",
    "bbaacabc, 1, 3",
    "bbaaccb, 1, 3",
    "bbaaccab, 5, 1"
  })
  void movesSeveralVotesWithoutGivingAZoneThree(String zones, int firstId, int secondId) {
    for (int seed = 0; seed < 20; seed++) {
      List<Member> members = new ArrayList<>(createInZones(zones));
      Collections.shuffle(members, new SplittableRandom(seed));
      assertThat(listVotesDuringMoves(members, Set.of("address" + firstId, "address" + secondId)))
          .hasSize(2)
          .allSatisfy(
              votes ->
                  assertThat(
                          votes.stream()
                              .collect(
                                  Collectors.groupingBy(NodeEntry::getZone, Collectors.counting()))
                              .values())
                      .as("votes per zone during a change")
                      .allMatch(voteCount -> voteCount <= 2));
    }
  }

  @Test
  void movesSeveralVotesWithoutGivingAMachineTwo() {
    List<Member> members = TestMembers.createUp(1, 2, 3, 4, 5, 15, 6);
    assertThat(listVotesDuringMoves(members, Set.of("address4", "address5")))
        .hasSize(2)
        .allSatisfy(votes -> assertThat(votes).map(NodeEntry::getMachine).doesNotHaveDuplicates());
  }

  @Test
  void leavesTheOrderOfMovesToTheLogWhileAVoterIsDown() {
    List<Member> members = TestMembers.createUp(1, 2, 4, 5);
    members.add(TestMembers.createDown(3, true));
    List<String> selected = List.of("address1", "address4", "address5");
    assertThat(VoterManager.selectFirstMove(VOTERS, selected, members, "address1"))
        .isEqualTo(selected);
  }

  @Test
  void movesNoVoterWhileAnotherIsDown() {
    List<Member> members = new ArrayList<>(createInZones("aaaabbcc"));
    members.set(4, TestMembers.createDown(5, false));
    assertThat(VoterManager.selectVoters(FIVE_VOTERS, members, Set.of(), 5))
        .containsExactlyInAnyOrderElementsOf(FIVE_VOTERS);
  }

  @Test
  void reportsAllVotersOnlyIfTheyAreVerifiedAndSettled() {
    List<String> enlarged = List.of("address1", "address2", "address3", "address4");
    assertThat(listReported(new VoterCheck(VOTERS, VOTERS, false))).hasSize(3);
    assertThat(listReported(new VoterCheck(VOTERS, VOTERS.subList(1, 3), false)))
        .containsExactly("address3", "address2");
    assertThat(listReported(new VoterCheck(VOTERS, VOTERS, true)))
        .containsExactly("address3", "address1");
    assertThat(listReported(new VoterCheck(enlarged, VOTERS, false))).hasSize(2);

    List<String> onTwoMachines = List.of("address1", "address11", "address3");
    assertThat(listReported(new VoterCheck(onTwoMachines, onTwoMachines, false))).hasSize(2);
  }

  /** Returns the old and new voters of each change that node 2 makes until it makes none. */
  private static List<List<NodeEntry>> listVotesDuringMoves(
      List<Member> members, Set<String> leavingAddresses) {
    List<List<NodeEntry>> changes = new ArrayList<>();
    List<String> voters = FIVE_VOTERS;
    while (changes.size() < FIVE_VOTERS.size()) {
      List<String> selected = VoterManager.selectVoters(voters, members, leavingAddresses, 5);
      Set<String> votes = new HashSet<>(voters);
      voters = VoterManager.selectFirstMove(voters, selected, members, "address2");
      if (!votes.addAll(voters)) {
        break;
      }
      changes.add(
          members.stream()
              .map(Member::entry)
              .filter(node -> votes.contains(node.getAddress()))
              .toList());
    }
    assertThat(voters).hasSize(5).doesNotContainAnyElementsOf(leavingAddresses);
    return changes;
  }

  private static List<String> listReported(VoterCheck check) {
    return VoterManager.listReportedVoters(
        check, "address3", TestMembers.createUp(1, 2, 3, 4, 11), 3);
  }

  /** Returns nodes 1, 2 and so on, whose zones are the letters of {@code zones}. */
  private static List<Member> createInZones(String zones) {
    return IntStream.rangeClosed(1, zones.length())
        .mapToObj(id -> TestMembers.createInZone(id, zones.substring(id - 1, id)))
        .toList();
  }

  private static List<String> selectWith(Member down, int... upIds) {
    List<Member> members = TestMembers.createUp(upIds);
    members.add(down);
    return VoterManager.selectVoters(VOTERS, members, Set.of(), 3);
  }
}
