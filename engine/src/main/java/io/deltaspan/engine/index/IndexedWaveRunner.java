package io.deltaspan.engine.index;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.Worker;
import io.deltaspan.engine.sssp.DeltaStepping;
import io.deltaspan.engine.sssp.SearchOptions;
import io.deltaspan.engine.sssp.SourceTotals;
import io.deltaspan.engine.sssp.WaveOutput;
import io.deltaspan.engine.sssp.WavePart;
import io.deltaspan.engine.sssp.WaveRequest;
import io.deltaspan.engine.sssp.WaveTotals;
import io.deltaspan.engine.sssp.WaveWidth;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.graph.WeightFormat;
import io.deltaspan.transport.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Computes and stores one wave of sources with an index: an upward search in each source's cell,
 * Δ-stepping on the core, and a sweep of every cell. The sweep computes every distance, but only
 * the core's distances and the checksums of all are stored; {@link IndexedWaveReader} repeats it.
 */
public final class IndexedWaveRunner {
  private static final double ESTIMATED_NANOS_PER_CORE_ARC = 3;
  private static final double ESTIMATED_NANOS_PER_SWEEP_ARC = 0.1;
  private static final double SEARCH_PROGRESS_SHARE = 0.6;

  private IndexedWaveRunner() {}

  /**
   * Collective: computes a prefix of the request's sources, and writes a {@link WavePart} for each
   * cell as the part with the cell's index.
   */
  public static WaveOutput runWave(
      Worker worker, AssignedSnapshot snapshot, PartSource indexParts, WaveRequest request) {
    Exchange exchange = worker.getExchange();
    WeightFormat format = snapshot.layout().weightFormat();
    List<CellIndex> cells = new ArrayList<>();
    for (int cellIndex : snapshot.getCellsOfRank(exchange.getRank())) {
      exchange.checkAborted();
      cells.add(CellIndex.load(indexParts, cellIndex));
    }
    int width = describeCosts(cells).chooseWidth(worker, request);
    long[] sourceAddresses = Arrays.copyOf(request.sourceAddresses(), width);
    DeltaStepping search =
        new DeltaStepping(
            exchange,
            snapshot.rankOfCell(),
            cells.stream().map(CellIndex::core).toList(),
            format,
            width,
            SearchOptions.withInitialDelta(request.delta()));
    cells.forEach(cell -> addSeeds(search, cell, sourceAddresses));
    WorkCounters work =
        search.runSearch(
            fraction -> worker.reportProgress("search", SEARCH_PROGRESS_SHARE * fraction));
    WaveTotals totals = new WaveTotals(format, width);
    CellSweeper sweeper = new CellSweeper();
    for (int index = 0; index < cells.size(); index++) {
      exchange.checkAborted();
      CellIndex cell = cells.get(index);
      worker.writePart(
          cell.getCellIndex(), sweepCell(sweeper, search, cell, sourceAddresses, totals));
      double remainingShare = 1 - (index + 1.0) / cells.size();
      worker.reportProgress("sweep", 1 - (1 - SEARCH_PROGRESS_SHARE) * remainingShare);
    }
    List<SourceTotals> sources = totals.collectTotals(exchange);
    return new WaveOutput(sources, work.add(WorkCounters.collectTraffic(exchange)));
  }

  private static WaveWidth describeCosts(List<CellIndex> cells) {
    List<SweepProgram> programs = cells.stream().map(CellIndex::program).toList();
    long coreArcCount = cells.stream().mapToLong(cell -> cell.core().getArcCount()).sum();
    long sweepArcCount =
        programs.stream().mapToLong(program -> program.inArcs().getArcCount()).sum();
    return new WaveWidth(
        cells.stream().mapToLong(CellIndex::getMemoryBytes).sum()
            + programs.stream().mapToLong(CellSweeper::estimateBytes).max().orElse(0),
        cells.stream().mapToLong(cell -> cell.core().getBytesPerSource()).sum(),
        1 + programs.stream().mapToInt(SweepProgram::inputCount).max().orElse(0),
        ESTIMATED_NANOS_PER_CORE_ARC * (double) coreArcCount
            + ESTIMATED_NANOS_PER_SWEEP_ARC * (double) sweepArcCount,
        IntLaneSweep.LANE_COUNT);
  }

  /** Starts the core search of the cell's own sources where their upward searches end. */
  private static void addSeeds(DeltaStepping search, CellIndex cell, long[] sourceAddresses) {
    for (int source = 0; source < sourceAddresses.length; source++) {
      int localIndex = findLocalIndex(cell, sourceAddresses[source]);
      if (localIndex != SweepInput.NO_SOURCE) {
        long[] distances = UpwardSearch.runSearch(cell.program(), localIndex).coreDistances();
        for (int coreIndex = 0; coreIndex < distances.length; coreIndex++) {
          if (distances[coreIndex] != WeightFormat.UNREACHABLE) {
            search.addSeed(source, cell.getCellIndex(), coreIndex, distances[coreIndex]);
          }
        }
      }
    }
  }

  private static int findLocalIndex(CellIndex cell, long address) {
    return VertexAddress.getCellIndex(address) == cell.getCellIndex()
        ? VertexAddress.getLocalIndex(address)
        : SweepInput.NO_SOURCE;
  }

  /** Adds the cell's distances to {@code totals}, and returns its wave part. */
  private static byte[] sweepCell(
      CellSweeper sweeper,
      DeltaStepping search,
      CellIndex cell,
      long[] sourceAddresses,
      WaveTotals totals) {
    List<SweepInput> inputs = new ArrayList<>();
    for (int source = 0; source < sourceAddresses.length; source++) {
      inputs.add(
          new SweepInput(
              search.takeDistances(cell.getCellIndex(), source),
              findLocalIndex(cell, sourceAddresses[source])));
    }
    List<SweepResult> results = sweeper.sweepCell(cell.program(), inputs, new int[0]);
    WavePart part = new WavePart(inputs.size());
    for (int source = 0; source < inputs.size(); source++) {
      SweepResult result = results.get(source);
      totals.addAggregate(
          source, result.reachedCount(), result.maxDistance(), result.highSum(), result.lowSum());
      long[] column = inputs.get(source).toColumn(cell.program());
      part.appendColumn(column, column.length, result.checksum());
    }
    return part.toByteArray();
  }
}
