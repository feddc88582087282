package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.DistanceRows.BLOCK_WIDTH;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.batch.BatchSizer;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.engine.deltastepping.SearchOptions;
import io.deltaspan.engine.deltastepping.SourceBatchSearch;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceGraph;
import io.deltaspan.engine.deltastepping.multisource.MultiSourceSearch;
import io.deltaspan.engine.deltastepping.single.CellTable;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceCodec;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.Exchange;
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
import java.util.stream.IntStream;

/** One worker's part of a batch of the {@link CoreSearchStrategy}. */
public final class CoreBatch {
  private static final double NANOS_PER_SWEPT_VERTEX = 3;

  /** The lanes of the widest sweep. Only the memory makes a batch narrower. */
  private static final int FULL_WIDTH = 512;

  /** A cell or a group, and a source. */
  private record SearchKey(int index, int source) {}

  private final Worker worker;
  private final Exchange exchange;
  private final AssignedSnapshot snapshot;
  private final PartSource indexParts;
  private final DistanceLayout layout;
  private final IndexLevel level;
  private final CellGroups groups;
  private final int[] rankOfGroup;
  private final SortedMap<Integer, GroupIndex> ownGroups = new TreeMap<>();
  private final List<SearchGraph> ownGraphs;
  private final Map<SearchKey, UpwardSearch> cellSearches = new HashMap<>();
  private final Map<SearchKey, UpwardSearch> groupSearches = new HashMap<>();

  /** The encoded rows of this worker's cells, for each block of sources. */
  private final Map<Integer, List<byte[]>> blocksByCell = new HashMap<>();

  private final boolean usesLanes;
  private final double searchNanos;
  private final double searchProgressShare;
  private long sweptArcCount;

  /**
   * Collective. Searches with a {@link MultiSourceSearch} if {@code usesLanes}, or else a {@link
   * CellTable}.
   */
  public CoreBatch(
      Worker worker, AssignedSnapshot snapshot, PartSource indexParts, boolean usesLanes) {
    this.usesLanes = usesLanes;
    this.worker = worker;
    this.snapshot = snapshot;
    this.indexParts = indexParts;
    exchange = worker.getExchange();
    layout = snapshot.layout().weightFormat().toDistanceLayout();
    level = IndexSummary.load(indexParts, snapshot.layout().countCells()).levels.getFirst();
    groups = level.groups();
    searchNanos =
        CoreSearchStrategy.estimateSearchNanos(snapshot.layout(), level, FULL_WIDTH, usesLanes)
            / FULL_WIDTH;
    searchProgressShare =
        searchNanos
            / (searchNanos + NANOS_PER_SWEPT_VERTEX * (double) snapshot.layout().vertexCount() + 1);
    rankOfGroup = level.assignGroups(exchange.getWorkerCount());
    for (int group = 0; group < rankOfGroup.length; group++) {
      if (rankOfGroup[group] == exchange.getRank()) {
        exchange.checkAborted();
        ownGroups.put(group, level.loadGroup(indexParts, group));
      }
    }
    ownGraphs = level.loadRemainingGraphs(exchange, indexParts, rankOfGroup);
  }

  /** Collective: computes a prefix of the request's sources, unless one exceeds the memory. */
  public Optional<SourceBatchOutput> runBatch(SourceBatchRequest request) {
    // The core's diameter sets the supersteps, so a narrower batch after a slow one is no shorter
    // (journal/separate-machines.md).
    int width = createBatchSizer().findWidth(worker, request.withoutPreviousBatch());
    return width > 0 ? Optional.of(searchSources(request, width)) : Optional.empty();
  }

  private SourceBatchOutput searchSources(SourceBatchRequest request, int width) {
    long[] sourceAddresses = Arrays.copyOf(request.sourceAddresses(), width);
    WeightFormat format = snapshot.layout().weightFormat();
    SourceBatchSearch search =
        usesLanes
            ? new MultiSourceSearch(
                exchange,
                MultiSourceGraph.build(
                    exchange, rankOfGroup, ownGraphs, layout.getWordCount(), null),
                format,
                sourceAddresses)
            : new CellTable(
                exchange,
                rankOfGroup,
                ownGraphs,
                format,
                width,
                SearchOptions.withInitialDelta(request.delta()));
    searchUpward(sourceAddresses, search);
    WorkCounters work =
        search.runSearch(
            fraction -> worker.reportProgress("search", searchProgressShare * fraction));
    exchange.exchangeRecords(
        outbox -> ownGroups.keySet().forEach(group -> sweepGroup(outbox, search, group, width)),
        (_, records) -> {
          while (records.hasRemaining()) {
            blocksByCell
                .computeIfAbsent(records.getVarInt(), _ -> new ArrayList<>())
                .add(records.getByteArray());
          }
        });
    SourceBatchTotals totals = sweepCells(width);
    exchange.recordWork(sweptArcCount, 0);
    long[] sweepWork =
        exchange.allReduce(
            new long[] {sweptArcCount, sweptArcCount},
            (left, right) -> new long[] {Math.max(left[0], right[0]), left[1] + right[1]});
    // The relaxations are counted against all arcs of the snapshot, not those of the core.
    long arcCount = (snapshot.layout().directed() ? 1 : 2) * snapshot.layout().edgeCount() * width;
    return new SourceBatchOutput(
        totals.collectTotals(exchange),
        work.withRelaxations(0, arcCount - work.reachedArcCount())
            .add(WorkCounters.ofWork(sweepWork[0], sweepWork[1], exchange.getWorkerCount()))
            .add(WorkCounters.collectTraffic(exchange)));
  }

