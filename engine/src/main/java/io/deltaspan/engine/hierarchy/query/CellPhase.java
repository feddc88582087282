package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.deltastepping.WaveTotals;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleConsumer;
import java.util.stream.IntStream;

/** The end of a wave on one worker: the sweeps of the cells, which compute every distance. */
final class CellPhase {
  private final Worker worker;
  private final Exchange exchange;
  private final MemberRows cellRows;
  private final long[] sourceAddresses;

  /** By source; set only for the sources in this worker's cells. */
  private final UpwardSearch[] upwardSearches;

  private final CellSweeper sweeper;
  private final DistanceLayout layout;
  private final DistanceRows coreRows;
  private final WaveTotals totals;
  private final SweepWork work = new SweepWork();

  CellPhase(
      Worker worker,
      WeightFormat format,
      MemberRows cellRows,
      CellSweeper sweeper,
      long[] sourceAddresses,
      UpwardSearch[] upwardSearches) {
    this.upwardSearches = upwardSearches;
    this.worker = worker;
    exchange = worker.getExchange();
    this.cellRows = cellRows;
    this.sweeper = sweeper;
    layout = sweeper.getLayout();
    coreRows = new DistanceRows(layout);
    this.sourceAddresses = sourceAddresses;
    totals = new WaveTotals(format, sourceAddresses.length);
  }

  /** Collective: sweeps this worker's cells, and writes their parts. */
  WaveSweep.Result sweepCells(
      Map<Integer, SweepProgram> programsByCell, DoubleConsumer progressListener) {
    int doneCount = 0;
    for (Map.Entry<Integer, SweepProgram> cell : programsByCell.entrySet()) {
      sweepCell(cell.getKey(), cell.getValue());
      progressListener.accept((double) ++doneCount / programsByCell.size());
    }
    long[] reducedWork = exchange.allReduce(work.toOperand(exchange), SweepWork.REDUCER);
    return new WaveSweep.Result(
        totals, SweepWork.toCounters(reducedWork, exchange.getWorkerCount()));
  }

  private void sweepCell(int cell, SweepProgram program) {
    int passWidth = CellSweeper.choosePassWidth(program, worker.getMemoryBudgetBytes());
    WavePart part = new WavePart(sourceAddresses.length);
    for (int first = 0; first < sourceAddresses.length; first += passWidth) {
      exchange.checkAborted();
      coreRows.resize(program.inputCount(), Math.min(passWidth, sourceAddresses.length - first));
      cellRows.takeBlocks(cell, first, coreRows);
      List<UpwardSearch> searches =
          IntStream.range(first, first + coreRows.getWidth())
              .mapToObj(
                  source ->
                      VertexAddress.getCellIndex(sourceAddresses[source]) == cell
                          ? upwardSearches[source]
                          : UpwardSearch.EMPTY)
              .toList();
      List<SweepSummary> summaries =
          sweeper.sweepRows(program, coreRows, searches, new int[0], new DistanceRows(layout));
      for (int index = 0; index < summaries.size(); index++) {
        SweepSummary summary = summaries.get(index);
        totals.addAggregate(
            first + index, summary.reachedCount(), summary.maxDistance(), summary.sum());
        StoredColumn.appendColumn(
            layout, part, new SweepInput(new long[0], searches.get(index)), summary);
      }
    }
    work.addSweep(program, sourceAddresses.length);
    worker.writePart(cell, part.toByteArray());
  }
}
