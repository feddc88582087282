package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.GhostValues;
import io.deltaspan.engine.deltastepping.SearchGraph;
import io.deltaspan.engine.hierarchy.AssignedLevel;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.GroupOwners;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.TopGraphStripes;
import io.deltaspan.engine.hierarchy.prune.EdgePruner;
import io.deltaspan.engine.hierarchy.prune.PrunedCell;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Builds a snapshot's index in levels. Each cell is contracted alone, which leaves the <em>core
 * graph</em>. The cores of each group of neighboring cells are then merged and contracted again, as
 * are those of groups of groups, while that shrinks the graph. The last level leaves the <em>top
 * graph</em>.
 */
public final class IndexBuilder {
  /** An index is useful if the snapshot has at least this many times the arcs of the top graph. */
  private static final int MIN_ARC_REDUCTION = 2;

  /** A power-law graph has at least one hub among this many vertices. */
  private static final int MAX_POWER_LAW_VERTICES_PER_HUB = 10_000;

  /**
   * With wide borders, upper levels cannot make up for cells that keep this share of their edges.
   */
  private static final double MAX_CORE_EDGE_SHARE = 0.75;

  private static final double CELL_PROGRESS_SHARE = 0.9;

  /** A level above the first is discarded if it keeps a larger share of the arcs. */
  private static final double MAX_KEPT_ARC_SHARE = 0.9;

  /** This worker's groups of one level, and the totals of all workers. */
  private record BuiltLevel(
      IndexLevel level, AssignedLevel assigned, List<CoreCell> cores, long sweepArcCount) {}

  private final Worker worker;
  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final boolean directed;
  private final DistanceLayout arithmetic;
  private final IndexCache cache;
  private final Map<Integer, SweepProgram> warmUpPrograms = new TreeMap<>();
  private final List<AssignedLevel> assignedLevels = new ArrayList<>();
  private final EdgePruner.Result pruned;
  private long sweepArcCount;

  /** The edges of the cells contracted so far, before pruning; a two-way row counts twice. */
  private long inputEdgeCount;

  /** Collective: prunes the snapshot. */
  private IndexBuilder(Worker worker, AssignedSnapshot snapshot, IndexCache cache) {
    pruned = EdgePruner.pruneEdges(worker, snapshot);
    this.cache = cache;
    this.worker = worker;
    this.snapshot = snapshot;
    exchange = worker.getExchange();
    directed = snapshot.layout().directed();
    arithmetic = snapshot.layout().weightFormat().toDistanceLayout();
  }

  /**
   * Returns false if an index cannot pay off: every addition rounds, so that a shortcut must not
   * regroup them, or most edges are cut or lead to hubs and therefore stay in the core.
   */
  public static boolean isWorthBuilding(SnapshotLayout layout) {
    return layout.weightFormat().toDistanceLayout().isAssociative()
        && MIN_ARC_REDUCTION * layout.cutEdgeCount() <= layout.edgeCount()
        // A power-law graph cuts few edges, as hub edges are not cut, but it does not contract.
        && (layout.hubCount() <= layout.vertexCount() / MAX_POWER_LAW_VERTICES_PER_HUB
            || layout.boundaryVertexCount() <= layout.vertexCount() / 4);
  }

  /**
   * Collective: builds the index like {@link #buildIndex}, but writes nothing if the borders are
   * still wide after pruning and a sample, the first cell of each worker, hardly contracts.
   */
  public static Optional<IndexOutput> buildIndexIfWorthwhile(
      Worker worker, AssignedSnapshot snapshot, IndexCache cache) {
    if (!isWorthBuilding(snapshot.layout())) {
      return Optional.empty();
    }
    IndexBuilder builder = new IndexBuilder(worker, snapshot, cache);
    Map<Integer, CellIndex> sample = new HashMap<>();
    if (EdgePruner.hasWideBorders(snapshot.layout(), builder.pruned.boundaryVertexCount())
        && builder.contractSample(sample) > MAX_CORE_EDGE_SHARE) {
      return Optional.empty();
    }
    return Optional.of(builder.contractSnapshot(sample));
  }

  /**
   * Collective: writes a part for each cell, with the cell's index, then the {@link IndexSummary},
   * a part for each group of each level, and the {@link TopGraphStripes}.
   *
   * @throws IllegalArgumentException if the snapshot has float64 weights
   */
  public static IndexOutput buildIndex(Worker worker, AssignedSnapshot snapshot, IndexCache cache) {
    if (!snapshot.layout().weightFormat().toDistanceLayout().isAssociative()) {
      throw new IllegalArgumentException("a snapshot with float64 weights cannot be indexed");
    }
    return new IndexBuilder(worker, snapshot, cache).contractSnapshot(new HashMap<>());
  }

