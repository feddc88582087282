package io.deltaspan.ingest.columns;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.CellAttributes;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.CellWeights;
import io.deltaspan.format.snapshot.EdgeAttribute;
import io.deltaspan.format.snapshot.EdgeDirectory;
import io.deltaspan.format.snapshot.EdgeEntries;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.ingest.input.BaseSnapshot;
import io.deltaspan.ingest.input.ValueTable;
import io.deltaspan.ingest.partition.LoadMemory;
import io.deltaspan.ingest.records.RowPartitions;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Worker;
import io.deltaspan.tables.rows.WeightColumn;
import io.deltaspan.tables.rows.WeightRange;
import io.deltaspan.tables.values.InvalidRowException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the {@link CellAttributes} of a load, or those that a derivation changes. */
public final class AttributeWriter {
  /** The cells of an update are looked up if it has at most one row per this many edges. */
  private static final int EDGES_PER_LOOKUP = 256;

  /** A part must fit one message between nodes. */
  private static final long MAX_PART_BYTES = 240 << 20;

  private final Worker worker;
  private final Exchange exchange;
  private final LoadMemory memory;
  private final @Nullable BaseSnapshot base;
  private final List<ValueTable> updates;
  private final List<ValueTable> tables;
  private final List<EdgeAttribute> oldAttributes;
  private final List<String> names;
  private final SortedMap<Integer, SpillBuffer> edgeIdsOfCell = new TreeMap<>();

  /** With {@link #updates}: of each cell whose weights this worker has written. */
  private final Map<Integer, BitSet> removedRowsOfCell = new HashMap<>();

  /** {@code edges} are those of a load, or the added ones. */
  public AttributeWriter(
      Worker worker,
      LoadMemory memory,
      @Nullable BaseSnapshot base,
      @Nullable ValueTable edges,
      List<ValueTable> updates) {
    this.worker = worker;
    this.memory = memory;
    this.base = base;
    this.updates = updates;
    exchange = worker.getExchange();
    tables = Stream.concat(updates.stream(), Stream.ofNullable(edges)).toList();
    oldAttributes = base == null ? List.of() : base.columns().attributes();
    names =
        edges != null ? edges.getNames() : oldAttributes.stream().map(EdgeAttribute::name).toList();
  }

  /** Registers a topology that this worker has written. */
  public void addCell(CellTopology topology) {
    if (!names.isEmpty()) {
      edgeIdsOfCell.put(
          topology.layout().cellIndex(), memory.store().storeLongs(topology.edgeIds()));
    }
  }

  /**
   * Registers the {@code weights} that this worker has written for {@code cell} in a derivation.
   */
  public void setRemovedRows(int cell, CellWeights weights) {
    if (!updates.isEmpty()) {
      removedRowsOfCell.put(cell, weights.listRemovedRows());
    }
  }

  /** Collective: writes the layer of the snapshot that has {@code layout}. */
  public List<EdgeAttribute> writeLayer(SnapshotLayout layout, List<String> notes) {
    if (names.isEmpty()) {
      return List.of();
    }
    worker.reportProgress("writing attributes", 0.95);
    List<EdgeAttribute> attributes =
        IntStream.range(0, names.size())
            .mapToObj(index -> selectFormat(index, layout, notes))
            .toList();
    boolean measuresAll =
        base == null
            || IntStream.range(0, names.size())
                .anyMatch(
                    index ->
                        attributes.get(index).format().float64()
                            != oldAttributes.get(index).format().float64());
    if (base != null) {
      addUpdatedCells(base, measuresAll);
    }
    reserveCellMemory(layout, attributes);
    ValueJoin join = joinTables(attributes);
    BaseValues baseValues = base == null ? null : openBase(base, attributes);
    List<WeightSpan> spans = Stream.generate(WeightSpan::new).limit(names.size()).toList();
    int index = 0;
    for (Map.Entry<Integer, SpillBuffer> cell : edgeIdsOfCell.entrySet()) {
      exchange.checkAborted();
      long[] edgeIds = cell.getValue().takeLongs();
      long[][] values = join.takeValues(index++, edgeIds.length);
      boolean isShared =
          baseValues != null && baseValues.completeValues(cell.getKey(), edgeIds, values);
      if (!isShared) {
        worker.writePart(
            CellAttributes.getPartId(cell.getKey()), CellAttributes.encode(attributes, values));
      }
      for (int column = 0; column < values.length && (measuresAll || !isShared); column++) {
        if (attributes.get(column).format().float64()) {
          Arrays.stream(values[column]).forEach(spans.get(column)::addWeight);
        }
      }
    }
    return IntStream.range(0, names.size())
        .mapToObj(
            column ->
                selectScale(
                    attributes.get(column),
                    spans.get(column),
                    measuresAll ? null : oldAttributes.get(column).span()))
        .toList();
  }

