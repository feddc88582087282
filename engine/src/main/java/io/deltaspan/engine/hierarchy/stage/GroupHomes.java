package io.deltaspan.engine.hierarchy.stage;

import io.deltaspan.engine.hierarchy.stage.BuildStage.Unit;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.runtime.StageNode;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The cells on whose replica nodes a {@link GroupDataflow} builds each group; the same on all
 * nodes. A group of the first level is built beside its cells. A higher one takes the node below it
 * that has been idle longest, since the nodes of its members still compile their sweeps.
 */
final class GroupHomes {
  /** The most nodes that build one group from the start. */
  static final int MAX_COPY_COUNT = 2;

  /** A level is built twice if there are this many nodes for each of its groups. */
  private static final int MIN_NODES_PER_DUPLICATED_GROUP = 3;

  /** By level from 1, group and copy. */
  private final List<int[][]> homeCells = new ArrayList<>();

  GroupHomes(StageNode node, BuildStage stage, int nodeCount) {
    CellGroups firstLevel = stage.getGroups(1);
    int[] firstCells = firstLevel.firstMembers();
    int[] nodeIds =
        IntStream.range(0, firstLevel.countGroups())
            .map(group -> node.listReplicaNodeIds(firstCells[group])[0])
            .toArray();
    homeCells.add(
        IntStream.range(0, nodeIds.length)
            .mapToObj(group -> new int[] {firstCells[group]})
            .toArray(int[][]::new));
    Int2IntMap lastUseByNodeId = new Int2IntOpenHashMap();
    int useCount = 0;
    // The first group of level 1 below each group, and then their count.
    int[] firstLeaves = IntStream.rangeClosed(0, nodeIds.length).toArray();
    for (int level = 2; level <= stage.levels().size(); level++) {
      int[] lowerLeaves = firstLeaves;
      firstLeaves =
          IntStream.of(stage.getGroups(level).firstMembers())
              .map(member -> lowerLeaves[member])
              .toArray();
      int groupCount = firstLeaves.length - 1;
      int copyCount = MIN_NODES_PER_DUPLICATED_GROUP * groupCount <= nodeCount ? MAX_COPY_COUNT : 1;
      int[][] cells = new int[groupCount][copyCount];
      for (int copy = 0; copy < copyCount; copy++) {
        for (int group = 0; group < groupCount; group++) {
          int best = firstLeaves[group];
          for (int leaf = best + 1; leaf < firstLeaves[group + 1]; leaf++) {
            if (lastUseByNodeId.get(nodeIds[leaf]) < lastUseByNodeId.get(nodeIds[best])) {
              best = leaf;
            }
          }
          lastUseByNodeId.put(nodeIds[best], ++useCount);
          cells[group][copy] = firstCells[best];
        }
      }
      homeCells.add(cells);
    }
  }

  /** Returns the home of each copy of {@code group}. */
  int[] listHomeCells(Unit group) {
    return homeCells.get(group.level() - 1)[group.index()];
  }
}
