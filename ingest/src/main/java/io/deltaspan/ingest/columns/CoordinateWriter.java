package io.deltaspan.ingest.columns;

import io.deltaspan.common.SpillBuffer;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellBoxes;
import io.deltaspan.format.snapshot.CellCoordinates;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ValueTable;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.values.InvalidRowException;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the {@link CellCoordinates} and {@link CellBoxes} of a load, or those that a derivation
 * changes.
 */
public final class CoordinateWriter {
  /** The cells of a table's vertices are looked up if it has at most one row per this many. */
  private static final int VERTICES_PER_LOOKUP = 256;

  private record Cell(int ownedCount, SpillBuffer vertexIds) {}

  private final Worker worker;
  private final Exchange exchange;
  private final LoadMemory memory;
  private final @Nullable BaseSnapshot base;
  private final @Nullable ValueTable table;
  private final @Nullable BaseValues baseValues;
  private final @Nullable ValueJoin join;
  private final SortedMap<Integer, Cell> cells = new TreeMap<>();
  private long firstInvalidRow = ValueJoin.NO_ROW;

  public CoordinateWriter(
      Worker worker, LoadMemory memory, @Nullable BaseSnapshot base, @Nullable ValueTable table) {
    this.worker = worker;
    this.memory = memory;
    this.base = base;
    this.table = table;
    exchange = worker.getExchange();
    baseValues = base != null && base.columns().hasCoordinates() ? openBase(base) : null;
    // The rows are sent now, so that an invalid one fails the load before its long phases.
    join = hasLayer() ? distributeRows() : null;
  }

  private static BaseValues openBase(BaseSnapshot base) {
    return new BaseValues(
        SnapshotReader.open(base.parts())::readVertexIds,
        cell -> {
          CellCoordinates old = CellCoordinates.load(base.parts(), cell);
          return new long[][] {old.longitudeCodes(), old.latitudeCodes()};
        },
        ids ->
            Arrays.stream(ids)
                .map(base::findAddress)
                .filter(address -> address != VertexAddress.ABSENT)
                .mapToInt(VertexAddress::getCellIndex)
                .toArray());
  }

  public boolean hasLayer() {
    return table != null || baseValues != null;
  }

  private ValueJoin distributeRows() {
    long maxCode = CellCoordinates.encodeDegrees(180);
    ValueJoin rows =
        new ValueJoin(
            exchange,
            memory,
            new long[] {maxCode, maxCode},
            table == null ? 0 : table.getRowCount(),
            handler -> {
              if (table != null) {
                table.takeRows(
                    table.getNames(),
                    List.of(WeightFormat.FLOAT64, WeightFormat.FLOAT64),
                    (firstRow, keys, values) -> {
                      encodeRows(firstRow, values);
                      handler.handleChunk(firstRow, keys, values);
                    });
              }
            });
    refuseRow(
        Reductions.minValue(exchange, firstInvalidRow), "the vertex " + CellCoordinates.RANGE_RULE);
    return rows;
  }

  /** Replaces the bits of doubles by codes. */
  private void encodeRows(long firstRow, long[][] values) {
    for (int row = 0; row < values[0].length; row++) {
      boolean isUnknown = values[0][row] == ValueTable.EMPTY && values[1][row] == ValueTable.EMPTY;
      boolean isValid =
          CellCoordinates.isValid(
              Double.longBitsToDouble(values[0][row]), Double.longBitsToDouble(values[1][row]));
      for (long[] axis : values) {
        axis[row] =
            isValid
                ? CellCoordinates.encodeDegrees(Double.longBitsToDouble(axis[row]))
                : CellCoordinates.UNKNOWN;
      }
      if (!isValid && !isUnknown) {
        firstInvalidRow = Math.min(firstInvalidRow, firstRow + row);
      }
    }
  }

  /** Registers a topology that this worker has written. */
  public void addCell(CellTopology topology) {
    if (hasLayer()) {
      cells.put(
          topology.layout().cellIndex(),
          new Cell(
              topology.layout().ownedCount(), memory.store().storeLongs(topology.vertexIds())));
    }
  }

  /** Collective: writes the layer of the snapshot that has {@code layout}. */
  public void writeLayer(SnapshotLayout layout, List<String> notes) {
    if (join == null) {
      return;
    }
    worker.reportProgress("writing coordinates", 0.98);
    for (int cell : base == null || table == null ? new int[0] : listAffectedCells(base, table)) {
      exchange.checkAborted();
      cells.computeIfAbsent(
          cell,
          _ ->
              new Cell(
                  layout.cellVertexCounts()[cell],
                  memory
                      .store()
                      .storeLongs(
                          SnapshotReader.open(Objects.requireNonNull(base).parts())
                              .readVertexIds(cell))));
    }
    ValueJoin.FirstRows rows =
        join.joinCells(cells.values().stream().map(Cell::vertexIds).toList(), true);
    refuseRow(rows.conflicting(), "an earlier row gives this vertex other coordinates");
    long unmatchedCount = join.countUnmatchedKeys();
    if (table != null && unmatchedCount > 0) {
      refuseRow(
          unmatchedCount == table.getRowCount() ? 0 : ValueJoin.NO_ROW,
          "neither this vertex id nor any other of the table is in the graph; name their column with --vertex-columns vertex=NAME");
      notes.add(
          "ignored the coordinates of %d id(s) that are not in the graph, first at %s"
              .formatted(unmatchedCount, table.locateRow(rows.unmatched())));
    }
    writeCells(join, layout, notes);
  }

