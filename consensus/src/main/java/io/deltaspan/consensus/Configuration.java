package io.deltaspan.consensus;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The voters. {@code previousMembers} is empty except during a change (joint consensus). */
record Configuration(List<Member> members, List<Member> previousMembers) {
  record VoteMove(Member predecessor, Member successor) {
    boolean includesAddress(String address) {
      return predecessor.address().equals(address) || successor.address().equals(address);
    }
  }

  static Configuration of(List<Member> members) {
    return new Configuration(members, List.of());
  }

  List<String> listAddresses() {
    return members.stream().map(Member::address).sorted().toList();
  }

  Optional<Member> findMember(String address) {
    return members.stream().filter(member -> member.address().equals(address)).findFirst();
  }

  Stream<Member> streamAllMembers() {
    return Stream.concat(members.stream(), previousMembers.stream());
  }

  /** Returns the move between its addition and its removal, which is the next change. */
  Optional<VoteMove> findMove() {
    return members.stream()
        .flatMap(
            successor ->
                members.stream()
                    .filter(successor::hasPredecessor)
                    .map(predecessor -> new VoteMove(predecessor, successor)))
        .findFirst();
  }

  /**
   * Returns the members of a generation that starts from the logs at {@code holderAddresses}, or
   * nothing if those may lack a commit, or if other logs could start a second generation.
   *
   * <p>A moving vote counts twice, so one zone or two machines can have half of the votes. The
   * other half suffices if it is a majority both before and after the move, which it completes.
   */
  Optional<List<Member>> selectRecoveredMembers(Collection<String> holderAddresses) {
    List<Member> holders =
        members.stream().filter(member -> holderAddresses.contains(member.address())).toList();
    if (hasMajority(members, holders)) {
      return Optional.of(members);
    }
    return findMove()
        .filter(move -> hasMajority(omitMember(move.successor()), holders))
        .map(move -> omitMember(move.predecessor()))
        .filter(remaining -> hasMajority(remaining, holders));
  }

  private List<Member> omitMember(Member omitted) {
    return members.stream().filter(member -> !member.equals(omitted)).toList();
  }

  /** Returns whether {@code voters} includes a majority of both member lists. */
  boolean hasQuorum(Collection<Member> voters) {
    return hasMajority(members, voters)
        && (previousMembers.isEmpty() || hasMajority(previousMembers, voters));
  }

  private static boolean hasMajority(List<Member> members, Collection<Member> voters) {
    return 2 * members.stream().filter(voters::contains).count() > members.size();
  }
}
