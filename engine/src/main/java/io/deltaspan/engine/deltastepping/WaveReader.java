package io.deltaspan.engine.deltastepping;

import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.DistanceChecksum;
import io.deltaspan.format.result.WavePart;
import io.deltaspan.format.snapshot.SnapshotLayout;

/** Reads the distances that {@link WaveRunner} stored. Thread-safe. */
public final class WaveReader {
  private final PartSource waveParts;
  private final PartSource snapshotParts;
  private final SnapshotLayout layout;

  public WaveReader(PartSource waveParts, PartSource snapshotParts, SnapshotLayout layout) {
    this.snapshotParts = snapshotParts;
    this.layout = layout;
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
    long[] distances = column.distances();
    if (distances.length < layout.cellVertexCounts()[cellIndex]) {
      SearchGraph graph = SearchGraph.load(snapshotParts, layout, cellIndex);
      distances = BoundaryColumn.restoreDistances(graph, layout.weightFormat(), distances);
    }
    DistanceChecksum.verifyChecksum(distances, column.checksum(), cellIndex, sourceIndexInWave);
    return distances;
  }
}
