package io.deltaspan.jobs.derive;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeriveJobTest {
  private static final long EDGE_COUNT = 253_000_000;
  private static final int CELL_COUNT = 256;

  private static double estimateShare(long rowCount, int rowBytes) {
    return DeriveJob.estimateChangedShare(rowCount * rowBytes, EDGE_COUNT, CELL_COUNT);
  }

  @Test
  void estimatesTheDiskFromTheSizeOfTheChange() {
    assertThat(estimateShare(1, 10)).isBetween(2.0 / CELL_COUNT, 0.02);
    assertThat(estimateShare(20, 10)).isLessThan(0.05);
    assertThat(estimateShare(5000, 15)).isLessThan(0.12);
    assertThat(estimateShare(EDGE_COUNT, 4)).isEqualTo(1);
  }
}
