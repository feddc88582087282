package io.deltaspan.query.rows;

import static io.deltaspan.query.rows.SplitPlanner.MAX_SPLIT_BYTES;

import io.deltaspan.api.ExportPiece;
import io.deltaspan.api.ExportPlan;
import io.deltaspan.api.ExportRequest;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.query.artifact.CatalogLocator;
import io.deltaspan.query.result.ResultCatalog;
import io.deltaspan.query.result.VertexResolver;
import io.deltaspan.query.routes.RouteService;
import io.deltaspan.query.rows.SplitService.CellSize;
import io.deltaspan.tables.CsvIdNote;
import io.deltaspan.tables.TableFormat;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts an export into splits. A table has few rows per cell, so consecutive cells form a batch that
 * is fetched at once, and its plan needs no call to their replica nodes.
 */
public record ExportPlanner(
    ResultCatalog results,
    VertexResolver resolver,
    CatalogLocator locator,
    SplitService splits,
    RouteService routes,
    RouteCutter cutter) {
  private static final long UNKNOWN = Integer.MAX_VALUE;

  /** The page headers and metadata of a cell's row group in Parquet, in the unit of CSV. */
  private static final int CELL_OVERHEAD_BYTES = 1024;

  public PairExporter getPairExporter() {
    return new PairExporter(results, resolver, locator, splits, routes, cutter);
  }

  ExportPlan planExport(ResultCatalog.Result result, ExportRequest listedRequest) {
    ListedIds ids = new ListedIds(results, resolver, result, listedRequest);
    ExportRequest request = ids.getRequest();
    if (ExportSelection.needsPairBlocks(result, request)) {
      return getPairExporter().planExport(result, ids);
    }
    ExportSelection selection = ExportSelection.parse(result, request);
    ExportRequest export = request.withoutTargets();
    List<String> targets = request.targets();
    List<ExportPiece> firstSplits =
        targets != null
            ? groupTargets(export, ids.resolveTargets())
            : IntStream.range(0, result.layout().countCells())
                .mapToObj(cell -> new ExportPiece(export, cell, 0, null))
                .toList();
    Map<CsvIdNote, String> idNotes = new EnumMap<>(CsvIdNote.class);
    boolean areNotesKnown = recordRequestNotes(selection, targets, idNotes);
    int rowBytes = areNotesKnown ? boundRowBytes(selection, targets) : 0;
    long[] bounds =
        firstSplits.stream()
            .mapToLong(split -> rowBytes == 0 ? UNKNOWN : rowBytes * selection.countRows(split))
            .toArray();
    List<CellSize> sizes = measureCells(selection, firstSplits, bounds);
    sizes.forEach(size -> size.idNotes().forEach(idNotes::putIfAbsent));
    int[] batchStarts = targets == null ? null : cutBatches(result, firstSplits, bounds);
    boolean isOneBatch =
        batchStarts != null && batchStarts.length > 1 && batchStarts[batchStarts.length - 1] == 0;
    List<ExportPlan.CellPieces> cells = new ArrayList<>();
    long maxSplitBytes = 0;
    long batchBytes = 0;
    for (int index = 0; index < bounds.length; index++) {
      CellSize size = sizes.get(index);
      Integer batch =
          batchStarts == null || bounds[index] > MAX_SPLIT_BYTES ? null : batchStarts[index];
      if (batch != null) {
        batchBytes = (batch == index ? 0 : batchBytes) + bounds[index] + CELL_OVERHEAD_BYTES;
      }
      maxSplitBytes = Math.max(maxSplitBytes, Math.max(batchBytes, size.maxSplitBytes()));
      if (size.splitCount() > 0) {
        cells.add(
            describeCell(
                result,
                firstSplits.get(index),
                size.splitCount(),
                batch,
                isOneBatch && index == 0));
      }
    }
    if (cells.isEmpty()) {
      // An export without rows still has its header or schema.
      ExportPiece empty = new ExportPiece(export, 0, 0, targets == null ? null : new int[0]);
      cells.add(describeCell(result, empty, 1, null, false));
    }
    return new ExportPlan(
        export,
        cells,
        selection.estimateSplitBytes(maxSplitBytes),
        Stream.concat(ids.getNotes().stream(), CsvIdNote.describeExamples(idNotes).stream())
            .toList());
  }

  /** Returns the first split of each cell that has targets. */
  private static List<ExportPiece> groupTargets(ExportRequest export, long[] addresses) {
    List<ExportPiece> firstSplits = new ArrayList<>();
    for (int index = 0; index < addresses.length; ) {
      int cell = VertexAddress.getCellIndex(addresses[index]);
      IntArrayList vertices = new IntArrayList();
      for (;
          index < addresses.length && VertexAddress.getCellIndex(addresses[index]) == cell;
          index++) {
        vertices.add(VertexAddress.getLocalIndex(addresses[index]));
      }
      firstSplits.add(new ExportPiece(export, cell, 0, vertices.toIntArray()));
    }
    return firstSplits;
  }

  /**
   * Adds the notes on the ids of {@code selection} and {@code targets} to {@code idNotes}. Returns
   * false if further notes depend on the ids in the cells.
   */
  private static boolean recordRequestNotes(
      ExportSelection selection, @Nullable List<String> targets, Map<CsvIdNote, String> idNotes) {
    if (selection.result().names() == null || selection.format() != TableFormat.CSV) {
      return true;
    }
    if (targets == null || targets.isEmpty()) {
      return false;
    }
    targets.forEach(id -> CsvIdNote.recordExample(idNotes, id, selection.verbatimIds()));
    Map<CsvIdNote, String> sourceNotes = selection.findSourceNotes();
    if (selection.nearest()) {
      return idNotes.keySet().containsAll(sourceNotes.keySet());
    }
    sourceNotes.forEach(idNotes::putIfAbsent);
    return true;
  }

  /**
   * Returns a bound on the length of a row as CSV, or 0 if only the cells' replica nodes know one.
   */
  private static int boundRowBytes(ExportSelection selection, @Nullable List<String> targets) {
    ResultCatalog.Result result = selection.result();
    if (targets == null
        && (result.distances() == null
            || result.names() != null
            || selection.maxDistance() != ExportSelection.NO_LIMIT)) {
      return 0;
    }
    int targetBytes =
        targets == null
            ? ExportSelection.MAX_NUMBER_BYTES
            : targets.stream()
                .mapToInt(id -> id.getBytes(StandardCharsets.UTF_8).length)
                .max()
                .orElse(0);
    // MAX_NUMBER_BYTES also bounds SplitPlanner's estimate of an integer id, which may exceed its
    // text.
    return selection.findMaxSourceBytes()
        + (result.names() == null ? ExportSelection.MAX_NUMBER_BYTES : targetBytes)
        + selection.getDistanceBytes();
  }

  /** Asks the replica nodes of those cells whose {@code bounds} exceed a split. */
  private List<CellSize> measureCells(
      ExportSelection selection, List<ExportPiece> firstSplits, long[] bounds) {
    List<ExportPiece> largeCells =
        IntStream.range(0, bounds.length)
            .filter(index -> bounds[index] > MAX_SPLIT_BYTES)
            .mapToObj(firstSplits::get)
            .toList();
    Iterator<CellSize> measured = splits.measureCells(selection.result(), largeCells).iterator();
    int splitCount =
        selection.nearest()
            ? 1
            : Math.ceilDiv(selection.sourceIndexes().length, SplitPlanner.MAX_SPLIT_SOURCE_COUNT);
    return Arrays.stream(bounds)
        .mapToObj(
            bound ->
                bound > MAX_SPLIT_BYTES
                    ? measured.next()
                    : new CellSize(bound == 0 ? 0 : splitCount, bound, Map.of()))
        .toList();
  }

  /**
   * Returns for each cell the index of the first one of its batch. A batch ends with a group of the
   * index where it can, since each batch sweeps its groups.
   */
  private static int[] cutBatches(
      ResultCatalog.Result result, List<ExportPiece> firstSplits, long[] bounds) {
    int[] groups =
        firstSplits.stream()
            .mapToInt(split -> result.requireDistances().findGroup(split.cell()))
            .toArray();
    long[] remainingGroupBytes = bounds.clone();
    for (int index = bounds.length - 2; index >= 0; index--) {
      remainingGroupBytes[index] +=
          groups[index] == groups[index + 1] ? remainingGroupBytes[index + 1] : 0;
    }
    int[] batchStarts = new int[bounds.length];
    long batchBytes = 0;
    for (int index = 0; index < bounds.length; index++) {
      boolean startsGroup = index == 0 || groups[index] != groups[index - 1];
      long neededBytes = startsGroup ? remainingGroupBytes[index] : bounds[index];
      boolean startsBatch = index == 0 || batchBytes + neededBytes > MAX_SPLIT_BYTES;
      batchStarts[index] = startsBatch ? index : batchStarts[index - 1];
      batchBytes = (startsBatch ? 0 : batchBytes) + bounds[index] + CELL_OVERHEAD_BYTES;
    }
    return batchStarts;
  }

  private ExportPlan.CellPieces describeCell(
      ResultCatalog.Result result,
      ExportPiece first,
      int splitCount,
      @Nullable Integer batch,
      boolean isFirstOfOnlyBatch) {
    List<NodeRecord> nodes = locator.findLiveReplicaNodes(result.getBlobId(first.cell()));
    // A batch is gathered from many nodes in any case, and this one has just loaded the result.
    Stream<NodeRecord> planner =
        isFirstOfOnlyBatch
            ? locator.listNodes().stream().filter(node -> splits.isLocal(node.node().address()))
            : Stream.empty();
    List<String> addresses =
        Stream.concat(planner, nodes.stream())
            .distinct()
            .filter(replicaNode -> !splits.isAvoided(replicaNode.node().address()))
            .map(NodeRecord::httpAddress)
            .toList();
    return new ExportPlan.CellPieces(
        first.cell(), splitCount, first.vertexIndexes(), addresses, batch);
  }
}
