package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.result.ForestPart;
import io.deltaspan.runtime.DecimalSums;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Optimization;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Distributed Borůvka: the minimum spanning forest under the total order (weight, edge id), with
 * edge directions ignored.
 *
 * <p>Each worker first decides most edges of its cells without communication ({@link CellReducer},
 * then {@link CellContraction}), on power-law graphs helped by {@link HubLevels}. The undecided
 * edges stay on that worker. In each {@link BoruvkaRound} it sends one candidate per component to
 * the component's {@link LabelOwners owner}; the owners find the roots by pointer jumping with
 * deduplicated queries, and reply with new labels. So an owner receives at most one record per
 * worker and superstep for a component, however large that component is. After each round a worker
 * drops the edges that close a cycle among its own. The {@link BaseCase} finishes once few
 * components remain.
 *
 * <p>If the undecided edges may exceed the memory budget, all this runs in passes over ascending
 * ranges of edges ({@link PassLimits}), and {@link MergedLabels} carries the components from each
 * pass to the next.
 *
 * <p>A graph without locality takes {@link FilterBoruvka} instead.
 *
 * <p>Sanders and Schimek, "Engineering Massively Parallel MST Algorithms" (IPDPS 2023),
 * redistribute the edges in every round. Here the cells balance them, and only labels move.
 */
public final class ForestRunner {
  /** The share of the reported progress that belongs to the contraction of the cells. */
  private static final double CONTRACTION_FRACTION = 0.7;

  /** With memory for a smaller share of the edges per pass, {@link FilterBoruvka} is not used. */
  private static final double MIN_FILTER_PASS_SHARE = 1.0 / 16;

  private final Worker worker;
  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final ForestOptions options;
  private final int[] cellIndexes;
  private final ForestMarks marks;
  private final RoundLog rounds;
  private final CellReducer reducer;
  private final PassLimits limits;
  private final MergedLabels merges;

  /** By cell slot, the contractions that a later pass continues. */
  private final Map<Integer, CellContraction> contractions = new HashMap<>();

  private ForestRunner(Worker worker, AssignedSnapshot snapshot, ForestOptions options) {
    this.worker = worker;
    this.snapshot = snapshot;
    this.options = options;
    exchange = worker.getExchange();
    cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    marks = new ForestMarks(snapshot.layout(), cellIndexes);
    rounds = new RoundLog(exchange);
    reducer = new CellReducer(snapshot.openReader(), snapshot.layout().weightFormat());
    limits = new PassLimits(worker, snapshot.layout(), cellIndexes, this::readCell);
    merges = new MergedLabels(exchange);
  }

  /** Collective: writes one {@link ForestPart} per cell and returns the forest's totals. */
  public static ForestOutput runForest(Worker worker, AssignedSnapshot snapshot) {
    return runForest(worker, snapshot, ForestOptions.createDefault(Optimization.listEnabled()));
  }

  public static ForestOutput runForest(
      Worker worker, AssignedSnapshot snapshot, ForestOptions options) {
    return new ForestRunner(worker, snapshot, options).computeForest();
  }

  private ForestOutput computeForest() {
    double fittingShare = options.prefersFilter(snapshot.layout()) ? agreeOnFittingShare() : 0;
    if (fittingShare >= MIN_FILTER_PASS_SHARE) {
      new FilterBoruvka(worker, snapshot, options, marks, rounds).computeForest(fittingShare);
    } else {
      runPasses();
    }
    List<BigDecimal> totals =
        DecimalSums.sumAcrossWorkers(
            exchange, List.of(BigDecimal.valueOf(marks.getEdgeCount()), marks.getTotalWeight()));
    long edgeCount = totals.get(0).longValueExact();
    return new ForestOutput(
        edgeCount,
        totals.get(1),
        snapshot.layout().vertexCount() - edgeCount,
        rounds.collectCounters(options.minMeasuredRoundBytes()),
        null);
  }

  /** Collective: returns the share of its edges that every worker's scan has memory for. */
  private double agreeOnFittingShare() {
    double share =
        FilterBoruvka.computeFittingShare(
            snapshot.layout(), cellIndexes, worker.getMemoryBudgetBytes());
    // The bits of non-negative doubles ascend with their values.
    return Double.longBitsToDouble(
        Reductions.minValue(exchange, Double.doubleToLongBits(Math.max(0, share))));
  }

