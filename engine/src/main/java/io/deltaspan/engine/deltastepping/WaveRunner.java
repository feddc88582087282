package io.deltaspan.engine.deltastepping;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.DiscardingWorker;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Computes and stores one wave of sources by Δ-stepping on the whole snapshot. */
public final class WaveRunner {
  /** A source keeps about this many workers busy, which sets the narrowest efficient wave. */
  private static final int WORKERS_PER_SOURCE = 4;

  private static final int MAX_MIN_WIDTH = 16;
  private static final int WARM_UP_WIDTH = 16;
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
    CellTable search =
        new CellTable(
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
          graph.layout.cellIndex(),
          encodeCell(
              search,
              graph.layout,
              layout.weightFormat().toDistanceLayout(),
              sourceAddresses,
              totals));
    }
    List<SourceTotals> sources = totals.collectTotals(exchange);
    return new WaveOutput(sources, work.add(WorkCounters.collectTraffic(exchange)));
  }

  /**
   * Collective: on a small-world graph, caches the pruned graph and runs a wave whose results are
   * discarded, so that the first job neither prunes nor waits for the JIT compiler. Returns the
   * cluster-wide counters.
   */
  public static WorkCounters prepareLanes(Worker worker, AssignedSnapshot snapshot) {
    LandmarkPruning.Result pruning = LandmarkPruning.loadGraph(worker, snapshot, WARM_UP_WIDTH);
    if (pruning.graph() == null) {
      return pruning.work().add(WorkCounters.collectTraffic(worker.getExchange()));
    }
    int[] vertexCounts = snapshot.layout().cellVertexCounts();
    long[] sourceAddresses =
        IntStream.range(0, vertexCounts.length)
            .filter(cell -> vertexCounts[cell] > 0)
            .limit(WARM_UP_WIDTH)
            .mapToLong(cell -> VertexAddress.pack(cell, 0))
            .toArray();
    WaveRequest request = new WaveRequest(sourceAddresses, 0, null, 0);
    return LaneWaveRunner.runWave(
            new DiscardingWorker(worker.getExchange(), worker.getMemoryBudgetBytes()),
            snapshot,
            request,
            pruning.graph(),
            pruning.work())
        .counters();
  }

  private static WaveWidth describeCosts(List<SearchGraph> graphs, int workerCount) {
    return new WaveWidth(
        graphs.stream().mapToLong(SearchGraph::getMemoryBytes).sum(),
        graphs.stream().mapToLong(SearchGraph::getBytesPerSource).sum(),
        graphs.stream()
            .mapToInt(graph -> graph.wordCount * BoundaryColumn.countStoredValues(graph.layout))
            .max()
            .orElse(0),
        ESTIMATED_NANOS_PER_SLOT * graphs.stream().mapToDouble(SearchGraph::getSlotCount).sum()
            + ESTIMATED_NANOS_PER_ARC * graphs.stream().mapToDouble(SearchGraph::getArcCount).sum(),
        Math.clamp(workerCount / WORKERS_PER_SOURCE, 1, MAX_MIN_WIDTH),
        1);
  }

  private static byte[] encodeCell(
      CellTable search,
      CellLayout layout,
      DistanceLayout arithmetic,
      long[] sourceAddresses,
      WaveTotals totals) {
    WavePart part = new WavePart(sourceAddresses.length);
    int ownedCount = layout.ownedCount();
    for (int source = 0; source < sourceAddresses.length; source++) {
      long[] words = search.takeDistances(layout.cellIndex(), source);
      long[] distances = arithmetic.roundDistances(words, ownedCount);
      totals.addDistances(source, distances, ownedCount);
      part.appendColumn(
          BoundaryColumn.selectStoredValues(
              layout, words, arithmetic.getWordCount(), sourceAddresses[source]),
          BoundaryColumn.countStoredValues(layout),
          arithmetic.getWordCount(),
          DistanceChecksum.computeChecksum(distances, ownedCount),
          WavePart.findMinimum(distances, ownedCount));
    }
    return part.toByteArray();
  }
}
