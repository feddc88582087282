package io.deltaspan.engine.sssp;

import io.deltaspan.engine.PartSource;

/** Reads the distances that {@link WaveRunner} stored. Thread-safe. */
public final class WaveReader {
  private final PartSource waveParts;

  public WaveReader(PartSource waveParts) {
    this.waveParts = waveParts;
  }

  /**
   * Returns the encoded distances of the cell's owned vertices by local index, with {@link
   * WeightFormat#UNREACHABLE} where the source has no path.
   *
   * @throws DeltaspanException with {@code DATA_LOST} if they do not have the stored checksum
   */
  public long[] readDistances(int cellIndex, int sourceIndexInWave) {
    WavePart.Column column = WavePart.readColumn(waveParts, cellIndex, sourceIndexInWave);
    DistanceChecksum.verifyChecksum(
        column.distances(), column.checksum(), cellIndex, sourceIndexInWave);
    return column.distances();
  }
}