  private void runPasses() {
    HubLevels levels =
        options.isEnabled(Optimization.HUB_LEVELS) && HubLevels.isWorthwhile(snapshot.layout())
            ? HubLevels.searchHubs(exchange, snapshot.layout(), cellIndexes.length, this::readCell)
            : HubLevels.createEmpty();
    do {
      limits.startPass();
      runPass(levels);
    } while (!limits.isLastPass());
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      marks.writeReducedCell(slot, reducer.loadCell(cellIndexes[slot]), worker::writePart);
    }
  }

  private void runPass(HubLevels levels) {
    long scannedCount = limits.countScannedEdges();
    ResidualGraph graph = new ResidualGraph(contractCells(levels));
    if (!limits.isFirstPass()) {
      graph.relabelComponents(merges.findRoots(graph.getComponents()));
    }
    rounds.endRound(limits.countScannedEdges() - scannedCount);
    worker.reportProgress("merging components", CONTRACTION_FRACTION * limits.getProgress());
    graph.dropRedundantEdges(options.isEnabled(Optimization.CYCLE_FILTER));
    runRounds(graph);
    BaseCase baseCase = new BaseCase(exchange, graph);
    baseCase.markEdges(graph, marks);
    if (!limits.isLastPass()) {
      baseCase.recordMerges(merges);
      merges.compressPaths();
    }
    rounds.endRound(graph.getEdgeCount());
  }

  /** Collective: returns the edges of this pass that this worker's cells leave undecided. */
  private EdgeRun contractCells(HubLevels levels) {
    CutEdgeJoin cutEdges = new CutEdgeJoin(cellIndexes);
    Deque<EdgeRun> runs = new ArrayDeque<>();
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      worker.reportProgress("contracting cells", CONTRACTION_FRACTION * limits.getProgress());
      EdgesByWeight cell = readCell(slot);
      CellContraction contraction =
          contractions.computeIfAbsent(
              slot, key -> new CellContraction(cell.getLayout(), key, marks, levels));
      runs.add(contraction.contractEdges(cell, limits.advanceCell(slot, cell), cutEdges));
      if (limits.isLastPass()) {
        contractions.remove(slot);
      }
    }
    cutEdges.exchangeReports(exchange, snapshot.rankOfCell());
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      runs.add(cutEdges.completeRun(slot, readCell(slot), runs.remove()));
    }
    return EdgeRun.mergeAll(runs);
  }

  private EdgesByWeight readCell(int slot) {
    exchange.checkAborted();
    return reducer.loadCell(cellIndexes[slot]).edges();
  }

  /** Collective: runs rounds until few enough components remain for the base case. */
  private void runRounds(ResidualGraph graph) {
    LabelOwners byCell = LabelOwners.createByCell(exchange, snapshot.rankOfCell());
    int workerCount = exchange.getWorkerCount();
    long componentBound = graph.getComponentCount();
    while (true) {
      long[] counts =
          Arrays.copyOf(byCell.countRemoteLabels(graph.getComponents()), workerCount + 1);
      counts[workerCount] = componentBound;
      counts = exchange.allReduce(counts, Exchange.Reducer.SUM);
      if (counts[workerCount] <= options.baseCaseComponentCount()) {
        return;
      }
      // MergedLabels finds a label's owner by hash, so only the last pass may assign owners by
      // cell.
      boolean usesCells =
          limits.isLastPass()
              && LabelOwners.isBalanced(
                  Arrays.copyOf(counts, workerCount), options.minMeasuredRoundBytes());
      LabelOwners owners = usesCells ? byCell : LabelOwners.createByHash(exchange);
      BoruvkaRound round = new BoruvkaRound(exchange, graph, owners, options);
      round.mergeComponents(marks);
      if (!limits.isLastPass()) {
        round.getOwnedComponents().recordMerges(merges);
      }
      componentBound = round.getOwnedComponents().getRootCount();
      rounds.endRound(round.getWorkCount());
    }
  }
}
