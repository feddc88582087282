package io.deltaspan.engine.deltastepping.single;

import static io.deltaspan.format.WeightFormat.UNREACHABLE;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.Arrays;

/**
 * The stored form of one source's distances in a cell with a small boundary: those of the boundary
 * vertices, then those of the hubs and mirrors, then the source's local index or -1, plus 1.
 *
 * <p>A shortest path to an interior vertex stays among interior vertices after the last of those. A
 * search of the cell alone therefore restores all distances, with the same additions in the same
 * order, so it is exact for float64 too (journal/plain-results.md).
 */
final class BoundaryColumn {
  /** A cell is stored in full unless that takes at least this many times more values. */
  private static final int MIN_SAVING_FACTOR = 4;

  private BoundaryColumn() {}

  /** Returns the values that a batch stores per source of this cell; fewer than it owns, or all. */
  static int countStoredValues(CellLayout layout) {
    int count = layout.boundaryCount() + layout.hubIndexes().length + 1;
    return count <= layout.ownedCount() / MIN_SAVING_FACTOR ? count : layout.ownedCount();
  }

  /** Returns an array that starts with the {@link #countStoredValues} values to store. */
  static long[] selectStoredValues(
      CellLayout layout, long[] distances, int wordCount, long sourceAddress) {
    int count = countStoredValues(layout);
    if (count == layout.ownedCount()) {
      return distances;
    }
    long[] values = new long[count * wordCount];
    int boundaryLength = layout.boundaryCount() * wordCount;
    System.arraycopy(distances, 0, values, 0, boundaryLength);
    System.arraycopy(
        distances,
        layout.firstHub() * wordCount,
        values,
        boundaryLength,
        layout.hubIndexes().length * wordCount);
    boolean hasSource = VertexAddress.getCellIndex(sourceAddress) == layout.cellIndex();
    values[(count - 1) * wordCount] =
        hasSource ? VertexAddress.getLocalIndex(sourceAddress) + 1L : 0;
    return values;
  }

  /** Returns the distances of all owned vertices, given fewer stored {@code values} than those. */
  static long[] restoreDistances(SearchGraph graph, WeightFormat format, long[] values) {
    CellLayout layout = graph.layout;
    CellDistances state = new CellDistances(format.toDistanceLayout(), graph.getSlotCount());
    int lastIndex = values.length / state.wordCount - 1;
    int boundaryCount = layout.boundaryCount();
    for (int index = 0; index < lastIndex; index++) {
      int slot = index < boundaryCount ? index : layout.firstHub() + index - boundaryCount;
      state.offerDistance(slot, values, index);
    }
    int source = Math.toIntExact(values[lastIndex * state.wordCount] - 1);
    if (source >= 0) {
      state.offerDistance(source, new long[state.wordCount], 0);
    }
    new CellSearch(format, graph.getSlotCount())
        .visitCell(graph, state, UNREACHABLE, Long.MAX_VALUE);
    return Arrays.copyOf(state.distances, layout.ownedCount() * state.wordCount);
  }
}
