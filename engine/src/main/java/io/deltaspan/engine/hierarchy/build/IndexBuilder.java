package io.deltaspan.engine.hierarchy.build;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.GhostValues;
import io.deltaspan.engine.graph.GraphShape;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.hierarchy.CoreCell;
import io.deltaspan.engine.hierarchy.GroupAssigner;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.TopGraphStripes;
import io.deltaspan.engine.hierarchy.prune.EdgePruner;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.index.IndexCache;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Builds a snapshot's index in levels. Each cell is contracted alone, which leaves the <em>core
 * graph</em>. The cores of each group of neighboring cells are then merged and contracted again, as
 * are those of groups of groups, while that shrinks the graph. The last level leaves the <em>top
 * graph</em>.
 *
 * <p>A part whose input is unchanged is shared with the {@link BaseIndex}. The pruning always
 * starts from all edges, so an edge returns when its witness has changed, in whichever cell.
 */
public final class IndexBuilder {
  /**
   * With wide borders, upper levels cannot make up for cells that keep this share of their edges.
   */
  private static final double MAX_CORE_EDGE_SHARE = 0.75;

  public static final double CELL_PROGRESS_SHARE = 0.9;

  /** A level above the first is discarded if it keeps a larger share of the arcs. */
  private static final double MAX_KEPT_ARC_SHARE = 0.9;

  /** This worker's groups of one level, and the totals of all workers. */
  private record BuiltLevel(IndexLevel level, List<PartBuilder.Output> groups, long sweepArcCount) {
    List<CoreCell> listCores() {
      return groups.stream().map(group -> group.built().core()).toList();
    }
  }

  private final Worker worker;
  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final boolean directed;
  private final IndexCache cache;
  private final PartBuilder partBuilder;

  private IndexBuilder(Worker worker, AssignedSnapshot snapshot, BaseIndex base, IndexCache cache) {
    this.cache = cache;
    this.worker = worker;
    this.snapshot = snapshot;
    exchange = worker.getExchange();
    directed = snapshot.layout().directed();
    partBuilder = new PartBuilder(snapshot.layout(), base, exchange::checkAborted);
  }

  /**
   * Returns false if an index cannot pay off: every addition rounds, so that a shortcut must not
   * regroup them, or most edges are cut or lead to hubs and therefore stay in the core.
   */
  public static boolean isWorthBuilding(SnapshotLayout layout) {
    return layout.weightFormat().toDistanceLayout().isAssociative()
        && !GraphShape.hasMostlyCutEdges(layout)
        && !GraphShape.isPowerLaw(layout);
  }

  /**
   * Collective: builds the index like {@link #buildIndex}, but writes nothing if the borders are
   * still wide after pruning and a sample, the first cell of each worker, hardly contracts.
   */
  public static Optional<IndexOutput> buildIndexIfWorthwhile(
      Worker worker, AssignedSnapshot snapshot, BaseIndex base, IndexCache cache) {
    if (!isWorthBuilding(snapshot.layout())) {
      return Optional.empty();
    }
    IndexBuilder builder = new IndexBuilder(worker, snapshot, base, cache);
    EdgePruner.Result pruned = EdgePruner.pruneEdges(worker, snapshot);
    Map<Integer, PartBuilder.Output> sample = new HashMap<>();
    return builder.isContractible(pruned, sample)
        ? Optional.of(builder.contractLevels(builder.contractCells(pruned, sample)))
        : Optional.empty();
  }

  /**
   * Collective: the first of three stages that equal {@link #buildIndexIfWorthwhile} without a
   * base. Writes the inputs of the {@link CellContractionTasks} and returns true, unless the cells
   * hardly contract.
   */
  public static boolean prepareCells(Worker worker, AssignedSnapshot snapshot, IndexCache cache) {
    EdgePruner.Result pruned = EdgePruner.pruneEdges(worker, snapshot);
    Map<Integer, PartBuilder.Output> sample = new HashMap<>();
    if (!new IndexBuilder(worker, snapshot, BaseIndex.NONE, cache).isContractible(pruned, sample)) {
      return false;
    }
    for (int cell : snapshot.getCellsOfRank(worker.getExchange().getRank())) {
      PartBuilder.Output output = sample.get(cell);
      worker.writePart(
          cell,
          CellContractionTasks.encodePrepared(
              pruned.cells().get(cell), output == null ? null : output.content()));
    }
    return true;
  }

