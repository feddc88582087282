package io.deltaspan.engine.deltastepping.single;

import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Stores one worker's distances of a plain batch, as a {@link SourceBatchPart} per cell, and sums
 * them.
 */
public final class PlainBatchWriter {
  private final Worker worker;
  private final DistanceLayout arithmetic;
  private final long[] sourceAddresses;
  private final SourceBatchTotals totals;
  private final Map<Integer, SourceBatchPart> openParts = new HashMap<>();

  public PlainBatchWriter(Worker worker, WeightFormat format, long[] sourceAddresses) {
    this.worker = worker;
    arithmetic = format.toDistanceLayout();
    this.sourceAddresses = sourceAddresses;
    totals = new SourceBatchTotals(format, sourceAddresses.length);
  }

  /**
   * Appends the unrounded distances of a cell's vertices and mirrors. Each cell takes the sources
   * in order, and its part is written after the last.
   */
  public void appendColumn(int source, CellLayout cell, long[] words) {
    int ownedCount = cell.ownedCount();
    long[] distances = arithmetic.roundDistances(words, ownedCount);
    totals.addDistances(source, distances, ownedCount);
    SourceBatchPart part =
        openParts.computeIfAbsent(
            cell.cellIndex(), _ -> new SourceBatchPart(sourceAddresses.length));
    part.appendColumn(
        BoundaryColumn.selectStoredValues(
            cell, words, arithmetic.getWordCount(), sourceAddresses[source]),
        BoundaryColumn.countStoredValues(cell),
        arithmetic.getWordCount(),
        DistanceChecksum.computeChecksum(distances, ownedCount),
        SourceBatchPart.findMinimum(distances, ownedCount));
    if (source == sourceAddresses.length - 1) {
      openParts.remove(cell.cellIndex());
      worker.writePart(cell.cellIndex(), part.toByteArray());
    }
  }

  /** Collective: returns the batch's totals, and {@code work} with the traffic added. */
  public SourceBatchOutput collectOutput(WorkCounters work) {
    Exchange exchange = worker.getExchange();
    List<SourceTotals> sources = totals.collectTotals(exchange);
    return new SourceBatchOutput(sources, work.add(WorkCounters.collectTraffic(exchange)));
  }
}
