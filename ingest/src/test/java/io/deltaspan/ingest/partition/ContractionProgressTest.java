package io.deltaspan.ingest.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContractionProgressTest {
  private static final int CORE_VERTEX_COUNT = 10_000;
  private static final int CLIQUE_COUNT = 10_000;
  private static final int CLIQUE_SIZE = 6;
  private static final int MAX_CELL_VERTEX_COUNT = 45_000;

  /** No cluster grows over a long edge, so each clique stays one vertex on every level. */
  private static ShapedGraphs createCoreWithDistantCliques() {
    ShapedGraphs shape = new ShapedGraphs().addRandomEdges(CORE_VERTEX_COUNT, 60_000, 1);
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < CLIQUE_COUNT * CLIQUE_SIZE; index++) {
      int vertex = CORE_VERTEX_COUNT + index;
      shape.addEdge(vertex, random.nextInt(CORE_VERTEX_COUNT), 1_000_000);
      for (int offset = 1; offset <= index % CLIQUE_SIZE; offset++) {
        shape.addEdge(vertex, vertex - offset, 1);
      }
    }
    return shape;
  }

  /** The coarse graph has too many vertices to gather and, in the small budget, too many arcs. */
  @ParameterizedTest
  @ValueSource(longs = {12 << 20, 1L << 31})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void loadsAGraphThatContractionCannotShrink(long budgetBytes) {
    PartitionOptions options =
        new PartitionOptions(PartitionOptions.NO_HUBS, MAX_CELL_VERTEX_COUNT);
    LoadedSnapshot snapshot =
        LoadedSnapshot.loadGraph(
                createCoreWithDistantCliques().buildGraph(), 3, 0, options, budgetBytes)
            .checkInvariants();
    assertThat(IntStream.of(snapshot.layout().cellVertexCounts()))
        .allMatch(count -> count <= MAX_CELL_VERTEX_COUNT);
  }
}
