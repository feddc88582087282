package io.deltaspan.ingest.derive;

import io.deltaspan.common.AscendingIds;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.CellRows;
import io.deltaspan.format.snapshot.CellTopology;
import io.deltaspan.format.snapshot.CellWeights;
import io.deltaspan.ingest.derive.AddedEdge.Endpoint;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges the rows that a cell keeps with its added edges, by id. It copies whole runs, since this
 * code runs too rarely to be compiled in time.
 */
final class RowMerger {
  private final CellRows old;
  private final BitSet droppedRows;
  private final List<AddedEdge> addedEdges;
  private final int[] newIndexes;
  private final ToIntFunction<Endpoint> indexOfEndpoint;

  private final long[] edgeIds;
  private final int[] sources;
  private final int[] targets;
  private final long[] weights;
  private final long @Nullable [] codes;
  private final CellWeights merged;
  private int rowCount;
  private int addedCount;

  /**
   * Prepares the merge of {@code addedEdges}, whose ids ascend.
   *
   * @param newIndexes the new local index of each old one
   */
  RowMerger(
      CellRows old,
      BitSet droppedRows,
      List<AddedEdge> addedEdges,
      int[] newIndexes,
      ToIntFunction<Endpoint> indexOfEndpoint) {
    this.old = old;
    this.droppedRows = droppedRows;
    this.addedEdges = addedEdges;
    this.newIndexes = newIndexes;
    this.indexOfEndpoint = indexOfEndpoint;
    int length = old.topology().getRowCount() - droppedRows.cardinality() + addedEdges.size();
    edgeIds = new long[length];
    sources = new int[length];
    targets = new int[length];
    weights = new long[length];
    boolean hasCodes =
        old.weights().arcCodes() != null
            || addedEdges.stream().anyMatch(edge -> edge.arcCode() != 0);
    codes = hasCodes ? new long[length] : null;
    merged = new CellWeights(weights, codes, new BitSet());
  }

  CellRows mergeRows(CellLayout layout, long[] vertexIds) {
    long[] oldIds = old.topology().edgeIds();
    for (int row = droppedRows.nextClearBit(0);
        row < oldIds.length;
        row = droppedRows.nextClearBit(row)) {
      int nextDropped = droppedRows.nextSetBit(row);
      for (int runEnd = nextDropped < 0 ? oldIds.length : nextDropped; row < runEnd; ) {
        appendEdgesUpTo(oldIds[row]);
        int end =
            addedCount == addedEdges.size()
                ? runEnd
                : Math.min(
                    runEnd,
                    AscendingIds.findLowerBound(oldIds, row, addedEdges.get(addedCount).edgeId()));
        copyRows(row, end);
        row = end;
      }
    }
    appendEdgesUpTo(Long.MAX_VALUE);
    return new CellRows(new CellTopology(layout, vertexIds, edgeIds, sources, targets), merged);
  }

  private void appendEdgesUpTo(long maxEdgeId) {
    for (;
        addedCount < addedEdges.size() && addedEdges.get(addedCount).edgeId() <= maxEdgeId;
        rowCount++) {
      AddedEdge edge = addedEdges.get(addedCount++);
      edgeIds[rowCount] = edge.edgeId();
      sources[rowCount] = indexOfEndpoint.applyAsInt(edge.source());
      targets[rowCount] = indexOfEndpoint.applyAsInt(edge.target());
      weights[rowCount] = edge.weight();
      if (codes != null) {
        codes[rowCount] = edge.arcCode();
      }
      merged.applyClosure(rowCount, edge.closureCode());
    }
  }

  private void copyRows(int start, int end) {
    System.arraycopy(old.topology().edgeIds(), start, edgeIds, rowCount, end - start);
    System.arraycopy(old.weights().weights(), start, weights, rowCount, end - start);
    long[] oldCodes = old.weights().arcCodes();
    if (oldCodes != null && codes != null) {
      System.arraycopy(oldCodes, start, codes, rowCount, end - start);
    }
    renumberEnds(old.topology().sources(), start, end, sources);
    renumberEnds(old.topology().targets(), start, end, targets);
    old.weights().closed().get(start, end).stream()
        .forEach(row -> merged.closed().set(rowCount + row));
    old.weights().suspendedArcs().get(2 * start, 2 * end).stream()
        .forEach(arc -> merged.suspendedArcs().set(2 * rowCount + arc));
    rowCount += end - start;
  }

  private void renumberEnds(int[] oldEnds, int start, int end, int[] ends) {
    int shift = rowCount - start;
    for (int row = start; row < end; row++) {
      ends[row + shift] = newIndexes[oldEnds[row]];
    }
  }
}
