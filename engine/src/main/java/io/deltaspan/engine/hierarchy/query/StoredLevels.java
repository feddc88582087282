package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The groups that have parts in a batch (journal/stored-level.md): all that are not open, up to
 * {@code storedLevel}. A <em>root</em> is such a group whose parent has none. Only the roots' parts
 * have the distances of their cores; a read sweeps down from there.
 *
 * <p>The parts of the cells come first, then those of the groups that are no roots, by level, and
 * then those of the roots, by block of sources and level.
 *
 * @param storedLevel counts from 0
 */
public record StoredLevels(IndexSummary summary, int storedLevel) {
  /** A batch stores the lowest level that leaves at most this fraction of the first's vertices. */
  private static final int TARGET_DIVISOR = 16;

  /** A level that keeps more of the vertices below it does not repay its sweep in every read. */
  private static final double MAX_KEPT_SHARE = 0.8;

  /** Bounds the arcs of the upper groups that a read of one distance sweeps, and so its latency. */
  private static final long MAX_READ_ARC_COUNT = 12_000_000;

  public static int chooseLevel(IndexSummary summary, int wordCount) {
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

  boolean hasParts(int level, int group) {
    return level <= storedLevel && !summary.top.isOpen(level, group);
  }

  /** The group {@link #hasParts}. */
  boolean isRoot(int level, int group) {
    return level == storedLevel || summary.top.findMember(level, group) >= 0;
  }

  BatchSweeper.Storage selectStorage(int level, int group) {
    if (!hasParts(level, group)) {
      return BatchSweeper.Storage.NONE;
    }
    return isRoot(level, group) ? BatchSweeper.Storage.CORE_AND_SEEDS : BatchSweeper.Storage.SEEDS;
  }

  /**
   * Returns the sources of each part of a group. A stored level above the first has large cores.
   */
  int getPartWidth(int level, int group) {
    return storedLevel > 0 && isRoot(level, group) ? BLOCK_WIDTH : Integer.MAX_VALUE;
  }

  int findPartIndex(int level, int group, int source) {
    int innerCount = 0;
    int rootCount = 0;
    int rank = 0;
    boolean isRoot = isRoot(level, group);
    for (int index = 0; index <= storedLevel; index++) {
      BitSet inner = new BitSet();
      inner.set(0, countGroups(index));
      inner.andNot(summary.top.listOpenGroups(index));
      BitSet roots = index == storedLevel ? (BitSet) inner.clone() : summary.top.listMembers(index);
      inner.andNot(roots);
      if (index == level) {
        rank =
            isRoot
                ? rootCount + roots.get(0, group).cardinality()
                : innerCount + inner.get(0, group).cardinality();
      }
      innerCount += inner.cardinality();
      rootCount += roots.cardinality();
    }
    return summary.countCells()
        + rank
        + (isRoot ? innerCount + source / getPartWidth(level, group) * rootCount : 0);
  }

  int countGroups(int level) {
    return summary.levels.get(level).groups().countGroups();
  }
}
