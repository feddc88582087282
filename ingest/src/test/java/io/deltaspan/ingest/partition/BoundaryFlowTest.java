package io.deltaspan.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BoundaryFlowTest {
  private static final int VERTEX_COUNT = 13;
  private static final int FREE_COUNT = 9;

  @Test
  void boundaryEqualsThatOfExhaustiveSearch() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 200; trial++) {
      LocalGraph graph = createGraph(random);
      byte[] sides = new byte[VERTEX_COUNT];
      for (int vertex = 0; vertex < VERTEX_COUNT; vertex++) {
        sides[vertex] = (byte) random.nextInt(2);
      }
      byte[] result =
          BoundaryFlow.minimizeBoundary(graph, sides, new Bisection.LoadRange(0, VERTEX_COUNT))
              .orElseThrow();
      assertThat(Arrays.copyOfRange(result, FREE_COUNT, VERTEX_COUNT))
          .isEqualTo(Arrays.copyOfRange(sides, FREE_COUNT, VERTEX_COUNT));
      long expected = VERTEX_COUNT;
      for (int mask = 0; mask < 1 << FREE_COUNT; mask++) {
        for (int vertex = 0; vertex < FREE_COUNT; vertex++) {
          sides[vertex] = (byte) ((mask >> vertex) & 1);
        }
        expected = Math.min(expected, countBoundary(graph, sides));
      }
      assertThat(countBoundary(graph, result)).as("trial %d", trial).isEqualTo(expected);
    }
  }

  private static long countBoundary(LocalGraph graph, byte[] sides) {
    return IntStream.range(0, VERTEX_COUNT)
        .filter(
            vertex ->
                Arrays.stream(graph.targets(), graph.offsets()[vertex], graph.offsets()[vertex + 1])
                    .anyMatch(neighbor -> sides[neighbor] != sides[vertex]))
        .count();
  }

  /** The vertices from {@code FREE_COUNT} have a bias, which fixes them. */
  private static LocalGraph createGraph(SplittableRandom random) {
    int[] ends = random.ints(2L * random.nextInt(6, 24), 0, VERTEX_COUNT).toArray();
    Grouping arcs = Grouping.groupIndexes(ends.length, VERTEX_COUNT, end -> ends[end]);
    return new LocalGraph(
        arcs.offsets(),
        IntStream.of(arcs.indexes()).map(end -> ends[end ^ 1]).toArray(),
        IntStream.of(ends).map(_ -> 1).toArray(),
        LongStream.generate(() -> 1).limit(VERTEX_COUNT).toArray(),
        LongStream.range(0, VERTEX_COUNT).map(vertex -> vertex < FREE_COUNT ? 0 : 1).toArray());
  }
}
