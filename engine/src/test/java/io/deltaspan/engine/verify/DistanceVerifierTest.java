package io.deltaspan.engine.verify;

import static io.deltaspan.format.WeightFormat.OVERFLOW;
import static io.deltaspan.format.WeightFormat.UNREACHABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.SortedCell;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.format.EdgeBatch;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.RandomGraphs;
import io.deltaspan.testing.SequentialDijkstra;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DistanceVerifierTest {
  /** A graph with one choice of cells and workers. Distances are indexed by ascending vertex id. */
  private record Fixture(
      TestGraph graph, TestSnapshot snapshot, int workerCount, long seed, long budgetBytes) {
    DistanceVerifier.Result verifyDistances(long[] sourceIds, long[]... distances) {
      long[] vertexIds = graph.listVertexIds();
      long[] addresses = Arrays.stream(sourceIds).map(snapshot.addresses()::get).toArray();
      StoredDistances stored =
          (cellIndex, sourceIndex) -> {
            SortedCell cell = snapshot.getCell(cellIndex);
            int[] indexes =
                Arrays.stream(cell.vertexIds(), 0, cell.layout().ownedCount())
                    .mapToInt(id -> Arrays.binarySearch(vertexIds, id))
                    .toArray();
            return graph
                .weightFormat()
                .toDistanceLayout()
                .selectDistances(distances[sourceIndex], indexes);
          };
      AssignedSnapshot assigned = snapshot.assignCells(workerCount);
      return TestWorkers.runWorkers(
              workerCount,
              seed,
              budgetBytes,
              new MemoryArtifact(),
              worker -> DistanceVerifier.verifyDistances(worker, assigned, addresses, stored))
          .getFirst();
    }
  }

  @Test
  void acceptsDijkstrasDistancesAndRejectsEveryPlantedChange() {
    for (long seed = 0; seed < 80; seed++) {
      SplittableRandom random = new SplittableRandom(~seed);
      TestGraph graph = RandomGraphs.createMixedGraph(seed, 200);
      int hubDegree = new int[] {1, 6, 20, Integer.MAX_VALUE}[random.nextInt(4)];
      TestSnapshot snapshot =
          TestSnapshots.createSnapshot(graph, random.nextInt(1, 9), hubDegree, seed);
      Fixture fixture =
          new Fixture(graph, snapshot, random.nextInt(1, 6), seed, seed % 3 == 1 ? 5000 : 1L << 30);
      SequentialDijkstra dijkstra = new SequentialDijkstra(graph);
      long[] vertexIds = dijkstra.getVertexIds();
      long[] sourceIds =
          random
              .ints(seed % 12 == 0 ? 70 : 3, 0, vertexIds.length)
              .mapToLong(index -> vertexIds[index])
              .toArray();
      long[][] distances =
          Arrays.stream(sourceIds).mapToObj(dijkstra::computeWords).toArray(long[][]::new);
      DistanceVerifier.Result result = fixture.verifyDistances(sourceIds, distances);
      assertThat(result.verdict()).as("seed %d", seed).isEqualTo(new Verdict(0, List.of()));
      for (int source = 0; source < sourceIds.length; source++) {
        assertSummary(
            result.summaries().get(source),
            dijkstra.computeDistances(sourceIds[source]),
            graph.weightFormat());
      }
      int source = random.nextInt(sourceIds.length);
      int vertex = random.nextInt(vertexIds.length);
      // Of an exact sum, the last word changes: the rounded distance then mostly stays the same.
      int wordCount = graph.weightFormat().toDistanceLayout().getWordCount();
      boolean isReached = distances[source][vertex * wordCount] != UNREACHABLE;
      int offset = vertex * wordCount + (isReached ? wordCount - 1 : 0);
      long exact = distances[source][offset];
      for (long wrong :
          exact == UNREACHABLE
              ? new long[] {0, 1000}
              : new long[] {exact - 1, exact + 1, UNREACHABLE}) {
        distances[source][offset] = wrong;
        assertThat(fixture.verifyDistances(sourceIds, distances).verdict().violations())
            .as("seed %d, distance %d replaced by %d", seed, exact, wrong)
            .isNotEmpty()
            .allMatch(violation -> violation.startsWith("source index " + source + ":"));
      }
    }
  }

  private static void assertSummary(
      DistanceVerifier.Summary summary, long[] distances, WeightFormat format) {
    long[] reached = Arrays.stream(distances).filter(distance -> distance != UNREACHABLE).toArray();
    assertThat(summary.reachedCount()).isEqualTo(reached.length);
    assertThat(summary.maximum()).isEqualTo(Arrays.stream(reached).max().orElseThrow());
    assertThat(summary.sum())
        .isEqualByComparingTo(
            Arrays.stream(reached)
                .mapToObj(format::toExactDecimal)
                .reduce(BigDecimal.ZERO, BigDecimal::add));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void namesTheVertexOfAWrongDistance(int cellCount) {
    TestGraph chain = TestGraph.fromTriples(true, 0, 1, 2, 1, 2, 3);
    assertThat(listViolations(chain, cellCount, 0, 2, 4))
        .containsExactly(
            "source index 0: vertex 2 has distance 4, but no path from the source has that length");
    assertThat(listViolations(chain, cellCount, 0, 2, 6))
        .contains(
            "source index 0: vertex 2 has distance 6, but vertex 1 has distance 2 and edge 1 from it has weight 3");
    assertThat(listViolations(chain, cellCount, 0, 2, UNREACHABLE))
        .containsExactly(
            "source index 0: vertex 2 is unreachable, but vertex 1 has distance 2 and edge 1 from it has weight 3");
    assertThat(listViolations(chain, cellCount, 1, 3, 6))
        .containsExactly("source index 0: vertex 0 has distance 1, but it is the source");
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "4, true", "4, false"})
  void rejectsAZeroWeightCycleThatSupportsItself(int cellCount, boolean directed) {
    TestGraph graph = TestGraph.fromTriples(directed, 0, 1, 5, 1, 2, 0, 2, 3, 0, 3, 1, 0, 1, 1, 0);
    assertThat(listViolations(graph, cellCount, 0, 5, 5, 5)).isEmpty();
    assertThat(listViolations(graph, cellCount, 0, 4, 4, 4)).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void rejectsACycleOfAbsorbedDoublesThatSupportsItself(int cellCount) {
    long one = Double.doubleToLongBits(1);
    long exact = Double.doubleToLongBits(1e20);
    long tooSmall = Double.doubleToLongBits(1e19);
    EdgeBatch edges = TestGraph.fromTriples(true, 0, 1, exact, 1, 2, one, 2, 1, one).edges();
    TestGraph graph = new TestGraph(edges, true, WeightFormat.FLOAT64);
    assertThat(listViolations(graph, cellCount, 0, exact, exact)).isEmpty();
    assertThat(listViolations(graph, cellCount, 0, tooSmall, tooSmall)).hasSize(2);
  }

  @Test
  void acceptsAnOverflowingArcOnlyIfItLoses() {
    long large = OVERFLOW - 1;
    assertThat(
            listViolations(
                TestGraph.fromTriples(false, 0, 1, large, 1, 2, large, 0, 2, large),
                3,
                0,
                large,
                large))
        .isEmpty();
    TestGraph chain = TestGraph.fromTriples(true, 0, 1, large, 1, 2, large);
    for (long wrong : new long[] {UNREACHABLE, OVERFLOW, large, large + large}) {
      assertThat(listViolations(chain, 3, 0, large, wrong)).isNotEmpty();
    }
  }

  private static List<String> listViolations(TestGraph graph, int cellCount, long... distances) {
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, cellCount, Integer.MAX_VALUE, 0);
    Fixture fixture = new Fixture(graph, snapshot, cellCount, 1, 1L << 30);
    return fixture.verifyDistances(new long[] {0}, distances).verdict().violations();
  }
}
