package io.deltaspan.consensus;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The votes that a member has received in its latest election. Ratis makes a candidate the leader
 * without checking the term again, so an election thread that stalls after its victory can start a
 * later term that the member never won. Thread-safe.
 */
final class ElectionVotes {
  private final Set<String> voterIds = new HashSet<>();
  private long electionTerm = -1;
  private long wonTerm = -1;

  synchronized void recordVote(long term, String voterId) {
    if (term > electionTerm) {
      electionTerm = term;
      voterIds.clear();
    }
    if (term == electionTerm) {
      voterIds.add(voterId);
    }
  }

  /** Records that {@code candidateId} has won {@code term}, if its votes are a quorum. */
  synchronized void countVotes(long term, String candidateId, Configuration configuration) {
    List<Member> voters =
        configuration
            .streamAllMembers()
            .filter(
                member ->
                    member.id().equals(candidateId)
                        || (term == electionTerm && voterIds.contains(member.id())))
            .toList();
    // Ratis needs no vote while a sole voter adds the second, which cannot win without it.
    boolean isSoleVoter =
        configuration.members().size() == 2
            && configuration.previousMembers().stream()
                .map(Member::id)
                .toList()
                .equals(List.of(candidateId));
    if (isSoleVoter || configuration.hasQuorum(voters)) {
      wonTerm = Math.max(wonTerm, term);
    }
  }

  synchronized long getWonTerm() {
    return wonTerm;
  }
}
