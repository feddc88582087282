package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.Arrays;

/**
 * What the {@link SourceBatchPart} of a cell or group holds of one source: the core's distances (in
 * a group only), then the positions of the upward search, then their distances. A position is
 * stored as the first word of a distance.
 */
final class StoredColumn {
  private StoredColumn() {}

  static void appendColumn(
      DistanceLayout layout, SourceBatchPart part, SweepInput input, SweepSummary summary) {
    int wordCount = layout.getWordCount();
    int firstPosition = input.coreDistances().length;
    UpwardSearch search = input.upwardSearch();
    int length = search.distances().length;
    long[] column =
        length == 0
            ? input.coreDistances()
            : Arrays.copyOf(input.coreDistances(), firstPosition + 2 * length);
    for (int index = 0; index < search.positions().length; index++) {
      column[firstPosition + index * wordCount] = search.positions()[index];
    }
    System.arraycopy(search.distances(), 0, column, firstPosition + length, length);
    part.appendColumn(
        column, column.length / wordCount, wordCount, summary.checksum(), summary.minDistance());
  }

  /** Returns the stored upward search, without the distances of its core vertices. */
  static UpwardSearch decodeSearch(DistanceLayout layout, long[] column, int coreCount) {
    int wordCount = layout.getWordCount();
    int[] positions = new int[(column.length / wordCount - coreCount) / 2];
    Arrays.setAll(positions, index -> Math.toIntExact(column[(coreCount + index) * wordCount]));
    return new UpwardSearch(
        positions,
        Arrays.copyOfRange(column, (coreCount + positions.length) * wordCount, column.length),
        new long[0]);
  }
}
