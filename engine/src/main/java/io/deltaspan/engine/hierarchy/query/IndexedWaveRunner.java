package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.deltastepping.CellTable;
import io.deltaspan.engine.deltastepping.ReplicatedSearch;
import io.deltaspan.engine.deltastepping.SearchGraph;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.SourceTotals;
import io.deltaspan.engine.deltastepping.WaveOutput;
import io.deltaspan.engine.deltastepping.WaveRequest;
import io.deltaspan.engine.deltastepping.WaveSearch;
import io.deltaspan.engine.deltastepping.WaveWidth;
import io.deltaspan.engine.hierarchy.AssignedLevel;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.GroupOwners;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Computes and stores one wave of sources with an index: an upward search in each source's cell, a
 * {@link CoreSearch} per level, and a sweep of every cell. The sweep computes every distance, but
 * only the distances that the first level leaves and the checksums of all are stored; {@link
 * IndexedWaveReader} repeats it.
 *
 * <p>If the top graph or the upper levels exceed the memory budget, the wave uses only the first
 * level, and searches what that leaves with {@link CellTable}.
 */
public final class IndexedWaveRunner {
  private static final double ESTIMATED_NANOS_PER_TOP_ARC = 40;
  private static final double ESTIMATED_NANOS_PER_SWEEP_ARC = 0.1;

  /** The cost of a sweep of two words, and of a scalar sweep of more, relative to 32-bit lanes. */
  private static final int PAIR_COST_FACTOR = 6;

  private static final int SCALAR_COST_FACTOR = 100;

  /** A top graph of this size is always replicated. One worker searches it in about 1 s. */
  private static final long SMALL_TOP_BYTES = 256 << 20;

  /** The arcs of the merged graph are one array of ints. */
  private static final long MAX_TOP_BYTES = 6L << 30;

  /**
   * A larger top graph is replicated if at least one worker in this many has a source to search.
   * The distributed search leaves workers idle by that factor (journal/uniform-regions.md).
   */
  private static final int DISTRIBUTED_IMBALANCE = 4;

  /** Merging the top graph briefly takes this many times its size, once per node. */
  private static final int MERGE_MEMORY_FACTOR = 3;

  /** The state and the encoded result of one search of the top graph. */
  private static final int SEARCH_BYTES_PER_WORD = 48;

  private final Worker worker;
  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final PartSource indexParts;
  private final IndexSummary summary;
  private final Map<Integer, SweepProgram> programsByCell = new TreeMap<>();
  private final List<AssignedLevel> levels = new ArrayList<>();

  /** This worker's share of the graph that {@link CellTable} searches, if it is used. */
  private final List<SearchGraph> distributedGraphs = new ArrayList<>();

  private IndexedWaveRunner(Worker worker, AssignedSnapshot snapshot, PartSource indexParts) {
    this.worker = worker;
    this.snapshot = snapshot;
    this.indexParts = indexParts;
    exchange = worker.getExchange();
    summary = IndexSummary.load(indexParts, snapshot.layout().countCells());
    levels.add(AssignedLevel.loadLevel(exchange, indexParts, summary, 0, 1));
    for (int cellIndex : snapshot.getCellsOfRank(exchange.getRank())) {
      exchange.checkAborted();
      programsByCell.put(cellIndex, CellIndex.loadPart(indexParts, cellIndex).program());
    }
  }

  /**
   * Collective: computes a prefix of the request's sources, and writes a {@link WavePart} for each
   * cell, with the cell's index, and then for each group of the first level.
   */
  public static WaveOutput runWave(
      Worker worker, AssignedSnapshot snapshot, PartSource indexParts, WaveRequest request) {
    int workerCount = worker.getExchange().getWorkerCount();
    int searcherCount =
        Math.min(request.sourceAddresses().length, ReplicatedSearch.countSearchers(workerCount));
    return runWave(
        worker,
        snapshot,
        indexParts,
        request,
        DISTRIBUTED_IMBALANCE * searcherCount >= workerCount ? MAX_TOP_BYTES : SMALL_TOP_BYTES);
  }

  /** Searches a top graph of more than {@code maxReplicatedBytes} with {@link CellTable}. */
  public static WaveOutput runWave(
      Worker worker,
      AssignedSnapshot snapshot,
      PartSource indexParts,
      WaveRequest request,
      long maxReplicatedBytes) {
    return new IndexedWaveRunner(worker, snapshot, indexParts).runWave(request, maxReplicatedBytes);
  }

  private WaveOutput runWave(WaveRequest request, long maxReplicatedBytes) {
    boolean replicated = loadUpperLevels(request.sourceAddresses().length, maxReplicatedBytes);
    if (!replicated) {
      return CoreWaveRunner.runWave(worker, snapshot, indexParts, request);
    }
    int width = describeCosts(replicated).chooseWidth(worker, request);
    long[] sourceAddresses = Arrays.copyOf(request.sourceAddresses(), width);
    WaveSweep.Result result =
        new WaveSweep(worker, snapshot, programsByCell, levels)
            .sweepSources(createTopSearch(replicated, width, request.delta()), sourceAddresses);
    List<SourceTotals> sources = result.totals().collectTotals(exchange);
    return new WaveOutput(sources, result.work().add(WorkCounters.collectTraffic(exchange)));
  }

