package io.deltaspan.engine.hierarchy;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.hierarchy.query.IndexedBatchReader;
import io.deltaspan.engine.hierarchy.query.LabelTables;
import io.deltaspan.engine.hierarchy.query.NearestSweep;
import io.deltaspan.engine.strategy.SourceDistances;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.CellLayout;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.SnapshotReader;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.testing.MemoryArtifact;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Compares the partial reads of an indexed batch with its whole sweeps, which the caller has
 * compared with Dijkstra.
 */
final class BatchReadAssertions {
  private final IndexedBatchReader reader;
  private final DistanceLayout arithmetic;
  private final int[] sources;

  /** By cell and source. */
  private final long[][][] expectedWords;

  private BatchReadAssertions(IndexedBatchReader reader, SnapshotLayout layout, int sourceCount) {
    this.reader = reader;
    arithmetic = layout.weightFormat().toDistanceLayout();
    sources = IntStream.range(0, sourceCount).toArray();
    expectedWords = new long[layout.countCells()][sourceCount][];
    for (int cell = 0; cell < expectedWords.length; cell++) {
      for (int source : sources) {
        expectedWords[cell][source] = reader.readWords(cell, source);
      }
    }
  }

  static void assertPartialReads(
      IndexedBatchReader reader, PartSource index, TestSnapshot snapshot, long[] sourceIds) {
    SnapshotLayout layout = snapshot.layout();
    BatchReadAssertions assertions = new BatchReadAssertions(reader, layout, sourceIds.length);
    int[] firstCells =
        IndexSummary.load(index, layout.countCells()).levels.getFirst().groups().firstMembers();
    for (int group = 0; group + 1 < firstCells.length; group++) {
      int[] cells = IntStream.range(firstCells[group], firstCells[group + 1]).toArray();
      assertions.assertTables(cells, layout.cellVertexCounts());
    }
    for (int source = 0; source < sourceIds.length; source += 1 + sourceIds.length / 8) {
      assertions.assertLazyDistances(snapshot, source, sourceIds[source]);
    }
    long maxDistance = assertions.findMaxDistance();
    for (int cell = 0; cell < layout.countCells(); cell++) {
      assertions.assertNearest(cell, layout.cellVertexCounts()[cell], maxDistance);
    }
  }

  private long findMaxDistance() {
    return Arrays.stream(expectedWords)
        .flatMap(Arrays::stream)
        .map(words -> arithmetic.roundDistances(words, words.length / arithmetic.getWordCount()))
        .flatMapToLong(Arrays::stream)
        .filter(distance -> distance != WeightFormat.UNREACHABLE)
        .max()
        .orElse(0);
  }

  private void assertTables(int[] cells, int[] vertexCounts) {
    List<int[]> targets =
        Arrays.stream(cells)
            .mapToObj(
                cell ->
                    IntStream.iterate(
                            vertexCounts[cell] - 1,
                            vertex -> vertex >= 0,
                            vertex -> vertex - (cell % 2 == 0 ? 23 : 3))
                        .toArray())
            .toList();
    long[][][] tables = reader.readTables(cells, targets, sources);
    assertThat(LabelTables.readTables(reader, cells, targets, sources)).isDeepEqualTo(tables);
    for (int member = 0; member < cells.length; member++) {
      for (int source : sources) {
        assertThat(tables[member][source])
            .isEqualTo(
                arithmetic.selectDistances(
                    expectedWords[cells[member]][source], targets.get(member)));
      }
    }
  }

  private void assertLazyDistances(TestSnapshot snapshot, int source, long sourceId) {
    int sourceCell = VertexAddress.getCellIndex(snapshot.addresses().get(sourceId));
    SourceDistances sweeps =
        reader.openSource(source, sourceCell, new MemoryArtifact()::getDerived);
    for (int cell = 0; cell < expectedWords.length; cell++) {
      CellLayout layout = SnapshotReader.open(snapshot.parts()).readLayout(cell);
      long[] words = new long[expectedWords[cell][source].length];
      for (int vertex = layout.ownedCount() - 1; vertex >= 0; vertex--) {
        arithmetic.copyDistance(sweeps.getDistance(cell, vertex), 0, words, vertex);
      }
      assertThat(words).isEqualTo(expectedWords[cell][source]);
      for (int vertex = cell % 7; vertex < layout.ownedCount(); vertex += 37) {
        assertThat(sweeps.getSingleDistance(cell, vertex))
            .isEqualTo(arithmetic.getDistance(words, vertex));
      }
      for (int mirror = layout.ownedCount(); mirror < layout.getFirstGhost(); mirror++) {
        int hub = layout.hubIndexes()[mirror - layout.firstHub()];
        int owner = hub % expectedWords.length;
        int vertex = snapshot.layout().findFirstHub(owner) + hub / expectedWords.length;
        assertThat(sweeps.getDistance(cell, mirror))
            .isEqualTo(arithmetic.getDistance(expectedWords[owner][source], vertex));
      }
    }
  }

  private void assertNearest(int cell, int vertexCount, long maxDistance) {
    NearestSweep.Nearest nearest = reader.findNearest(cell, sources, maxDistance);
    if (nearest == null) {
      assertThat(arithmetic.isFixedPoint()).isFalse();
      return;
    }
    int[] expectedSources = new int[vertexCount];
    Arrays.fill(expectedSources, NearestSweep.NO_SOURCE);
    long[] expectedDistances = new long[vertexCount];
    Arrays.fill(expectedDistances, WeightFormat.UNREACHABLE);
    for (int source : sources) {
      for (int vertex = 0; vertex < vertexCount; vertex++) {
        long distance = arithmetic.roundDistance(expectedWords[cell][source], vertex);
        if (distance < expectedDistances[vertex]) {
          expectedDistances[vertex] = distance;
          expectedSources[vertex] = source;
        }
      }
    }
    assertThat(nearest.distances()).isEqualTo(expectedDistances);
    assertThat(nearest.sources()).isEqualTo(expectedSources);
  }
}
