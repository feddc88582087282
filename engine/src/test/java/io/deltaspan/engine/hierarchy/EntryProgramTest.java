package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.buildIndex;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.format.index.EntryProgram;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.TestGraph;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs batches in which most sources of every cell take its entry program. */
class EntryProgramTest {
  /** The weights of {@code layers} have ties and zeros, and those of {@code transport} hubs. */
  @ParameterizedTest
  @CsvSource({"transport, false, 1", "transport, true, 2", "layers, false, 3", "layers, true, 4"})
  void selectsFewerArcsAndMatchesDijkstra(String model, boolean directed, long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph shape = TestJobs.generateGraph(GraphGenerator.create(model, 12, seed));
    long[] weights = shape.edges().weights();
    for (int edge = 0; edge < weights.length; edge++) {
      weights[edge] = Double.doubleToLongBits((double) weights[edge] / 7);
      if (random.nextBoolean()) {
        long source = shape.edges().sources()[edge];
        shape.edges().sources()[edge] = shape.edges().targets()[edge];
        shape.edges().targets()[edge] = source;
      }
    }
    TestGraph graph = new TestGraph(shape.edges(), directed, shape.weightFormat()).withExactSums();
    IndexedJobs jobs =
        buildIndex(
            graph,
            TestJobs.partitionGraph(graph, new PartitionOptions(PartitionOptions.AUTOMATIC, 500)),
            2,
            LARGE_BUDGET_BYTES);
    for (int cell = 0; cell < CellIndex.loadPart(jobs.index(), 0).cellCount(); cell++) {
      SweepProgram program = CellIndex.loadPart(jobs.index(), cell).program();
      assertThat(requestEntry(jobs, cell)).as("the first batch").isNull();
      EntryProgram entry = Objects.requireNonNull(requestEntry(jobs, cell));
      assertThat(entry.program().inArcs().getArcCount()).isLessThan(program.inArcs().getArcCount());
      assertThat(requestEntry(jobs, cell)).isSameAs(entry);
    }
    jobs.verifyBatch(graph.drawVertexIds(70, random), 3, seed, false);
  }

  private static @Nullable EntryProgram requestEntry(IndexedJobs jobs, int cell) {
    return Objects.requireNonNull(CellIndex.loadPart(jobs.index(), cell).program().entry())
        .requestEntry(500, Long.MAX_VALUE, () -> {});
  }
}
