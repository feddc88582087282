package io.deltaspan.query.rows;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.EdgesByWeight;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.tables.rows.WeightRange;
import io.deltaspan.tables.values.WeightOptions;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What the export of a snapshot must know of its cells before the first row.
 *
 * @param isolatedCount the owned vertices without an edge that are no hubs
 * @param linkedHubs the words of the set of hub indexes that have an edge here
 * @param maxEdgeIds the largest edge id up to each of {@link #ID_LIMITS}, or -1
 * @param maxMantissas the {@link WeightRange} of the weights, if they are doubles with exact sums
 */
record CellStatistics(
    int isolatedCount, long[] linkedHubs, long[] maxEdgeIds, long maxWeight, long[] maxMantissas) {
  /**
   * Rows of isolated vertices get edge ids above the largest one. {@code maxEdgeIds} has the
   * largest id up to each of these limits, in case there is no room above the first.
   */
  private static final long[] ID_LIMITS = {Long.MAX_VALUE, Long.MAX_VALUE / 3};

  static final CellStatistics EMPTY =
      new CellStatistics(
          0,
          new long[0],
          new long[] {-1, -1},
          0,
          WeightRange.measureDoubles(DoubleStream.empty()).maxMantissas());

  static CellStatistics surveyCell(EdgesByWeight cell, WeightFormat format) {
    CellLayout layout = cell.getLayout();
    BitSet linked = findLinkedVertices(cell);
    BitSet hubs = new BitSet();
    linked.get(layout.firstHub(), layout.getFirstGhost()).stream()
        .forEach(position -> hubs.set(layout.hubIndexes()[position]));
    long maxWeight = 0;
    for (int edge = 0; edge < cell.getEdgeCount(); edge++) {
      maxWeight =
          Math.max(
              maxWeight, Math.max(getArcWeight(cell, edge, false), getArcWeight(cell, edge, true)));
    }
    return new CellStatistics(
        layout.firstHub() - linked.get(0, layout.firstHub()).cardinality(),
        hubs.toLongArray(),
        Arrays.stream(ID_LIMITS)
            .map(
                limit ->
                    IntStream.range(0, cell.getEdgeCount())
                        .mapToLong(cell::getEdgeId)
                        .filter(id -> id <= limit)
                        .max()
                        .orElse(-1))
            .toArray(),
        maxWeight,
        format.exactSums() == null ? EMPTY.maxMantissas : measureDoubles(cell).maxMantissas());
  }

  private static WeightRange measureDoubles(EdgesByWeight cell) {
    return WeightRange.measureDoubles(
        LongStream.range(0, 2L * cell.getEdgeCount())
            .map(arc -> getArcWeight(cell, (int) (arc / 2), arc % 2 == 1))
            .filter(weight -> weight != EdgeBatch.NO_ARC)
            .mapToDouble(Double::longBitsToDouble));
  }

  /**
   * Returns the local indexes of the isolated hubs that {@code cell} owns. These statistics must
   * cover all cells.
   */
  boolean needsFormatMarker(WeightFormat format, long rowCount) {
    return format.exactSums() == null
        ? format.decimalCount() > 0 && maxWeight > WeightRange.findMaxMantissa(true, rowCount)
        : !Arrays.equals(maxMantissas, EMPTY.maxMantissas)
            && new WeightRange(maxMantissas)
                .fitsFixedPoint(new WeightOptions(false, null), rowCount);
  }

  static long getArcWeight(EdgesByWeight cell, int edge, boolean reverse) {
    return reverse && !cell.hasTwoWayRows()
        ? EdgeBatch.NO_ARC
        : cell.getArcWeight(edge, reverse ? Direction.REVERSE : Direction.FORWARD);
  }

  /**
   * Returns the local indexes of the isolated vertices; only the plan knows {@code isolatedHubs}.
   */
  static int[] listIsolatedVertices(EdgesByWeight cell, int @Nullable [] isolatedHubs) {
    CellLayout layout = cell.getLayout();
    BitSet linked = findLinkedVertices(cell);
    return IntStream.concat(
            IntStream.range(0, layout.firstHub()).filter(vertex -> !linked.get(vertex)),
            Arrays.stream(isolatedHubs == null ? new int[0] : isolatedHubs)
                .filter(vertex -> vertex >= layout.firstHub() && vertex < layout.ownedCount()))
        .toArray();
  }

  private static BitSet findLinkedVertices(EdgesByWeight cell) {
    BitSet linked = new BitSet();
    for (int edge = 0; edge < cell.getEdgeCount(); edge++) {
      linked.set(cell.getSource(edge, Direction.FORWARD));
      linked.set(cell.getSource(edge, Direction.REVERSE));
    }
    return linked;
  }

  /** Returns the survey of both cells, whose count only says whether either has such a vertex. */
  CellStatistics mergeStatistics(CellStatistics other) {
    BitSet hubs = BitSet.valueOf(linkedHubs);
    hubs.or(BitSet.valueOf(other.linkedHubs));
    long[] edgeIds = new long[ID_LIMITS.length];
    Arrays.setAll(edgeIds, index -> Math.max(maxEdgeIds[index], other.maxEdgeIds[index]));
    return new CellStatistics(
        Math.max(isolatedCount, other.isolatedCount),
        hubs.toLongArray(),
        edgeIds,
        Math.max(maxWeight, other.maxWeight),
        new WeightRange(maxMantissas)
            .mergeRange(new WeightRange(other.maxMantissas))
            .maxMantissas());
  }

  /**
   * Returns the first of {@code idCount} consecutive unused edge ids. These statistics must cover
   * all cells.
   */
  int[] listIsolatedHubs(SnapshotLayout layout, int cell) {
    BitSet hubs = BitSet.valueOf(linkedHubs);
    int firstHub = layout.findFirstHub(cell);
    return IntStream.range(firstHub, layout.cellVertexCounts()[cell])
        .filter(vertex -> !hubs.get(cell + (vertex - firstHub) * layout.countCells()))
        .toArray();
  }

  /** Of a survey of all cells: returns the first of {@code idCount} consecutive unused edge ids. */
  long findUnusedIds(long idCount) {
    for (int index = 0; index < ID_LIMITS.length; index++) {
      if (maxEdgeIds[index] <= ID_LIMITS[index] - idCount) {
        return maxEdgeIds[index] + 1;
      }
    }
    throw new DeltaspanException(
        ErrorCode.INVALID_INPUT,
        "the snapshot has no range of unused edge ids for the rows of its isolated vertices; export it with edges_only");
  }
}
