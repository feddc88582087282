package io.deltaspan.engine.hierarchy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The groups whose cores form the top graph. An <em>open</em> group has changed since it was
 * contracted, so its part is not read, and its members take its position (journal/open-groups.md).
 * The parent of an open group is open too, and no group of the first level is. Without open groups,
 * the top graph is that of the last level.
 */
public final class TopGroups {
  /** {@code level} counts from 0. */
  public record Member(int level, int group, int partIndex) {}

  /** In the order of their cells. */
  public final List<Member> members = new ArrayList<>();

  /** The sum of the members' cores. */
  public final PartSize size;

  private final List<IndexLevel> levels;
  private final BitSet openParts;
  private final Map<Integer, Integer> memberIndexOfPart = new HashMap<>();

  /** {@code groupSizes} are those of {@link IndexSummary.Update}; only open groups need them. */
  public TopGroups(List<IndexLevel> levels, BitSet openParts, List<PartSize> groupSizes) {
    this.levels = levels;
    this.openParts = openParts;
    IndexLevel last = levels.getLast();
    for (int group = 0; group < last.groups().countGroups(); group++) {
      addGroup(levels.size() - 1, group);
    }
    List<PartSize> sizes =
        members.stream()
            .filter(_ -> !openParts.isEmpty())
            .map(member -> groupSizes.get(member.partIndex() - levels.getFirst().firstPart()))
            .toList();
    IndexLevel sum = sizes.isEmpty() ? last : IndexLevel.fromSizes(last.groups(), sizes);
    size =
        new PartSize(
            0, 0, sum.remainingVertexCount(), sum.remainingArcCount(), sum.remainingBytes());
  }

  private void addGroup(int level, int group) {
    if (isOpen(level, group)) {
      int[] firstMembers = levels.get(level).groups().firstMembers();
      for (int member = firstMembers[group]; member < firstMembers[group + 1]; member++) {
        addGroup(level - 1, member);
      }
    } else {
      int partIndex = levels.get(level).firstPart() + group;
      memberIndexOfPart.put(partIndex, members.size());
      members.add(new Member(level, group, partIndex));
    }
  }

  public BitSet copyOpenParts() {
    return (BitSet) openParts.clone();
  }

  public boolean hasOpenGroups() {
    return !openParts.isEmpty();
  }

  public boolean isOpen(int level, int group) {
    return openParts.get(levels.get(level).firstPart() + group);
  }

  /** Returns a new set of the open groups of {@code level}. */
  public BitSet listOpenGroups(int level) {
    return openParts.get(levels.get(level).firstPart(), levels.get(level).getEndPart());
  }

  /** Returns a new set of the {@link #members} on {@code level}. */
  public BitSet listMembers(int level) {
    BitSet groups = new BitSet();
    members.stream()
        .filter(each -> each.level() == level)
        .forEach(each -> groups.set(each.group()));
    return groups;
  }

  /** Returns the index of a group in {@link #members}, or -1. */
  public int findMember(int level, int group) {
    return memberIndexOfPart.getOrDefault(levels.get(level).firstPart() + group, -1);
  }
}
