package io.deltaspan.engine.index;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.WorkCounters;
import io.deltaspan.engine.Worker;
import io.deltaspan.engine.index.contraction.ContractionOptions;
import io.deltaspan.engine.sssp.GhostValues;
import io.deltaspan.engine.sssp.SearchGraph;
import io.deltaspan.graph.Cell;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.transport.Exchange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Builds a snapshot's index in two levels. Each cell is contracted alone, which leaves the <em>core
 * graph</em>. The cores of each group of neighboring cells are then merged and contracted again,
 * which leaves the <em>top graph</em>.
 */
public final class IndexBuilder {
  /** An index is useful if the snapshot has at least this many times the arcs of the top graph. */
  private static final int MIN_ARC_REDUCTION = 2;

  private static final double CELL_PROGRESS_SHARE = 0.9;

  private final Worker worker;
  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final boolean directed;
  private long sweepArcCount;

  private IndexBuilder(Worker worker, AssignedSnapshot snapshot) {
    this.worker = worker;
    this.snapshot = snapshot;
    exchange = worker.getExchange();
    directed = snapshot.layout().directed();
  }

  /**
   * Returns false if an index cannot pay off: the weights are doubles, whose additions a shortcut
   * must not regroup, or most edges are cut and therefore stay in the core.
   */
  public static boolean isWorthBuilding(SnapshotLayout layout) {
    return !layout.weightFormat().float64()
        && MIN_ARC_REDUCTION * layout.cutEdgeCount() <= layout.edgeCount();
  }

  /**
   * Collective: writes a part for each cell, with the cell's index, then the {@link IndexSummary}
   * and a part for each group.
   *
   * @throws IllegalArgumentException if the snapshot has float64 weights
   */
  public static IndexOutput buildIndex(Worker worker, AssignedSnapshot snapshot) {
    if (snapshot.layout().weightFormat().float64()) {
      throw new IllegalArgumentException("a snapshot with float64 weights cannot be indexed");
    }
    IndexBuilder builder = new IndexBuilder(worker, snapshot);
    return builder.contractGroups(builder.contractCells());
  }

  private List<CoreCell> contractCells() {
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    List<CoreCell> cores = new ArrayList<>();
    for (int cellIndex : cellIndexes) {
      // Bypasses the cache: indexed jobs do not read the cell again.
      Cell cell = Cell.decode(snapshot.parts().readPart(cellIndex));
      CellIndex index =
          CellIndex.build(cell, directed, ContractionOptions.DEFAULT, exchange::checkAborted);
      worker.writePart(cellIndex, index.encodePart(snapshot.layout().countCells()));
      cores.add(index.core());
      sweepArcCount += index.program().inArcs().getArcCount();
      worker.reportProgress("contract", CELL_PROGRESS_SHARE * cores.size() / cellIndexes.length);
    }
    return cores;
  }

  private IndexOutput contractGroups(List<CoreCell> cores) {
    SnapshotLayout layout = snapshot.layout();
    int arcsPerEdge = directed ? 1 : 2;
    long coreEdgeCount = cores.stream().mapToLong(core -> core.sources().length).sum();
    CellGroups groups =
        CellGroups.divideCells(
            layout.countCells(),
            exchange.allReduce(new long[] {arcsPerEdge * coreEdgeCount}, Exchange.Reducer.SUM)[0]);
    int[] rankOfCell = new int[layout.countCells()];
    Arrays.setAll(
        rankOfCell, cell -> groups.getRank(groups.findGroup(cell), exchange.getWorkerCount()));
    SortedMap<Integer, CoreCell> members = sendCores(cores, rankOfCell);
    Map<Integer, long[]> addressesByCell = new HashMap<>();
    List<GroupMerger> mergers = new ArrayList<>();
    for (int group : groups.listGroupsOfRank(exchange.getRank(), exchange.getWorkerCount())) {
      int[] firstCells = groups.firstCells();
      mergers.add(
          new GroupMerger(
              group,
              List.copyOf(members.subMap(firstCells[group], firstCells[group + 1]).values())));
      mergers.getLast().putAddresses(addressesByCell);
    }
    GhostValues.fetchGhostValues(
        exchange,
        rankOfCell,
        members.values().stream().map(CoreCell::layout).toList(),
        addressesByCell);
    long topVertexCount = 0;
    long topArcCount = 0;
    long topBytes = 0;
    for (GroupMerger merger : mergers) {
      Cell cell = merger.mergeCells(addressesByCell, directed);
      CellIndex index =
          CellIndex.build(cell, directed, ContractionOptions.DEFAULT, exchange::checkAborted);
      worker.writePart(
          groups.getIndexPartIndex(cell.layout().cellIndex()),
          GroupIndex.encode(index, merger.listMemberIndexes()));
      SearchGraph top = index.core().buildGraph(directed);
      topVertexCount += top.getLayout().ownedCount();
      topArcCount += top.getArcCount();
      topBytes += top.getMemoryBytes();
      sweepArcCount += index.program().inArcs().getArcCount();
    }
    long[] totals =
        exchange.allReduce(
            new long[] {topVertexCount, topArcCount, topBytes, sweepArcCount},
            Exchange.Reducer.SUM);
    if (exchange.getRank() == 0) {
      worker.writePart(layout.countCells(), IndexSummary.encode(groups, totals[1], totals[2]));
    }
    boolean useful = MIN_ARC_REDUCTION * totals[1] <= arcsPerEdge * layout.edgeCount();
    return new IndexOutput(
        totals[0], totals[1], totals[3], WorkCounters.collectTraffic(exchange), useful);
  }

  /** Collective: sends each core to the worker of its group. Returns those received, by cell. */
  private SortedMap<Integer, CoreCell> sendCores(List<CoreCell> cores, int[] rankOfCell) {
    SortedMap<Integer, CoreCell> members = new TreeMap<>();
    exchange.exchangeRecords(
        outbox ->
            cores.forEach(
                core -> core.write(outbox.beginRecord(rankOfCell[core.layout().cellIndex()]))),
        (_, records) -> {
          while (records.hasRemaining()) {
            CoreCell core = CoreCell.read(records);
            members.put(core.layout().cellIndex(), core);
          }
        });
    return members;
  }
}
