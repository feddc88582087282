package io.deltaspan.consensus;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The voters. {@code previousMembers} is empty except during a change (joint consensus). */
record Configuration(List<Member> members, List<Member> previousMembers) {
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

  /** Returns whether {@code voters} includes a majority of both member lists. */
  boolean hasQuorum(Collection<Member> voters) {
    return hasMajority(members, voters)
        && (previousMembers.isEmpty() || hasMajority(previousMembers, voters));
  }

  private static boolean hasMajority(List<Member> members, Collection<Member> voters) {
    return 2 * members.stream().filter(voters::contains).count() > members.size();
  }
}
