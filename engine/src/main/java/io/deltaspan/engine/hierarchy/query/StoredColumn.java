package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.result.WavePart;
import java.util.Arrays;

/**
 * What the {@link WavePart} of a cell or group holds of one source: the core's distances (in a
 * group only), then the positions of the upward search, then their distances.
 */
final class StoredColumn {
  private StoredColumn() {}

  static void appendColumn(WavePart part, SweepInput input, SweepSummary summary) {
    int coreCount = input.coreDistances().length;
    UpwardSearch search = input.upwardSearch();
    int count = search.positions().length;
    long[] column = Arrays.copyOf(input.coreDistances(), coreCount + 2 * count);
    for (int index = 0; index < count; index++) {
      column[coreCount + index] = search.positions()[index];
      column[coreCount + count + index] = search.distances()[index];
    }
    part.appendColumn(column, column.length, summary.checksum(), summary.minDistance());
  }

  /** Returns the stored upward search, without the distances of its core vertices. */
  static UpwardSearch decodeSearch(long[] column, int coreCount) {
    int firstDistance = coreCount + (column.length - coreCount) / 2;
    return new UpwardSearch(
        Arrays.stream(column, coreCount, firstDistance).mapToInt(Math::toIntExact).toArray(),
        Arrays.copyOfRange(column, firstDistance, column.length),
        new long[0]);
  }
}
