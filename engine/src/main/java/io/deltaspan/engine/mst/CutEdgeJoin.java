package io.deltaspan.engine.mst;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.runtime.Exchange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/**
 * Joins the two halves of the cut edges. Each end's cell knows only that end's component, so the
 * cell of the secondary copy reports the target's label to the cell of the primary copy.
 *
 * <p>In a power-law graph both labels of most cut edges are hub 0's. So that label is not reported,
 * and an edge whose source has it gets a row only if a report arrives.
 */
final class CutEdgeJoin {
  /** The primary cell, edge id, weight and target label of each report. */
  private final LongArrayList reports = new LongArrayList();

  /** By cell slot: the indexes of the primary cut edges whose source has hub 0's label. */
  private final List<BitSet> deferredEdges;

  /** By cell slot: the edge id, weight and target label of each received report. */
  private final List<LongArrayList> receivedReports;

  private final int[] cellIndexes;

  CutEdgeJoin(int[] cellIndexes) {
    this.cellIndexes = cellIndexes;
    deferredEdges = Stream.generate(BitSet::new).limit(cellIndexes.length).toList();
    receivedReports = Stream.generate(LongArrayList::new).limit(cellIndexes.length).toList();
  }

  void reportTarget(int primaryCell, long edgeId, long weight, long targetLabel) {
    reports.add(primaryCell);
    reports.add(edgeId);
    reports.add(weight);
    reports.add(targetLabel);
  }

  /** Returns the set to which a cell adds its primary cut edges whose source has hub 0's label. */
  BitSet getDeferredEdges(int cellSlot) {
    return deferredEdges.get(cellSlot);
  }

  /** Collective: delivers the reports of all cells. */
  void exchangeReports(Exchange exchange, int[] rankOfCell) {
    exchange.exchangeRecords(
        outbox -> {
          long[] words = reports.elements();
          for (int offset = 0; offset < reports.size(); offset += 4) {
            int cell = (int) words[offset];
            if (rankOfCell[cell] == WarmUpForest.NO_RANK) {
              continue;
            }
            ByteWriter record = outbox.beginRecord(rankOfCell[cell]).putVarLong(cell);
            record
                .putLong(words[offset + 1])
                .putVarLong(words[offset + 2])
                .putLong(words[offset + 3]);
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            LongArrayList received =
                receivedReports.get(Arrays.binarySearch(cellIndexes, records.getVarInt()));
            received.add(records.getLong());
            received.add(records.getVarLong());
            received.add(records.getLong());
          }
        });
    reports.clear();
    reports.trim();
  }

  /** Returns the cell's {@code run} with its targets resolved and its deferred edges added. */
  EdgeRun completeRun(int cellSlot, EdgesByWeight cell, EdgeRun run) {
    LongArrayList received = receivedReports.get(cellSlot);
    Long2IntOpenHashMap offsets = new Long2IntOpenHashMap(received.size() / 3, 0.3f);
    offsets.defaultReturnValue(-1);
    for (int offset = 0; offset < received.size(); offset += 3) {
      offsets.put(received.getLong(offset), offset);
    }
    run.resolveTargets(
        edgeId -> {
          int offset = offsets.get(edgeId);
          return offset < 0 ? CellContraction.TOP_HUB_LABEL : received.getLong(offset + 2);
        });
    EdgeRun reported = new EdgeRun();
    BitSet deferred = deferredEdges.get(cellSlot);
    for (int edge = deferred.nextSetBit(0); edge >= 0; edge = deferred.nextSetBit(edge + 1)) {
      int offset = offsets.get(cell.getEdgeId(edge));
      if (offset >= 0) {
        reported.appendEdge(
            received.getLong(offset + 1),
            received.getLong(offset),
            CellContraction.TOP_HUB_LABEL,
            received.getLong(offset + 2),
            ForestMarks.packOrigin(cellSlot, edge));
      }
    }
    received.clear();
    received.trim();
    return run.mergeWith(reported);
  }
}
