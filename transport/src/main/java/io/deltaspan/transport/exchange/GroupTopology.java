package io.deltaspan.transport.exchange;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The ranks of a group and one member's position in the barrier forest. Every subtree has a
 * contiguous range of members, apart from the roots above it. Its root is its first member that is
 * not slow, since each barrier passes a root twice (journal/refresh-routing.md).
 */
final class GroupTopology {
  /** The ascending {@code members} include {@code root}. */
  record Subtree(int root, int[] members) {
    int getStart() {
      return members[0];
    }

    int getEnd() {
      return members[members.length - 1] + 1;
    }
  }

  private final List<GroupMember> members;
  private final int localMember;
  private final int[] firstRanks;
  private final int parent;
  private final int columnCount;
  private final List<Subtree> roots;
  private final List<Subtree> children;

  GroupTopology(List<GroupMember> members, int localMember, ExchangeTuning tuning) {
    this.members = List.copyOf(members);
    this.localMember = localMember;
    columnCount = (int) Math.ceil(Math.sqrt(members.size()));
    firstRanks = new int[members.size() + 1];
    for (int member = 0; member < members.size(); member++) {
      firstRanks[member + 1] = firstRanks[member] + members.get(member).threadCount();
    }
    List<Subtree> forest =
        splitMembers(IntStream.range(0, members.size()).toArray(), tuning.rootCount());
    int ancestor = -1;
    Subtree subtree = findLocalSubtree(forest);
    while (subtree.root() != localMember) {
      ancestor = subtree.root();
      subtree = findLocalSubtree(listChildren(subtree, tuning.fanOut()));
    }
    parent = ancestor;
    roots = ancestor < 0 ? forest : List.of();
    children = listChildren(subtree, tuning.fanOut());
  }

  private List<Subtree> listChildren(Subtree tree, int fanOut) {
    return splitMembers(
        Arrays.stream(tree.members).filter(member -> member != tree.root).toArray(), fanOut);
  }

  private List<Subtree> splitMembers(int[] indexes, int maximumCount) {
    int length = indexes.length;
    int count = Math.min(length, maximumCount);
    return IntStream.range(0, count)
        .mapToObj(i -> Arrays.copyOfRange(indexes, length * i / count, length * (i + 1) / count))
        .map(
            range ->
                new Subtree(
                    Arrays.stream(range)
                        .filter(member -> !isSlow(member))
                        .findFirst()
                        .orElse(range[0]),
                    range))
        .toList();
  }

  private Subtree findLocalSubtree(List<Subtree> siblings) {
    return siblings.stream().filter(tree -> localMember < tree.getEnd()).findFirst().orElseThrow();
  }

  boolean isSlow(int member) {
    return members.get(member).isSlow();
  }

  int getLocalMember() {
    return localMember;
  }

  int getMemberCount() {
    return members.size();
  }

  /**
   * Returns the first hop towards {@code member} in the grid: the member in the local row and in
   * the column of {@code member}, or the opposite corner if the last row is too short.
   */
  int findRelay(int member) {
    int localColumn = localMember % columnCount;
    int column = member % columnCount;
    int relay = localMember - localColumn + column;
    if (relay == localMember) {
      return member;
    }
    return relay < members.size() ? relay : member - column + localColumn;
  }

  /**
   * Returns the member in the local column and in the row of {@code member}, or -1 if that row is
   * too short or no relay is needed.
   */
  int findOppositeRelay(int member) {
    int relay = member - member % columnCount + localMember % columnCount;
    return relay < members.size() && relay != localMember && relay != member ? relay : -1;
  }

  int getLocalThreadCount() {
    return members.get(localMember).threadCount();
  }

  int getWorkerCount() {
    return firstRanks[members.size()];
  }

  /** {@code member} may equal the member count, which gives the worker count. */
  int getFirstRank(int member) {
    return firstRanks[member];
  }

  int findMember(int rank) {
    int position = Arrays.binarySearch(firstRanks, rank);
    return position >= 0 ? position : -position - 2;
  }

  /** Returns the local member's parent, or -1 if it is a root. */
  int getParent() {
    return parent;
  }

  /** Returns all trees if the local member is a root, and none otherwise. */
  List<Subtree> getRoots() {
    return roots;
  }

  List<Subtree> getChildren() {
    return children;
  }

  /** Returns the members with which the local member exchanges barrier messages. */
  int[] listNeighbors() {
    IntStream others = Stream.concat(roots.stream(), children.stream()).mapToInt(Subtree::root);
    return IntStream.concat(IntStream.of(parent), others)
        .filter(member -> member >= 0 && member != localMember)
        .toArray();
  }
}
