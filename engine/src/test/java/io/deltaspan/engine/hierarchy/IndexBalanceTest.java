package io.deltaspan.engine.hierarchy;

import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.buildIndex;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchOutput;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.hierarchy.query.CoreBatch;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.WorkCounters;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.MemoryArtifact;
import io.deltaspan.testing.TestGraph;
import io.deltaspan.testing.TestWorkers;
import org.junit.jupiter.api.Test;

/** Asserts the work counters of a collective indexed run on a small transport graph. */
class IndexBalanceTest {
  private static final int WORKER_COUNT = 8;
  private static final int SOURCE_COUNT = 128;

  @Test
  void boundsWorkImbalanceAndSupersteps() {
    GraphGenerator generator = GraphGenerator.create("transport", 17, 3);
    TestGraph graph = TestJobs.generateGraph(generator);
    TestSnapshot snapshot =
        TestJobs.partitionGraph(graph, new PartitionOptions(PartitionOptions.AUTOMATIC, 2400));
    MemoryArtifact index = buildIndex(graph, snapshot, WORKER_COUNT, LARGE_BUDGET_BYTES).index();
    SourceBatchRequest request =
        new SourceBatchRequest(
            TestJobs.findAddresses(snapshot, generator.drawDepots(SOURCE_COUNT)), 0, null, 0);

    SourceBatchOutput first = runBatch(snapshot.assignCells(WORKER_COUNT), index, request);
    WorkCounters counters = first.counters();
    assertThat(counters.busiestWork() / counters.meanWork()).isBetween(1.0, 1.5);
    assertThat(counters.superstepCount()).isLessThan(50);

    // The counter must notice an assignment that leaves half of the workers without cells.
    // A previous batch of 1,000 s must not narrow this one, whose width runBatch checks.
    SourceBatchRequest next =
        new SourceBatchRequest(request.sourceAddresses(), 0, first, 1_000_000);
    WorkCounters skewed = runBatch(snapshot.assignCells(WORKER_COUNT / 2), index, next).counters();
    assertThat(skewed.busiestWork() / skewed.meanWork()).isGreaterThan(1.5);
  }

  private static SourceBatchOutput runBatch(
      AssignedSnapshot snapshot, MemoryArtifact index, SourceBatchRequest request) {
    SourceBatchOutput output =
        TestWorkers.runWorkers(
                WORKER_COUNT,
                0,
                new MemoryArtifact(),
                worker ->
                    new CoreBatch(worker, snapshot, index, true).runBatch(request).orElseThrow())
            .getFirst();
    assertThat(output.sources()).hasSize(SOURCE_COUNT);
    return output;
  }
}
