package io.deltaspan.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.EdgeBatch;
import java.io.IOException;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers the districts of both kinds of {@link BaseGraph}. */
class NightChangesTest {
  private static BaseGraph openGraph(boolean isInMemory) throws IOException {
    Workload workload = new Workload();
    workload.model = "float";
    workload.options.scale = 15;
    return isInMemory ? new InMemoryGraph(workload.readGraph(), 1) : BaseGraph.open(workload);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repricesNineTenthsByCorrelatedFactors(boolean isInMemory) throws IOException {
    BaseGraph graph = openGraph(isInMemory);
    NightChanges changes = new NightChanges(graph, 1, 1);
    Map<Long, DoubleSummaryStatistics> factorsByDistrict = new HashMap<>();
    EdgeBatch edges = graph.readBlock(0);
    for (int row = 0; row < edges.getEdgeCount(); row++) {
      Edge edge = Edge.readRow(edges, row);
      double factor =
          Double.longBitsToDouble(changes.computeWeight(edge, 1))
              / Double.longBitsToDouble(edge.weight());
      if (factor != 1) {
        factorsByDistrict
            .computeIfAbsent(graph.findDistrict(edge.source()), _ -> new DoubleSummaryStatistics())
            .accept(factor);
      }
    }
    DoubleSummaryStatistics all = new DoubleSummaryStatistics();
    factorsByDistrict.values().forEach(all::combine);
    assertThat((double) all.getCount() / edges.getEdgeCount()).isBetween(0.88, 0.92);
    assertThat(all.getMin()).isBetween(0.9, 1.1);
    assertThat(all.getMax()).isBetween(3.0, 6.0);
    assertThat(factorsByDistrict.values()).allMatch(each -> each.getMax() < 1.5 * each.getMin());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsCompactNeighborhoods(boolean isInMemory) throws IOException {
    BaseGraph graph = openGraph(isInMemory);
    long centerId = Long.parseLong(graph.drawVertices(1).getFirst());
    List<Edge> edges =
        graph.findEdges(List.of(new BaseGraph.Neighborhood(centerId, 2000))).getFirst();
    assertThat(edges).hasSize(2000).doesNotHaveDuplicates();
    assertThat(graph.readEdge(edges.getLast().edgeId())).isEqualTo(edges.getLast());
    assertThat(
            edges.stream()
                .flatMapToLong(edge -> LongStream.of(edge.source(), edge.target()))
                .distinct()
                .count())
        .isLessThan(900);
  }
}
