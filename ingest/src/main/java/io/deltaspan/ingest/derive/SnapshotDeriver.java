package io.deltaspan.ingest.derive;

import io.deltaspan.api.Change;
import io.deltaspan.api.LoadRequest;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.SnapshotColumns;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.SnapshotWriter;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.ingest.columns.ColumnWriter;
import io.deltaspan.ingest.directory.EdgeDirectoryBuilder;
import io.deltaspan.ingest.directory.LayoutBuilder;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ChangeReader;
import io.deltaspan.ingest.input.ChangeTable;
import io.deltaspan.ingest.input.InputReader;
import io.deltaspan.ingest.input.InputSchema;
import io.deltaspan.ingest.input.TableReader;
import io.deltaspan.ingest.input.ValueTable;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.records.RowPartitions;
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
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Derives a snapshot that has the cells of its base (journal/edge-directory.md).
 *
 * <ol>
 *   <li>The {@link ChangeRouter} moves each row with an edge id to the cells of that edge.
 *   <li>The {@link FormatSelector} chooses the weight format.
 *   <li>The {@link EdgeRouter} moves added edges, new vertices and {@link HubPromotions} to their
 *       cells.
 *   <li>The {@link WeightEditor} makes the new weights of each cell that has received rows. Only a
 *       cell that gains or drops rows also gets a new topology, from its {@link CellEditor}.
 * </ol>
 *
 * <p>Only these cells are read, and only the parts that differ from the base's are written.
 */
public final class SnapshotDeriver {
  /**
   * The derived snapshot, in the terms of {@link BaseSnapshot}; the same on all workers.
   *
   * @param columnNames the header name of each role that had a column in a change table
   */
  public record Result(
      SnapshotLayout layout,
      @Nullable TextIds textIds,
      InputSchema schema,
      Map<ColumnRole, String> columnNames,
      long maxEdgeId,
      SnapshotColumns columns,
      List<String> notes) {}

  /**
   * The division of the work after the parsing.
   *
   * @param delegatesLookups whether this worker is so slow that it only sends its rows to the
   *     workers of their directory shards. The other components are the same on all workers
   */
  public record Assignment(int[] rankOfCell, int[] rankOfEdgeShard, boolean delegatesLookups) {}

  /** A large derivation drops the removed rows once there is more than one per this many edges. */
  private static final int EDGES_PER_CLOSED_EDGE = 16;

  private final Worker worker;
  private final Exchange exchange;
  private final LoadMemory memory;
  private final BaseSnapshot base;
  private final SnapshotLayers layers;
  private final List<ChangeTable> tables;
  private final List<String> notes;
  private final RowViolations violations;
  private final EdgeDirectory edgeDirectory;
  private final EdgeDirectoryBuilder edgeEntries;
  private final DirectoryEditor vertexDirectory;
  private final EdgeRouter edgeRouter;
  private final SnapshotWriter writer;
  private final ColumnWriter columns;
  private int writtenCellCount;
  private int writtenTopologyCount;
  private long ownIgnoredWeightCount;

  private SnapshotDeriver(
      Worker worker,
      LoadMemory memory,
      BaseSnapshot base,
      EdgeDirectory edgeDirectory,
      List<ChangeTable> tables,
      RowViolations violations,
      ColumnWriter columns,
      List<String> notes) {
    this.worker = worker;
    this.memory = memory;
    this.base = base;
    this.tables = tables;
    this.notes = notes;
    this.columns = columns;
    exchange = worker.getExchange();
    layers = Objects.requireNonNull(base.layout().layers(), "the base must be stored in layers");
    this.violations = violations;
    this.edgeDirectory = edgeDirectory;
    edgeEntries = new EdgeDirectoryBuilder(worker, memory.store());
    vertexDirectory = new DirectoryEditor(exchange, base);
    edgeRouter = new EdgeRouter(exchange, base);
    writer = new SnapshotWriter(worker::writePart);
  }

  /**
   * Collective: applies the files of a validated {@code request}.
   *
   * @param assigner collective: called once the first table is parsed
   */
  public static Result deriveSnapshot(
      Worker worker,
      LoadMemory memory,
      BaseSnapshot initialBase,
      LoadRequest request,
      InputReader.NodeContext context,
      Function<ChangeTable, Assignment> assigner) {
    List<String> notes = new ArrayList<>();
    RowViolations violations = new RowViolations(worker.getExchange());
    ChangeRouter router = new ChangeRouter(worker, memory, initialBase, assigner, violations);
    TableReader reader = new TableReader(worker, context, memory, request);
    ChangeReader changes = new ChangeReader(reader, initialBase, router, notes);
    List<ChangeTable> tables = changes.readTables();
    BaseSnapshot base = router.getBase();
    router.findRepeatedIds(tables);
    ValueTable addedEdges = tables.isEmpty() ? null : tables.getLast().attributes;
    ColumnWriter columns =
        ColumnWriter.forDerivation(reader, base, addedEdges, changes.readAttributeUpdates(tables));
    return new SnapshotDeriver(
            worker, memory, base, router.openDirectory(), tables, violations, columns, notes)
        .applyTables(
            router.listRoutedTables(),
            router.awaitMaxEdgeId(),
            context.nodeIdOfRank(),
            FormatSelector.create(base, request, tables));
  }

