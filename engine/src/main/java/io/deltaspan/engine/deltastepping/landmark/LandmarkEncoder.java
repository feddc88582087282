package io.deltaspan.engine.deltastepping.landmark;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.batch.ColumnSummary;
import io.deltaspan.engine.batch.SourceBatchTotals;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Worker;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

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
  }

  /** Each cell takes the sources in order, and its part is written after the last. */
  void appendColumn(int source, CellLayout cell, long[] lanes) {
    long[] potentials = Objects.requireNonNull(graph.cells().get(cell.cellIndex())).potentials();
    if (cellIndex != cell.cellIndex()) {
      cellIndex = cell.cellIndex();
      detachedIndexes =
          IntStream.range(0, potentials.length)
              .filter(index -> potentials[index] == graph.detachedPotential())
              .toArray();
      savings = new long[potentials.length];
    }
    long offset = sourceOffsets[source];
    convertLanes(lanes, potentials, offset);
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
    SourceBatchPart part = openParts.computeIfAbsent(cellIndex, _ -> createPart(potentials));
    if (isDetached || sourceOffsets.length == 1) {
      part.appendColumn(distances, savings.length, summary.checksum(), summary.minimum());
    } else {
      part.appendSavings(offset, savings, summary.checksum(), summary.minimum());
    }
    if (source == sourceOffsets.length - 1) {
      worker.writePart(cellIndex, part.toByteArray());
      openParts.remove(cellIndex);
    }
  }

  /** A reference takes as much space as one column, so a single source has none. */
  private SourceBatchPart createPart(long[] potentials) {
    long[] reference = potentials.clone();
    Arrays.stream(detachedIndexes).forEach(index -> reference[index] = UNREACHABLE);
    return new SourceBatchPart(sourceOffsets.length, sourceOffsets.length > 1 ? reference : null);
  }

  private void convertLanes(long[] lanes, long[] potentials, long offset) {
    for (int index = 0; index < savings.length; index++) {
      long saving = ceiling - lanes[index];
      savings[index] = saving;
      distances[index] = offset + potentials[index] - saving;
    }
  }
}