  private BatchSizer createBatchSizer() {
    List<SweepProgram> programs = ownGroups.values().stream().map(GroupIndex::program).toList();
    long vertexCount = level.remainingVertexCount() / exchange.getWorkerCount();
    return new BatchSizer(
        programs.stream().mapToLong(SweepProgram::getMemoryBytes).sum()
            + (usesLanes
                ? MultiSourceGraph.estimateBuildBytes(ownGraphs)
                : ownGraphs.stream().mapToLong(SearchGraph::getMemoryBytes).sum())
            + programs.stream().mapToLong(BatchSweeper::estimateGroupBytes).max().orElse(0),
        // The encoded rows of the cells arrive while the table is still in use.
        (usesLanes
                ? MultiSourceSearch.estimateLaneBytes(layout.getWordCount())
                    * ownGraphs.stream()
                        .mapToLong(
                            graph ->
                                graph.layout.getFirstGhost() + graph.layout.hubIndexes().length)
                        .sum()
                : ownGraphs.stream().mapToLong(SearchGraph::getBytesPerSource).sum())
            + (long) Long.BYTES * layout.getWordCount() * vertexCount,
        programs.stream().mapToInt(SweepProgram::countInputWords).max().orElse(0),
        searchNanos / exchange.getWorkerCount(),
        usesLanes ? FULL_WIDTH : BLOCK_WIDTH,
        BLOCK_WIDTH);
  }

  /** Collective: searches upward in each source's cell and group, and seeds {@code search}. */
  private void searchUpward(long[] sourceAddresses, SourceBatchSearch search) {
    int wordCount = layout.getWordCount();
    exchange.exchangeRecords(
        outbox -> {
          for (int source = 0; source < sourceAddresses.length; source++) {
            int cell = VertexAddress.getCellIndex(sourceAddresses[source]);
            if (snapshot.rankOfCell()[cell] == exchange.getRank()) {
              int localIndex = VertexAddress.getLocalIndex(sourceAddresses[source]);
              UpwardSearch upward = UpwardSearch.runSearch(layout, loadProgram(cell), localIndex);
              cellSearches.put(new SearchKey(cell, source), upward.dropCoreDistances());
              upward.writeExit(
                  layout, outbox.beginRecord(rankOfGroup[groups.findGroup(cell)]).putInt(source));
            }
          }
        },
        (_, records) -> {
          while (records.hasRemaining()) {
            int source = records.getInt();
            int cell = VertexAddress.getCellIndex(sourceAddresses[source]);
            int group = groups.findGroup(cell);
            UpwardSearch upward =
                UpwardSearch.runSearch(
                    layout,
                    Objects.requireNonNull(ownGroups.get(group)),
                    cell - groups.firstMembers()[group],
                    DistanceCodec.readDistances(records, wordCount));
            search.addSeeds(source, group, upward.coreDistances(), layout);
            groupSearches.put(new SearchKey(group, source), upward.dropCoreDistances());
          }
        });
  }

  private SweepProgram loadProgram(int cell) {
    return CellIndex.loadPart(indexParts, cell).program();
  }

  private static List<UpwardSearch> listSearches(
      Map<SearchKey, UpwardSearch> searches, int index, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(source -> searches.getOrDefault(new SearchKey(index, source), UpwardSearch.EMPTY))
        .toList();
  }

  /** Sends the rows of the group's cells, and writes its part. */
  private void sweepGroup(Exchange.Outbox outbox, SourceBatchSearch search, int group, int width) {
    GroupIndex index = Objects.requireNonNull(ownGroups.get(group));
    List<byte[]> columns = new ArrayList<>();
    for (int first = 0; first < width; first += BLOCK_WIDTH) {
      exchange.checkAborted();
      int firstSource = first;
      List<byte[]> outputs =
          BatchSweeper.getInstance(layout)
              .sweepGroup(
                  index,
                  rows -> search.takeRows(group, firstSource, rows.getWidth(), rows.getArray()),
                  listSearches(groupSearches, group, first, Math.min(width, first + BLOCK_WIDTH)),
                  true);
      int cell = groups.firstMembers()[group];
      for (byte[] rows : outputs.subList(0, outputs.size() - 1)) {
        outbox.beginRecord(snapshot.rankOfCell()[cell]).putVarLong(cell++).putByteArray(rows);
      }
      columns.add(outputs.getLast());
    }
    sweptArcCount += (long) index.program().inArcs().getArcCount() * width;
    worker.writePart(
        groups.getBatchPartIndex(group), SourceBatchPart.concatenate(columns, new byte[0]));
  }

  private SourceBatchTotals sweepCells(int width) {
    int[] cells = snapshot.getCellsOfRank(exchange.getRank());
    List<byte[]> cellTotals = new ArrayList<>();
    for (int cell : cells) {
      SweepProgram program = loadProgram(cell);
      byte[] part =
          BatchSweeper.getInstance(layout)
              .sweepCell(
                  program,
                  Objects.requireNonNull(blocksByCell.remove(cell)),
                  listSearches(cellSearches, cell, 0, width),
                  worker.getMemoryBudgetBytes(),
                  exchange::checkAborted);
      worker.writePart(cell, part);
      cellTotals.add(SourceBatchPart.readTrailer(part));
      sweptArcCount += (long) program.inArcs().getArcCount() * width;
      worker.reportProgress(
          "sweep",
          1 - (1 - searchProgressShare) * (cells.length - cellTotals.size()) / cells.length);
    }
    SourceBatchTotals totals = new SourceBatchTotals(snapshot.layout().weightFormat(), width);
    SweepTotals.addEncoded(width, cellTotals).addTo(totals);
    return totals;
  }
}
