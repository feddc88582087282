package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.batch.ColumnSummary;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.engine.deltastepping.multisource.rows.RowStore;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SavingCodec;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Worker;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one worker's lanes as a part per cell: the potentials once, and the savings per source.
 */
final class LandmarkEncoder {
  final SourceBatchTotals totals;
  private final Worker worker;
  private final LandmarkGraph graph;
  private final long[] sourceOffsets;
  private final long ceiling;
  private final Map<Integer, SourceBatchPart> openParts = new HashMap<>();
  private final long[] distances;
  private final @Nullable NarrowColumn narrowColumn;

  /**
   * The cell of the last column, the vertices there that the landmark does not reach, and its
   * savings.
   */
  private int cellIndex = -1;

  private int[] detachedIndexes = new int[0];
  private long[] savings = new long[0];

  LandmarkEncoder(
      Worker worker, LandmarkGraph graph, long[] sourceOffsets, long ceiling, WeightFormat format) {
    this.worker = worker;
    this.graph = graph;
    this.sourceOffsets = sourceOffsets;
    this.ceiling = ceiling;
    totals = new SourceBatchTotals(format, sourceOffsets.length);
    distances = new long[graph.rows().findLargestCell()];
    // A single source stores distances, and the sum of a float64 snapshot has another unit.
    narrowColumn =
        NarrowColumn.IS_SUPPORTED
                && ceiling < Integer.MAX_VALUE
                && sourceOffsets.length > 1
                && !format.float64()
            ? new NarrowColumn(distances.length)
            : null;
  }

  /** Each cell takes the sources in order, and its part is written after the last. */
  void appendColumn(int source, CellLayout cell, RowStore columns, int lane) {
    long[] potentials = Objects.requireNonNull(graph.cells().get(cell.cellIndex())).potentials();
    if (cellIndex != cell.cellIndex()) {
      cellIndex = cell.cellIndex();
      detachedIndexes =
          IntStream.range(0, potentials.length)
              .filter(index -> potentials[index] == graph.detachedPotential())
              .toArray();
      if (narrowColumn != null) {
        narrowColumn.setPotentials(potentials, detachedIndexes);
      }
    }
    SourceBatchPart part = openParts.computeIfAbsent(cellIndex, _ -> createPart(potentials));
    if (!appendNarrowColumn(part, source, cell, columns, lane)) {
      columns.copyColumn(lane, cell.getFirstGhost(), distances);
      appendWideColumn(part, source, potentials);
    }
    if (source == sourceOffsets.length - 1) {
      worker.writePart(cellIndex, part.toByteArray());
      openParts.remove(cellIndex);
    }
  }

  /** Returns false unless the column consists of savings and fits a {@link NarrowColumn}. */
  private boolean appendNarrowColumn(
      SourceBatchPart part, int source, CellLayout cell, RowStore columns, int lane) {
    long offset = sourceOffsets[source];
    if (narrowColumn == null || offset == graph.detachedOffset()) {
      return false;
    }
    columns.copyNarrowColumn(lane, cell.getFirstGhost(), narrowColumn.values);
    ColumnSummary summary = narrowColumn.convertLanes((int) ceiling, offset);
    if (summary == null) {
      return false;
    }
    totals.addAggregate(
        source,
        summary.reachedCount(),
        summary.maximum(),
        BigInteger.valueOf(summary.wrappingSum()));
    part.appendSavings(offset, narrowColumn::writeSavings, summary.checksum(), summary.minimum());
    return true;
  }

  /** Converts the lanes in {@link #distances} in place. */
  private void appendWideColumn(SourceBatchPart part, int source, long[] potentials) {
    long offset = sourceOffsets[source];
    if (savings.length != potentials.length) {
      savings = new long[potentials.length];
    }
    convertLanes(potentials, offset);
    boolean isDetached = offset == graph.detachedOffset();
    // A detached source or vertex has no path over the landmark, so only a saving reaches it.
    for (int index = 0; isDetached && index < savings.length; index++) {
      distances[index] = savings[index] == 0 ? UNREACHABLE : distances[index];
    }
    for (int index : detachedIndexes) {
      distances[index] = savings[index] == 0 ? UNREACHABLE : distances[index];
      savings[index] = (distances[index] + 1) & UNREACHABLE;
    }
    ColumnSummary summary = totals.addDistances(source, distances, savings.length);
    if (isDetached || sourceOffsets.length == 1) {
      part.appendColumn(distances, savings.length, summary.checksum(), summary.minimum());
    } else {
      part.appendSavings(
          offset,
          output -> SavingCodec.writeSavings(output, savings),
          summary.checksum(),
          summary.minimum());
    }
  }

  /** A reference takes as much space as one column, so a single source has none. */
  private SourceBatchPart createPart(long[] potentials) {
    long[] reference = potentials.clone();
    Arrays.stream(detachedIndexes).forEach(index -> reference[index] = UNREACHABLE);
    return new SourceBatchPart(sourceOffsets.length, sourceOffsets.length > 1 ? reference : null);
  }

  private void convertLanes(long[] potentials, long offset) {
    for (int index = 0; index < savings.length; index++) {
      long saving = ceiling - distances[index];
      savings[index] = saving;
      distances[index] = offset + potentials[index] - saving;
    }
  }
}
