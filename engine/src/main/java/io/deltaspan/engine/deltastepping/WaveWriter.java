package io.deltaspan.engine.deltastepping;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Stores one worker's distances of a plain wave, as a {@link WavePart} per cell, and sums them. */
final class WaveWriter {
  private final Worker worker;
  private final DistanceLayout arithmetic;
  private final long[] sourceAddresses;
  private final WaveTotals totals;
  private final Map<Integer, WavePart> openParts = new HashMap<>();

  WaveWriter(Worker worker, WeightFormat format, long[] sourceAddresses) {
    this.worker = worker;
    arithmetic = format.toDistanceLayout();
    this.sourceAddresses = sourceAddresses;
    totals = new WaveTotals(format, sourceAddresses.length);
  }

  /**
   * Appends the unrounded distances of a cell's vertices and mirrors. Each cell takes the sources
   * in order, and its part is written after the last.
   */
  void appendColumn(int source, CellLayout cell, long[] words) {
    int ownedCount = cell.ownedCount();
    long[] distances = arithmetic.roundDistances(words, ownedCount);
    totals.addDistances(source, distances, ownedCount);
    WavePart part =
        openParts.computeIfAbsent(cell.cellIndex(), _ -> new WavePart(sourceAddresses.length));
    part.appendColumn(
        BoundaryColumn.selectStoredValues(
            cell, words, arithmetic.getWordCount(), sourceAddresses[source]),
        BoundaryColumn.countStoredValues(cell),
        arithmetic.getWordCount(),
        DistanceChecksum.computeChecksum(distances, ownedCount),
        WavePart.findMinimum(distances, ownedCount));
    if (source == sourceAddresses.length - 1) {
      openParts.remove(cell.cellIndex());
      worker.writePart(cell.cellIndex(), part.toByteArray());
    }
  }

  /** Collective: returns the wave's totals, and {@code work} with the traffic added. */
  WaveOutput collectOutput(WorkCounters work) {
    Exchange exchange = worker.getExchange();
    List<SourceTotals> sources = totals.collectTotals(exchange);
    return new WaveOutput(sources, work.add(WorkCounters.collectTraffic(exchange)));
  }
}
