package io.deltaspan.engine.mst;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.DecimalSums;
import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.Worker;
import io.deltaspan.graph.Cell;
import io.deltaspan.transport.Exchange;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Distributed Borůvka: the minimum spanning forest under the total order (weight, edge id), with
 * edge directions ignored.
 *
 * <p>Each worker first reduces each of its cells, without communication, to a forest over the
 * vertices that other cells also name ({@link CellContraction}). The undecided edges stay on that
 * worker. In each {@link BoruvkaRound} it sends one candidate per component to the component's
 * owner, chosen by hash; the owners find the roots by pointer jumping with deduplicated queries,
 * and reply with new labels. So an owner receives at most one record per worker and superstep for a
 * component, however large that component is. After each round a worker drops the edges that close
 * a cycle among its own. The {@link BaseCase} finishes once few components remain.
 *
 * <p>Sanders and Schimek, "Engineering Massively Parallel MST Algorithms" (IPDPS 2023),
 * redistribute the edges in every round. Here the cells balance them, and only labels move.
 */
public final class ForestRunner {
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
    HubLevels levels =
        options.filtersByHubs() && HubLevels.isWorthwhile(snapshot.layout())
            ? HubLevels.searchHubs(exchange, snapshot, cellIndexes)
            : HubLevels.createEmpty();
    Deque<EdgeRun> runs = new ArrayDeque<>();
    long scannedEdgeCount = 0;
    for (int slot = 0; slot < cellIndexes.length; slot++) {
      exchange.checkAborted();
      worker.reportProgress("contracting cells", 0.7 * slot / cellIndexes.length);
      Cell cell = snapshot.parts().getDecoded(cellIndexes[slot], PartSource.CELL);
      runs.add(CellContraction.contractCell(cell, slot, levels, marks));
      scannedEdgeCount += cell.getEdgeCount();
    }
    rounds.endRound(scannedEdgeCount);
    worker.reportProgress("merging components", 0.7);
    decideEdges(exchange, new ResidualGraph(EdgeRun.mergeAll(runs)), options, marks, rounds);
    marks.writeParts(worker);
    List<BigDecimal> totals =
        DecimalSums.sumAcrossWorkers(
            exchange, List.of(BigDecimal.valueOf(marks.getEdgeCount()), marks.getTotalWeight()));
    long edgeCount = totals.get(0).longValueExact();
    return new ForestOutput(
        edgeCount,
        totals.get(1),
        snapshot.layout().vertexCount() - edgeCount,
        rounds.collectCounters());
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
