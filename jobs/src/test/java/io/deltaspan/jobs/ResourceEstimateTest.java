package io.deltaspan.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Json;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.engine.strategy.SearchMethod;
import io.deltaspan.engine.strategy.SearchPlan;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.WordScale;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.WideCells;
import io.deltaspan.jobs.index.IndexJob;
import io.deltaspan.jobs.sssp.SsspEstimator;
import io.deltaspan.jobs.verify.VerifyJob;
import io.deltaspan.query.result.LoadDetail;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.tables.schema.ColumnRole;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ResourceEstimateTest {
  private static final int VERTEX_COUNT = 1 << 16;
  private static final int EDGE_COUNT = 4 * VERTEX_COUNT;

  /** A graph without locality, like the generator's {@code random} at scale 16. */
  private static final SnapshotLayout LAYOUT =
      new SnapshotLayout(
          false,
          WeightFormat.INTEGER,
          VERTEX_COUNT,
          EDGE_COUNT,
          0,
          VERTEX_COUNT,
          EDGE_COUNT,
          0,
          new int[] {VERTEX_COUNT},
          new int[] {EDGE_COUNT});

  private static SearchPlan createPlan(SearchMethod method, int sourceCount) {
    return new SearchPlan(method, SearchPlan.Reason.NO_LOCALITY, sourceCount, 0);
  }

  private static JobTotals createResult(SearchMethod method, int sourceCount, long bytesPerSource) {
    return new JobTotals(
        0,
        0,
        0,
        0,
        0,
        0,
        1,
        sourceCount * bytesPerSource,
        sourceCount,
        sourceCount,
        JobTotals.IndexUse.SKIPPED,
        createPlan(method, sourceCount),
        null);
  }

  private static long estimateDiskBytes(JobTotals... earlierResults) {
    SearchPlan plan = createPlan(SearchMethod.SOURCE_LANES, 16_000);
    return SsspEstimator.estimateSearch(LAYOUT, plan, List.of(earlierResults)).diskBytes();
  }

  /** The released layout of a path with 32 parallel edges of weight 5,000,000,000 per link. */
  @Test
  void coversTheLargeIntegerWeightsOfAReleasedSnapshot() {
    int vertexCount = 80_001;
    int edgeCount = 32 * (vertexCount - 1);
    SnapshotLayout layout =
        new SnapshotLayout(
            false,
            WeightFormat.INTEGER,
            vertexCount,
            edgeCount,
            0,
            0,
            0,
            1,
            IntStream.range(0, 40).map(_ -> vertexCount / 40).toArray(),
            IntStream.range(0, 40).map(_ -> edgeCount / 40).toArray());
    LoadDetail load = createLoad(layout, Map.of());
    Supplier<WideCells> survey = () -> new WideCells(edgeCount, 2L * edgeCount);
    SnapshotLayout completed = SsspEstimator.completeLayout(load, createNodes(51 << 20), survey);
    SearchPlan plan = createPlan(SearchMethod.DELTA_STEPPING, 1);

    assertThat(SsspEstimator.estimateSearch(completed, plan, List.of()).memoryBytes())
        .isGreaterThanOrEqualTo(2L * edgeCount * (Long.BYTES + Integer.BYTES));
    assertThat(SsspEstimator.completeLayout(load, createNodes(1 << 30), survey))
        .as("the layout if the memory suffices for any weights")
        .isSameAs(load.layout());
  }

  private static List<NodeRecord> createNodes(long memoryBytes) {
    return List.of(
        new NodeRecord(
            new StorageNode(1, "machine", "zone", "node:1", 0, ""),
            NodeRecord.State.UP,
            "node:2",
            1,
            memoryBytes,
            0,
            "",
            NodeRecord.FULL_SPEED_PERCENT));
  }

  private static LoadDetail createLoad(SnapshotLayout layout, Map<ColumnRole, String> columnNames) {
    return Json.fromTree(
        Json.toTree(new LoadDetail(layout, null, List.of(), null, columnNames, null, null)),
        LoadDetail.class);
  }

  private static SnapshotLayout createDirectedCell(
      int rowCount, Map<ColumnRole, String> columnNames) {
    return createLoad(
            new SnapshotLayout(
                true,
                WeightFormat.INTEGER,
                VERTEX_COUNT,
                rowCount,
                0,
                0,
                0,
                1,
                new int[] {VERTEX_COUNT},
                new int[] {rowCount}),
            columnNames)
        .layout();
  }

  @ParameterizedTest
  @EnumSource(names = {"REVERSE_WEIGHT", "DIRECTION"})
  void countsBothArcsOfATwoWayRow(ColumnRole role) {
    SnapshotLayout rows = createDirectedCell(EDGE_COUNT, Map.of(role, "column"));
    SnapshotLayout arcs = createDirectedCell(2 * EDGE_COUNT, Map.of());
    assertThat(IndexJob.estimateResources(rows).workerBytes())
        .isPositive()
        .isEqualTo(IndexJob.estimateResources(arcs).workerBytes());
    assertThat(VerifyJob.estimateResources(rows, false).workerBytes())
        .isEqualTo(VerifyJob.estimateResources(arcs, false).workerBytes());
  }

  @Test
  void countsAOneWayRowOnceIfTwoEdgesPerRowDoNotFit() {
    SnapshotLayout rows =
        createDirectedCell(EDGE_COUNT, Map.of(ColumnRole.REVERSE_WEIGHT, "column"));
    int arcCount = EDGE_COUNT * 6 / 5;
    Supplier<int[]> survey = () -> new int[] {arcCount};
    assertThat(
            ResourceEstimate.estimateWithSurvey(
                    rows, createNodes(64 << 20), survey, IndexJob::estimateResources)
                .workerBytes())
        .isLessThan(64 << 20)
        .isEqualTo(
            IndexJob.estimateResources(createDirectedCell(arcCount, Map.of())).workerBytes());
    assertThat(
            ResourceEstimate.estimateWithSurvey(
                rows, createNodes(1 << 30), survey, IndexJob::estimateResources))
        .as("the estimate if two edges per row fit")
        .isEqualTo(IndexJob.estimateResources(rows));
  }

  /** A load plans for 132 bytes per edge and word, and fills its cells to 92% on average. */
  @Test
  void acceptsTheReindexOfTheLargestCellThatALoadPlans() {
    long budgetBytes = 100 << 20;
    for (int wordCount = 2; wordCount <= 4; wordCount++) {
      int edgeCount = (int) (budgetBytes / (0.92 * 132 * wordCount));
      SnapshotLayout layout =
          new SnapshotLayout(
              false,
              new WeightFormat(true, 0, new WordScale(wordCount, -80)),
              VERTEX_COUNT,
              edgeCount,
              0,
              0,
              0,
              1,
              new int[] {VERTEX_COUNT},
              new int[] {edgeCount});
      assertThat(IndexJob.estimateResources(layout).workerBytes())
          .isBetween(budgetBytes / 2, budgetBytes);
    }
  }

  /** The leader projected 1,374 MiB from the first batch of this job. */
  @Test
  void estimatesAFirstResultByItsMethod() {
    assertThat(estimateDiskBytes()).isBetween(1374L << 20, 1500L << 20);
  }

  @Test
  void followsTheLargestEarlierResultOfTheSameMethod() {
    assertThat(
            estimateDiskBytes(
                createResult(SearchMethod.SOURCE_LANES, 100, 400_000),
                createResult(SearchMethod.SOURCE_LANES, 200, 300_000),
                createResult(SearchMethod.INDEX, 5000, 500)))
        .isEqualTo(16_000 * 300_000L);
    assertThat(estimateDiskBytes(createResult(SearchMethod.SOURCE_LANES, 4, 900_000)))
        .isEqualTo(estimateDiskBytes());
  }
}