  /**
   * Collective: the last stage. Passes the index of each of {@code cellParts}, which the tasks
   * wrote, to {@code sharer}, and writes the other parts.
   */
  public static IndexOutput finishIndex(
      Worker worker,
      AssignedSnapshot snapshot,
      PartSource cellParts,
      IntConsumer sharer,
      IndexCache cache) {
    worker.reportProgress("contract", CELL_PROGRESS_SHARE);
    int wordCount = snapshot.layout().weightFormat().toDistanceLayout().getWordCount();
    List<BuiltPart> cells = new ArrayList<>();
    for (int cell : snapshot.getCellsOfRank(worker.getExchange().getRank())) {
      worker.getExchange().checkAborted();
      cells.add(BuiltPart.readPart(cellParts, cell, wordCount, _ -> true).orElseThrow());
      sharer.accept(cell);
    }
    return new IndexBuilder(worker, snapshot, BaseIndex.NONE, cache).contractLevels(cells);
  }

  /**
   * Collective: writes a part for each cell, with the cell's index, then the {@link IndexSummary},
   * a part for each group of each level, and the {@link TopGraphStripes}.
   *
   * @throws IllegalArgumentException if the snapshot has float64 weights
   */
  public static IndexOutput buildIndex(
      Worker worker, AssignedSnapshot snapshot, BaseIndex base, IndexCache cache) {
    if (!snapshot.layout().weightFormat().toDistanceLayout().isAssociative()) {
      throw new IllegalArgumentException("a snapshot with float64 weights cannot be indexed");
    }
    IndexBuilder builder = new IndexBuilder(worker, snapshot, base, cache);
    return builder.contractLevels(
        builder.contractCells(EdgePruner.pruneEdges(worker, snapshot), new HashMap<>()));
  }

  /**
   * Collective: false if the borders are wide and the cells that it adds to {@code sample} remain
   * large.
   */
  private boolean isContractible(
      EdgePruner.Result pruned, Map<Integer, PartBuilder.Output> sample) {
    return !EdgePruner.hasWideBorders(snapshot.layout(), pruned.boundaryVertexCount())
        || contractSample(pruned, sample) <= MAX_CORE_EDGE_SHARE;
  }

  /** Collective: adds this worker's first cell, and returns the share of edges that all keep. */
  private double contractSample(EdgePruner.Result pruned, Map<Integer, PartBuilder.Output> sample) {
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    long[] counts = new long[2];
    if (cellIndexes.length > 0) {
      BuiltPart built =
          sample.computeIfAbsent(cellIndexes[0], cell -> buildCell(pruned, cell)).built();
      counts =
          new long[] {
            PartBuilder.countPrimaryEdges(built.core().layout(), built.core().sources()),
            built.inputEdgeCount()
          };
    }
    long[] totals = exchange.allReduce(counts, Exchange.Reducer.SUM);
    return (double) totals[0] / Math.max(1, totals[1]);
  }

  private List<BuiltPart> contractCells(
      EdgePruner.Result pruned, Map<Integer, PartBuilder.Output> sample) {
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    List<BuiltPart> cells = new ArrayList<>();
    for (int cellIndex : cellIndexes) {
      PartBuilder.Output output =
          Objects.requireNonNullElseGet(
              sample.remove(cellIndex), () -> buildCell(pruned, cellIndex));
      storePart(output);
      cells.add(output.built());
      worker.reportProgress("contract", CELL_PROGRESS_SHARE * cells.size() / cellIndexes.length);
    }
    return cells;
  }

  private PartBuilder.Output buildCell(EdgePruner.Result pruned, int cellIndex) {
    exchange.checkAborted();
    // Bypasses the cache: indexed jobs do not read the cell again.
    return partBuilder.buildCell(snapshot.openReader(), cellIndex, pruned.cells().get(cellIndex));
  }

