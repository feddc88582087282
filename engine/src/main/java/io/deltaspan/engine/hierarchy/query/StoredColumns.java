package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What the batch part of a cell or group stores of some sources, apart from a group's core rows.
 *
 * @param sources indexes in the batch
 */
record StoredColumns(int partIndex, int[] sources, int[] checksums, List<UpwardSearch> searches) {
  static final PartSource.Decoder<byte[]> CONTENT =
      new PartSource.Decoder<>(content -> content, content -> content.length);

  /** Reads a cell's part. */
  static StoredColumns read(
      DistanceLayout layout, PartSource batchParts, int partIndex, int[] sources) {
    return read(layout, batchParts, partIndex, sources, 0, new DistanceRows(layout));
  }

  /** Reads a group's part, and stores its {@code coreCount} core rows in {@code coreRows}. */
  static StoredColumns read(
      DistanceLayout layout,
      PartSource batchParts,
      int partIndex,
      int[] sources,
      int coreCount,
      DistanceRows coreRows) {
    // For several sources the whole part is cached: it is remote, and every cell of the group reads
    // it.
    byte[] content = sources.length > 1 ? batchParts.getDecoded(partIndex, CONTENT) : null;
    int[] checksums = new int[sources.length];
    List<UpwardSearch> searches = new ArrayList<>();
    coreRows.resize(coreCount, sources.length);
    for (int lane = 0; lane < sources.length; lane++) {
      SourceBatchPart.Column column =
          content == null
              ? SourceBatchPart.readColumn(batchParts, partIndex, sources[lane])
              : SourceBatchPart.readColumn(content, sources[lane]);
      checksums[lane] = column.checksum();
      coreRows.setColumn(lane, column.distances());
      searches.add(StoredColumn.decodeSearch(layout, column.distances(), coreCount));
    }
    return new StoredColumns(partIndex, sources, checksums, searches);
  }

  StoredColumns selectLanes(int[] lanes) {
    return new StoredColumns(
        partIndex,
        Arrays.stream(lanes).map(lane -> sources[lane]).toArray(),
        Arrays.stream(lanes).map(lane -> checksums[lane]).toArray(),
        Arrays.stream(lanes).mapToObj(searches::get).toList());
  }

  /** Sweeps all of {@code program}; throws {@code DATA_LOST} unless that yields the checksums. */
  void sweepAndVerify(
      CellSweeper sweeper,
      SweepProgram program,
      DistanceRows coreRows,
      SweepTargets targets,
      DistanceRows targetRows) {
    targetRows.resize(targets.positions().length, sources.length);
    List<SweepSummary> summaries =
        sweeper.sweepRows(program, coreRows, searches, targets.positions(), targetRows);
    for (int lane = 0; lane < sources.length; lane++) {
      DistanceChecksum.verifyChecksum(
          summaries.get(lane).checksum(), checksums[lane], partIndex, sources[lane]);
    }
  }
}
