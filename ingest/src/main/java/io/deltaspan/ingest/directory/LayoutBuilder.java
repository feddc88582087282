package io.deltaspan.ingest.directory;

import io.deltaspan.format.ArcCodes;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WeightSpan;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellWeights;
import io.deltaspan.format.snapshot.SnapshotLayers;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.runtime.Collectives;
import io.deltaspan.runtime.Exchange;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.stream.Stream;

/** Updates the totals of a layout by the cells that one worker replaces or adds. */
public final class LayoutBuilder {
  private record Totals(
      long edgeCount, long closedEdgeCount, long cutEdgeCount, long hubCount, long boundaryCount) {}

  private final SnapshotLayout base;
  private final WeightFormat format;
  private final long[] vertexCounts;
  private final long[] rowCounts;
  private final WeightSpan addedSpan = new WeightSpan();
  private final WeightSpan removedSpan = new WeightSpan();
  private Totals totals = new Totals(0, 0, 0, 0, 0);
  private WideCells wideCells = WideCells.NONE;
  private int maxWeightLength;

  /**
   * If {@code format} encodes weights unlike that of {@code base}, every cell must be replaced.
   *
   * @param base has {@link SnapshotLayout#layers}
   */
  public LayoutBuilder(SnapshotLayout base, WeightFormat format) {
    this.base = base;
    this.format = format;
    vertexCounts = new long[base.countCells()];
    rowCounts = new long[base.countCells()];
  }

  /** Counts a cell of the base no more. */
  public void removeCell(CellRows rows) {
    var _ = countCell(rows, base.weightFormat(), removedSpan, -1);
  }

  public void addCell(CellRows rows) {
    long cellMaxWeight = countCell(rows, format, addedSpan, 1);
    if (format.float64()) {
      // A bound grows with the distance of the exponent from 0, so the extremes have the largest.
      maxWeightLength =
          Math.max(
              maxWeightLength,
              Math.max(
                  format.boundDoubleLength(cellMaxWeight),
                  format.boundDoubleLength(findMinPositiveWeight(rows.weights()))));
    }
  }

  /** Returns a bound on the cell's weights. */
  private long countCell(CellRows rows, WeightFormat cellFormat, WeightSpan span, int sign) {
    CellLayout layout = rows.topology().layout();
    int[] sources = rows.topology().sources();
    int firstGhost = layout.getFirstGhost();
    BitSet closed = rows.weights().closed();
    int secondaryCount = 0;
    for (int source : sources) {
      secondaryCount += (firstGhost - 1 - source) >>> 31;
    }
    long closedCount = closed.stream().filter(row -> sources[row] < firstGhost).count();
    long removedCount =
        rows.weights().listRemovedRows().stream().filter(row -> sources[row] < firstGhost).count();
    vertexCounts[layout.cellIndex()] += (long) sign * layout.ownedCount();
    rowCounts[layout.cellIndex()] += (long) sign * sources.length;
    totals =
        new Totals(
            totals.edgeCount + sign * (sources.length - secondaryCount - closedCount),
            totals.closedEdgeCount + sign * removedCount,
            totals.cutEdgeCount + sign * (secondaryCount - (closed.cardinality() - closedCount)),
            totals.hubCount + (long) sign * (layout.ownedCount() - layout.firstHub()),
            totals.boundaryCount + (long) sign * layout.boundaryCount());
    long cellMaxWeight = findMaxWeight(rows.weights());
    if (cellMaxWeight > Integer.MAX_VALUE) {
      WideCells cell = WideCells.measureCell(rows, base.directed(), cellFormat);
      wideCells = sign > 0 ? wideCells.add(cell) : wideCells.subtract(cell);
    }
    if (cellFormat.exactSums() != null) {
      measureSpan(rows.weights(), sources, firstGhost, span);
    }
    return cellMaxWeight;
  }

  /** Includes the closed rows. */
  private static long findMaxWeight(CellWeights cell) {
    long[] weights = cell.weights();
    long[] codes = cell.arcCodes();
    long max = 0;
    for (int row = 0; row < weights.length; row++) {
      max =
          Math.max(
              max,
              codes == null ? weights[row] : ArcCodes.decodeLargerWeight(weights[row], codes[row]));
    }
    return max;
  }