  /**
   * Collective: loads the levels above the first and returns true if they and the top graph fit on
   * all workers. Otherwise loads {@link #distributedGraphs}.
   */
  private boolean loadUpperLevels(int sourceCount, long maxReplicatedBytes) {
    long topBytes = summary.levels.getLast().remainingBytes();
    boolean fits = topBytes <= maxReplicatedBytes;
    for (int level = 1; fits && level < summary.levels.size(); level++) {
      levels.add(AssignedLevel.loadLevel(exchange, indexParts, summary, level, sourceCount));
      fits = estimateFixedBytes() <= worker.getMemoryBudgetBytes();
    }
    fits &=
        estimateReplicaBytes(MERGE_MEMORY_FACTOR) + estimateFixedBytes()
            <= worker.getMemoryBudgetBytes();
    if (fits && ReplicatedSearch.findSearcherIndex(exchange, sourceCount) >= 0) {
      // Fills the cache while other workers still load their groups.
      summary.loadMergedGraph(indexParts);
    }
    if (exchange.allReduce(new long[] {fits ? 1 : 0}, Exchange.Reducer.MIN)[0] == 1) {
      return true;
    }
    levels.subList(1, levels.size()).clear();
    for (int group : levels.getFirst().ownGroups().keySet()) {
      int partIndex = summary.levels.getFirst().firstPart() + group;
      distributedGraphs.add(indexParts.getDecoded(partIndex, GroupIndex.REMAINING_GRAPH));
    }
    return false;
  }

  /** Returns this worker's share of the node's copies of the top graph, plus one search. */
  private long estimateReplicaBytes(int copyCount) {
    IndexLevel top = summary.levels.getLast();
    int wordCount = snapshot.layout().weightFormat().toDistanceLayout().getWordCount();
    return copyCount * top.remainingBytes() / worker.countNodeWorkers()
        + top.remainingVertexCount() * wordCount * SEARCH_BYTES_PER_WORD;
  }

  private long estimateFixedBytes() {
    long groupSweepBytes =
        levels.stream().mapToLong(AssignedLevel::estimateSweepBytes).max().orElse(0);
    long cellSweepBytes =
        programsByCell.values().stream()
            .mapToLong(
                program ->
                    CellSweeper.estimateBytes(program)
                        + 8L * GroupOwners.BLOCK_WIDTH * program.countInputWords())
            .max()
            .orElse(0);
    return programsByCell.values().stream().mapToLong(SweepProgram::getMemoryBytes).sum()
        + levels.stream().mapToLong(AssignedLevel::getMemoryBytes).sum()
        + distributedGraphs.stream().mapToLong(SearchGraph::getMemoryBytes).sum()
        + Math.max(groupSweepBytes, cellSweepBytes);
  }

  private WaveWidth describeCosts(boolean replicated) {
    Collection<SweepProgram> programs = programsByCell.values();
    long sweepArcCount =
        programs.stream().mapToLong(program -> program.inArcs().getArcCount()).sum();
    IndexLevel top = summary.levels.get(levels.size() - 1);
    int workerCount = exchange.getWorkerCount();
    int searcherCount = replicated ? ReplicatedSearch.countSearchers(workerCount) : workerCount;
    int costFactor =
        switch (snapshot.layout().weightFormat().toDistanceLayout().getWordCount()) {
          case 1 -> 1;
          case 2 -> PAIR_COST_FACTOR;
          default -> SCALAR_COST_FACTOR;
        };
    return new WaveWidth(
        estimateFixedBytes() + (replicated ? estimateReplicaBytes(1) : 0),
        distributedGraphs.stream().mapToLong(SearchGraph::getBytesPerSource).sum()
            + levels.stream().mapToLong(AssignedLevel::estimateBytesPerSource).sum()
            + programs.stream()
                .mapToLong(program -> WavePart.getMaxColumnBytes(program.countInputWords()))
                .sum(),
        levels.getFirst().ownGroups().values().stream()
            .mapToInt(group -> group.program().countInputWords())
            .max()
            .orElse(0),
        ESTIMATED_NANOS_PER_TOP_ARC * (double) top.remainingArcCount() / searcherCount
            + ESTIMATED_NANOS_PER_SWEEP_ARC * costFactor * (double) sweepArcCount,
        Math.max(GroupOwners.BLOCK_WIDTH, replicated ? workerCount : 0),
        GroupOwners.BLOCK_WIDTH);
  }

  private WaveSearch createTopSearch(boolean replicated, int width, long delta) {
    WeightFormat format = snapshot.layout().weightFormat();
    GroupOwners owners = levels.getLast().owners();
    if (replicated) {
      return new ReplicatedSearch(
          exchange,
          owners::getRank,
          () -> summary.loadMergedGraph(indexParts),
          summary.levels.getLast().remainingArcCount(),
          format,
          width);
    }
    int[] rankOfGroup = new int[owners.groupCount()];
    Arrays.setAll(rankOfGroup, group -> owners.getRank(group, 0));
    return new CellTable(
        exchange,
        rankOfGroup,
        distributedGraphs,
        format,
        width,
        SearchOptions.withInitialDelta(delta));
  }
}
