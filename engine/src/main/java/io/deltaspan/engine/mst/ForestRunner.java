package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.DecimalSums;
import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.Worker;
import io.deltaspan.graph.Cell;
import io.deltaspan.transport.Exchange;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;

/**
 * Distributed Borůvka: the minimum spanning forest under the total order (weight, edge id), with
 * edge directions ignored.
 *
 * <p>Each worker first decides most edges of its cells without communication ({@link
 * CellContraction}), on power-law graphs helped by {@link HubLevels}. The undecided edges stay on
 * that worker. In each {@link BoruvkaRound} it sends one candidate per component to the component's
 * owner, chosen by hash; the owners find the roots by pointer jumping with deduplicated queries,
 * and reply with new labels. So an owner receives at most one record per worker and superstep for a
 * component, however large that component is. After each round a worker drops the edges that close
 * a cycle among its own. The {@link BaseCase} finishes once few components remain.
 *
 * <p>Sanders and Schimek, "Engineering Massively Parallel MST Algorithms" (IPDPS 2023),
 * redistribute the edges in every round. Here the cells balance them, and only labels move.
 */
public final class ForestRunner {
  /** The share of the reported progress that belongs to the contraction of the cells. */
  private static final double CONTRACTION_FRACTION = 0.7;

  private ForestRunner() {}

  /** Collective: writes one {@link ForestPart} per cell and returns the forest's totals. */
  public static ForestOutput runForest(Worker worker, AssignedSnapshot snapshot) {
    return runForest(worker, snapshot, ForestOptions.DEFAULT);
  }

  public static ForestOutput runForest(
      Worker worker, AssignedSnapshot snapshot, ForestOptions options) {
    Exchange exchange = worker.getExchange();
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    ForestMarks marks = new ForestMarks(snapshot.layout(), cellIndexes);
    RoundLog rounds = new RoundLog(exchange);
    ResidualGraph graph = new ResidualGraph(contractCells(worker, snapshot, options, marks));
    rounds.endRound(
        Arrays.stream(cellIndexes)
            .mapToLong(cell -> snapshot.layout().cellEdgeCounts()[cell])
            .sum());
    worker.reportProgress("merging components", CONTRACTION_FRACTION);
    decideEdges(exchange, graph, options, marks, rounds);
    marks.writeParts(worker);
    List<BigDecimal> totals =
        DecimalSums.sumAcrossWorkers(
            exchange, List.of(BigDecimal.valueOf(marks.getEdgeCount()), marks.getTotalWeight()));
    long edgeCount = totals.get(0).longValueExact();
    return new ForestOutput(
        edgeCount,
        totals.get(1),
        snapshot.layout().vertexCount() - edgeCount,
        rounds.collectCounters(options.minMeasuredRoundBytes()));
  }

  /** Collective: returns the edges that this worker's cells leave undecided. */
  private static EdgeRun contractCells(
      Worker worker, AssignedSnapshot snapshot, ForestOptions options, ForestMarks marks) {
    Exchange exchange = worker.getExchange();
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    HubLevels levels =
        options.filtersByHubs() && HubLevels.isWorthwhile(snapshot.layout())
            ? HubLevels.searchHubs(exchange, snapshot, cellIndexes)
            : HubLevels.createEmpty();
    CutEdgeJoin cutEdges = new CutEdgeJoin(cellIndexes);
    Deque<EdgeRun> runs = new ArrayDeque<>();
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      exchange.checkAborted();
      worker.reportProgress("contracting cells", CONTRACTION_FRACTION * slot / cellIndexes.length);
      Cell cell = snapshot.parts().getDecoded(cellIndexes[slot], PartSource.CELL);
      runs.add(new CellContraction(cell, slot, marks, cutEdges).contractCell(levels));
    }
    cutEdges.exchangeReports(exchange, snapshot.rankOfCell());
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      runs.add(cutEdges.completeRun(slot, runs.remove()));
    }
    return EdgeRun.mergeAll(runs);
  }

  private static void decideEdges(
      Exchange exchange,
      ResidualGraph graph,
      ForestOptions options,
      ForestMarks marks,
      RoundLog rounds) {
    graph.dropRedundantEdges(options.combinesCandidates());
    long componentBound =
        exchange.allReduce(new long[] {graph.getComponentCount()}, Exchange.Reducer.SUM)[0];
    while (componentBound > options.baseCaseComponentCount()) {
      BoruvkaRound round = new BoruvkaRound(exchange, graph, options.combinesCandidates());
      componentBound = round.mergeComponents(marks);
      rounds.endRound(round.getWorkCount());
    }
    BaseCase.finishForest(exchange, graph, marks);
    rounds.endRound(graph.getEdgeCount());
  }
}
