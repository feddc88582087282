package io.deltaspan.engine.sssp;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.Worker;
import io.deltaspan.graph.CellLayout;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.transport.Exchange;
import java.util.Arrays;
import java.util.List;

/** Computes and stores one wave of sources by Δ-stepping on the whole snapshot. */
public final class WaveRunner {
  /** A source keeps about this many workers busy, which sets the narrowest efficient wave. */
  private static final int WORKERS_PER_SOURCE = 8;

  private static final int MAX_MIN_WIDTH = 16;
  private static final double ESTIMATED_NANOS_PER_SLOT = 150;
  private static final double ESTIMATED_NANOS_PER_ARC = 5;

  private WaveRunner() {}

  /**
   * Collective: computes a prefix of the request's sources, and writes a {@link WavePart} for each
   * cell as the part with the cell's index.
   */
  public static WaveOutput runWave(Worker worker, AssignedSnapshot snapshot, WaveRequest request) {
    Exchange exchange = worker.getExchange();
    SnapshotLayout layout = snapshot.layout();
    LandmarkPruning.Result pruning =
        LandmarkPruning.loadGraph(worker, snapshot, request.sourceAddresses().length);
    if (pruning.graph() != null) {
      return LaneWaveRunner.runWave(worker, snapshot, request, pruning.graph(), pruning.work());
    }
    List<SearchGraph> graphs = SearchGraph.loadOwned(exchange, snapshot);
    int width = describeCosts(graphs, exchange.getWorkerCount()).chooseWidth(worker, request);
    DeltaStepping search =
        new DeltaStepping(
            exchange,
            snapshot.rankOfCell(),
            graphs,
            layout.weightFormat(),
            width,
            SearchOptions.withInitialDelta(request.delta()));
    long[] sourceAddresses = Arrays.copyOf(request.sourceAddresses(), width);
    search.addSources(sourceAddresses);
    WorkCounters work =
        search
            .runSearch(fraction -> worker.reportProgress("search", 0.9 * fraction))
            .add(pruning.work());
    WaveTotals totals = new WaveTotals(layout.weightFormat(), width);
    for (SearchGraph graph : graphs) {
      exchange.checkAborted();
      worker.writePart(
          graph.layout.cellIndex(), encodeCell(search, graph.layout, sourceAddresses, totals));
    }
    List<SourceTotals> sources = totals.collectTotals(exchange);
    return new WaveOutput(sources, work.add(WorkCounters.collectTraffic(exchange)));
  }

  private static WaveWidth describeCosts(List<SearchGraph> graphs, int workerCount) {
    return new WaveWidth(
        graphs.stream().mapToLong(SearchGraph::getMemoryBytes).sum(),
        graphs.stream().mapToLong(SearchGraph::getBytesPerSource).sum(),
        graphs.stream()
            .mapToInt(graph -> BoundaryColumn.countStoredValues(graph.layout))
            .max()
            .orElse(0),
        ESTIMATED_NANOS_PER_SLOT * graphs.stream().mapToDouble(SearchGraph::getSlotCount).sum()
            + ESTIMATED_NANOS_PER_ARC * graphs.stream().mapToDouble(SearchGraph::getArcCount).sum(),
        Math.clamp(workerCount / WORKERS_PER_SOURCE, 1, MAX_MIN_WIDTH),
        1);
  }

  private static byte[] encodeCell(
      DeltaStepping search, CellLayout layout, long[] sourceAddresses, WaveTotals totals) {
    WavePart part = new WavePart(sourceAddresses.length);
    int ownedCount = layout.ownedCount();
    for (int source = 0; source < sourceAddresses.length; source++) {
      long[] distances = search.takeDistances(layout.cellIndex(), source);
      totals.addDistances(source, distances, ownedCount);
      part.appendColumn(
          BoundaryColumn.selectStoredValues(layout, distances, sourceAddresses[source]),
          BoundaryColumn.countStoredValues(layout),
          DistanceChecksum.computeChecksum(distances, ownedCount),
          WavePart.findMinimum(distances, ownedCount));
    }
    return part.toByteArray();
  }
}
