package io.deltaspan.engine.index;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.Worker;
import io.deltaspan.engine.sssp.WavePart;
import io.deltaspan.engine.sssp.WaveSearch;
import io.deltaspan.engine.sssp.WaveTotals;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.transport.Exchange;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * One worker's part of a wave below the top graph: the upward searches, a {@link CoreSearch} per
 * level, and the sweeps of its cells.
 *
 * @param levels the levels below the graph that the top search searches, the lowest first
 */
record WaveSweep(
    Worker worker,
    AssignedSnapshot snapshot,
    Map<Integer, SweepProgram> programsByCell,
    List<AssignedLevel> levels) {
  private static final double SEARCH_PROGRESS_SHARE = 0.5;

  /** This worker's share of the totals, and the work of all workers. */
  record Result(WaveTotals totals, WorkCounters work) {}

  /** Collective: computes the distances, and writes the parts of the wave. */
  Result sweepSources(WaveSearch topSearch, long[] sourceAddresses) {
    int width = sourceAddresses.length;
    WaveSearch search = topSearch;
    for (int level = levels.size() - 1; level > 0; level--) {
      search =
          new CoreSearch(
              worker, levels.get(level - 1).owners()::getRank, levels.get(level), search, width);
    }
    search =
        new CoreSearch(
            worker, (cell, _) -> snapshot.rankOfCell()[cell], levels.getFirst(), search, width);
    UpwardSearch[] upwardSearches = new UpwardSearch[width];
    for (int source = 0; source < width; source++) {
      int cellIndex = VertexAddress.getCellIndex(sourceAddresses[source]);
      SweepProgram program = programsByCell.get(cellIndex);
      if (program != null) {
        upwardSearches[source] =
            UpwardSearch.runSearch(program, VertexAddress.getLocalIndex(sourceAddresses[source]));
        upwardSearches[source].addSeeds(search, source, cellIndex);
      }
    }
    WorkCounters work =
        search.runSearch(
            fraction -> worker.reportProgress("search", SEARCH_PROGRESS_SHARE * fraction));
    WaveTotals totals = sweepCells(search, sourceAddresses, upwardSearches);
    SweepWork cellWork = new SweepWork();
    programsByCell.values().forEach(program -> cellWork.addSweep(program, width));
    Exchange exchange = worker.getExchange();
    long[] reducedWork = exchange.allReduce(cellWork.toOperand(exchange), SweepWork.REDUCER);
    return new Result(
        totals, work.add(SweepWork.toCounters(reducedWork, exchange.getWorkerCount())));
  }

  private WaveTotals sweepCells(
      WaveSearch search, long[] sourceAddresses, UpwardSearch[] upwardSearches) {
    WaveTotals totals = new WaveTotals(snapshot.layout().weightFormat(), sourceAddresses.length);
    CellSweeper sweeper = new CellSweeper();
    int remainingCount = programsByCell.size();
    for (Map.Entry<Integer, SweepProgram> cell : programsByCell.entrySet()) {
      int cellIndex = cell.getKey();

      WavePart part = new WavePart(sourceAddresses.length);
      for (int first = 0; first < sourceAddresses.length; first += IntLaneSweep.LANE_COUNT) {
        worker.getExchange().checkAborted();
        List<SweepInput> inputs =
            IntStream.range(
                    first, Math.min(sourceAddresses.length, first + IntLaneSweep.LANE_COUNT))
                .mapToObj(
                    source ->
                        new SweepInput(
                            search.takeDistances(cellIndex, source),
                            VertexAddress.getCellIndex(sourceAddresses[source]) == cellIndex
                                ? upwardSearches[source]
                                : UpwardSearch.EMPTY))
                .toList();
        List<SweepResult> results = sweeper.sweepCell(cell.getValue(), inputs, new int[0]);
        for (int lane = 0; lane < inputs.size(); lane++) {
          int source = first + lane;
          SweepResult result = results.get(lane);
          totals.addAggregate(
              source,
              result.reachedCount(),
              result.maxDistance(),
              result.highSum(),
              result.lowSum());
          StoredColumn.appendColumn(part, inputs.get(lane), 0, result);
        }
      }
      worker.writePart(cellIndex, part.toByteArray());
      double remainingShare = (double) --remainingCount / programsByCell.size();
      worker.reportProgress("sweep", 1 - (1 - SEARCH_PROGRESS_SHARE) * remainingShare);
    }
    return totals;
  }
}
