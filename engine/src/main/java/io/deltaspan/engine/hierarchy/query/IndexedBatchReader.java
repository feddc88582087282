package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.strategy.BatchReader;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a batch that ran on the index, by sweeping a cell's group and then the cell. */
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
    int[] sources = {source};
    GroupSweep group = findGroup(cellIndex).createSweep(new int[] {cellIndex});
    group.sweepSources(sources);
    StoredColumns column = StoredColumns.read(layout, batchParts, cellIndex, sources);
    SweepInput input =
        new SweepInput(group.gatherCoreRows(0).copyColumn(0), column.searches().getFirst());
    SweepProgram program = CellIndex.loadPart(indexParts, cellIndex).program();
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
  public int findGroupIndex(int cellIndex) {
    IndexLevel first = IndexSummary.load(indexParts, snapshot.countCells()).levels.getFirst();
    return first.groups().findGroup(cellIndex);
  }

  /** Sweeps the group once for all of {@code cellIndexes}. */
  @Override
  public long[][][] readTables(int[] cellIndexes, List<int[]> localIndexes, int[] sources) {
    return new TableSweep(findGroup(cellIndexes[0]), cellIndexes, localIndexes)
        .computeTables(sources);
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

  /** Returns the source's distances in the cell's group, for {@link #openCell}. */
  public LazySweep openGroup(int cellIndex, int source) {
    StoredGroup group = findGroup(cellIndex);
    DistanceRows coreRows = new DistanceRows(layout);
    StoredColumns column = group.readColumns(new int[] {source}, coreRows);
    return new LazySweep(
        layout,
        LazySweep.Links.load(indexParts, group.getIndexPart(), group.index().program()),
        column.searches().getFirst(),
        (coreIndex, output, index) ->
            layout.copyDistance(coreRows.getArray(), coreIndex, output, index));
  }

  /** Returns the source's distances in the cell, which are computed on demand and unverified. */
  public LazySweep openCell(int cellIndex, int source, LazySweep groupDistances) {
    int[] corePositions = findGroup(cellIndex).getCorePositions(cellIndex);
    SweepProgram program = CellIndex.loadPart(indexParts, cellIndex).program();
    return new LazySweep(
        layout,
        LazySweep.Links.load(indexParts, cellIndex, program),
        StoredColumns.read(layout, batchParts, cellIndex, new int[] {source}).searches().getFirst(),
        (coreIndex, output, index) ->
            groupDistances.copyPosition(corePositions[coreIndex], output, index));
  }

  private StoredGroup findGroup(int cellIndex) {
    return StoredGroup.find(layout, batchParts, indexParts, cellIndex);
  }

  private long[] roundDistances(long[] words) {
    return layout.roundDistances(words, words.length / layout.getWordCount());
  }
}