  private void storePart(PartBuilder.Output output) {
    if (output.content() == null) {
      partBuilder.base().sharePart(output.partIndex());
    } else {
      worker.writePart(output.partIndex(), output.content());
      output.cacheWriter().accept(cache);
    }
  }

  /**
   * Collective: builds all levels above this worker's {@code cells}, whose parts are stored. Clears
   * the list to free their cores.
   */
  private IndexOutput contractLevels(List<BuiltPart> cells) {
    int cellCount = snapshot.layout().countCells();
    int arcsPerEdge = directed ? 1 : 2;
    List<CoreCell> cores = new ArrayList<>(cells.stream().map(BuiltPart::core).toList());
    long coreEdgeCount = cores.stream().mapToLong(core -> core.sources().length).sum();
    long coreArcCount = Reductions.sumValue(exchange, arcsPerEdge * coreEdgeCount);
    long totalSweepArcCount =
        Reductions.sumValue(exchange, cells.stream().mapToLong(BuiltPart::sweepArcCount).sum());
    cells.clear();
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
      top.groups().forEach(this::storePart);
      List<CoreCell> members = new ArrayList<>(top.listCores());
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
    for (CoreCell core : top.listCores()) {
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
        true);
  }

  /**
   * Collective: merges and contracts each of {@code groups}; {@code cores} are of any members. A
   * raster keeps a fifth of its edges in them, so the list is cleared once they are sent, and a
   * group is freed once it is contracted.
   */
  private BuiltLevel contractLevel(
      List<CoreCell> cores, CellGroups groups, int level, int firstPart) {
    long[] groupArcCounts = countGroupArcs(cores, groups);
    int[] rankOfGroup =
        GroupAssigner.assignGroups(
            level, groups.countGroups(), groupArcCounts, exchange.getWorkerCount());
    int[] rankOfMember = new int[groups.countMembers()];
    Arrays.setAll(rankOfMember, member -> rankOfGroup[groups.findGroup(member)]);
    SortedMap<Integer, CoreCell> members = sendCores(cores, rankOfMember);
    cores.clear();
    Map<Integer, long[]> addressesByMember = new HashMap<>();
    List<GroupMerger> mergers = new ArrayList<>();
    for (int group :
        IntStream.range(0, rankOfGroup.length)
            .filter(index -> rankOfGroup[index] == exchange.getRank())
            .toArray()) {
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
    members.clear();
    List<PartBuilder.Output> outputs = new ArrayList<>();
    while (!mergers.isEmpty()) {
      GroupMerger merger = mergers.removeFirst();
      outputs.add(partBuilder.buildGroup(firstPart + merger.group, merger, addressesByMember));
    }
    return summarizeLevel(groups, outputs, firstPart, groupArcCounts);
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
      CellGroups groups, List<PartBuilder.Output> ownGroups, int firstPart, long[] groupArcCounts) {
    long arcCount = 0;
    long memoryBytes = 0;
    long vertexCount = 0;
    long groupSweepArcCount = 0;
    for (PartBuilder.Output group : ownGroups) {
      CoreCell core = group.built().core();
      SearchGraph remaining = core.buildGraph(directed);
      arcCount += remaining.getArcCount();
      memoryBytes += remaining.getMemoryBytes();
      vertexCount += core.layout().ownedCount();
      groupSweepArcCount += group.built().sweepArcCount();
    }
    long[] totals =
        exchange.allReduce(
            new long[] {arcCount, memoryBytes, vertexCount, groupSweepArcCount},
            Exchange.Reducer.SUM);
    IndexLevel level =
        new IndexLevel(groups, firstPart, groupArcCounts, totals[2], totals[0], totals[1]);
    return new BuiltLevel(level, ownGroups, totals[3]);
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
            CoreCell core =
                CoreCell.read(
                    records, snapshot.layout().weightFormat().toDistanceLayout().getWordCount());
            members.put(core.layout().cellIndex(), core);
          }
        });
    return members;
  }
}
