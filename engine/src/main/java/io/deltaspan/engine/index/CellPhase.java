package io.deltaspan.engine.index;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.Worker;
import io.deltaspan.engine.sssp.WavePart;
import io.deltaspan.engine.sssp.WaveTotals;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.transport.Exchange;
import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The end of a wave on one worker: the sweeps of the cells, which compute every distance. */
final class CellPhase {
  /** With fewer sweeps per worker, two more supersteps would cost more than balancing gains. */
  private static final int MIN_BLOCKS_PER_WORKER = 24;

  private final Worker worker;
  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final IntFunction<SweepProgram> programOfCell;
  private final MemberRows cellRows;
  private final long[] sourceAddresses;
  private final CellSweeper sweeper;
  private final DistanceRows coreRows = new DistanceRows();
  private final WaveTotals totals;
  private final SweepWork work = new SweepWork();

  CellPhase(
      Worker worker,
      AssignedSnapshot snapshot,
      IntFunction<SweepProgram> programOfCell,
      MemberRows cellRows,
      CellSweeper sweeper,
      long[] sourceAddresses) {
    this.worker = worker;
    exchange = worker.getExchange();
    this.snapshot = snapshot;
    this.programOfCell = programOfCell;
    this.cellRows = cellRows;
    this.sweeper = sweeper;
    this.sourceAddresses = sourceAddresses;
    totals = new WaveTotals(snapshot.layout().weightFormat(), sourceAddresses.length);
  }

  /**
   * Collective: sweeps {@code ownCells}, and writes their parts. In a wide wave, each worker first
   * times one cell, and the {@link CellBalancer} reassigns the others.
   */
  WaveSweep.Result sweepCells(int[] ownCells, DoubleConsumer progressListener) {
    int blockCount = Math.ceilDiv(sourceAddresses.length, GroupOwners.BLOCK_WIDTH);
    boolean balanced =
        blockCount > 1
            && (long) blockCount * snapshot.layout().countCells()
                >= (long) MIN_BLOCKS_PER_WORKER * exchange.getWorkerCount();
    int[] cells = balanced ? balanceCells(ownCells, blockCount) : ownCells;
    for (int index = 0; index < cells.length; index++) {
      sweepCell(cells[index]);
      progressListener.accept((index + 1.0) / cells.length);
    }
    long[] reducedWork = exchange.allReduce(work.toOperand(exchange), SweepWork.REDUCER);
    return new WaveSweep.Result(
        totals, SweepWork.toCounters(reducedWork, exchange.getWorkerCount()));
  }

  /** Collective: sweeps the first of {@code ownCells}, and returns the cells that remain to it. */
  private int[] balanceCells(int[] ownCells, int blockCount) {
    long[] picosPerEdge = new long[exchange.getWorkerCount()];
    if (ownCells.length > 0) {
      long picos = 1000 * sweepCell(ownCells[0]);
      picosPerEdge[exchange.getRank()] =
          1 + picos / CellBalancer.getCellSize(snapshot, ownCells[0]);
    }
    int[] rankOfCell =
        CellBalancer.balanceCells(
            snapshot, exchange.allReduce(picosPerEdge, Exchange.Reducer.SUM), blockCount);
    if (!Arrays.equals(rankOfCell, snapshot.rankOfCell())) {
      exchange.exchangeRecords(
          outbox -> {
            for (int cell : ownCells) {
              if (rankOfCell[cell] != exchange.getRank()) {
                cellRows.moveBlocks(
                    outbox.beginRecord(rankOfCell[cell]), cell, sourceAddresses.length);
              }
            }
          },
          cellRows);
    }
    return IntStream.range(0, rankOfCell.length)
        .filter(cell -> rankOfCell[cell] == exchange.getRank() && cell != ownCells[0])
        .toArray();
  }

  /** Returns the nanoseconds of the sweeps, without loading the program and writing the part. */
  private long sweepCell(int cell) {
    SweepProgram program = programOfCell.apply(cell);
    int passWidth = CellSweeper.choosePassWidth(program, worker.getMemoryBudgetBytes());
    long startNanos = System.nanoTime();
    WavePart part = new WavePart(sourceAddresses.length);
    for (int first = 0; first < sourceAddresses.length; first += passWidth) {
      exchange.checkAborted();
      coreRows.resize(program.inputCount(), Math.min(passWidth, sourceAddresses.length - first));
      cellRows.takeBlocks(cell, first, coreRows);
      List<UpwardSearch> searches =
          Arrays.stream(sourceAddresses, first, first + coreRows.getWidth())
              .mapToObj(
                  address ->
                      VertexAddress.getCellIndex(address) == cell
                          ? UpwardSearch.runSearch(program, VertexAddress.getLocalIndex(address))
                          : UpwardSearch.EMPTY)
              .toList();
      List<SweepSummary> summaries =
          sweeper.sweepRows(program, coreRows, searches, new int[0], new DistanceRows());
      for (int index = 0; index < summaries.size(); index++) {
        SweepSummary summary = summaries.get(index);
        totals.addAggregate(
            first + index,
            summary.reachedCount(),
            summary.maxDistance(),
            summary.highSum(),
            summary.lowSum());
        StoredColumn.appendColumn(part, new SweepInput(new long[0], searches.get(index)), summary);
      }
    }
    long nanos = System.nanoTime() - startNanos;
    work.addSweep(program, sourceAddresses.length);
    worker.writePart(cell, part.toByteArray());
    return nanos;
  }
}
