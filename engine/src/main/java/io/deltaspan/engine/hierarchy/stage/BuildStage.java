package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.PartSize;
import io.deltaspan.engine.hierarchy.prune.Pruning;
import io.deltaspan.format.index.CellGroups;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * One task stage of an index build, as the leader commits it. Level 0 is the cells. The stage
 * writes the changed cells, or the groups above them, and shares all other parts with its
 * predecessor or with the base's index. It writes the levels from {@code firstLevel} to {@code
 * lastLevel}, and the last stage also the summary.
 *
 * @param changedCells a {@link BitSet}
 * @param staleParts a {@link BitSet} of the base's open groups, which count as changed
 * @param openLevel the changed groups from this level on are left open; or {@link #NO_OPEN_LEVEL}
 * @param levels the groups of level 1 and above, as far as they are planned
 * @param keepsLevels whether the levels are those of the base's index
 * @param stripeCount the top graph's parts per group; 0 until the levels are planned
 * @param groupArcCounts by part, the input of the groups to contract; of an update, the base's
 * @param groupSizes the encoded {@link PartSize}s of the groups that earlier stages have written
 * @param threadCount the threads that each of its tasks can expect
 */
public record BuildStage(
    int cellCount,
    byte[] changedCells,
    byte[] staleParts,
    int openLevel,
    List<CellGroups> levels,
    boolean keepsLevels,
    Pruning pruning,
    int firstLevel,
    int lastLevel,
    boolean isLast,
    int stripeCount,
    Map<Integer, Long> groupArcCounts,
    byte[] groupSizes,
    int threadCount) {
  public static final int NO_OPEN_LEVEL = Integer.MAX_VALUE;

  /** A cell or a group. In the level above the last, it stands for a top group's stripes. */
  record Unit(int level, int index) {}

  BuildStage withLevels(List<CellGroups> newLevels, int stripes, Map<Integer, Long> arcCounts) {
    return new BuildStage(
        cellCount,
        changedCells,
        staleParts,
        openLevel,
        newLevels,
        keepsLevels,
        pruning,
        firstLevel,
        lastLevel,
        isLast,
        stripes,
        arcCounts,
        groupSizes,
        threadCount);
  }

  BuildStage withTasks(int first, int last, boolean endsBuild, int threads) {
    return new BuildStage(
        cellCount,
        changedCells,
        staleParts,
        openLevel,
        levels,
        keepsLevels,
        pruning,
        first,
        last,
        endsBuild,
        stripeCount,
        groupArcCounts,
        groupSizes,
        threads);
  }

  BuildStage addGroupSizes(List<PartSize> sizes) {
    ByteWriter output = new ByteWriter().putBytes(groupSizes, 0, groupSizes.length);
    sizes.forEach(size -> size.write(output));
    return new BuildStage(
        cellCount,
        changedCells,
        staleParts,
        openLevel,
        levels,
        keepsLevels,
        pruning,
        firstLevel,
        lastLevel,
        isLast,
        stripeCount,
        groupArcCounts,
        output.toByteArray(),
        threadCount);
  }

  /** Returns whether the stage builds all levels above the cells as a {@link GroupDataflow}. */
  boolean isDataflow() {
    return isLast && !keepsLevels && firstLevel == 1 && getGroups(1).countGroups() > 1;
  }

  /** Returns the parts of the stage's output, shared ones included. */
  public int countParts() {
    return keepsLevels || lastLevel > levels.size()
        ? findPart(levels.size() + 1, stripeCount * levels.getLast().countGroups())
        : lastLevel == 0 ? cellCount : findPart(lastLevel + 1, 0);
  }

  /** The cells come first, then the summary, the groups of each level, and the top graph. */
  int findPart(int level, int index) {
    return level == 0
        ? index
        : cellCount
            + 1
            + levels.subList(0, level - 1).stream().mapToInt(CellGroups::countGroups).sum()
            + index;
  }

  /** Returns the first cell of a cell or group; for the end of a level, the cell count. */
  int findFirstCell(int level, int index) {
    return level == 0 ? index : findFirstCell(level - 1, getGroups(level).firstMembers()[index]);
  }

  /** Returns the indexes of a group's members in the level below. */
  IntStream streamMembers(int level, int group) {
    int[] firstMembers = getGroups(level).firstMembers();
    return IntStream.range(firstMembers[group], firstMembers[group + 1]);
  }

  /** Returns the ascending indexes of the changed cells, or of the groups above them. */
  int[] listChanged(int level) {
    if (level == 0) {
      return BitSet.valueOf(changedCells).stream().toArray();
    }
    BitSet groups = BitSet.valueOf(staleParts).get(findPart(level, 0), findPart(level + 1, 0));
    Arrays.stream(listChanged(level - 1)).map(getGroups(level)::findGroup).forEach(groups::set);
    return groups.stream().toArray();
  }

  int[] listOpenParts() {
    return IntStream.rangeClosed(openLevel, levels.size())
        .flatMap(level -> Arrays.stream(listChanged(level)).map(group -> findPart(level, group)))
        .toArray();
  }

  CellGroups getGroups(int level) {
    return levels.get(level - 1);
  }

  /** Returns the threads for the contraction of one cell or group of {@code level}. */
  int countPieces(int level) {
    int taskCount = isLast ? 1 : listChanged(Math.min(lastLevel, levels.size())).length;
    return Math.ceilDiv(threadCount * taskCount, Math.max(1, listChanged(level).length));
  }

  /** Returns the homes of the stage's tasks and the parts that it writes. */
  public int[] listTouchedParts() {
    return IntStream.concat(
            IntStream.of(cellCount),
            IntStream.rangeClosed(firstLevel, lastLevel)
                .flatMap(
                    level ->
                        listUnits(level).stream()
                            .flatMapToInt(
                                unit ->
                                    IntStream.concat(
                                        IntStream.of(findHome(unit)), streamParts(unit)))))
        .distinct()
        .toArray();
  }

  List<Unit> listUnits(int level) {
    return Arrays.stream(listChanged(Math.min(level, levels.size())))
        .filter(_ -> level < openLevel)
        .mapToObj(index -> new Unit(level, index))
        .toList();
  }

  /**
   * Returns the units from level {@code first} to {@code last}, divided by their ancestor on the
   * highest of these levels. Members precede their group.
   */
  Collection<List<Unit>> listSubtrees(int first, int last) {
    int rootLevel = Math.min(last, levels.size());
    return IntStream.rangeClosed(first, last)
        .boxed()
        .flatMap(level -> listUnits(level).stream())
        .collect(
            Collectors.groupingBy(
                unit -> findAncestor(unit, rootLevel), TreeMap::new, Collectors.toList()))
        .values();
  }

  private int findAncestor(Unit unit, int rootLevel) {
    int index = unit.index();
    for (int level = unit.level() + 1; level <= rootLevel; level++) {
      index = getGroups(level).findGroup(index);
    }
    return index;
  }

  /** Returns the expected input of a group, and 0 for any other unit. */
  long getGroupArcCount(Unit unit) {
    return unit.level() > levels.size()
        ? 0
        : groupArcCounts.getOrDefault(findPart(unit.level(), unit.index()), 0L);
  }

  int findHome(Unit unit) {
    return findFirstCell(Math.min(unit.level(), levels.size()), unit.index());
  }

  IntStream streamParts(Unit unit) {
    int count = unit.level() > levels.size() ? stripeCount : 1;
    int first = findPart(unit.level(), unit.index() * count);
    return IntStream.range(first, first + count);
  }
}
