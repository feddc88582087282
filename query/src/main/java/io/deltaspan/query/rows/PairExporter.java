package io.deltaspan.query.rows;

import static io.deltaspan.query.rows.ExportSelection.requireValid;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.api.PairBlock;
import io.deltaspan.common.Futures;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.engine.route.RouteTracer;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.artifact.CatalogLocator;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.routes.KeyGroups;
import io.deltaspan.query.routes.ResultCells;
import io.deltaspan.query.routes.RouteService;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.TableFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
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
    RouteService routes,
    RouteCutter cutter) {
  /** The request of every piece repeats its block. */
  private static final int MAX_BLOCK_TARGET_COUNT = 1 << 16;

  private static final int MAX_BLOCK_PAIR_COUNT = 1 << 13;

  /** The sources that a plan lists for single cells. It is a response, or an entry of the log. */
  private static final int MAX_LISTED_SOURCE_COUNT = 1 << 20;

  /** One block of a sweep. */
  private static final int COMPARED_SOURCE_COUNT = 64;

  private static final int MAX_ADDRESS_COUNT = 16;

  record CellBlock(int cell, PairBlock block) {}

  /**
   * Identifies the pieces of one download, which are separate requests.
   *
   * @param sizeClass tells a small export from a large one with the same options
   */
  private record DownloadKey(String jobId, ExportRequest export, int sizeClass) {}

  ExportPlan planExport(ResultCatalog.Result result, ListedIds ids) {
    ExportRequest request = ids.getRequest();
    ExportRequest.Pairs pairs = request.pairs();
    List<String> targets = request.targets();
    checkBase(request);
    PairSelection selection =
        PairSelection.parse(results, resolver, result, request, pairs != null || targets != null);
    List<String> notes = new ArrayList<>();
    compareSnapshots(selection, notes);
    List<CellBlock> blocks;
    if (pairs != null) {
      requireValid(
          targets == null && selection.nearestCount() == 0,
          "pairs exclude targets, --nearest and --nearest-count");
      blocks = cutPairs(selection, ids.resolvePairs(pairs, selection.filters().sourceIndexes()));
    } else {
      blocks =
          targets == null
              ? cutCells(selection)
              : cutTargets(selection, ids.resolveTargets(), targets.size());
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
      blocks = cutter.cutBlocks(selection, request.withoutTargets(), blocks);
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

  /** See {@link RowSource#listCutParameters}. Most exports have none, like those of 0.3.0. */
  List<Object> listCutParameters(ResultCatalog.Result result, ExportRequest listedRequest) {
    ExportRequest request = new ListedIds(results, resolver, result, listedRequest).getRequest();
    List<String> targets = request.targets();
    PairSelection selection =
        PairSelection.parse(
            results, resolver, result, request, request.pairs() != null || targets != null);
    List<Object> parameters = new ArrayList<>();
    if (selection.hasLongRows()) {
      parameters.add("row_bytes=" + selection.estimateRowBytes());
    }
    if (targets != null
        && countPieceSources(selection, targets.size()) > countBlockSources(selection)) {
      parameters.add("piece_sources=" + countPieceSources(selection, targets.size()));
    }
    long cellSourceCount =
        (long) selection.filters().sourceIndexes().length * result.layout().countCells();
    if (!selection.listsVertices() && cellSourceCount > MAX_LISTED_SOURCE_COUNT) {
      parameters.add("listed_sources=" + MAX_LISTED_SOURCE_COUNT);
    }
    return parameters;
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

  private static List<CellBlock> cutTargets(
      PairSelection selection, long[] targets, int listedCount) {
    int sourceCount = countPieceSources(selection, listedCount);
    // Routes share their work by source, and other rows the sweeps of a cell.
    int tableSize =
        selection.findRouteOptions() == null
            ? Math.ceilDiv(selection.getNominalPairCount(), ResultCells.MAX_BLOCK_SOURCE_COUNT)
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
                  null,
                  addresses,
                  false,
                  countPiecePairs(selection, sourceCount, addresses.length),
                  null)));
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
    long listedCount = 0;
    for (int cell = 0; cell < vertexCounts.length; cell++) {
      int[] sources = sourcesOfCell.apply(cell);
      if (sources.length > 0 && vertexCounts[cell] > 0) {
        // The other sources have no rows in the cell, so a list only saves time.
        boolean hasAllSources =
            selection.nearestCount() > 0
                || sources.length == filters.sourceIndexes().length
                || listedCount + sources.length > MAX_LISTED_SOURCE_COUNT;
        listedCount += hasAllSources ? 0 : sources.length;
        int pairCount =
            countPiecePairs(selection, countBlockSources(selection), vertexCounts[cell]);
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
    List<BitSet> changedOfCell =
        Stream.generate(BitSet::new).limit(selection.getResult().layout().countCells()).toList();
    for (int start = 0; start < sources.length; start += COMPARED_SOURCE_COUNT) {
      int end = Math.min(sources.length, start + COMPARED_SOURCE_COUNT);
      List<long[]> changed =
          cells.findChangedSources(
              base.result(),
              Arrays.copyOfRange(sources, start, end),
              Arrays.copyOfRange(baseSources, start, end),
              selection.filters().maxDistance());
      for (int cell = 0; cell < changed.size(); cell++) {
        for (long source : changed.get(cell)) {
          changedOfCell.get(cell).set((int) source);
        }
      }
    }
    return cell -> changedOfCell.get(cell).stream().toArray();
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

  /** The routes to few targets use few cells, so that more sources can share their rounds. */
  private static int countPieceSources(PairSelection selection, int targetCount) {
    int sourceCount = countBlockSources(selection);
    if (selection.findRouteOptions() == null || selection.nearestCount() > 0) {
      return sourceCount;
    }
    SnapshotLayout layout = selection.getResult().layout();
    long sweepCount = RouteTracer.estimateSweepCount(layout, Math.max(1, targetCount));
    return sourceCount * Integer.highestOneBit((int) (layout.countCells() / sweepCount));
  }

  /** A piece has whole sources if it can: a power of two of them, which fills a sweep's lanes. */
  private static int countPiecePairs(PairSelection selection, int maxSourceCount, int vertexCount) {
    int maxPairCount = selection.getMaxPairCount();
    int sourceCount = Math.min(maxSourceCount, Integer.highestOneBit(maxPairCount / vertexCount));
    return sourceCount == 0 ? maxPairCount : sourceCount * vertexCount;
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
        PairSelection.parseSplit(results, resolver, result, split),
        split.cell(),
        Objects.requireNonNull(split.block()));
  }

  /** Returns a valid split as a whole file. */
  byte[] fetchSplit(String jobId, ExportPiece split) {
    checkBase(split.export());
    return results.readResult(
        jobId, result -> Futures.awaitOrCancel(submitSplit(result, split)).getFirst());
  }

  /** Starts to encode {@code split} as a whole file. */
  Future<List<byte[]>> submitSplit(ResultCatalog.Result result, ExportPiece split) {
    PairSelection selection = PairSelection.parseSplit(results, resolver, result, split);
    PairBlock block = Objects.requireNonNull(split.block());
    long pairCount = selection.countPiecePairs(split.cell(), block, split.index());
    long rowCount = selection.countRows(pairCount);
    int sizeClass = Long.numberOfLeadingZeros(selection.countPairs(split.cell(), block));
    return routes
        .getExecutor()
        .submitTask(
            new DownloadKey(result.job().jobId(), split.export(), sizeClass),
            pairCount,
            selection.estimateEncoderBytes(rowCount),
            memory -> {
              selection.checkPieceRows(rowCount, memory.getCapacityBytes());
              PairTable table =
                  new PairTable(routes, resolver, selection, split.cell(), block, split.index());
              return List.of(new PairEncoder(table, memory).encodeTable());
            });
  }
}
