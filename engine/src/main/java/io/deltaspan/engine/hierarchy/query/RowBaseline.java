package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * The rows of one cell or group for a block of sources in an earlier stage, on the node that
 * computes that block. Later stages send only their differences from it.
 *
 * @param index identifies the index of that stage
 * @param content the encoded {@link BlockRows}, which is complete
 * @param rowBytes the length of the rows at the start of {@code content}
 * @param missCount the consecutive stages that have changed most sources
 */
record RowBaseline(
    long stageId, IndexSummary index, byte[] content, int rowBytes, AtomicInteger missCount) {
  /** One large change must not displace a baseline that the following small ones would use. */
  private static final int MAX_MISS_COUNT = 3;

  static RowBaseline create(long stageId, IndexSummary index, byte[] rows) {
    byte[] content = BlockRows.createComplete(stageId, rows).encode();
    return new RowBaseline(stageId, index, content, rows.length, new AtomicInteger());
  }

  /**
   * Returns the differences of {@code rows} from this baseline of {@code width} sources.
   *
   * @param sources ascending; those of the columns of {@code rows}. All others are unchanged
   */
  BlockRows subtractFrom(byte[] rows, int[] sources, int width, int wordCount) {
    if (sources.length == 0) {
      return new BlockRows(stageId, null, sources, new byte[0]);
    }
    byte[] earlier =
        sources.length == width
            ? content
            : RowCodec.selectColumns(content, rowBytes, width, sources, wordCount);
    boolean[] isChanged = RowCodec.findChangedSources(rows, earlier, sources.length, wordCount);
    int[] columns =
        IntStream.range(0, sources.length).filter(column -> isChanged[column]).toArray();
    return new BlockRows(
        stageId,
        null,
        Arrays.stream(columns).map(column -> sources[column]).toArray(),
        columns.length == sources.length
            ? rows
            : RowCodec.selectColumns(rows, rows.length, sources.length, columns, wordCount));
  }

  /** Counts a stage, and returns whether this baseline should be replaced. */
  boolean recordChanges(int changedCount, int width) {
    if (2 * changedCount <= width) {
      missCount.set(0);
      return false;
    }
    return missCount.incrementAndGet() >= MAX_MISS_COUNT;
  }
}