  /** Collective: adds this worker's first cell, and returns the share of edges that all keep. */
  private double contractSample(Map<Integer, CellIndex> sample) {
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    long coreEdgeCount = 0;
    if (cellIndexes.length > 0) {
      CellIndex index = contractCell(cellIndexes[0]);
      sample.put(cellIndexes[0], index);
      coreEdgeCount = countPrimaryEdges(index.core().layout(), index.core().sources());
    }
    long[] totals =
        exchange.allReduce(new long[] {coreEdgeCount, inputEdgeCount}, Exchange.Reducer.SUM);
    return (double) totals[0] / Math.max(1, totals[1]);
  }

  /** Counts a cut edge only in the cell of its source. */
  private static long countPrimaryEdges(CellLayout layout, int[] sources) {
    int firstGhost = layout.getFirstGhost();
    return Arrays.stream(sources).filter(source -> source < firstGhost).count();
  }

  private IndexOutput contractSnapshot(Map<Integer, CellIndex> sample) {
    IndexOutput output = contractLevels(contractCells(sample));
    if (output.useful()) {
      WarmUpWave.runWave(worker, snapshot, warmUpPrograms, assignedLevels);
    }
    return output;
  }

  private List<CoreCell> contractCells(Map<Integer, CellIndex> sample) {
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    List<CoreCell> cores = new ArrayList<>();
    for (int cellIndex : cellIndexes) {
      CellIndex index =
          Objects.requireNonNullElseGet(sample.remove(cellIndex), () -> contractCell(cellIndex));
      int cellCount = snapshot.layout().countCells();
      worker.writePart(cellIndex, index.encodePart(cellCount));
      cache.putDecoded(
          cellIndex, CellIndex.DECODER, new CellIndex.Part(cellCount, index.program()));
      if (warmUpPrograms.size() < WarmUpWave.CELL_COUNT) {
        warmUpPrograms.put(cellIndex, index.program());
      }
      cores.add(index.core());
      sweepArcCount += index.program().inArcs().getArcCount();
      worker.reportProgress("contract", CELL_PROGRESS_SHARE * cores.size() / cellIndexes.length);
    }
    return cores;
  }

  private CellIndex contractCell(int cellIndex) {
    // Bypasses the cache: indexed jobs do not read the cell again.
    Cell cell = Cell.decodeArcs(snapshot.parts().readPart(cellIndex));
    inputEdgeCount += countPrimaryEdges(cell.layout(), cell.edgeSources());
    PrunedCell prunedCell = pruned.cells().get(cellIndex);
    if (prunedCell != null) {
      cell = prunedCell.filterCell(cell);
    }
    CellIndex index = contractGraph(CoreCell.fromCell(cell, arithmetic), new BitSet());
    if (prunedCell != null) {
      prunedCell.restoreIndexes(index.program().localIndexes());
    }
    return index;
  }

  private CellIndex contractGraph(CoreCell graph, BitSet blockedVertices) {
    return CellIndex.build(
        graph,
        blockedVertices,
        arithmetic,
        directed,
        ContractionOptions.DEFAULT,
        exchange::checkAborted);
  }

  private IndexOutput contractLevels(List<CoreCell> cores) {
    int cellCount = snapshot.layout().countCells();
    int arcsPerEdge = directed ? 1 : 2;
    long coreEdgeCount = cores.stream().mapToLong(core -> core.sources().length).sum();
    long coreArcCount = Reductions.sumValue(exchange, arcsPerEdge * coreEdgeCount);
    long snapshotArcCount = Reductions.sumValue(exchange, arcsPerEdge * inputEdgeCount);
    long totalSweepArcCount = Reductions.sumValue(exchange, sweepArcCount);
    LevelPlanner planner =
        new LevelPlanner(
            exchange.getWorkerCount(),
            Reductions.minValue(exchange, worker.getMemoryBudgetBytes()));
    List<IndexLevel> levels = new ArrayList<>();
    BuiltLevel top =
        contractLevel(
            cores,
            planner.planFirstLevel(
                cellCount, coreArcCount, groups -> countGroupArcs(cores, groups)),
            0,
            cellCount + 1);
    while (true) {
      IndexLevel level = top.level();
      levels.add(level);
      totalSweepArcCount += top.sweepArcCount();
      writeLevel(top);
      List<CoreCell> members = top.cores();
      long arcCount = level.remainingArcCount();
      Optional<BuiltLevel> next =
          planner
              .planUpperLevel(level)
              .map(groups -> contractLevel(members, groups, levels.size(), level.getEndPart()))
              .filter(built -> built.level().remainingArcCount() <= MAX_KEPT_ARC_SHARE * arcCount);
      if (next.isEmpty()) {
        break;
      }
      top = next.get();
    }
    for (CoreCell core : top.cores()) {
      new TopGraphStripes(top.level()).writeGroup(worker, core, directed);
    }
    if (exchange.getRank() == 0) {
      worker.writePart(cellCount, IndexSummary.encode(levels));
    }
    long topArcCount = top.level().remainingArcCount();
    return new IndexOutput(
        top.level().remainingVertexCount(),
        topArcCount,
        totalSweepArcCount,
        WorkCounters.collectTraffic(exchange),
        MIN_ARC_REDUCTION * topArcCount <= snapshotArcCount);
  }

