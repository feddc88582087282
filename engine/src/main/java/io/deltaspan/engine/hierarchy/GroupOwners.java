package io.deltaspan.engine.hierarchy;

import java.util.stream.IntStream;

/**
 * Assigns the groups of one level to workers, spread evenly over the ranks and thereby over the
 * nodes. Above the first level there are few groups, so each block of sources has its own worker. A
 * group of the first level has one worker, which writes its part of the wave.
 */
public record GroupOwners(int level, int groupCount, int workerCount) {
  /** The sources that one worker sweeps together. A constant, since all nodes must agree. */
  public static final int BLOCK_WIDTH = 64;

  /** Each of a group's workers loads the group, so their number is bounded. */
  private static final int MAX_WORKERS_PER_GROUP = 8;

  int countWorkersPerGroup() {
    return level == 0 ? 1 : Math.clamp(workerCount / groupCount, 1, MAX_WORKERS_PER_GROUP);
  }

  /** Adding {@code level} keeps one rank from holding a group of every level. */
  public int getRank(int group, int source) {
    int ownerCount = countWorkersPerGroup();
    long slot = (long) group * ownerCount + source / BLOCK_WIDTH % ownerCount;
    return (int) ((slot * workerCount / ((long) groupCount * ownerCount) + level) % workerCount);
  }

  /** Returns the groups that {@code rank} sweeps for any of {@code sourceCount} sources. */
  public int[] listGroups(int rank, int sourceCount) {
    int blockCount = Math.min(countWorkersPerGroup(), Math.ceilDiv(sourceCount, BLOCK_WIDTH));
    return IntStream.range(0, groupCount)
        .filter(
            group ->
                IntStream.range(0, blockCount)
                    .anyMatch(block -> getRank(group, block * BLOCK_WIDTH) == rank))
        .toArray();
  }
}
