package io.deltaspan.engine.deltastepping.multisource;

import static io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs.GROUP_LENGTH;

import io.deltaspan.engine.deltastepping.multisource.rows.GroupArcs;
import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import java.util.Objects;

/**
 * Visits the due groups of a tile in the order of their priorities. A visit relaxes the inner arcs
 * to a fixpoint, in the first-level cache and without a queue, and then the other arcs of the
 * changed rows once. That repeats more scans than ordering the rows does, but each costs a fraction
 * (journal/row-groups.md).
 */
final class GroupScanner {
  private final MultiSourceGraph graph;
  private final RelaxationList list;
  private final RowUpdates updates;

  GroupScanner(MultiSourceGraph graph, RelaxationList list, RowUpdates updates) {
    this.graph = graph;
    this.list = list;
    this.updates = updates;
  }

  /**
   * Visits the groups below {@code threshold}, until none is left or the block has scanned {@code
   * arcLimit} arcs in this superstep. Returns the largest priority of a visit.
   */
  long scanTile(MultiSourceBlock block, GroupQueue queue, int tile, long threshold, long arcLimit) {
    long largestPriority = 0;
    while (true) {
      int group = queue.findFirstGroup(tile);
      long priority = queue.tileMinima[tile];
      if (priority >= threshold || block.superstepArcCount >= arcLimit) {
        return largestPriority;
      }
      largestPriority = Math.max(largestPriority, priority);
      block.superstepArcCount += visitGroup(block, queue, group, priority, threshold);
    }
  }

  /** Returns the number of arcs that were scanned. */
  private long visitGroup(
      MultiSourceBlock block, GroupQueue queue, int group, long priority, long threshold) {
    GroupArcs innerArcs = Objects.requireNonNull(graph.innerArcs);
    RowStore store = block.store;
    int firstRow = group * GROUP_LENGTH;
    long lanes = queue.getChangedLanes(group);
    long startCount = store.innerArcCount;
    long rows = 0;
    for (long pending = queue.takeRows(group, threshold); pending != 0; ) {
      rows |= pending;
      pending = store.relaxGroup(innerArcs, firstRow, pending, lanes, list);
    }
    long arcCount = store.innerArcCount - startCount;
    arcCount += relaxOuterArcs(block, firstRow, rows & graph.outerRows[2 * group], lanes);
    for (long rest = rows & graph.outerRows[2 * group + 1]; rest != 0; rest &= rest - 1) {
      int row = firstRow + Long.numberOfTrailingZeros(rest);
      updates.addRow(row, lanes, priority);
      arcCount += graph.cutArcs.countArcs(row, row + 1);
    }
    long newRows = queue.recordVisit(group, priority, rows, arcCount);
    // Counts each run of consecutive rows at once.
    while (newRows != 0) {
      long carried = newRows + Long.lowestOneBit(newRows);
      queue.reachedArcCount +=
          graph.countArcs(
              firstRow + Long.numberOfTrailingZeros(newRows),
              firstRow + Long.numberOfTrailingZeros(carried));
      newRows &= carried;
    }
    return arcCount;
  }

  private long relaxOuterArcs(MultiSourceBlock block, int firstRow, long rows, long lanes) {
    RowArcs arcs = graph.localArcs;
    long arcCount = 0;
    for (long rest = rows; rest != 0; rest &= rest - 1) {
      int row = firstRow + Long.numberOfTrailingZeros(rest);
      block.listArcs(list, arcs, row, arcs.starts[row], arcs.starts[row + 1], lanes);
      arcCount += arcs.countArcs(row, row + 1);
    }
    block.relaxList(list);
    return arcCount;
  }
}