  private void writeLevel(BuiltLevel built) {
    for (CoreCell core : built.cores()) {
      GroupIndex group = built.assigned().getGroup(core.layout().cellIndex());
      int partIndex = built.level().firstPart() + core.layout().cellIndex();
      worker.writePart(partIndex, group.encodePart(core));
      cache.putDecoded(partIndex, GroupIndex.DECODER, group);
    }
    assignedLevels.add(built.assigned());
  }

  /** Collective: merges and contracts each of {@code groups}; {@code cores} are of any members. */
  private BuiltLevel contractLevel(
      List<CoreCell> cores, CellGroups groups, int level, int firstPart) {
    long[] groupArcCounts = countGroupArcs(cores, groups);
    GroupOwners owners =
        GroupOwners.assignGroups(
            level, groups.countGroups(), groupArcCounts, exchange.getWorkerCount());
    int[] rankOfMember = new int[groups.countMembers()];
    Arrays.setAll(rankOfMember, member -> owners.getRank(groups.findGroup(member), 0));
    SortedMap<Integer, CoreCell> members = sendCores(cores, rankOfMember);
    Map<Integer, long[]> addressesByMember = new HashMap<>();
    List<GroupMerger> mergers = new ArrayList<>();
    for (int group : owners.listGroups(exchange.getRank(), 1)) {
      int[] firstMembers = groups.firstMembers();
      mergers.add(
          new GroupMerger(
              group,
              List.copyOf(members.subMap(firstMembers[group], firstMembers[group + 1]).values())));
      mergers.getLast().putAddresses(addressesByMember);
    }
    GhostValues.fetchGhostValues(
        exchange,
        rankOfMember,
        members.values().stream().map(CoreCell::layout).toList(),
        addressesByMember);
    AssignedLevel assigned = new AssignedLevel(groups, owners, new TreeMap<>());
    List<CoreCell> remainingCores = new ArrayList<>();
    for (GroupMerger merger : mergers) {
      CoreCell cell = merger.mergeCells(addressesByMember, directed);
      CellIndex index = contractGraph(cell, merger.findBlockedVertices());
      assigned
          .ownGroups()
          .put(
              cell.layout().cellIndex(),
              GroupIndex.create(index.program(), merger.listMemberIndexes()));
      remainingCores.add(index.core());
    }
    return summarizeLevel(assigned, remainingCores, firstPart, groupArcCounts);
  }

  /** Collective: returns the arcs of each group's members. */
  private long[] countGroupArcs(List<CoreCell> cores, CellGroups groups) {
    long[] arcCounts = new long[groups.countGroups()];
    for (CoreCell core : cores) {
      arcCounts[groups.findGroup(core.layout().cellIndex())] +=
          (directed ? 1L : 2L) * core.sources().length;
    }
    return exchange.allReduce(arcCounts, Exchange.Reducer.SUM);
  }

  /** Collective: adds up the sizes of all workers' groups and of the graph that they leave. */
  private BuiltLevel summarizeLevel(
      AssignedLevel assigned, List<CoreCell> cores, int firstPart, long[] groupArcCounts) {
    long arcCount = 0;
    long memoryBytes = 0;
    long vertexCount = 0;
    long groupSweepArcCount = 0;
    for (CoreCell core : cores) {
      SearchGraph remaining = core.buildGraph(directed);
      arcCount += remaining.getArcCount();
      memoryBytes += remaining.getMemoryBytes();
      vertexCount += core.layout().ownedCount();
      groupSweepArcCount +=
          assigned.getGroup(core.layout().cellIndex()).program().inArcs().getArcCount();
    }
    long[] totals =
        exchange.allReduce(
            new long[] {arcCount, memoryBytes, vertexCount, groupSweepArcCount},
            Exchange.Reducer.SUM);
    IndexLevel level =
        new IndexLevel(
            assigned.groups(), firstPart, groupArcCounts, totals[2], totals[0], totals[1]);
    return new BuiltLevel(level, assigned, cores, totals[3]);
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
            CoreCell core = CoreCell.read(records, arithmetic.getWordCount());
            members.put(core.layout().cellIndex(), core);
          }
        });
    return members;
  }
}
