package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.WaveSearch;
import io.deltaspan.engine.deltastepping.WaveTotals;
import io.deltaspan.engine.hierarchy.AssignedLevel;
import io.deltaspan.engine.hierarchy.GroupOwners;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.List;
import java.util.Map;

/**
 * One worker's part of a wave below the top graph: the upward searches, a {@link CoreSearch} per
 * level, and the {@link CellPhase}.
 *
 * @param levels the levels below the graph that the top search searches, the lowest first
 */
public record WaveSweep(
    Worker worker,
    AssignedSnapshot snapshot,
    Map<Integer, SweepProgram> programsByCell,
    List<AssignedLevel> levels) {
  private static final double SEARCH_PROGRESS_SHARE = 0.25;

  /** This worker's share of the totals, and the work of all workers. */
  record Result(WaveTotals totals, WorkCounters work) {}

  /** Collective: computes the distances, and writes the parts of the wave. */
  public Result sweepSources(WaveSearch topSearch, long[] sourceAddresses) {
    int width = sourceAddresses.length;
    DistanceLayout layout = snapshot.layout().weightFormat().toDistanceLayout();
    CellSweeper sweeper = new CellSweeper(layout);
    LevelSearch upper = new LevelSearch.Top(topSearch);
    for (int level = levels.size() - 1; level > 0; level--) {
      GroupOwners members = levels.get(level - 1).owners();
      upper = new CoreSearch(worker, members::getRank, levels.get(level), upper, sweeper, width);
    }
    CoreSearch search =
        new CoreSearch(
            worker,
            (cell, _) -> snapshot.rankOfCell()[cell],
            levels.getFirst(),
            upper,
            sweeper,
            width);
    UpwardSearch[] upwardSearches = new UpwardSearch[width];
    for (int source = 0; source < width; source++) {
      int cell = VertexAddress.getCellIndex(sourceAddresses[source]);
      SweepProgram program = programsByCell.get(cell);
      if (program != null) {
        int localIndex = VertexAddress.getLocalIndex(sourceAddresses[source]);
        upwardSearches[source] = UpwardSearch.runSearch(layout, program, localIndex);
        upwardSearches[source].addSeeds(layout, search, source, cell);
      }
    }
    WorkCounters work =
        search.runSearch(
            fraction -> worker.reportProgress("search", SEARCH_PROGRESS_SHARE * fraction));
    Result cells =
        new CellPhase(
                worker,
                snapshot.layout().weightFormat(),
                search.getMemberRows(),
                sweeper,
                sourceAddresses,
                upwardSearches)
            .sweepCells(
                programsByCell,
                fraction ->
                    worker.reportProgress(
                        "sweep", 1 - (1 - SEARCH_PROGRESS_SHARE) * (1 - fraction)));
    return new Result(cells.totals(), work.add(cells.work()));
  }
}