  /** Makes room for the values of the largest own cell, which derivations may have enlarged. */
  private void reserveCellMemory(SnapshotLayout layout, List<EdgeAttribute> attributes) {
    long rowCount =
        edgeIdsOfCell.keySet().stream()
            .mapToLong(cell -> layout.cellEdgeCounts()[cell])
            .max()
            .orElse(0);
    long partBytes =
        rowCount
            * attributes.stream()
                .mapToLong(attribute -> Long.SIZE - Long.numberOfLeadingZeros(attribute.maxValue()))
                .sum()
            / Byte.SIZE;
    String purpose =
        "writing %d attributes of a cell with %d edges".formatted(attributes.size(), rowCount);
    if (partBytes > MAX_PART_BYTES) {
      throw new DeltaspanException(
          ErrorCode.INSUFFICIENT_CAPACITY,
          "%s takes up to %d MiB, and a cell may have %d MiB; load the changed edge list, which divides the cells again"
              .formatted(purpose, partBytes >> 20, MAX_PART_BYTES >> 20));
    }
    long valueCount = rowCount * attributes.size();
    memory.reserveBytes(
        (base == null ? 1L : 2L) * Long.BYTES * valueCount + partBytes,
        purpose,
        base == null ? "use fewer attributes" : "load the changed edge list");
    memory.limitStore(
        Math.max(CellAttributes.WRITING_BYTES_PER_VALUE * valueCount, memory.budgetBytes() / 4));
  }

  /** Collective: chooses fixed point if no path through all vertices overflows it. */
  private EdgeAttribute selectFormat(int index, SnapshotLayout layout, List<String> notes) {
    long[] maxMantissas = new long[WeightColumn.INEXACT + 1];
    Arrays.fill(maxMantissas, WeightColumn.ABSENT);
    if (base != null) {
      WeightFormat old = oldAttributes.get(index).format();
      maxMantissas[old.float64() ? WeightColumn.INEXACT : old.decimalCount()] =
          oldAttributes.get(index).maxValue();
    }
    WeightRange ownRange =
        tables.stream()
            .flatMap(table -> table.streamMaxMantissas(names.get(index)))
            .map(WeightRange::new)
            .reduce(new WeightRange(maxMantissas), WeightRange::mergeRange);
    WeightRange range =
        new WeightRange(exchange.allReduce(ownRange.maxMantissas(), Exchange.Reducer.MAX));
    int decimalCount = range.getMaxDecimalCount();
    BigDecimal max =
        range.getMaxWeight(range.getDecimalCountOfLargestWeight()).max(BigDecimal.ZERO);
    long maxMantissa = (WeightFormat.OVERFLOW - 1) / layout.vertexCount();
    if (decimalCount != WeightColumn.INEXACT
        && max.compareTo(BigDecimal.valueOf(maxMantissa, decimalCount)) <= 0) {
      return new EdgeAttribute(
          names.get(index),
          new WeightFormat(false, decimalCount),
          max.movePointRight(decimalCount).longValueExact(),
          null);
    }
    if (base == null || !oldAttributes.get(index).format().float64()) {
      notes.add(
          "sums of the attribute %s do not fit 64-bit fixed point, so it is stored as float64, and added exactly"
              .formatted(names.get(index)));
    }
    return new EdgeAttribute(
        names.get(index),
        WeightFormat.FLOAT64,
        Double.doubleToRawLongBits(max.doubleValue()),
        null);
  }

  /** Collective. The values that a derivation replaces stay in the span, which is only a bound. */
  private EdgeAttribute selectScale(
      EdgeAttribute attribute, WeightSpan ownSpan, @Nullable SortedMap<Integer, Long> oldSpan) {
    if (!attribute.format().float64()) {
      return attribute;
    }
    WeightSpan span = new WeightSpan(exchange.allReduce(ownSpan.counts(), Exchange.Reducer.SUM));
    if (oldSpan != null) {
      span.addSparseCounts(oldSpan);
    }
    return new EdgeAttribute(
        attribute.name(),
        WeightFormat.ofExactSums(span),
        attribute.maxValue(),
        span.toSparseCounts());
  }

