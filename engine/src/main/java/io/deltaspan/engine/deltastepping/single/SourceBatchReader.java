package io.deltaspan.engine.deltastepping.single;

import io.deltaspan.engine.graph.SearchGraph;
import io.deltaspan.engine.plan.SourceBatchRunner;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.snapshot.SnapshotLayout;

/** Reads the distances that {@link SourceBatchRunner} stored. Thread-safe. */
public final class SourceBatchReader {
  private final PartSource batchParts;
  private final PartSource snapshotParts;
  private final SnapshotLayout layout;
  private final DistanceLayout arithmetic;

  public SourceBatchReader(PartSource batchParts, PartSource snapshotParts, SnapshotLayout layout) {
    this.snapshotParts = snapshotParts;
    this.layout = layout;
    arithmetic = layout.weightFormat().toDistanceLayout();
    this.batchParts = batchParts;
  }

  /**
   * Returns the encoded distances of the cell's owned vertices by local index, with {@link
   * WeightFormat#UNREACHABLE} where the source has no path. A {@link BoundaryColumn} costs a search
   * of the cell.
   *
   * @throws DeltaspanException with {@code DATA_LOST} if they do not have the stored checksum
   */
  public long[] readDistances(int cellIndex, int sourceIndexInBatch) {
    SourceBatchPart.Column column =
        SourceBatchPart.readColumn(batchParts, cellIndex, sourceIndexInBatch);
    return roundAndVerify(restoreWords(column, cellIndex), column, cellIndex, sourceIndexInBatch);
  }

  /** Returns the same distances unrounded, in the snapshot's {@link DistanceLayout}. */
  public long[] readWords(int cellIndex, int sourceIndexInBatch) {
    SourceBatchPart.Column column =
        SourceBatchPart.readColumn(batchParts, cellIndex, sourceIndexInBatch);
    long[] words = restoreWords(column, cellIndex);
    roundAndVerify(words, column, cellIndex, sourceIndexInBatch);
    return words;
  }

  private long[] restoreWords(SourceBatchPart.Column column, int cellIndex) {
    long[] values = column.distances();
    if (values.length / arithmetic.getWordCount() >= layout.cellVertexCounts()[cellIndex]) {
      return values;
    }
    SearchGraph graph = SearchGraph.load(snapshotParts, layout, cellIndex);
    return BoundaryColumn.restoreDistances(graph, layout.weightFormat(), values);
  }

  private long[] roundAndVerify(
      long[] words, SourceBatchPart.Column column, int cellIndex, int source) {
    long[] distances = arithmetic.roundDistances(words, words.length / arithmetic.getWordCount());
    DistanceChecksum.verifyChecksum(distances, column.checksum(), cellIndex, source);
    return distances;
  }
}
