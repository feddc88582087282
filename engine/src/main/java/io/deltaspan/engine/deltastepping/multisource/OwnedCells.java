package io.deltaspan.engine.deltastepping.multisource;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.runtime.Exchange;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * One worker's cells, over which the build of a {@link MultiSourceGraph} passes several times. The
 * first ones are retained, and each pass reads the others again.
 */
final class OwnedCells implements Iterable<SearchGraph> {
  /** The share of the budget that cells may take until the size of their graph is known. */
  private static final double MAX_RETAINED_SHARE = 0.8;

  /** Reading a cell takes this many times the memory of its graph. */
  private static final int READ_FACTOR = 3;

  final List<CellLayout> layouts = new ArrayList<>();

  /** The totals of all cells. */
  long arcCount;

  long localCount;
  long sizeBytes;
  boolean isPacked = true;

  private final List<SearchGraph> retained = new ArrayList<>();
  private final IntFunction<SearchGraph> reader;
  private long retainedBytes;
  private long largestBytes;

  /** {@code reader} takes the indexes below {@code cellCount}. */
  private OwnedCells(int cellCount, IntFunction<SearchGraph> reader, long maxRetainedBytes) {
    this.reader = reader;
    for (int index = 0; index < cellCount; index++) {
      SearchGraph cell = reader.apply(index);
      layouts.add(cell.layout);
      arcCount += cell.getArcCount();
      localCount += cell.layout.getLocalCount();
      sizeBytes += cell.getMemoryBytes();
      isPacked &= cell.isPacked();
      largestBytes = Math.max(largestBytes, cell.getMemoryBytes());
      if (sizeBytes <= maxRetainedBytes) {
        retained.add(cell);
        retainedBytes = sizeBytes;
      }
    }
  }

  static OwnedCells of(List<SearchGraph> cells) {
    return new OwnedCells(cells.size(), cells::get, Long.MAX_VALUE);
  }

  /** Reads this worker's cells past the cache. */
  static OwnedCells read(Exchange exchange, AssignedSnapshot snapshot, long budgetBytes) {
    int[] cellIndexes = snapshot.getCellsOfRank(exchange.getRank());
    return new OwnedCells(
        cellIndexes.length,
        index -> {
          exchange.checkAborted();
          return SearchGraph.read(snapshot, cellIndexes[index], Direction.FORWARD);
        },
        (long) (MAX_RETAINED_SHARE * (double) budgetBytes));
  }

  /** Releases cells until a pass fits {@code maxBytes}, and returns false if it cannot. */
  boolean limitMemory(long maxBytes) {
    if (sizeBytes <= maxBytes && retained.size() == layouts.size()) {
      return true;
    }
    long maxRetainedBytes = maxBytes - READ_FACTOR * largestBytes;
    while (retainedBytes > maxRetainedBytes && !retained.isEmpty()) {
      retainedBytes -= retained.removeLast().getMemoryBytes();
    }
    return maxRetainedBytes >= 0;
  }

  @Override
  public Iterator<SearchGraph> iterator() {
    return IntStream.range(0, layouts.size())
        .mapToObj(index -> index < retained.size() ? retained.get(index) : reader.apply(index))
        .iterator();
  }
}
