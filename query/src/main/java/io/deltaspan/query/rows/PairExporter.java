package io.deltaspan.query.rows;

import static io.deltaspan.query.rows.ExportSelection.requireValid;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.PairBlock;
import io.deltaspan.common.Futures;
import io.deltaspan.common.OrderedWindow;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.engine.route.RouteOptions;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.artifact.CatalogLocator;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.routes.KeyGroups;
import io.deltaspan.query.routes.ResultCells;
import io.deltaspan.query.routes.RouteService;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.TableFormat;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plans and encodes the exports whose rows depend on more than one cell. A piece has consecutive
 * pairs of a {@link PairBlock}, and so few sources, whose routes share most of their work. The node
 * that gets its request assembles it from the cells (journal/bulk-routes.md).
 */
public record PairExporter(
    ResultCatalog results,
    VertexResolver resolver,
    CatalogLocator locator,
    SplitService splits,
    RouteService routes) {
  /** The request of every piece repeats its block. */
  private static final int MAX_BLOCK_TARGET_COUNT = 1 << 16;

  private static final int MAX_BLOCK_PAIR_COUNT = 1 << 13;

  /** The plan counts the edges of every route, without a response to its client. */
  private static final int MAX_ROUTE_COUNT = 20_000_000;

  /** One block of a sweep. */
  private static final int COMPARED_SOURCE_COUNT = 64;

  private static final int MAX_ADDRESS_COUNT = 16;
  private static final RouteOptions EDGE_COUNTS =
      new RouteOptions(RouteOptions.Detail.SUMS, List.of(), true);

  private record CellBlock(int cell, PairBlock block) {}

  /** The cuts of one piece of {@code blocks[blockIndex]} by its rows, with its end. */
  private record RouteCuts(int blockIndex, LongArrayList ends) {}

  ExportPlan planExport(ResultCatalog.Result result, ListedIds ids) {
    ExportRequest request = ids.getRequest();
    ExportRequest.Pairs pairs = request.pairs();
    List<String> targets = request.targets();
    checkBase(request);
    PairSelection selection =
        PairSelection.parse(results, result, request, pairs != null || targets != null);
    List<String> notes = new ArrayList<>();
    compareSnapshots(selection, notes);
    List<CellBlock> blocks;
    if (pairs != null) {
      requireValid(
          targets == null && selection.nearestCount() == 0,
          "pairs exclude targets, --nearest and --nearest-count");
      blocks = cutPairs(selection, ids.resolvePairs(pairs, selection.filters().sourceIndexes()));
    } else {
      blocks = targets == null ? cutCells(selection) : cutTargets(selection, ids.resolveTargets());
    }
    notes.addAll(ids.getNotes());
    ExportSelection base = selection.base();
    if (base != null && selection.nearestCount() == 0) {
      requireBaseSources(
          selection,
          base,
          blocks.stream()
              .map(block -> selection.listSources(block.block()))
              .distinct()
              .flatMapToInt(Arrays::stream));
    }
    notes.addAll(describeIds(selection, pairs == null ? targets : pairs.vertices()));
    if (selection.hasRoutes()) {
      blocks = cutRoutes(selection, blocks);
    }
    if (blocks.isEmpty()) {
      // An export without rows still has its header or schema.
      long[] addresses = selection.listsVertices() ? new long[0] : null;
      blocks = List.of(new CellBlock(0, new PairBlock(null, addresses, false, 1, new long[2])));
    }
    return new ExportPlan(
        request.withoutTargets(),
        blocks.stream().map(block -> describeBlock(selection, block)).toList(),
        blocks.stream()
            .mapToLong(block -> estimatePieceBytes(selection, block.cell(), block.block()))
            .max()
            .orElseThrow(),
        notes);
  }

  /** Checks with the leader that the base job, if there is one, still exists. */
  private void checkBase(ExportRequest request) {
    if (request.base() != null) {
      var _ = results.openResult(request.base()).requireDistances();
    }
  }

  private static void compareSnapshots(PairSelection selection, List<String> notes) {
    ExportSelection base = selection.base();
    if (base == null) {
      return;
    }
    ResultCatalog.Result result = selection.getResult();
    requireValid(
        (result.names() == null) == (base.result().names() == null),
        "one of the job and its --base has text ids, and the other integer ids");
    requireValid(
        result.isInbound() == base.result().isInbound(),
        "the job and its --base have different directions");
    if (!selection.listsVertices()
        && base.result().layout().vertexCount() > result.layout().vertexCount()) {
      notes.add("the base's snapshot has vertices that the job's lacks, and they get no rows");
    }
  }

  /** The ids on routes are not examined. */
  private static List<String> describeIds(PairSelection selection, @Nullable List<String> listed) {
    ExportSelection filters = selection.filters();
    if (filters.result().names() == null || filters.format() != TableFormat.CSV) {
      return List.of();
    }
    Map<CsvIdNote, String> examples = new EnumMap<>(CsvIdNote.class);
    examples.putAll(filters.findSourceNotes());
    Objects.requireNonNullElse(listed, List.<String>of())
        .forEach(id -> CsvIdNote.recordExample(examples, id, filters.verbatimIds()));
    return CsvIdNote.describeExamples(examples);
  }

  private static List<CellBlock> cutPairs(PairSelection selection, ListedIds.Pairs pairs) {
    int size = Math.min(MAX_BLOCK_PAIR_COUNT, selection.getMaxPairCount());
    List<CellBlock> blocks = new ArrayList<>();
    // A block has no more combinations of a source and a cell than one of a table.
    long maxRunCount =
        (long) countBlockSources(selection) * selection.getResult().layout().countCells();
    for (int start = 0, end; start < pairs.sources().length; start = end) {
      int limit = Math.min(pairs.sources().length, start + size);
      long runCount = 1;
      for (end = start + 1; end < limit; end++) {
        runCount += pairs.startsRun(end) ? 1 : 0;
        if (runCount > maxRunCount) {
          break;
        }
      }
      int[] sources = Arrays.copyOfRange(pairs.sources(), start, end);
      long[] addresses = Arrays.copyOfRange(pairs.addresses(), start, end);
      blocks.add(
          new CellBlock(
              VertexAddress.getCellIndex(addresses[0]),
              new PairBlock(sources, addresses, true, size, null)));
    }
    return blocks;
  }

  private static List<CellBlock> cutTargets(PairSelection selection, long[] targets) {
    // Routes share their work by source, and other rows the sweeps of a cell.
    int tableSize =
        selection.findRouteOptions() == null
            ? Math.ceilDiv(selection.getMaxPairCount(), ResultCells.MAX_BLOCK_SOURCE_COUNT)
            : MAX_BLOCK_TARGET_COUNT;
    int size = selection.nearestCount() > 0 ? MAX_BLOCK_PAIR_COUNT : tableSize;
    List<CellBlock> blocks = new ArrayList<>();
    for (int start = 0, end; start < targets.length; start = end) {
      end = Math.min(targets.length, start + size);
      if (end < targets.length) {
        // Each block sweeps its cells, so it ends with a cell if it can.
        long cellStart = VertexAddress.pack(VertexAddress.getCellIndex(targets[end]), 0);
        int found = Arrays.binarySearch(targets, cellStart);
        int firstOfCell = found >= 0 ? found : -found - 1;
        end = firstOfCell > start ? firstOfCell : end;
      }
      long[] addresses = Arrays.copyOfRange(targets, start, end);
      blocks.add(
          new CellBlock(
              VertexAddress.getCellIndex(addresses[0]),
              new PairBlock(
                  null, addresses, false, countPiecePairs(selection, addresses.length), null)));
    }
    return blocks;
  }

  private List<CellBlock> cutCells(PairSelection selection) {
    ExportSelection filters = selection.filters();
    int[] vertexCounts = filters.result().layout().cellVertexCounts();
    List<CellBlock> blocks = new ArrayList<>();
    ExportSelection base = selection.base();
    IntFunction<int[]> sourcesOfCell =
        base == null
            ? filters::selectSourcesInRange
            : selection.nearestCount() > 0
                ? _ -> filters.sourceIndexes()
                : findChangedSources(selection, base);
    for (int cell = 0; cell < vertexCounts.length; cell++) {
      int[] sources = sourcesOfCell.apply(cell);
      if (sources.length > 0 && vertexCounts[cell] > 0) {
        boolean hasAllSources =
            selection.nearestCount() > 0 || sources.length == filters.sourceIndexes().length;
        int pairCount = countPiecePairs(selection, vertexCounts[cell]);
        blocks.add(
            new CellBlock(
                cell, new PairBlock(hasAllSources ? null : sources, null, false, pairCount, null)));
      }
    }
    return blocks;
  }

  /** A local change leaves most sources unchanged in most cells, which their nodes find quickly. */
  private IntFunction<int[]> findChangedSources(PairSelection selection, ExportSelection base) {
    int[] sources = selection.filters().sourceIndexes();
    requireBaseSources(selection, base, Arrays.stream(sources));
    int[] baseSources = KeyGroups.selectInts(selection.mapSourcesToBase(), sources);
    ResultCells cells = routes.openCells(selection.getResult());
    List<List<long[]>> blocks = new ArrayList<>();
    for (int start = 0; start < sources.length; start += COMPARED_SOURCE_COUNT) {
      int end = Math.min(sources.length, start + COMPARED_SOURCE_COUNT);
      blocks.add(
          cells.findChangedSources(
              base.result(),
              Arrays.copyOfRange(sources, start, end),
              Arrays.copyOfRange(baseSources, start, end),
              selection.filters().maxDistance()));
    }
    return cell ->
        blocks.stream()
            .flatMapToLong(block -> Arrays.stream(block.get(cell)))
            .mapToInt(source -> (int) source)
            .toArray();
  }

  private static void requireBaseSources(
      PairSelection selection, ExportSelection base, IntStream sources) {
    List<String> names = PairTable.listSourceNames(selection.filters());
    var _ =
        base.result()
            .requireDistances()
            .findSourceIndexes(sources.distinct().mapToObj(names::get).toList());
  }

  private static int countBlockSources(PairSelection selection) {
    return selection.findRouteOptions() == null || selection.nearestCount() > 0
        ? ResultCells.MAX_BLOCK_SOURCE_COUNT
        : ResultCells.countBlockSources(selection.getResult().layout());
  }

  /** A piece has whole sources if it can: a power of two of them, which fills a sweep's lanes. */
  private static int countPiecePairs(PairSelection selection, int vertexCount) {
    int maxPairCount = selection.getMaxPairCount();
    int sourceCount =
        Math.min(countBlockSources(selection), Integer.highestOneBit(maxPairCount / vertexCount));
    return sourceCount == 0 ? maxPairCount : sourceCount * vertexCount;
  }

  /** Counts the edges of all routes, and cuts the pieces again by their rows. */
  private List<CellBlock> cutRoutes(PairSelection selection, List<CellBlock> blocks) {
    List<LongArrayList> cuts =
        Stream.generate(() -> LongArrayList.of(0)).limit(blocks.size()).toList();
    AtomicLong routeCount = new AtomicLong();
    Stream<int[]> pieces =
        IntStream.range(0, blocks.size())
            .boxed()
            .flatMap(
                index ->
                    IntStream.range(
                            0,
                            selection.countPieces(
                                blocks.get(index).cell(), blocks.get(index).block()))
                        .mapToObj(piece -> new int[] {index, piece}));
    try {
      OrderedWindow.runTasks(
          pieces.iterator(),
          routes::countThreads,
          piece ->
              routes.submitTask(
                  () ->
                      new RouteCuts(
                          piece[0],
                          cutPiece(selection, blocks.get(piece[0]), piece[1], routeCount))),
          piece -> cuts.get(piece.blockIndex()).addAll(piece.ends()));
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    return IntStream.range(0, blocks.size())
        .mapToObj(
            index ->
                new CellBlock(
                    blocks.get(index).cell(),
                    blocks.get(index).block().withCuts(cuts.get(index).toLongArray())))
        .toList();
  }

  private LongArrayList cutPiece(
      PairSelection selection, CellBlock block, int index, AtomicLong routeCount) {
    PairTable table = readPiece(selection, block.cell(), block.block(), index);
    requireValid(
        routeCount.addAndGet(table.rows.length) <= MAX_ROUTE_COUNT,
        "an export has at most %d routes; select fewer pairs, or export their --predecessors"
            .formatted(MAX_ROUTE_COUNT));
    long[] rowCounts = new long[table.sources.length / table.slotsPerPair];
    Arrays.stream(table.rows)
        .filter(slot -> !table.isReached(slot))
        .forEach(slot -> rowCounts[slot / table.slotsPerPair]++);
    table.traceRoutes(
        EDGE_COUNTS,
        (tree, slots) -> {
          long[] edgeCounts = tree.computeSums(0);
          for (int target = 0; target < slots.length; target++) {
            rowCounts[slots[target] / table.slotsPerPair] += edgeCounts[tree.getTargetNode(target)];
          }
        });
    long start = selection.findCut(block.cell(), block.block(), index);
    int maxRowCount = selection.getMaxRowCount();
    LongArrayList ends = new LongArrayList();
    long rowCount = 0;
    for (int pair = 0; pair < rowCounts.length; pair++) {
      if (pair > 0 && rowCount + rowCounts[pair] > maxRowCount) {
        ends.add(start + pair);
        rowCount = 0;
      }
      rowCount += rowCounts[pair];
    }
    ends.add(start + rowCounts.length);
    return ends;
  }

  private PairTable readPiece(PairSelection selection, int cell, PairBlock block, int index) {
    return new PairTable(
        routes,
        resolver,
        selection,
        cell,
        block,
        selection.findCut(cell, block, index),
        selection.findCut(cell, block, index + 1));
  }

  /** Any node can assemble a piece; those that store its cells save some transfers. */
  private ExportPlan.CellPieces describeBlock(PairSelection selection, CellBlock block) {
    long[] addresses = block.block().addresses();
    IntStream cells =
        addresses == null
            ? IntStream.of(block.cell())
            : Arrays.stream(addresses).mapToInt(VertexAddress::getCellIndex).distinct();
    List<String> nodes =
        cells
            .mapToObj(cell -> locator.findLiveReplicaNodes(selection.getResult().getBlobId(cell)))
            .flatMap(List::stream)
            .filter(replicaNode -> !splits.isAvoided(replicaNode.node().address()))
            .map(NodeRecord::httpAddress)
            .distinct()
            .limit(MAX_ADDRESS_COUNT)
            .toList();
    int pieceCount = selection.countPieces(block.cell(), block.block());
    return new ExportPlan.CellPieces(block.cell(), pieceCount, null, nodes, null, block.block());
  }

  private static long estimatePieceBytes(PairSelection selection, int cell, PairBlock block) {
    return selection.estimatePieceBytes(
        Math.min(block.piecePairCount(), selection.countPairs(cell, block)));
  }

  /** Validates {@code split}, and estimates its encoded size. */
  long estimateSplitBytes(ResultCatalog.Result result, ExportPiece split) {
    return estimatePieceBytes(
        PairSelection.parseSplit(results, result, split),
        split.cell(),
        Objects.requireNonNull(split.block()));
  }

  /** Returns a valid split as a whole file. */
  byte[] fetchSplit(String jobId, ExportPiece split) {
    checkBase(split.export());
    return results.readResult(jobId, result -> awaitTask(submitSplit(result, split)).getFirst());
  }

  private static <T> T awaitTask(Future<T> task) {
    try {
      return Futures.awaitResult(task);
    } finally {
      task.cancel(true);
    }
  }

  /**
   * Returns the sums of {@code attributeNames} by name: at the end of each edge of a route if
   * {@code listsEdges}, and otherwise at the end of the route alone. An unreachable pair has none.
   */
  public List<Map<String, String>> readSums(
      String jobId, String source, String vertex, List<String> attributeNames, boolean listsEdges) {
    ExportRequest request =
        ExportRequest.create(
            export -> {
              export.sum = attributeNames;
              export.routes = listsEdges;
            });
    return results.readResult(
        jobId,
        result -> {
          PairSelection selection = PairSelection.parse(results, result, request, true);
          PairBlock block =
              new PairBlock(
                  result.requireDistances().findSourceIndexes(List.of(source)),
                  resolver.resolveAddresses(result.snapshot(), "vertex", List.of(vertex)),
                  true,
                  1,
                  null);
          return awaitTask(
              routes.submitTask(
                  () -> new PairEncoder(readPiece(selection, 0, block, 0)).listSums()));
        });
  }

  /** Starts to encode {@code split} as a whole file. */
  Future<List<byte[]>> submitSplit(ResultCatalog.Result result, ExportPiece split) {
    PairSelection selection = PairSelection.parseSplit(results, result, split);
    PairBlock block = Objects.requireNonNull(split.block());
    return routes.submitTask(
        () ->
            List.of(
                new PairEncoder(readPiece(selection, split.cell(), block, split.index()))
                    .encodeTable()));
  }
}
