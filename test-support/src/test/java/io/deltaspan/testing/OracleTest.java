package io.deltaspan.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import org.junit.jupiter.api.Test;

class OracleTest {
  private static final TestGraph GRAPH =
      TestGraph.fromTriples(true, 0, 1, 5, 0, 1, 2, 1, 2, 0, 2, 0, 2, 7, 8, 3);

  @Test
  void dijkstraFollowsDirectionAndCheapestParallelEdge() {
    assertThat(new SequentialDijkstra(GRAPH).computeDistances(0))
        .containsExactly(0, 2, 2, WeightFormat.UNREACHABLE, WeightFormat.UNREACHABLE);
  }

  @Test
  void kruskalBreaksTiesByEdgeId() {
    SequentialKruskal.Forest forest = SequentialKruskal.computeForest(GRAPH);
    assertThat(forest.edgeIds()).containsExactly(1, 2, 4);
    assertThat(forest.totalWeight()).isEqualByComparingTo("5");
    assertThat(forest.componentCount()).isEqualTo(2);
  }
}