  private Result applyTables(
      List<RowPartitions> routedTables,
      long ownMaxEdgeId,
      int[] nodeIdOfRank,
      FormatSelector formats) {
    Map<ColumnRole, String> columnNames = new TreeMap<>();
    InputSchema schema = base.schema();
    for (ChangeTable table : tables) {
      table.columnNames.forEach(
          (role, name) -> {
            if (role != ColumnRole.REVERSE_WEIGHT || !table.hasUnconfirmedReverseWeight) {
              columnNames.putIfAbsent(role, name);
            }
          });
      schema = schema.adoptColumns(table);
    }
    boolean directed = base.layout().directed();
    if (schema.hasWeightPerArc(directed) && !base.schema().hasWeightPerArc(directed)) {
      notes.add(
          "the snapshot now has reverse weights, so in later updates each weight column changes only its own direction");
    }
    WeightEditor weights =
        new WeightEditor(base, schema, findTable(Change.UPDATE_WEIGHTS), routedTables, violations);
    WeightFormat format = formats.selectFormat(exchange, base, weights, violations);
    long maxEdgeId = Math.max(ownMaxEdgeId, Objects.requireNonNullElse(schema.maxEdgeId(), -1L));
    ChangeTable additions = findTable(Change.ADD_EDGES);
    if (additions != null) {
      // A cell cannot store an id twice.
      violations.refuseFirstViolation(tables);
      memory.store().setHeapLimit(memory.budgetBytes() / 4);
      maxEdgeId = numberEdges(additions, Reductions.maxValue(exchange, maxEdgeId));
      for (EdgeBatch batch : additions.addedEdges) {
        WeightConverter.convertRows(batch.weights(), batch.arcCodes(), additions.format, format);
      }
      edgeRouter.routeEdges(additions, vertexDirectory, memory, nodeIdOfRank);
    }
    LayoutBuilder totals = writeCells(weights, format);
    violations.refuseFirstViolation(tables);
    long[] counts =
        exchange.allReduce(
            new long[] {maxEdgeId, ownIgnoredWeightCount, writtenCellCount, writtenTopologyCount},
            Exchange.Reducer.createMaxAndSum(1));
    maxEdgeId = counts[0];
    long ignoredWeightCount = counts[1];
    if (ignoredWeightCount > 0) {
      notes.add(
          "ignored %d weight(s) of directions that the direction column has closed"
              .formatted(ignoredWeightCount));
    }
    SnapshotLayout layout = finishSnapshot(totals, counts[2], counts[3] > 0);
    TextIds textIds = base.textIds();
    if (textIds != null && additions != null && additions.mayHaveOtherSpellings) {
      textIds = new TextIds(textIds.seed(), textIds.firstPart(), false);
    }
    return new Result(
        layout,
        textIds,
        schema.withMaxEdgeId(maxEdgeId),
        columnNames,
        maxEdgeId,
        columns.writeLayers(layout, notes),
        List.copyOf(notes));
  }

  private @Nullable ChangeTable findTable(Change change) {
    return tables.stream().filter(table -> table.change == change).findAny().orElse(null);
  }

  /** Gives ids to added edges that have none, and returns the new largest id. */
  private long numberEdges(ChangeTable additions, long maxEdgeId) {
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
    if (additions.attributes != null) {
      additions.attributes.setFirstEdgeId(maxEdgeId + 1);
    }
    notes.add(
        "the added rows have the edge ids %d to %d"
            .formatted(maxEdgeId + 1, maxEdgeId + additions.rowCount));
    return maxEdgeId + additions.rowCount;
  }

