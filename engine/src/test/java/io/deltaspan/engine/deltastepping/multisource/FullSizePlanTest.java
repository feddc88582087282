package io.deltaspan.engine.deltastepping.multisource;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.AssignedSnapshot;
import io.deltaspan.engine.TestSnapshots.TestSnapshot;
import io.deltaspan.engine.batch.SourceBatchRequest;
import io.deltaspan.engine.deltastepping.TestJobs;
import io.deltaspan.engine.plan.SearchPlanner;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchProblem;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.partition.PartitionOptions;
import io.deltaspan.runtime.DiscardingWorker;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.tables.generate.GraphGenerator;
import java.util.Collections;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The plan of 500 depots without the index on transport-31. The bytes per vertex of a worker's
 * graph are measured on a small graph of the same model, at the same budget per vertex.
 */
class FullSizePlanTest {
  private static final long VERTEX_COUNT = 1L << 31;
  private static final long EDGE_COUNT = (long) (3.948 * VERTEX_COUNT);
  private static final int CELL_COUNT = 9600;
  private static final int CELL_SIZE = (int) (VERTEX_COUNT / CELL_COUNT);
  private static final int CELL_BOUNDARY_SIZE = 2100;
  private static final int SOURCE_COUNT = 500;

  /** A node's budget is this share of its machine's memory. */
  private static final double BUDGET_SHARE = 0.56;

  /** The largest worker has this many times the mean cells, since slow machines get fewer. */
  private static final double ASSIGNMENT_IMBALANCE = 1.1;

  private static final SnapshotLayout LAYOUT =
      new SnapshotLayout(
          false,
          WeightFormat.INTEGER,
          VERTEX_COUNT,
          EDGE_COUNT,
          8,
          (long) CELL_COUNT * CELL_BOUNDARY_SIZE,
          3L * CELL_COUNT * CELL_BOUNDARY_SIZE / 2,
          0,
          repeatValue(CELL_COUNT, CELL_SIZE),
          repeatValue(CELL_COUNT, (int) (EDGE_COUNT / CELL_COUNT)));

  /** The stage gets three quarters of the budgets, or less beside another stage. */
  @ParameterizedTest
  @CsvSource({
    "400, 2, 8,  0.75, 16, 7, 80",
    "400, 2, 8,  0.25, 16, 1, 80",
    "40,  8, 32, 0.73, 16, 2, 32",
    "40,  8, 32, 0.5,  16, 1, 32",
    "40,  8, 32, 0.36, 8,  1, 32"
  })
  void searchesBlocksOfLanes(
      int machineCount,
      int coreCount,
      int machineGigabytes,
      double stageShare,
      int expectedLaneCount,
      int expectedBlockCount,
      int expectedWidth) {
    int workerCount = machineCount * coreCount;
    long budgetBytes = (long) (stageShare * BUDGET_SHARE * machineGigabytes * 1e9 / coreCount);
    int cellCount = (int) (ASSIGNMENT_IMBALANCE * CELL_COUNT / workerCount);
    long rowCount = (long) cellCount * CELL_SIZE;
    SearchProblem problem =
        new SearchProblem(LAYOUT, SOURCE_COUNT, SearchProblem.IndexAvailability.DECLINED, 0, null);
    Exchange exchange = new SingleWorkerExchange(() -> {});

    assertThat(SearchPlanner.predictPlan(problem, workerCount).method())
        .isEqualTo(SearchMethod.SOURCE_LANES);

    MultiSourceGraph sample = buildSample(exchange, budgetBytes / rowCount).orElseThrow();
    MultiSourceBatch batch =
        new MultiSourceBatch(
            new DiscardingWorker(exchange, budgetBytes),
            new SourceBatchRequest(new long[SOURCE_COUNT], 0, null, 0),
            MultiSourceSearch.getPreferredLaneCount(sample),
            rowCount * sample.getMemoryBytes() / sample.rowCount
                + MultiSourceBatch.estimateEncoderBytes(CELL_SIZE, 1),
            repeatValue(cellCount, CELL_BOUNDARY_SIZE),
            MultiSourceStrategy.estimateSourceNanos(LAYOUT, workerCount),
            true);
    BlockWindow window =
        BlockWindow.select(
            new MultiSourceGraph.Totals(rowCount, 0, 0, CELL_SIZE, 0, VERTEX_COUNT),
            sample.getKind(),
            DistanceLayout.FIXED_POINT,
            MultiSourceSearch.getPreferredLaneCount(sample),
            Short.SIZE,
            batch.maxWindowBytes);

    assertThat(sample.getKind()).isEqualTo(MultiSourceGraph.Kind.GROUPS);
    assertThat(window.format().laneCount()).isEqualTo(expectedLaneCount);
    assertThat(window.blockCount()).isEqualTo(expectedBlockCount);
    assertThat(batch.maxWidth).isEqualTo(expectedWidth);
  }

  private static Optional<MultiSourceGraph> buildSample(Exchange exchange, long bytesPerVertex) {
    TestSnapshot snapshot =
        TestJobs.partitionGraph(
            TestJobs.generateGraph(GraphGenerator.create("transport", 17, 3)),
            new PartitionOptions(100, 12_000));
    AssignedSnapshot assigned = snapshot.assignCells(1);
    return MultiSourceGraph.buildForSnapshot(
        exchange, assigned, bytesPerVertex * snapshot.layout().vertexCount());
  }

  private static int[] repeatValue(int count, int value) {
    return Collections.nCopies(count, value).stream().mapToInt(Integer::intValue).toArray();
  }
}
