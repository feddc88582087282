package io.deltaspan.engine.index;

import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.sssp.DistanceChecksum;
import io.deltaspan.engine.sssp.WavePart;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Reads the distances that {@link IndexedWaveRunner} stored, by sweeping a cell again. Distances
 * are encoded, with {@link WeightFormat#UNREACHABLE} where the source has no path. A read throws
 * {@code DATA_LOST} if a source's distances do not have the stored checksum. Thread-safe.
 */
public final class IndexedWaveReader {
  private final PartSource waveParts;
  private final PartSource indexParts;

  public IndexedWaveReader(PartSource waveParts, PartSource indexParts) {
    this.waveParts = waveParts;
    this.indexParts = indexParts;
  }

  /** Returns the distances of the cell's owned vertices by local index. */
  public long[] readDistances(int cellIndex, int sourceIndexInWave) {
    SweepProgram program = CellIndex.loadProgram(indexParts, cellIndex);
    WavePart.Column column = WavePart.readColumn(waveParts, cellIndex, sourceIndexInWave);
    long[] distances =
        ScalarSweep.computeDistances(
            program, StoredColumn.decodeColumn(program, column.distances()));
    DistanceChecksum.verifyChecksum(distances, column.checksum(), cellIndex, sourceIndexInWave);
    return distances;
  }

  /**
   * Returns the distance from {@code sourceIndexesInWave[i]} to the owned vertex {@code
   * localIndexes[j]} as element {@code [i][j]}. Both arrays may be in any order, with duplicates.
   */
  public long[][] readDistances(int cellIndex, int[] sourceIndexesInWave, int[] localIndexes) {
    SweepProgram program = CellIndex.loadProgram(indexParts, cellIndex);
    List<WavePart.Column> columns = WavePart.readColumns(waveParts, cellIndex, sourceIndexesInWave);
    List<SweepInput> inputs =
        columns.stream()
            .map(column -> StoredColumn.decodeColumn(program, column.distances()))
            .toList();
    int[] positionOfVertex = program.computePositions();
    int[] positions =
        Arrays.stream(localIndexes)
            .map(vertex -> positionOfVertex[Objects.checkIndex(vertex, program.getPositionCount())])
            .toArray();
    int[] targets = IntStream.range(0, positions.length).toArray();
    IntArrays.radixSort(positions, targets);
    List<SweepResult> results = new CellSweeper().sweepCell(program, inputs, positions);
    long[][] distances = new long[results.size()][];
    long[] byPosition = new long[targets.length];
    for (int source = 0; source < distances.length; source++) {
      SweepResult result = results.get(source);
      DistanceChecksum.verifyChecksum(
          result.checksum(),
          columns.get(source).checksum(),
          cellIndex,
          sourceIndexesInWave[source]);
      distances[source] = result.targetDistances();
      System.arraycopy(distances[source], 0, byPosition, 0, targets.length);
      for (int index = 0; index < targets.length; index++) {
        distances[source][targets[index]] = byPosition[index];
      }
    }
    return distances;
  }
}
