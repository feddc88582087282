package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SourceBatchPart;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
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
        source -> new ColumnKey(cellIndex, source),
        sources,
        0,
        layout,
        new DistanceRows(layout));
  }

  /** Also stores the first {@code coreCount} distances of each column in {@code coreRows}. */
  static StoredColumns read(
      PartSource batchParts,
      IntFunction<ColumnKey> keyOfSource,
      int[] sources,
      int coreCount,
      DistanceLayout layout,
      DistanceRows coreRows) {
    int[] checksums = new int[sources.length];
    List<UpwardSearch> searches = new ArrayList<>();
    coreRows.resize(coreCount, sources.length);
    Function<ColumnKey, SourceBatchPart.Column> reader = openReader(batchParts, sources.length);
    for (int lane = 0; lane < sources.length; lane++) {
      SourceBatchPart.Column column = reader.apply(keyOfSource.apply(sources[lane]));
      checksums[lane] = column.checksum();
      coreRows.setColumn(lane, column.distances());
      searches.add(StoredColumn.decodeSearch(layout, column.distances(), coreCount));
    }
    return new StoredColumns(
        source -> keyOfSource.apply(source).partIndex(), sources, checksums, searches);
  }

  /** For several sources whole parts are read and cached, since they may be remote. */
  static Function<ColumnKey, SourceBatchPart.Column> openReader(
      PartSource batchParts, int sourceCount) {
    if (sourceCount == 1) {
      return key -> SourceBatchPart.readColumn(batchParts, key.partIndex(), key.sourceInPart());
    }
    Int2ObjectMap<byte[]> contentOfPart = new Int2ObjectOpenHashMap<>();
    return key ->
        SourceBatchPart.readColumn(
            contentOfPart.computeIfAbsent(
                key.partIndex(), _ -> batchParts.getDecoded(key.partIndex(), CONTENT)),
            key.sourceInPart());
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
