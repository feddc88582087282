package io.deltaspan.engine.deltastepping.single;

import io.deltaspan.engine.graph.Direction;
import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.strategy.BatchReader;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;
import java.util.List;

/** Reads the distances that a {@link PlainStrategy} stored. Each cell is its own group. */
public final class PlainBatchReader implements BatchReader {
  private final PartSource batchParts;
  private final PartSource snapshotParts;
  private final SnapshotLayout layout;
  private final DistanceLayout arithmetic;

  public PlainBatchReader(PartSource batchParts, PartSource snapshotParts, SnapshotLayout layout) {
    this.snapshotParts = snapshotParts;
    this.layout = layout;
    arithmetic = layout.weightFormat().toDistanceLayout();
    this.batchParts = batchParts;
  }

  /** A {@link BoundaryColumn} costs a search of the cell. */
  @Override
  public long[] readWords(int cellIndex, int source) {
    SourceBatchPart.Column column = SourceBatchPart.readColumn(batchParts, cellIndex, source);
    long[] words = restoreWords(column, cellIndex);
    long[] distances = arithmetic.roundDistances(words, words.length / arithmetic.getWordCount());
    DistanceChecksum.verifyChecksum(distances, column.checksum(), cellIndex, source);
    return words;
  }

  private long[] restoreWords(SourceBatchPart.Column column, int cellIndex) {
    long[] values = column.distances();
    if (values.length / arithmetic.getWordCount() >= layout.cellVertexCounts()[cellIndex]) {
      return values;
    }
    SearchGraph graph = SearchGraph.load(snapshotParts, layout, cellIndex, Direction.FORWARD);
    return BoundaryColumn.restoreDistances(graph, layout.weightFormat(), values);
  }

  @Override
  public int findGroupIndex(int cellIndex) {
    return cellIndex;
  }

  @Override
  public long[][][] readTables(int[] cellIndexes, List<int[]> localIndexes, int[] sources) {
    long[][][] tables = new long[cellIndexes.length][sources.length][];
    for (int member = 0; member < tables.length; member++) {
      for (int row = 0; row < sources.length; row++) {
        tables[member][row] =
            arithmetic.selectDistances(
                readWords(cellIndexes[member], sources[row]), localIndexes.get(member));
      }
    }
    return tables;
  }
}
