package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.RowNumbering.TILE_BITS;
import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_BITS;
import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_LENGTH;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs;
import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import java.util.Arrays;

/**
 * A queue with one priority per group of {@link GroupArcs}, the smallest of its changed lanes. Only
 * a hub has its own priority too, since scanning it early would repeat many arcs.
 */
final class GroupQueue extends ScanQueue {
  /** Five words per group, rounded up. */
  static final int BYTES_PER_ROW = 1;

  private static final int GROUPS_PER_TILE = 1 << (TILE_BITS - GROUP_BITS);

  /** The words of a group: a bit per pending row, and the changed lanes of those rows. */
  private static final int PENDING_ROWS = 0;

  private static final int CHANGED_LANES = 1;

  /** Then a bit per row that was ever scanned, and the priority of the last visit. */
  private static final int SCANNED_ROWS = 2;

  private static final int LAST_PRIORITY = 3;
  private static final int WORD_COUNT = 4;

  /** Per group, and then padding to whole tiles. */
  private final long[] priorities;

  private final long[] words;
  private final long[] hubPriorities;

  /** The first {@code hubCount} rows are hubs. */
  GroupQueue(int rowCount, int hubCount) {
    super(rowCount);
    priorities = new long[tileMinima.length * GROUPS_PER_TILE];
    words = new long[WORD_COUNT * priorities.length];
    hubPriorities = new long[hubCount];
  }

  @Override
  void clear() {
    Arrays.fill(tileMinima, UNREACHABLE);
    Arrays.fill(priorities, UNREACHABLE);
    Arrays.fill(hubPriorities, UNREACHABLE);
    Arrays.fill(words, 0);
  }

  @Override
  void addRows(RelaxationList list, int count) {
    for (int index = 0; index < count; index++) {
      int row = list.heads[index];
      long priority = list.priorities[index];
      int group = row >>> GROUP_BITS;
      words[WORD_COUNT * group + PENDING_ROWS] |= 1L << row;
      words[WORD_COUNT * group + CHANGED_LANES] |= list.lanes[index];
      priorities[group] = selectMinimum(priorities[group], priority);
      tileMinima[row >>> TILE_BITS] = selectMinimum(tileMinima[row >>> TILE_BITS], priority);
      if (row < hubPriorities.length) {
        hubPriorities[row] = Math.min(hubPriorities[row], priority);
      }
    }
  }

  /** Returns the group of {@code tile} with the smallest priority, and updates the tile's bound. */
  int findFirstGroup(int tile) {
    int firstGroup = tile * GROUPS_PER_TILE;
    long minimum = priorities[firstGroup];
    for (int group = firstGroup + 1, end = firstGroup + GROUPS_PER_TILE; group < end; group++) {
      long gain = priorities[group] - minimum;
      firstGroup += (group - firstGroup) & (int) (gain >> 63);
      minimum += gain & gain >> 63;
    }
    tileMinima[tile] = minimum;
    return firstGroup;
  }

  long getChangedLanes(int group) {
    return words[WORD_COUNT * group + CHANGED_LANES];
  }

  /**
   * Removes and returns the pending rows of {@code group}, except hubs from {@code threshold} on.
   */
  long takeRows(int group, long threshold) {
    long rows = words[WORD_COUNT * group + PENDING_ROWS];
    long keptRows = 0;
    long keptPriority = UNREACHABLE;
    int endHub = Math.min(hubPriorities.length, (group + 1) * GROUP_LENGTH);
    for (int hub = group * GROUP_LENGTH; hub < endHub; hub++) {
      if (hubPriorities[hub] < threshold) {
        hubPriorities[hub] = UNREACHABLE;
      } else {
        keptRows |= rows & (1L << hub);
        keptPriority = Math.min(keptPriority, hubPriorities[hub]);
      }
    }
    words[WORD_COUNT * group + PENDING_ROWS] = keptRows;
    words[WORD_COUNT * group + CHANGED_LANES] &= keptRows == 0 ? 0 : -1;
    priorities[group] = keptPriority;
    return rows & ~keptRows;
  }

  /**
   * Records a visit that has scanned {@code arcCount} arcs of {@code rows}, and returns the rows
   * that were scanned for the first time.
   */
  long recordVisit(int group, long priority, long rows, long arcCount) {
    int word = WORD_COUNT * group;
    long newRows = rows & ~words[word + SCANNED_ROWS];
    lateArcCount += priority < words[word + LAST_PRIORITY] && newRows == 0 ? arcCount : 0;
    words[word + SCANNED_ROWS] |= rows;
    words[word + LAST_PRIORITY] = priority;
    return newRows;
  }
}