  /** Returns 0 if there is none. */
  private static long findMinPositiveWeight(CellWeights cell) {
    long[] weights = cell.weights();
    long[] codes = cell.arcCodes();
    long min = Long.MAX_VALUE;
    for (int row = 0; row < weights.length; row++) {
      long weight =
          weights[row] == 0 && codes != null
              ? ArcCodes.decodeLargerWeight(0, codes[row])
              : weights[row];
      min = Math.min(min, weight == 0 ? Long.MAX_VALUE : weight);
    }
    return min == Long.MAX_VALUE ? 0 : min;
  }

  private static void measureSpan(
      CellWeights cell, int[] sources, int firstGhost, WeightSpan span) {
    long[] codes = cell.arcCodes();
    for (int row = 0; row < sources.length; row++) {
      if (sources[row] < firstGhost && !cell.closed().get(row)) {
        span.addRow(cell.weights()[row], codes == null ? 0 : codes[row]);
      }
    }
  }

  /**
   * Collective: returns the layout with all workers' cells.
   *
   * @param choosesScale whether exact sums get the scale that a load of the weights would choose
   */
  public SnapshotLayout buildLayout(Exchange exchange, int edgeShardCount, boolean choosesScale) {
    SnapshotLayers layers = Objects.requireNonNull(base.layers());
    long[] spanCounts = addedSpan.counts();
    Arrays.setAll(spanCounts, bit -> spanCounts[bit] - removedSpan.counts()[bit]);
    long[] scalars = {
      maxWeightLength,
      totals.edgeCount,
      totals.closedEdgeCount,
      totals.cutEdgeCount,
      totals.hubCount,
      totals.boundaryCount,
      wideCells.edgeCount(),
      wideCells.arcCount()
    };
    LongBuffer reduced =
        LongBuffer.wrap(
            exchange.allReduce(
                Stream.of(scalars, vertexCounts, rowCounts, spanCounts)
                    .reduce(Collectives::concatenate)
                    .orElseThrow(),
                Exchange.Reducer.createMaxAndSum(1)));
    int weightLength = (int) reduced.get();
    Totals changes =
        new Totals(reduced.get(), reduced.get(), reduced.get(), reduced.get(), reduced.get());
    WideCells wideChanges = new WideCells(reduced.get(), reduced.get());
    int[] cellVertexCounts = addCounts(base.cellVertexCounts(), reduced);
    int[] cellRowCounts = addCounts(base.cellEdgeCounts(), reduced);
    WeightSpan span = null;
    if (format.exactSums() != null) {
      reduced.get(spanCounts);
      span = new WeightSpan(spanCounts);
      if (layers.weightSpan() != null) {
        span.addSparseCounts(layers.weightSpan());
      }
    }
    return new SnapshotLayout(
        base.directed(),
        span != null && choosesScale ? WeightFormat.ofExactSums(span) : format,
        Arrays.stream(cellVertexCounts).asLongStream().sum(),
        base.edgeCount() + changes.edgeCount,
        Math.toIntExact(base.hubCount() + changes.hubCount),
        base.boundaryVertexCount() + changes.boundaryCount,
        base.cutEdgeCount() + changes.cutEdgeCount,
        base.directoryShardCount(),
        cellVertexCounts,
        cellRowCounts,
        base.directoryOverlayPart(),
        Objects.requireNonNullElse(base.wideCells(), WideCells.NONE).add(wideChanges),
        Math.max(base.maxWeightLength(), weightLength),
        new SnapshotLayers(
            layers.cellCount(),
            layers.shardTablePart(),
            edgeShardCount,
            layers.closedEdgeCount() + changes.closedEdgeCount,
            span == null ? null : span.toSparseCounts()),
        false);
  }

  /** Adds the next values of {@code changes} to a copy of {@code counts}. */
  private static int[] addCounts(int[] counts, LongBuffer changes) {
    int[] sums = new int[counts.length];
    Arrays.setAll(sums, cell -> Math.toIntExact(counts[cell] + changes.get()));
    return sums;
  }
}
