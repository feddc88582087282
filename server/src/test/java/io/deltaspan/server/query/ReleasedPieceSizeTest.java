package io.deltaspan.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

class ReleasedPieceSizeTest {
  @Test
  @ExpectedFailure("bytes per weight")
  void coversTheVerySmallDoublesOfAReleasedSnapshot() {
    SnapshotLayout layout =
        new SnapshotLayout(
            false, WeightFormat.FLOAT64, 2, 1, 0, 0, 0, 1, new int[] {2}, new int[] {1});
    String weight = WeightFormat.FLOAT64.format(Double.doubleToLongBits(1.5e-300));
    assertThat(ExportSelection.boundWeightBytes(layout))
        .as("bytes per weight")
        .isGreaterThanOrEqualTo(weight.length());
  }
}
