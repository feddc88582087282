package io.deltaspan.engine.mst;

import io.deltaspan.transport.Exchange;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Joins the two halves of the cut edges. Each end's cell knows only that end's component, so the
 * cell of the secondary copy reports the target's label to the cell of the primary copy. It reports
 * nothing if that label is hub 0's, which in a power-law graph is the case for most cut edges.
 */
final class CutEdgeJoin {
  private static final int REPORT_LENGTH = 3;

  /** The primary cell, edge id and target label of each report. */
  private final LongArrayList reports = new LongArrayList();

  void reportTarget(int primaryCell, long edgeId, long targetLabel) {
    reports.add(primaryCell);
    reports.add(edgeId);
    reports.add(targetLabel);
  }

  /** Collective: sets the missing targets in {@code runs}, which belong to {@code cellIndexes}. */
  void resolveTargets(
      Exchange exchange, int[] rankOfCell, int[] cellIndexes, Collection<EdgeRun> runs) {
    List<LongArrayList> received = Stream.generate(LongArrayList::new).limit(runs.size()).toList();
    exchange.exchangeRecords(
        outbox -> {
          long[] words = reports.elements();
          for (int offset = 0; offset < reports.size(); offset += REPORT_LENGTH) {
            int cell = (int) words[offset];
            outbox
                .beginRecord(rankOfCell[cell])
                .putInt(cell)
                .putLong(words[offset + 1])
                .putLong(words[offset + 2]);
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            LongArrayList pairs = received.get(Arrays.binarySearch(cellIndexes, records.getInt()));
            pairs.add(records.getLong());
            pairs.add(records.getLong());
          }
        });
    Iterator<LongArrayList> pairsByCell = received.iterator();
    for (EdgeRun run : runs) {
      run.resolveTargets(indexByEdgeId(pairsByCell.next()));
    }
  }

  private static Long2LongOpenHashMap indexByEdgeId(LongArrayList pairs) {
    Long2LongOpenHashMap targetLabels = new Long2LongOpenHashMap(pairs.size() / 2, 0.5f);
    targetLabels.defaultReturnValue(CellContraction.TOP_HUB_LABEL);
    for (int index = 0; index < pairs.size(); index += 2) {
      targetLabels.put(pairs.getLong(index), pairs.getLong(index + 1));
    }
    return targetLabels;
  }
}