  /**
   * Collective: returns the own cells that may have a vertex of {@code table}, also as a ghost or a
   * mirror.
   */
  private int[] listAffectedCells(BaseSnapshot base, ValueTable table) {
    int[] ownCells = base.listCells(exchange.getRank());
    if (baseValues == null
        || table.getRowCount() > base.layout().vertexCount() / VERTICES_PER_LOOKUP) {
      return ownCells;
    }
    long[] flags = new long[base.layout().countCells()];
    Map<Integer, IntSummaryStatistics> indexesOfCell =
        table
            .streamKeys()
            .flatMapToLong(Arrays::stream)
            .map(base::findAddress)
            .filter(address -> address != VertexAddress.ABSENT)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    VertexAddress::getCellIndex,
                    Collectors.summarizingInt(VertexAddress::getLocalIndex)));
    indexesOfCell.forEach(
        (cell, indexes) -> {
          exchange.checkAborted();
          flags[cell] = 1;
          CellLayout owner = SnapshotReader.open(base.parts()).readLayout(cell);
          if (indexes.getMax() >= owner.firstHub()) {
            Arrays.fill(flags, 1);
          } else if (indexes.getMin() < owner.boundaryCount()) {
            Arrays.stream(owner.ghostAddresses())
                .forEach(address -> flags[VertexAddress.getCellIndex(address)] = 1);
          }
        });
    long[] allFlags = exchange.allReduce(flags, Exchange.Reducer.MAX);
    return Arrays.stream(ownCells).filter(cell -> allFlags[cell] != 0).toArray();
  }

  private void writeCells(ValueJoin joined, SnapshotLayout layout, List<String> notes) {
    long[] oldCodes =
        base == null || baseValues == null
            ? new long[CellBoxes.CODES_PER_CELL * layout.countCells()]
            : CellBoxes.load(base.parts(), layout.countCells()).codes();
    long[] codeChanges = new long[oldCodes.length];
    long unknownCount = 0;
    int index = 0;
    for (Map.Entry<Integer, Cell> entry : cells.entrySet()) {
      exchange.checkAborted();
      int cell = entry.getKey();
      int ownedCount = entry.getValue().ownedCount;
      long[] vertexIds = entry.getValue().vertexIds.takeLongs();
      long[][] values = joined.takeValues(index++, vertexIds.length);
      boolean isShared = baseValues != null && baseValues.completeValues(cell, vertexIds, values);
      for (long[] column : values) {
        Arrays.setAll(column, row -> Math.max(column[row], CellCoordinates.UNKNOWN));
      }
      CellCoordinates coordinates = new CellCoordinates(values[0], values[1]);
      if (!isShared) {
        worker.writePart(CellCoordinates.getPartId(cell), coordinates.encode());
      }
      long[] box = CellBoxes.measureBox(coordinates, ownedCount);
      for (int limit = 0, code = CellBoxes.CODES_PER_CELL * cell;
          limit < box.length;
          limit++, code++) {
        codeChanges[code] = box[limit] - oldCodes[code];
      }
      unknownCount +=
          ownedCount - IntStream.range(0, ownedCount).filter(coordinates::isKnown).count();
    }
    long[] codes =
        Exchange.Reducer.SUM.merge(exchange.allReduce(codeChanges, Exchange.Reducer.SUM), oldCodes);
    if (exchange.getRank() == 0 && (baseValues == null || !Arrays.equals(codes, oldCodes))) {
      worker.writePart(
          CellCoordinates.getPartId(layout.countCells()), new CellBoxes(codes).encode());
    }
    long totalCount = Reductions.sumValue(exchange, unknownCount);
    long visitedCount =
        Reductions.sumValue(exchange, cells.values().stream().mapToLong(Cell::ownedCount).sum());
    if (table != null && totalCount > 0) {
      notes.add(
          "%d of %d vertices %shave no coordinates"
              .formatted(
                  totalCount,
                  visitedCount,
                  visitedCount < layout.vertexCount() ? "in the changed cells " : ""));
    }
  }

  private void refuseRow(long rowIndex, String cause) {
    if (table != null && rowIndex != ValueJoin.NO_ROW) {
      throw InvalidRowException.createError(table.locateRow(rowIndex) + ": " + cause);
    }
  }
}
