package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.deltastepping.multisource.rows.RelaxationList;
import io.deltaspan.runtime.Exchange;

/**
 * The arcs to the rows that a {@link GraphRestriction} has left out of the search. They form
 * levels, so each is relaxed once, after the search, without a queue.
 *
 * @param levelEnds the end of each level's rows, whose arcs lead to later levels
 */
record RowSweep(RowArcs.Pair arcs, int[] levelEnds) {
  /** The rows whose arcs are relaxed while they are in the first-level cache. */
  private static final int STRIPE_LENGTH = 128;

  /** Collective: completes the rows of a finished block. */
  void sweepBlock(Exchange exchange, MultiSourceTable table, int position) {
    for (int level = 0; level < levelEnds.length; level++) {
      int start = level == 0 ? 0 : levelEnds[level - 1];
      int end = levelEnds[level];
      exchange.exchangeRecords(
          outbox -> {
            for (int from = start; from < end; from += STRIPE_LENGTH) {
              sweepRows(outbox, table, position, from, Math.min(end, from + STRIPE_LENGTH));
            }
          },
          (_, records) -> table.receiveUpdates(records));
    }
  }

  private void sweepRows(
      Exchange.Outbox outbox, MultiSourceTable table, int position, int from, int to) {
    MultiSourceBlock block = table.blocks[position];
    RelaxationList list = table.list;
    RowArcs local = arcs.local();
    for (int row = from; row < to; row++) {
      block.listArcs(list, local, row, local.starts[row], local.starts[row + 1], -1L);
    }
    block.relaxList(list);

    RowArcs cut = arcs.cut();
    for (int row = from; row < to; row++) {
      if (cut.countArcs(row, row + 1) > 0) {
        long lanes = block.store.findLanesBelow(row, block.ceiling - cut.findMinWeight(row));
        if (lanes != 0) {
          table.updates.sendRow(outbox, block, position, cut, row, lanes, Long.MAX_VALUE);
        }
      }
    }
  }

  long getMemoryBytes() {
    return arcs.local().getMemoryBytes() + arcs.cut().getMemoryBytes();
  }
}
