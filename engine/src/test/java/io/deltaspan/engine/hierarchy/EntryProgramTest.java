package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.buildIndex;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.query.IndexedBatchPlan;
import io.deltaspan.engine.hierarchy.query.IndexedBatchTasks;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.EntryProgram;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestTasks;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs batches in which most sources of every cell take its entry program. */
class EntryProgramTest {
  /** The weights of {@code layers} have ties and zeros, and those of {@code transport} hubs. */
  @ParameterizedTest
  @CsvSource({
    "transport, false, 1, 12, 500",
    "transport, true, 2, 12, 500",
    "layers, false, 3, 12, 500",
    "layers, true, 4, 12, 500",
    // A selection of several passes, each of several steps.
    "transport, false, 5, 14, 6000"
  })
  void idleWorkSelectsFewerArcsAndMatchesDijkstra(
      String model, boolean directed, long seed, int scale, int cellSize) {
    SplittableRandom random = new SplittableRandom(seed);
    TestGraph shape = TestJobs.generateGraph(GraphGenerator.create(model, scale, seed));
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
            TestJobs.partitionGraph(
                graph, new PartitionOptions(PartitionOptions.AUTOMATIC, cellSize)),
            2,
            LARGE_BUDGET_BYTES);
    long[] sourceIds = graph.drawVertexIds(256, random);
    IndexedBatchPlan plan = jobs.planBatch(TestJobs.findAddresses(jobs.snapshot(), sourceIds), 1);
    List<PartSource> directions = List.of(jobs.index(), jobs.index().orientArcs(directed));
    for (PartSource index : directions.subList(0, directed ? 2 : 1)) {
      List<SweepProgram> programs =
          IntStream.range(0, jobs.snapshot().layout().countCells())
              .mapToObj(cell -> CellIndex.loadPart(index, cell).program())
              .toList();
      assertThat(runBatch(jobs, index, plan)).as("the idle work of the first batch").isEmpty();
      List<BooleanSupplier> steps = runBatch(jobs, index, plan);
      assertThat(steps).hasSameSizeAs(programs);
      assertThat(runBatch(jobs, index, plan)).as("the idle work of the third batch").isEmpty();
      assertThat(programs).as("no batch compiles").allMatch(program -> findEntry(program) == null);

      for (BooleanSupplier step : steps) {
        while (step.getAsBoolean()) {}
      }
      for (SweepProgram program : programs) {
        assertThat(Objects.requireNonNull(findEntry(program)).program().inArcs().getArcCount())
            .isLessThan(program.inArcs().getArcCount());
      }
    }
    // The even seeds of the directed graphs also run an inbound batch.
    jobs.verifyBatch(graph.drawVertexIds(70, random), 3, seed, false);
  }

  /** Returns the idle work that the batch has submitted, without running it. */
  private static List<BooleanSupplier> runBatch(
      IndexedJobs jobs, PartSource index, IndexedBatchPlan plan) {
    List<BooleanSupplier> steps = new CopyOnWriteArrayList<>();
    var _ =
        TestTasks.runTasks(
            1,
            1,
            new MemoryArtifact(),
            node ->
                new IndexedBatchTasks(
                    deferIdleWork(node, steps),
                    jobs.snapshot().layout(),
                    index,
                    plan,
                    new long[0]));
    return steps;
  }

  private static StageNode deferIdleWork(StageNode node, List<BooleanSupplier> steps) {
    return (StageNode)
        Proxy.newProxyInstance(
            StageNode.class.getClassLoader(),
            new Class<?>[] {StageNode.class},
            (_, method, arguments) ->
                method.getName().equals("submitIdleWork")
                    ? steps.add((BooleanSupplier) arguments[1])
                    : method.invoke(node, arguments));
  }

  private static @Nullable EntryProgram findEntry(SweepProgram program) {
    return Objects.requireNonNull(program.entry()).findEntry();
  }
}
