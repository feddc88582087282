package io.deltaspan.query.rows;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * Cuts the rows of one cell into splits of bounded size, by the lengths of their ids. A split has
 * several sources with all items, or else one source with a range of the items. The cuts depend
 * only on the result and the request, since they are the row groups of a Parquet file.
 */
final class SplitPlanner {
  /** The size of a split as CSV, not counting the quotes that an id may need. */
  static final int MAX_SPLIT_BYTES = 24 << 20;

  static final int MAX_SPLIT_SOURCE_COUNT = 512;

  /** Ascending source indexes, and the items of each: local vertex indexes, or a forest's edges. */
  record Rows(int[] sources, int[] items) {}

  /** Run {@code index} spans {@code [starts[index], starts[index + 1])}. */
  private record Runs(int[] starts, long maxBytes) {
    int count() {
      return starts.length - 1;
    }

    int[] selectValues(int[] values, int index) {
      return Arrays.copyOfRange(values, starts[index], starts[index + 1]);
    }
  }

  private final Rows rows;
  private final Runs sourceRuns;
  private final Runs itemRuns;

  /**
   * @param sourceBytes the length of a source's id
   * @param itemBytes by the index of an item, the length of its row without its source
   * @param hasOneRowPerItem whether every split needs all sources, as with nearest sources
   */
  SplitPlanner(
      Rows rows,
      IntUnaryOperator sourceBytes,
      IntUnaryOperator itemBytes,
      boolean hasOneRowPerItem) {
    this.rows = rows;
    int[] sources = rows.sources();
    int[] items = rows.items();
    int maxSourceBytes = Arrays.stream(sources).map(sourceBytes).max().orElse(0);
    itemRuns =
        cutRuns(
            items.length,
            index -> maxSourceBytes + (long) itemBytes.applyAsInt(index),
            Integer.MAX_VALUE);
    if (hasOneRowPerItem) {
      sourceRuns = new Runs(new int[] {0, sources.length}, itemRuns.maxBytes());
    } else if (itemRuns.count() > 1) {
      sourceRuns = cutRuns(sources.length, _ -> itemRuns.maxBytes(), 1);
    } else {
      IntToLongFunction bytesOfSource =
          index ->
              itemRuns.maxBytes()
                  - (long) items.length * (maxSourceBytes - sourceBytes.applyAsInt(sources[index]));
      sourceRuns = cutRuns(sources.length, bytesOfSource, MAX_SPLIT_SOURCE_COUNT);
    }
  }

  private static Runs cutRuns(int count, IntToLongFunction sizeOfIndex, int maxLength) {
    IntArrayList starts = new IntArrayList();
    long runBytes = 0;
    long maxBytes = 0;
    for (int index = 0; index < count; index++) {
      long sizeBytes = sizeOfIndex.applyAsLong(index);
      if (index == 0
          || runBytes + sizeBytes > MAX_SPLIT_BYTES
          || index - starts.topInt() == maxLength) {
        starts.add(index);
        runBytes = 0;
      }
      runBytes += sizeBytes;
      maxBytes = Math.max(maxBytes, runBytes);
    }
    starts.add(count);
    return new Runs(starts.toIntArray(), maxBytes);
  }

  Rows getRows() {
    return rows;
  }

  int countSplits() {
    return sourceRuns.count() * itemRuns.count();
  }

  long getMaxSplitBytes() {
    return sourceRuns.maxBytes();
  }

  /** A cell without rows has an empty split 0, for an export that needs only its header. */
  Rows selectSplit(int index) {
    if (index < 0 || index >= Math.max(1, countSplits())) {
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT, "the cell has no piece with index " + index);
    }
    return countSplits() == 0
        ? new Rows(new int[0], new int[0])
        : new Rows(
            sourceRuns.selectValues(rows.sources(), index / itemRuns.count()),
            itemRuns.selectValues(rows.items(), index % itemRuns.count()));
  }
}
