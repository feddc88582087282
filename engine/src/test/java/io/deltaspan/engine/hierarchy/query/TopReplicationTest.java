package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.TestSnapshots.NO_HUBS;
import static io.deltaspan.engine.hierarchy.GridGraphs.createGrid;
import static io.deltaspan.engine.hierarchy.IndexedJobs.LARGE_BUDGET_BYTES;
import static io.deltaspan.engine.hierarchy.IndexedJobs.buildIndex;
import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.TestSnapshots;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.MemoryBackoff;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.PartSource;
import io.deltaspan.testing.TestGraph;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopReplicationTest {
  /** The node's memory is {@code memoryFactor} times the top graph, whose merge takes 3 times. */
  @ParameterizedTest
  @CsvSource({
    "4, 0, false",
    "8, 0, false",
    "10, 0, true",
    "17, 1, false",
    "19, 1, true",
    "35, 2, false",
    "37, 9, true"
  })
  void replicatesTheTopGraphOnlyWithinItsShareOfTheMemory(
      int memoryFactor, int halvingCount, boolean expected) {
    TestGraph graph = createGrid(100, false, new SplittableRandom(4));
    TestSnapshot snapshot = TestSnapshots.createSnapshot(graph, 8, NO_HUBS, 0);
    PartSource index = buildIndex(graph, snapshot, 2, LARGE_BUDGET_BYTES).index();
    long topBytes = IndexSummary.load(index, 8).levels.getLast().remainingBytes();
    assertThat(topBytes).isPositive();
    TaskStrategy.Input input =
        new TaskStrategy.Input(
            snapshot.layout(), index, 1, LARGE_BUDGET_BYTES, memoryFactor * topBytes, new long[0]);
    MemoryBackoff backoff = new MemoryBackoff(500, halvingCount);
    assertThat(new ReplicatedTopStrategy().planBatch(input, new long[500], backoff).isPresent())
        .isEqualTo(expected);
  }
}
