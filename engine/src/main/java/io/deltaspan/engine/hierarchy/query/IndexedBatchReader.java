package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.strategy.BatchReader;
import io.deltaspan.engine.strategy.DistanceBlock;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.TargetTable;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a batch that ran on the index, by sweeping from its stored level down to a cell. */
public final class IndexedBatchReader implements BatchReader {
  private final SnapshotLayout snapshot;
  private final PartSource batchParts;
  private final PartSource indexParts;
  private final DistanceLayout layout;

  public IndexedBatchReader(PartSource batchParts, PartSource indexParts, SnapshotLayout snapshot) {
    this.snapshot = snapshot;
    layout = snapshot.weightFormat().toDistanceLayout();
    this.batchParts = batchParts;
    this.indexParts = indexParts;
  }

  /** Returns {@link #readWords}, rounded. */
  public long[] readDistances(int cellIndex, int source) {
    return roundDistances(readWords(cellIndex, source));
  }

  @Override
  public long[] readWords(int cellIndex, int source) {
    SweepProgram program = CellIndex.loadPart(indexParts, cellIndex).program();
    StoredColumns column = StoredColumns.read(layout, batchParts, cellIndex, new int[] {source});
    SweepInput input =
        new SweepInput(
            findGroup(cellIndex).readMemberColumn(cellIndex, source), column.searches().getFirst());
    long[] words = ScalarSweep.computeDistances(layout, program, input);

    DistanceChecksum.verifyChecksum(
        roundDistances(words), column.checksums()[0], cellIndex, source);
    return words;
  }

  /** Returns the rounded table of one cell; see {@link #readTables}. */
  public long[][] readDistances(int cellIndex, int[] sources, int[] localIndexes) {
    return Arrays.stream(readTables(new int[] {cellIndex}, List.of(localIndexes), sources)[0])
        .map(this::roundDistances)
        .toArray(long[][]::new);
  }

  @Override
  public List<long[]> readColumns(int cellIndex, int[] sources) {
    if (sources.length <= 1) {
      return BatchReader.super.readColumns(cellIndex, sources);
    }
    int[] vertices = IntStream.range(0, snapshot.cellVertexCounts()[cellIndex]).toArray();
    return List.of(readTables(new int[] {cellIndex}, List.of(vertices), sources)[0]);
  }

  @Override
  public DistanceBlock readRows(DistanceLayout arithmetic, int cellIndex, int[] sources) {
    return new TableSweep(findGroup(cellIndex), new int[] {cellIndex}, List.of(), sources)
        .sweepRows();
  }

  @Override
  public int findGroupIndex(int cellIndex) {
    IndexLevel first = IndexSummary.load(indexParts, snapshot.countCells()).levels.getFirst();
    return first.groups().findGroup(cellIndex);
  }

  /** Labels yield no checksum, so they are compared with the whole sweep of one source and cell. */
  @Override
  public long[][][] readTables(int[] cellIndexes, List<int[]> localIndexes, int[] sources) {
    TableSweep sweep =
        new TableSweep(findGroup(cellIndexes[0]), cellIndexes, localIndexes, sources);
    if (sources.length == 0 || !sweep.prefersLabels()) {
      return sweep.sweepCells();
    }
    long[] expected =
        layout.selectDistances(readWords(cellIndexes[0], sources[0]), localIndexes.getFirst());
    long[][][] tables = sweep.joinLabels();
    if (!Arrays.equals(tables[0][0], expected)) {
      throw new DeltaspanException(
          ErrorCode.INTERNAL,
          "the labels of cell %d differ from the sweep of source %d of a batch"
              .formatted(cellIndexes[0], sources[0]));
    }
    return tables;
  }

  /**
   * Returns the nearest of the ascending {@code sources} for each vertex of the cell, unverified,
   * or null if only each source's rounded distances tell.
   *
   * @param maxDistance bounds the rounded finite distances of all sources
   */
  public NearestSweep.@Nullable Nearest findNearest(
      int cellIndex, int[] sources, long maxDistance) {
    return NearestSweep.sweepCell(findGroup(cellIndex), cellIndex, sources, maxDistance);
  }

  /**
   * Returns the rounded distances by source and then by vertex if the batch stored them for all of
   * {@code localIndexes}, and otherwise null.
   */
  public long @Nullable [][] readStoredTable(int cellIndex, int[] sources, int[] localIndexes) {
    TargetTable table = CellPreamble.readTable(batchParts, cellIndex);
    return table == null ? null : table.selectColumns(sources, localIndexes);
  }

  /** {@code sourceCell} owns the source's vertex. */
  public SourceDistances openSource(int source, int sourceCell, SweepCache cache) {
    return new SourceSweeps(
        snapshot, batchParts, indexParts, this::findGroup, source, sourceCell, cache);
  }

  StoredGroup findGroup(int cellIndex) {
    StoredLevels levels =
        new StoredLevels(
            IndexSummary.load(indexParts, snapshot.countCells()),
            CellPreamble.readStoredLevel(batchParts, cellIndex));
    ReferenceBatch reference = batchParts instanceof PackedCells packed ? packed.reference() : null;
    return new StoredGroup(
        layout, batchParts, indexParts, reference, levels, 0, findGroupIndex(cellIndex));
  }

  private long[] roundDistances(long[] words) {
    return layout.roundDistances(words, words.length / layout.getWordCount());
  }
}
