package io.deltaspan.ingest.derive;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.Cell;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeReader;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.schema.ColumnRole;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Derives a snapshot that has the cells of its base (journal/derived-snapshots.md).
 *
 * <ol>
 *   <li>An {@link EdgeJoin} finds the updated and removed edges, and checks all ids.
 *   <li>The {@link WeightEditor} chooses the weight format.
 *   <li>The {@link EdgeRouter} moves added edges, new vertices and {@link HubPromotions} to their
 *       cells.
 *   <li>Each changed cell is written again, and so are its names and its directory entries.
 * </ol>
 *
 * <p>Only the parts that differ from the base's are written.
 */
public final class SnapshotDeriver {
  /**
   * The derived snapshot, in the terms of {@link BaseSnapshot}; the same on all workers.
   *
   * @param columnNames the header name of each role that had a column in a change table
   * @param sharedParts the parts that no worker has written, because they equal the base's
   */
  public record Result(
      SnapshotLayout layout,
      InputSchema schema,
      Map<ColumnRole, String> columnNames,
      long maxEdgeId,
      List<String> notes,
      BitSet sharedParts) {}

  private final Worker worker;
  private final Exchange exchange;
  private final BaseSnapshot base;
  private final DirectoryEditor directory;
  private final BitSet writtenParts = new BitSet();

  // What this worker's cells add to the base's counts.
  private long hubCount;
  private long boundaryVertexCount;
  private long cutEdgeCount;
  private WideCells wideCells = WideCells.NONE;
  private int maxWeightLength;
  private final long[] vertexCountChanges;
  private final long[] edgeCountChanges;

  private SnapshotDeriver(Worker worker, BaseSnapshot base) {
    this.worker = worker;
    this.base = base;
    exchange = worker.getExchange();
    directory = new DirectoryEditor(exchange, base);
    vertexCountChanges = new long[base.layout().countCells()];
    edgeCountChanges = new long[base.layout().countCells()];
  }

  /** Collective: applies the files of a validated {@code request}. */
  public static Result deriveSnapshot(
      Worker worker,
      LoadMemory memory,
      BaseSnapshot base,
      LoadRequest request,
      InputReader.NodeContext context) {
    List<String> notes = new ArrayList<>();
    List<ChangeTable> tables =
        new ChangeReader(worker, context, memory, base, notes).readTables(request);
    return new SnapshotDeriver(worker, base)
        .applyTables(
            memory,
            context.nodeIdOfRank(),
            tables,
            request.weightDecimals() != null || base.schema().roundsWeights(),
            notes);
  }

