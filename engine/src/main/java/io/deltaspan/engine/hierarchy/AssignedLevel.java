package io.deltaspan.engine.hierarchy;

import io.deltaspan.engine.hierarchy.query.CellSweeper;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.runtime.Exchange;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A level of the index as one worker of a wave sees it.
 *
 * @param ownGroups the groups that this worker sweeps for some sources, by group index
 */
public record AssignedLevel(
    CellGroups groups, GroupOwners owners, SortedMap<Integer, GroupIndex> ownGroups) {
  /** Loads the groups that this worker needs for a wave of at most {@code sourceCount} sources. */
  public static AssignedLevel loadLevel(
      Exchange exchange, PartSource indexParts, IndexSummary summary, int level, int sourceCount) {
    IndexLevel stored = summary.levels.get(level);
    GroupOwners owners = stored.assignGroups(level, exchange.getWorkerCount());
    SortedMap<Integer, GroupIndex> ownGroups = new TreeMap<>();
    for (int group : owners.listGroups(exchange.getRank(), sourceCount)) {
      ownGroups.put(group, stored.loadGroup(indexParts, group));
    }
    return new AssignedLevel(stored.groups(), owners, ownGroups);
  }

  public GroupIndex getGroup(int group) {
    return Objects.requireNonNull(ownGroups.get(group));
  }

  public long getMemoryBytes() {
    return ownGroups.values().stream().mapToLong(GroupIndex::getMemoryBytes).sum();
  }

  /** Returns the temporary memory of the largest sweep, with its inputs and results. */
  public long estimateSweepBytes() {
    return ownGroups.values().stream()
        .map(GroupIndex::program)
        .mapToLong(
            program ->
                CellSweeper.estimateBytes(program)
                    + 8L
                        * GroupOwners.BLOCK_WIDTH
                        * program.inArcs().wordCount
                        * (program.getPositionCount() + program.inputCount()))
        .max()
        .orElse(0);
  }

  /** Returns the mean memory per source of the distances that arrive from the next level. */
  public long estimateBytesPerSource() {
    return ownGroups.values().stream()
            .mapToLong(group -> WavePart.getMaxColumnBytes(group.program().countInputWords()))
            .sum()
        / owners.countWorkersPerGroup();
  }
}
