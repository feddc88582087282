package io.deltaspan.engine.deltastepping.single;

import io.deltaspan.engine.batch.ColumnSummary;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.engine.batch.SourceTotals;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.runtime.Worker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Stores one worker's distances of a plain batch, as a {@link SourceBatchPart} per cell, and sums
 * them.
 */
public final class PlainBatchWriter {
  public final SourceBatchTotals totals;

  private final Worker worker;
  private final DistanceLayout arithmetic;
  private final long[] sourceAddresses;
  private final Map<Integer, SortedMap<Integer, byte[]>> columnsOfCell = new HashMap<>();
  private final Map<Integer, Supplier<byte[]>> preambleOfCell = new HashMap<>();

  public PlainBatchWriter(Worker worker, WeightFormat format, long[] sourceAddresses) {
    this.worker = worker;
    arithmetic = format.toDistanceLayout();
    this.sourceAddresses = sourceAddresses;
    totals = new SourceBatchTotals(format, sourceAddresses.length);
  }

  /** Returns the words that a batch stores per source of {@code cell}. */
  public static int countStoredWords(CellLayout cell, int wordCount) {
    return wordCount * BoundaryColumn.countStoredValues(cell);
  }

  /** Encodes and adds the unrounded distances of a cell's vertices and mirrors. */
  public void appendColumn(int source, CellLayout cell, long[] words) {
    addColumn(cell.cellIndex(), source, encodeColumn(source, cell, words));
  }

  /** Adds the distances to the totals, and returns them as a part of one source. */
  public byte[] encodeColumn(int source, CellLayout cell, long[] words) {
    int ownedCount = cell.ownedCount();
    ColumnSummary summary =
        totals.addDistances(source, arithmetic.roundDistances(words, ownedCount), ownedCount);
    SourceBatchPart part = new SourceBatchPart(1);
    part.appendColumn(
        BoundaryColumn.selectStoredValues(
            cell, words, arithmetic.getWordCount(), sourceAddresses[source]),
        BoundaryColumn.countStoredValues(cell),
        arithmetic.getWordCount(),
        summary.checksum(),
        summary.minimum());
    return part.toByteArray();
  }

  /**
   * Takes a result of {@link #encodeColumn}, in any order, and writes a cell's part after its last.
   */
  public void addColumn(int cellIndex, int source, byte[] column) {
    SortedMap<Integer, byte[]> columns =
        columnsOfCell.computeIfAbsent(cellIndex, _ -> new TreeMap<>());
    columns.put(source, column);
    if (columns.size() == sourceAddresses.length) {
      writePart(cellIndex);
    }
  }

  /** Sets what precedes the columns of a cell. */
  public void setPreamble(int cellIndex, Supplier<byte[]> preamble) {
    preambleOfCell.put(cellIndex, preamble);
  }

  private void writePart(int cellIndex) {
    worker.writePart(
        cellIndex,
        SourceBatchPart.concatenate(
            preambleOfCell.getOrDefault(cellIndex, () -> new byte[0]).get(),
            List.copyOf(Objects.requireNonNull(columnsOfCell.remove(cellIndex)).values()),
            new byte[0]));
  }

  /** Returns the size of the columns that are not written yet. */
  public long countBufferedBytes() {
    return streamPartSizes().sum();
  }

  public long findLargestPartBytes() {
    return streamPartSizes().max().orElse(0);
  }

  private LongStream streamPartSizes() {
    return columnsOfCell.values().stream()
        .mapToLong(columns -> columns.values().stream().mapToLong(column -> column.length).sum());
  }

  /**
   * Collective: writes the remaining parts, which have the first {@code sourceCount} sources, and
   * returns the totals of those.
   */
  public List<SourceTotals> finishBatch(int sourceCount) {
    List.copyOf(columnsOfCell.keySet()).forEach(this::writePart);
    return totals.collectTotals(worker.getExchange()).subList(0, sourceCount);
  }

  /** Collective: returns the batch's totals, and {@code work} with the traffic added. */
  public SourceBatchOutput collectOutput(WorkCounters work) {
    List<SourceTotals> sources = finishBatch(sourceAddresses.length);
    return new SourceBatchOutput(
        sources, work.add(WorkCounters.collectTraffic(worker.getExchange())));
  }
}
