package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * What the batch parts of a cell or group store of some sources, apart from a group's core rows.
 *
 * @param partOfSource the index of the part that has a source's column
 * @param sources indexes in the batch
 */
record StoredColumns(
    IntUnaryOperator partOfSource, int[] sources, int[] checksums, List<UpwardSearch> searches) {
  static final PartSource.Decoder<byte[]> CONTENT =
      new PartSource.Decoder<>(content -> content, content -> content.length);

  /** Reads a cell's part. */
  static StoredColumns read(
      DistanceLayout layout, PartSource batchParts, int cellIndex, int[] sources) {
    return read(
        batchParts,
        _ -> cellIndex,
        Integer.MAX_VALUE,
        sources,
        0,
        layout,
        new DistanceRows(layout));
  }

  /**
   * Reads parts of {@code partWidth} sources each, and stores their {@code coreCount} core rows in
   * {@code coreRows}.
   */
  static StoredColumns read(
      PartSource batchParts,
      IntUnaryOperator partOfSource,
      int partWidth,
      int[] sources,
      int coreCount,
      DistanceLayout layout,
      DistanceRows coreRows) {
    int[] checksums = new int[sources.length];
    List<UpwardSearch> searches = new ArrayList<>();
    coreRows.resize(coreCount, sources.length);
    byte[] content = null;
    for (int lane = 0; lane < sources.length; lane++) {
      int partIndex = partOfSource.applyAsInt(sources[lane]);
      // For several sources the whole part is cached, since it may be remote.
      if (sources.length > 1
          && (lane == 0 || sources[lane] / partWidth != sources[lane - 1] / partWidth)) {
        content = batchParts.getDecoded(partIndex, CONTENT);
      }
      SourceBatchPart.Column column =
          content == null
              ? SourceBatchPart.readColumn(batchParts, partIndex, sources[lane] % partWidth)
              : SourceBatchPart.readColumn(content, sources[lane] % partWidth);
      checksums[lane] = column.checksum();
      coreRows.setColumn(lane, column.distances());
      searches.add(StoredColumn.decodeSearch(layout, column.distances(), coreCount));
    }
    return new StoredColumns(partOfSource, sources, checksums, searches);
  }

  /** Throws {@code DATA_LOST} unless the {@code summaries} of a whole sweep have the checksums. */
  void verifyChecksums(List<SweepSummary> summaries) {
    for (int lane = 0; lane < sources.length; lane++) {
      DistanceChecksum.verifyChecksum(
          summaries.get(lane).checksum(),
          checksums[lane],
          partOfSource.applyAsInt(sources[lane]),
          sources[lane]);
    }
  }
}