  private Result applyTables(
      LoadMemory memory,
      int[] nodeIdOfRank,
      List<ChangeTable> tables,
      boolean isRounded,
      List<String> notes) {
    Map<ColumnRole, String> columnNames = new TreeMap<>();
    InputSchema schema = base.schema();
    for (ChangeTable table : tables) {
      table.columnNames.forEach(
          (role, name) -> {
            if (role != ColumnRole.REVERSE_WEIGHT || !table.hasUnconfirmedReverseWeight) {
              columnNames.putIfAbsent(role, name);
            }
          });
      schema = schema.adoptWeightName(table);
    }
    EdgeJoin join = new EdgeJoin(worker, memory, base, tables);
    WeightFormat oldFormat = base.layout().weightFormat();
    Optional<ChangeTable> updates = findTable(tables, Change.UPDATE_WEIGHTS);
    WeightEditor weights =
        new WeightEditor(
            base,
            join,
            updates.map(table -> table.format).orElse(oldFormat),
            updates.map(table -> table.vertexRowWeight).orElse(EdgeBatch.NO_ARC),
            schema.hasWeightPerArc(base.layout().directed())
                || updates
                    .filter(_ -> base.layout().directed())
                    .filter(table -> table.columnNames.containsKey(ColumnRole.REVERSE_WEIGHT))
                    .isPresent());
    if (updates.filter(table -> table.hasUnconfirmedReverseWeight).isPresent()) {
      weights.refuseClosedArcs(exchange);
    }
    if (!weights.weightIsForward()
        && updates.filter(table -> !table.skipsMissingWeights).isPresent()) {
      weights.refuseMissingWeights(exchange);
    }
    WeightFormat format = weights.selectFormat(exchange, tables, isRounded);
    EdgeRouter router = new EdgeRouter(exchange, base);
    long maxEdgeId = join.getMaxEdgeId();
    Optional<ChangeTable> additions = findTable(tables, Change.ADD_EDGES);
    if (additions.isPresent()) {
      maxEdgeId = numberEdges(additions.get(), maxEdgeId, notes);
      List<EdgeBatch> edges = additions.get().addedEdges;
      edges.replaceAll(batch -> WeightEditor.convertEdges(batch, additions.get().format, format));
      router.routeEdges(additions.get(), directory, memory, nodeIdOfRank);
    }
    boolean keepsEncoding = WeightEditor.hasSameEncoding(oldFormat, format);
    if (!keepsEncoding) {
      notes.add(
          "the new weights do not fit the format of the base, so all weights are now stored "
              + (format.float64()
                  ? "as float64, and added exactly"
                  : "with " + format.decimalCount() + " decimal(s)"));
    }
    int[] cells = base.listCells(exchange.getRank());
    for (int position = 0; position < cells.length; position++) {
      exchange.checkAborted();
      worker.reportProgress("writing cells", (double) position / cells.length);
      CellEditor editor = router.takeEditor(cells[position]);
      if (!keepsEncoding || editor.hasAdditions() || join.hasMatches(cells[position])) {
        Cell old = Cell.decodeRows(base.parts().readPart(cells[position]));
        Cell cell = editor.buildCell(old, weights.editRows(old, format));
        writeCell(old, cell, editor);
        maxWeightLength = Math.max(maxWeightLength, cell.boundWeightLength(format));
        wideCells =
            wideCells
                .add(WideCells.measureCell(cell, base.layout().directed(), format))
                .subtract(WideCells.measureCell(old, base.layout().directed(), oldFormat));
      }
    }
    SnapshotLayout layout = createLayout(format, notes);
    long[] words =
        Arrays.copyOf(writtenParts.toLongArray(), Math.ceilDiv(base.partCount(), Long.SIZE));
    // Each part has one writer, so the sum is the union.
    BitSet sharedParts =
        BitSet.valueOf(exchange.allReduce(words, Exchange.Reducer.SUM)).get(0, base.partCount());
    sharedParts.flip(0, base.partCount());
    return new Result(
        layout,
        schema.withMaxEdgeId(maxEdgeId),
        columnNames,
        maxEdgeId,
        List.copyOf(notes),
        sharedParts);
  }

  private void writePart(int partIndex, byte[] content) {
    worker.writePart(partIndex, content);
    writtenParts.set(partIndex);
  }

  private static Optional<ChangeTable> findTable(List<ChangeTable> tables, Change change) {
    return tables.stream().filter(table -> table.change == change).findAny();
  }

