package io.deltaspan.engine.hierarchy.query;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Computes the core rows of some cells of a {@link StoredGroup}, for one block of sources at a
 * time. The group is swept whole, so its checksum verifies them. An instance belongs to one thread.
 */
final class GroupSweep {
  /** One narrow pass of 32-bit lanes. The rows of a group then take about 15 MB. */
  private static final int BLOCK_WIDTH = 64;

  private final StoredGroup group;
  private final CellSweeper sweeper;
  private final SweepTargets targets;

  /** Per cell, the index of its first core vertex among the targets; then the target count. */
  private final int[] firstTargets;

  private final DistanceRows groupCoreRows;
  private final DistanceRows targetRows;
  private final DistanceRows cellCoreRows;

  GroupSweep(StoredGroup group, int[] cellIndexes) {
    this.group = group;
    sweeper = new CellSweeper(group.layout());
    firstTargets = new int[cellIndexes.length + 1];
    IntArrayList positions = new IntArrayList();
    for (int member = 0; member < cellIndexes.length; member++) {
      positions.addElements(positions.size(), group.getCorePositions(cellIndexes[member]));
      firstTargets[member + 1] = positions.size();
    }
    targets = SweepTargets.create(group.index().program(), positions.toIntArray());
    groupCoreRows = new DistanceRows(group.layout());
    targetRows = new DistanceRows(group.layout());
    cellCoreRows = new DistanceRows(group.layout());
  }

  /** Cuts {@code sources} into blocks for {@link #sweepSources}. */
  static List<int[]> cutBlocks(int[] sources) {
    return IntStream.iterate(0, first -> first < sources.length, first -> first + BLOCK_WIDTH)
        .mapToObj(
            first ->
                Arrays.copyOfRange(sources, first, Math.min(sources.length, first + BLOCK_WIDTH)))
        .toList();
  }

  CellSweeper getSweeper() {
    return sweeper;
  }

  void sweepSources(int[] block) {
    group
        .readColumns(block, groupCoreRows)
        .sweepAndVerify(sweeper, group.index().program(), groupCoreRows, targets, targetRows);
  }

  /** Returns the core rows of {@code cellIndexes[member]}, which the next call overwrites. */
  DistanceRows gatherCoreRows(int member) {
    cellCoreRows.resize(firstTargets[member + 1] - firstTargets[member], targetRows.getWidth());
    targets.gatherRows(firstTargets[member], groupCoreRows, targetRows, cellCoreRows);
    return cellCoreRows;
  }
}
