package io.deltaspan.jobs.derive;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.control.model.StagePlan;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.ingest.derive.ChangeSurvey;
import io.deltaspan.jobs.ResourceEstimate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DerivationSizeTest {
  private static final long EDGE_COUNT = 253_000_000;
  private static final int CELL_COUNT = 256;

  private static SnapshotLayout createLayout(int cellCount) {
    int cellEdgeCount = (int) (EDGE_COUNT / CELL_COUNT);
    int[] counts = IntStream.generate(() -> cellEdgeCount).limit(cellCount).toArray();
    long edgeCount = (long) cellEdgeCount * cellCount;
    return new SnapshotLayout(
        false, WeightFormat.INTEGER, edgeCount, edgeCount, 0, 0, 0, 1, counts, counts);
  }

  private static double estimateShare(long rowCount, int rowBytes) {
    return DerivationSize.fromInput(createLayout(CELL_COUNT), false, rowCount * rowBytes, 0)
        .changedShare();
  }

  @Test
  void estimatesTheDiskFromTheSizeOfTheChange() {
    assertThat(estimateShare(1, 10)).isBetween(2.0 / CELL_COUNT, 0.02);
    assertThat(estimateShare(20, 10)).isLessThan(0.05);
    assertThat(estimateShare(5000, 15)).isLessThan(0.12);
    assertThat(estimateShare(EDGE_COUNT, 4)).isEqualTo(1);
  }

  @Test
  void reservesTheSameForTwoCellsOfAnyGraph() {
    ChangeSurvey survey = new ChangeSurvey(new int[] {3, 4}, 2, 1, 0, 0);
    for (int cellCount : new int[] {16, 8192}) {
      SnapshotLayout layout = createLayout(cellCount);
      ResourceEstimate estimate =
          DerivationSize.fromSurvey(layout, survey)
              .estimateSnapshot(
                  edgeCount -> new ResourceEstimate(16 * edgeCount, 0, 18 * edgeCount));
      assertThat(estimate.diskBytes()).isBetween(5_000_000L, 6_000_000L);
      assertThat(estimate.memoryBytes()).isLessThan(32_000_000);
      StagePlan.Scope scope = new DerivationScope(layout, survey).createScope();
      assertThat(scope.homeParts()).containsExactly(3, 4);
      assertThat(scope.workerCount()).isEqualTo(2);
    }
  }
}