  /** Gives ids to added edges that have none, and returns the new largest id. */
  private long numberEdges(ChangeTable additions, long maxEdgeId, List<String> notes) {
    if (additions.columnNames.containsKey(ColumnRole.EDGE_ID)) {
      return Math.max(maxEdgeId, additions.maxEdgeId);
    }
    if (maxEdgeId > Long.MAX_VALUE - additions.rowCount) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "the added edges cannot continue from edge_id %d; give them an edge_id column"
              .formatted(maxEdgeId));
    }
    for (EdgeBatch batch : additions.addedEdges) {
      Arrays.setAll(batch.edgeIds(), row -> maxEdgeId + 1 + batch.edgeIds()[row]);
    }
    notes.add(
        "the added rows have the edge ids %d to %d"
            .formatted(maxEdgeId + 1, maxEdgeId + additions.rowCount));
    return maxEdgeId + additions.rowCount;
  }

  private void writeCell(Cell old, Cell cell, CellEditor editor) {
    int cellIndex = old.layout().cellIndex();
    // A table may repeat the weights that most cells already have.
    if (!editor.hasAdditions()
        && Arrays.equals(old.weights(), cell.weights())
        && Arrays.equals(old.edgeIds(), cell.edgeIds())
        && Arrays.equals(old.arcCodes(), cell.arcCodes())) {
      return;
    }
    writePart(cellIndex, cell.encode());
    if (!editor.hasAdditions() && old.getEdgeCount() == cell.getEdgeCount()) {
      return;
    }
    countCell(old, -1);
    countCell(cell, 1);
    directory.addCell(old, cell);
    TextIds textIds = base.textIds();
    boolean renumbers = !Arrays.equals(old.vertexIds(), cell.vertexIds());
    if (textIds != null && (renumbers || editor.hasAdditions())) {
      int part = textIds.firstPart() + cellIndex;
      VertexNames names =
          editor.buildNames(old, VertexNames.decode(base.parts().readPart(part)), cell);
      if (renumbers) {
        writePart(part, names.encode());
      }
    }
  }

  private void countCell(Cell cell, int sign) {
    CellLayout layout = cell.layout();
    int firstGhost = layout.getFirstGhost();
    long secondaryCount =
        Arrays.stream(cell.edgeSources()).filter(source -> source >= firstGhost).count();
    vertexCountChanges[layout.cellIndex()] += (long) sign * layout.ownedCount();
    edgeCountChanges[layout.cellIndex()] += (long) sign * cell.getEdgeCount();
    hubCount += (long) sign * (layout.ownedCount() - layout.firstHub());
    boundaryVertexCount += (long) sign * layout.boundaryCount();
    cutEdgeCount += sign * secondaryCount;
  }

  /** Collective: writes the directory and adds up the counts. */
  private SnapshotLayout createLayout(WeightFormat format, List<String> notes) {
    SnapshotLayout old = base.layout();
    int overlayPart = directory.writeParts(this::writePart);
    int[] vertexCounts = addCounts(old.cellVertexCounts(), vertexCountChanges);
    int[] edgeCounts = addCounts(old.cellEdgeCounts(), edgeCountChanges);
    long vertexCount = Arrays.stream(vertexCounts).asLongStream().sum();
    long cutCount = old.cutEdgeCount() + Reductions.sumValue(exchange, cutEdgeCount);
    long edgeCount = Arrays.stream(edgeCounts).asLongStream().sum() - cutCount;
    if (edgeCount == 0) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "the derivation removes every edge, but a snapshot needs at least one");
    }
    notes.add(
        "changed %d of %d cells, and added %d new vertex id(s)"
            .formatted(
                Reductions.sumValue(exchange, writtenParts.get(0, old.countCells()).cardinality()),
                old.countCells(),
                vertexCount - old.vertexCount()));
    return new SnapshotLayout(
        old.directed(),
        format,
        vertexCount,
        edgeCount,
        old.hubCount() + (int) Reductions.sumValue(exchange, hubCount),
        old.boundaryVertexCount() + Reductions.sumValue(exchange, boundaryVertexCount),
        cutCount,
        old.directoryShardCount(),
        vertexCounts,
        edgeCounts,
        overlayPart,
        Objects.requireNonNullElse(old.wideCells(), WideCells.NONE)
            .add(Reductions.reduceRecord(exchange, wideCells, Exchange.Reducer.SUM)),
        Math.max(old.maxWeightLength(), (int) Reductions.maxValue(exchange, maxWeightLength)),
        null,
        false);
  }

  private int[] addCounts(int[] counts, long[] ownChanges) {
    long[] changes = exchange.allReduce(ownChanges, Exchange.Reducer.SUM);
    return IntStream.range(0, counts.length)
        .map(cell -> Math.toIntExact(counts[cell] + changes[cell]))
        .toArray();
  }
}
