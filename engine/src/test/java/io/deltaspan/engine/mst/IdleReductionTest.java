package io.deltaspan.engine.mst;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.tables.generate.GraphGenerator;
import io.deltaspan.testing.TestGraph;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IdleReductionTest {
  private static final int WORKER_COUNT = 3;

  /** With two of three workers' cells reduced, the forest combines cached and new cells. */
  @ParameterizedTest
  @CsvSource({"float, 3, 1", "transport, 2, 2"})
  void forestReadsNoReducedCellAndMatchesKruskal(String model, int reducedRankCount, long seed) {
    TestGraph graph = TestJobs.generateGraph(GraphGenerator.create(model, 13, seed));
    TestSnapshot snapshot =
        TestJobs.partitionGraph(graph, new PartitionOptions(PartitionOptions.AUTOMATIC, 1000));
    AssignedSnapshot assigned = snapshot.assignCells(WORKER_COUNT);
    for (int rank = 0; rank < reducedRankCount; rank++) {
      IdleReduction reduction = new IdleReduction(assigned, rank);
      while (reduction.getAsBoolean()) {}
    }

    CellReducer reducer = new CellReducer(assigned.openReader(), graph.weightFormat());
    var _ = snapshot.parts().takeReadBytes();
    for (int cell : assigned.getCellsOfRank(0)) {
      var _ = reducer.loadCell(cell);
    }
    assertThat(assigned.getCellsOfRank(0)).hasSizeGreaterThan(1);
    assertThat(snapshot.parts().takeReadBytes()).isEqualTo(Map.of());
    var _ =
        TestForests.computeCheckedForest(
            graph, snapshot, WORKER_COUNT, seed, TestForests.createOptions(200, 1));
  }
}
