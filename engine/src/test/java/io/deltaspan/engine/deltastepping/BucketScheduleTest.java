package io.deltaspan.engine.deltastepping;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.WeightFormat;
import org.junit.jupiter.api.Test;

/** A worker at its budget holds the minimum of a distributed search of lanes back. */
class BucketScheduleTest {
  private static final long DELTA = 1 << 20;
  private static final long ARC_COUNT = 1_000_000;

  private final BucketSchedule schedule =
      new BucketSchedule(
          WeightFormat.INTEGER,
          SearchOptions.withInitialDelta(DELTA),
          BucketLimits.LANES.distributeSearch(64, 0));

  @Test
  void atMostHalvesDeltaIfArcsAreRepeatedWhileTheMinimumStalls() {
    advanceBucket(0, 0, 0);
    advanceBucket(DELTA, 1000, 0);
    advanceBucket(DELTA, 10, 0);
    long previousDelta = findDelta();

    advanceBucket(DELTA, 50_000, 40_000);

    assertThat(previousDelta).isGreaterThanOrEqualTo(DELTA);
    assertThat(findDelta()).isBetween(previousDelta / 2, previousDelta - 1);
  }

  @Test
  void growsDeltaOnlyWhileTheMinimumAdvances() {
    advanceBucket(0, 0, 0);
    for (int superstep = 0; superstep < 20; superstep++) {
      advanceBucket(0, 100, 0);
    }
    assertThat(findDelta()).isEqualTo(DELTA);

    advanceBucket(DELTA, 10, 0);

    assertThat(findDelta()).isEqualTo(2 * DELTA);
  }

  @Test
  void keepsTheLimitOfAVisitWhileTheSearchGetsLittleOfTheBudget() {
    advanceBucket(0, 0, 0);
    advanceBucket(DELTA, 20_000, 0);

    advanceBucket(DELTA, 10, 0);

    assertThat(schedule.getArcLimit()).isEqualTo(40_000);
  }

  private void advanceBucket(long minimum, long scannedCount, long repeatedCount) {
    SuperstepReport report = new SuperstepReport(1);
    report.addPendingDistance(0, minimum);
    report.addVisit(0, 4 * DELTA, scannedCount, repeatedCount, scannedCount - repeatedCount);
    schedule.advanceBucket(report, 0, ARC_COUNT);
  }

  private long findDelta() {
    return schedule.getLookaheadThreshold(1) - schedule.getThreshold();
  }
}
