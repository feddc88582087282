package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.Arrays;
import java.util.List;

/**
 * The groups that have parts in a batch (journal/stored-level.md). The parts of the cells come
 * first, and then those of each level up to {@code storedLevel}. Only that level's parts have the
 * distances of their cores; a read sweeps down from there.
 *
 * @param storedLevel counts from 0
 */
record StoredLevels(IndexSummary summary, int storedLevel) {
  /** A batch stores the lowest level that leaves at most this fraction of the first's vertices. */
  private static final int TARGET_DIVISOR = 16;

  /** A level that keeps more of the vertices below it does not repay its sweep in every read. */
  private static final double MAX_KEPT_SHARE = 0.8;

  /** Bounds the arcs of the upper groups that a read of one distance sweeps, and so its latency. */
  private static final long MAX_READ_ARC_COUNT = 12_000_000;

  static int chooseLevel(IndexSummary summary, int wordCount) {
    List<IndexLevel> levels = summary.levels;
    long targetCount = levels.getFirst().remainingVertexCount() / TARGET_DIVISOR;
    long arcCount = 0;
    int level = 0;
    while (level + 1 < levels.size() && levels.get(level).remainingVertexCount() > targetCount) {
      IndexLevel next = levels.get(level + 1);
      arcCount += Arrays.stream(next.groupArcCounts()).max().orElse(Integer.MAX_VALUE);
      if (arcCount > MAX_READ_ARC_COUNT
          || next.remainingVertexCount() > MAX_KEPT_SHARE * levels.get(level).remainingVertexCount()
          || findMaxPartWidth(next, wordCount) < BLOCK_WIDTH) {
        break;
      }
      level++;
    }
    return level;
  }

  /** Returns the most sources whose distances to the largest core of {@code level} fit a part. */
  static long findMaxPartWidth(IndexLevel level, int wordCount) {
    long[] arcCounts = level.groupArcCounts();
    double largestShare =
        arcCounts.length == 0
            ? 1.0 / level.groups().countGroups()
            : (double) Arrays.stream(arcCounts).max().orElseThrow()
                / (double) Math.max(1, Arrays.stream(arcCounts).sum());
    return SourceBatchPart.MAX_BYTES
        / SourceBatchPart.getMaxColumnBytes(
            (int) (largestShare * (double) level.remainingVertexCount() * wordCount));
  }

  /**
   * Returns the sources of each part of a group. A stored level above the first has large cores.
   */
  int getPartWidth(int level) {
    return level > 0 && level == storedLevel ? BLOCK_WIDTH : Integer.MAX_VALUE;
  }

  int findPartIndex(int level, int group, int source) {
    int partIndex = summary.levels.getFirst().groups().countMembers();
    for (int lower = 0; lower < level; lower++) {
      partIndex += countGroups(lower);
    }
    return partIndex + source / getPartWidth(level) * countGroups(level) + group;
  }

  int countGroups(int level) {
    return summary.levels.get(level).groups().countGroups();
  }
}
