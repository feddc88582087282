package io.deltaspan.ingest.input;

import static io.deltaspan.format.EdgeBatch.NO_ARC;

import io.deltaspan.common.RadixSort;
import io.deltaspan.format.ClosureCodes;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.tables.rows.ParsedChunk;
import io.deltaspan.tables.rows.ParsedRows;
import io.deltaspan.tables.schema.ColumnRole;
import io.deltaspan.tables.schema.ExportHeader;
import io.deltaspan.tables.schema.FileLayout;
import io.deltaspan.tables.values.Direction;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Selects the rows of one chunk that a snapshot stores: those with an arc, and those that only
 * their weights close, since an update may open them.
 */
final class RowSelector {
  private final ParsedRows rows;
  private final boolean directed;
  private final boolean closesByWeight;
  private final boolean hasDirections;

  /** Whether only these added rows have a direction column, and the load has none. */
  private final boolean addsDirections;

  private final BitSet rowsWithoutArc = new BitSet();
  private final BitSet skippedRows = new BitSet();

  /** {@code hasDirections} says whether the load of the snapshot has a direction column. */
  RowSelector(
      FileLayout layout,
      ParsedChunk parsed,
      ParsedRows rows,
      boolean directed,
      boolean hasDirections) {
    this.rows = rows;
    this.directed = directed;
    this.hasDirections = hasDirections;
    addsDirections = directed && !hasDirections && layout.hasColumn(ColumnRole.DIRECTION);
    closesByWeight = layout.hasColumn(ColumnRole.REVERSE_WEIGHT);
    long[] forward = rows.weights();
    long[] reverse = directed ? rows.reverseWeights() : null;
    for (int row = 0; row < forward.length; row++) {
      if (forward[row] == NO_ARC && (reverse == null || reverse[row] == NO_ARC)) {
        rowsWithoutArc.set(row);
      }
    }
    skippedRows.or(rowsWithoutArc);
    if (closesByWeight && !rowsWithoutArc.isEmpty()) {
      BitSet incompleteRows = parsed.findRowsWithEmptyAttribute();
      // In an export, a self-loop without weights stands for an isolated vertex.
      boolean isExport = ExportHeader.isExport(layout);
      rowsWithoutArc.stream()
          .filter(row -> !incompleteRows.get(row) && getDirectionMask(row) != Direction.NONE.mask)
          .filter(row -> !isExport || rows.sources()[row] != rows.targets()[row])
          .forEach(skippedRows::clear);
    }
  }

  int countOpenRows() {
    return rows.edgeIds().length - rowsWithoutArc.cardinality();
  }

  /** Returns the sources and the targets of the rows that are not stored. */
  List<long[]> listSkippedEndpoints() {
    int[] skipped = skippedRows.stream().toArray();
    return List.of(
        RadixSort.permute(rows.sources(), skipped), RadixSort.permute(rows.targets(), skipped));
  }

  /** Returns the stored rows, and overwrites the weights of the parsed rows that have no arc. */
  EdgeBatch selectEdges() {
    long[] closureCodes = new long[closesByWeight || addsDirections ? rows.edgeIds().length : 0];
    boolean hasClosures = false;
    for (int row = 0; row < closureCodes.length; row++) {
      if (!skippedRows.get(row) && (hasDirections || addsDirections || rowsWithoutArc.get(row))) {
        closureCodes[row] = encodeClosure(row);
        hasClosures |= closureCodes[row] != 0;
      }
    }
    rowsWithoutArc.stream().forEach(row -> rows.weights()[row] = 0);
    UnaryOperator<long[]> select = createFilter();
    long[] sources = select.apply(rows.sources());
    long[] targets = select.apply(rows.targets());
    long[] forward = select.apply(rows.weights());
    long[] edgeIds = select.apply(rows.edgeIds());
    long[] reverse = directed ? rows.reverseWeights() : null;
    EdgeBatch edges =
        reverse == null
            ? new EdgeBatch(sources, targets, forward, edgeIds)
            : EdgeBatch.fromTwoWayRows(sources, targets, forward, select.apply(reverse), edgeIds);
    return hasClosures ? edges.withClosureCodes(select.apply(closureCodes)) : edges;
  }

  private UnaryOperator<long[]> createFilter() {
    if (skippedRows.isEmpty()) {
      return UnaryOperator.identity();
    }
    int[] kept =
        IntStream.range(0, rows.edgeIds().length).filter(row -> !skippedRows.get(row)).toArray();
    return column -> RadixSort.permute(column, kept);
  }

  private long getDirectionMask(int row) {
    return rows.directionMasks().length > 0 ? rows.directionMasks()[row] : Direction.BOTH.mask;
  }

  private long encodeClosure(int row) {
    long[] reverse = rows.reverseWeights();
    if (addsDirections) {
      // A one-way row lists its only arc, so that no weight opens the other.
      return rows.weights()[row] == NO_ARC
          ? ClosureCodes.REVERSE_SUSPENDED
          : reverse == null || reverse[row] == NO_ARC ? ClosureCodes.FORWARD_SUSPENDED : 0;
    }
    long mask = directed ? getDirectionMask(row) : Direction.FORWARD.mask;
    boolean suspendsForward = rows.weights()[row] == NO_ARC && (mask & Direction.FORWARD.mask) != 0;
    boolean suspendsReverse =
        reverse != null && reverse[row] == NO_ARC && (mask & Direction.BACKWARD.mask) != 0;
    return (suspendsForward ? ClosureCodes.FORWARD_SUSPENDED : 0)
        | (suspendsReverse ? ClosureCodes.REVERSE_SUSPENDED : 0)
        | (rowsWithoutArc.get(row) ? ClosureCodes.ROW_CLOSED : 0);
  }
}