  /** Collective: writes this worker's changed cells, unless it finds an invalid row. */
  private LayoutBuilder writeCells(WeightEditor weights, WeightFormat format) {
    boolean keepsEncoding = format.hasEncodingOf(base.layout().weightFormat());
    if (!keepsEncoding) {
      notes.add(
          "the new weights do not fit the format of the base, so all weights are now stored "
              + (format.float64()
                  ? "as float64, and added exactly"
                  : "with " + format.decimalCount() + " decimal(s)"));
    }
    boolean compacts = needsCompaction(weights);
    LayoutBuilder totals = new LayoutBuilder(base.layout(), format);
    SnapshotReader reader = SnapshotReader.open(base.parts());
    int[] cells = base.listCells(exchange.getRank());
    for (int index = 0; index < cells.length; index++) {
      int cell = cells[index];
      CellEditor editor = edgeRouter.takeEditor(cell);
      if (keepsEncoding && !compacts && !editor.hasAdditions() && !weights.hasRows(cell)) {
        continue;
      }
      exchange.checkAborted();
      worker.reportProgress("writing cells", (double) index / cells.length);
      CellRows old = reader.readRows(cell);
      totals.removeCell(old);
      WeightEditor.Edit edit = weights.editCell(old, format);
      weights.releaseRows(cell);
      ownIgnoredWeightCount += edit.ignoredWeightCount();
      BitSet droppedRows = compacts ? edit.weights().listRemovedRows() : edit.replacedRows();
      boolean keepsTopology = !editor.hasAdditions() && droppedRows.isEmpty();
      CellRows rows = new CellRows(old.topology(), edit.weights());
      // A table may repeat the weights that a cell already has.
      if (!violations.hasOwnViolation() && (edit.changesWeights() || !keepsTopology)) {
        if (keepsTopology) {
          writer.writeWeights(cell, reader.readTopologyDigest(cell), rows.weights());
        } else {
          rows = editor.buildCell(rows, droppedRows);
          writeTopology(old.topology(), rows, editor);
        }
        columns.attributes().setRemovedRows(cell, rows.weights());
        writtenCellCount++;
      }
      totals.addCell(rows);
    }
    return totals;
  }

  /**
   * Collective: all cells drop their removed rows together, so a cut edge always has both rows.
   * That costs as much as a refresh, and so waits for a derivation that changes most cells anyway.
   */
  private boolean needsCompaction(WeightEditor weights) {
    ChangeTable removals = findTable(Change.REMOVE_EDGES);
    long closedCount = layers.closedEdgeCount() + (removals == null ? 0 : removals.rowCount);
    return closedCount > base.layout().edgeCount() / EDGES_PER_CLOSED_EDGE
        && Reductions.sumValue(
                exchange,
                Arrays.stream(base.listCells(exchange.getRank())).filter(weights::hasRows).count())
            > layers.cellCount() / 2;
  }

  /** Writes a cell whose topology has changed, with its names and its directory entries. */
  private void writeTopology(CellTopology old, CellRows rows, CellEditor editor) {
    CellTopology topology = rows.topology();
    writer.writeCell(rows);
    writtenTopologyCount++;
    columns.addCell(topology);
    vertexDirectory.addCell(old, topology);
    if (editor.hasAdditions()) {
      edgeEntries.addRows(topology, editor.selectMovedRows(topology).stream().toArray());
    }
    TextIds textIds = base.textIds();
    boolean renumbers = !Arrays.equals(old.vertexIds(), topology.vertexIds());
    if (textIds != null && (renumbers || editor.hasAdditions())) {
      int part = textIds.firstPart() + old.layout().cellIndex();
      VertexNames names =
          editor.buildNames(old, VertexNames.decode(base.parts().readPart(part)), topology);
      if (renumbers) {
        worker.writePart(part, names.encode());
      }
    }
  }

  /** Collective: writes the directories, and adds up the counts. */
  private SnapshotLayout finishSnapshot(
      LayoutBuilder totals, long changedCellCount, boolean changesTopology) {
    SnapshotLayout old = base.layout();
    long[] shardFirstIds = edgeDirectory.shardFirstIds();
    if (changesTopology) {
      vertexDirectory.writeParts(worker::writePart);
      shardFirstIds =
          edgeEntries.updateDirectory(
              edgeDirectory, Math.ceilDiv(old.edgeCount(), old.countCells()));
    }
    SnapshotLayout layout =
        totals.buildLayout(
            exchange,
            shardFirstIds.length,
            tables.stream().anyMatch(table -> table.change != Change.REMOVE_EDGES));
    if (layout.edgeCount() == 0) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "the derivation removes every edge, but a snapshot needs at least one");
    }
    if (exchange.getRank() == 0 && !Arrays.equals(shardFirstIds, edgeDirectory.shardFirstIds())) {
      worker.writePart(layers.shardTablePart(), EdgeDirectory.encodeShardTable(shardFirstIds));
    }
    notes.add(
        "changed %d of %d cells, and added %d new vertex id(s)"
            .formatted(
                changedCellCount, old.countCells(), layout.vertexCount() - old.vertexCount()));
    return layout;
  }
}
