package io.deltaspan.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.engine.SearchMethod;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.server.record.JobTotals;
import io.deltaspan.server.record.SearchPlan;
import io.deltaspan.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

class FootprintTest {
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
        createPlan(method, sourceCount));
  }

  private static long estimateDiskBytes(JobTotals... earlierResults) {
    SearchPlan plan = createPlan(SearchMethod.SOURCE_LANES, 16_000);
    return Footprint.estimateSssp(LAYOUT, plan, false, List.of(earlierResults)).diskBytes();
  }

  /** The released layout of a path with 32 parallel edges of weight 5,000,000,000 per link. */
  @Test
  @ExpectedFailure("memory of the search")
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
            new int[] {vertexCount},
            new int[] {edgeCount});
    SearchPlan plan = createPlan(SearchMethod.DELTA_STEPPING, 1);

    assertThat(Footprint.estimateSssp(layout, plan, false, List.of()).memoryBytes())
        .as("memory of the search")
        .isGreaterThanOrEqualTo(2L * edgeCount * (Long.BYTES + Integer.BYTES));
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