  /** Collective: registers the own cells whose topology stays, but whose values may change. */
  private void addUpdatedCells(BaseSnapshot base, boolean addsAll) {
    long[] flags = new long[base.layout().countCells()];
    if (addsAll || countRows(updates) > base.layout().edgeCount() / EDGES_PER_LOOKUP) {
      Arrays.fill(flags, 1);
    } else if (!updates.isEmpty()) {
      updates.stream()
          .flatMap(ValueTable::streamKeys)
          .forEach(
              ids ->
                  findEntries(base, Arrays.stream(ids).sorted().toArray())
                      .flatMapToInt(
                          entries ->
                              IntStream.concat(
                                  Arrays.stream(entries.firstCells()),
                                  Arrays.stream(entries.secondCells())))
                      .filter(cell -> cell != EdgeEntries.NO_CELL)
                      .forEach(cell -> flags[cell] = 1));
      System.arraycopy(exchange.allReduce(flags, Exchange.Reducer.MAX), 0, flags, 0, flags.length);
    }
    for (int cell : base.listCells(exchange.getRank())) {
      if (flags[cell] != 0) {
        exchange.checkAborted();
        edgeIdsOfCell.computeIfAbsent(
            cell,
            _ -> memory.store().storeLongs(SnapshotReader.open(base.parts()).readEdgeIds(cell)));
      }
    }
  }

  private static Stream<EdgeEntries> findEntries(BaseSnapshot base, long[] ascendingIds) {
    EdgeDirectory directory = base.openEdgeDirectory();
    Stream.Builder<EdgeEntries> entries = Stream.builder();
    RowPartitions.Sender finder =
        (shard, _, start, end) ->
            entries.add(directory.findEntries(shard, Arrays.copyOfRange(ascendingIds, start, end)));
    finder.sendRanges(directory.shardFirstIds(), new long[][] {ascendingIds});
    return entries.build();
  }

  private static BaseValues openBase(BaseSnapshot base, List<EdgeAttribute> attributes) {
    return new BaseValues(
        SnapshotReader.open(base.parts())::readEdgeIds,
        cell ->
            attributes.stream()
                .map(attribute -> CellAttributes.readColumn(base.parts(), cell, attribute))
                .toArray(long[][]::new),
        ids ->
            findEntries(base, ids)
                .flatMapToInt(entries -> Arrays.stream(entries.firstCells()))
                .toArray());
  }

  private static long countRows(List<ValueTable> tables) {
    return tables.stream().mapToLong(ValueTable::getRowCount).sum();
  }

  /** Collective. The rows are numbered through all {@link #tables}. */
  private ValueJoin joinTables(List<EdgeAttribute> attributes) {
    List<WeightFormat> formats = attributes.stream().map(EdgeAttribute::format).toList();
    ValueJoin join =
        new ValueJoin(
            exchange,
            memory,
            attributes.stream().mapToLong(EdgeAttribute::maxValue).toArray(),
            countRows(tables),
            handler -> {
              for (int index = 0; index < tables.size(); index++) {
                long offset = countRows(tables.subList(0, index));
                tables
                    .get(index)
                    .takeRows(
                        names,
                        formats,
                        (firstRow, keys, values) ->
                            handler.handleChunk(offset + firstRow, keys, values));
              }
            });
    ValueJoin.FirstRows rows =
        join.joinCells(
            edgeIdsOfCell.entrySet().stream()
                .map(cell -> maskRemovedRows(cell.getKey(), cell.getValue()))
                .toList(),
            false);
    refuseRow(rows.conflicting(), "another row gives this edge_id the same attribute");
    refuseRow(
        rows.empty(),
        "the edge lacks a value for one of the attributes %s; write 0 if it has none"
            .formatted(String.join(", ", names)));
    // A skipped row of an edge list or of a weight update is in no cell.
    if (rows.unmatched()
        < countRows(updates.stream().takeWhile(table -> !table.holdsWeights()).toList())) {
      refuseRow(
          rows.unmatched(),
          "the edge_id is not in the base snapshot, or this derivation removes its edge");
    }
    return join;
  }

  /**
   * Returns the {@code edgeIds} of {@code cell}, with a key that no update has for each removed
   * row.
   */
  private SpillBuffer maskRemovedRows(int cell, SpillBuffer edgeIds) {
    if (base == null || updates.isEmpty()) {
      return edgeIds;
    }
    BitSet removedRows = removedRowsOfCell.remove(cell);
    if (removedRows == null) {
      removedRows = SnapshotReader.open(base.parts()).readWeights(cell).listRemovedRows();
    }
    if (removedRows.isEmpty()) {
      return edgeIds;
    }
    long[] keys = edgeIds.readLongs();
    removedRows.stream().forEach(row -> keys[row] = ~keys[row]);
    return memory.store().storeLongs(keys);
  }

  private void refuseRow(long rowIndex, String cause) {
    long tableRowIndex = rowIndex;
    for (ValueTable table : tables) {
      if (tableRowIndex < table.getRowCount()) {
        throw InvalidRowException.createError(table.locateRow(tableRowIndex) + ": " + cause);
      }
      tableRowIndex -= table.getRowCount();
    }
  }
}
