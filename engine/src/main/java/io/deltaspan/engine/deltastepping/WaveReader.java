package io.deltaspan.engine.deltastepping;

import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.format.snapshot.SnapshotLayout;

/** Reads the distances that {@link WaveRunner} stored. Thread-safe. */
public final class WaveReader {
  private final PartSource waveParts;
  private final PartSource snapshotParts;
  private final SnapshotLayout layout;
  private final DistanceLayout arithmetic;

  public WaveReader(PartSource waveParts, PartSource snapshotParts, SnapshotLayout layout) {
    this.snapshotParts = snapshotParts;
    this.layout = layout;
    arithmetic = layout.weightFormat().toDistanceLayout();
    this.waveParts = waveParts;
  }

  /**
   * Returns the encoded distances of the cell's owned vertices by local index, with {@link
   * WeightFormat#UNREACHABLE} where the source has no path. A {@link BoundaryColumn} costs a search
   * of the cell.
   *
   * @throws DeltaspanException with {@code DATA_LOST} if they do not have the stored checksum
   */
  public long[] readDistances(int cellIndex, int sourceIndexInWave) {
    WavePart.Column column = WavePart.readColumn(waveParts, cellIndex, sourceIndexInWave);
    return roundAndVerify(restoreWords(column, cellIndex), column, cellIndex, sourceIndexInWave);
  }

  /** Returns the same distances unrounded, in the snapshot's {@link DistanceLayout}. */
  public long[] readWords(int cellIndex, int sourceIndexInWave) {
    WavePart.Column column = WavePart.readColumn(waveParts, cellIndex, sourceIndexInWave);
    long[] words = restoreWords(column, cellIndex);
    roundAndVerify(words, column, cellIndex, sourceIndexInWave);
    return words;
  }

  private long[] restoreWords(WavePart.Column column, int cellIndex) {
    long[] values = column.distances();
    if (values.length / arithmetic.getWordCount() >= layout.cellVertexCounts()[cellIndex]) {
      return values;
    }
    SearchGraph graph = SearchGraph.load(snapshotParts, layout, cellIndex);
    return BoundaryColumn.restoreDistances(graph, layout.weightFormat(), values);
  }

  private long[] roundAndVerify(long[] words, WavePart.Column column, int cellIndex, int source) {
    long[] distances = arithmetic.roundDistances(words, words.length / arithmetic.getWordCount());
    DistanceChecksum.verifyChecksum(distances, column.checksum(), cellIndex, source);
    return distances;
  }
}
