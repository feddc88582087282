package io.deltaspan.control.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long DAY_MILLIS = 86_400_000;

  private long monotonicMillis;
  private long ownErrorMillis;
  private final ClusterClock clock =
      new ClusterClock(() -> getTrueMillis() + ownErrorMillis, () -> monotonicMillis);

  @ParameterizedTest
  @ValueSource(longs = {-400 * DAY_MILLIS, 8 * DAY_MILLIS})
  void ignoresAJumpOfTheLeadersClock(long errorMillis) {
    recordSample("a", 0);
    recordSample("b", 0);
    ownErrorMillis = errorMillis;
    assertCorrectTime();
    assertThat(clock.readTimes().deadlineClockMillis())
        .isCloseTo(getTrueMillis(), within(ClusterClock.TOLERANCE_MILLIS));
  }

  @ParameterizedTest
  @ValueSource(longs = {-400 * DAY_MILLIS, 8 * DAY_MILLIS})
  void selectsOneOfTwoClocksByThePreviousTime(long errorMillis) {
    clock.setPreviousTime(getTrueMillis() - DAY_MILLIS);
    recordSample("a", errorMillis);
    assertCorrectTime();

    recordSample("a", 0);
    ownErrorMillis = errorMillis;
    assertCorrectTime();
  }

  @Test
  void followsACorrectionBackwardsExceptForDeadlines() {
    long futureMillis = getTrueMillis() + 400 * DAY_MILLIS;
    clock.inheritTimes(new LeaderTimes(futureMillis, futureMillis));
    clock.inheritTimes(new LeaderTimes(futureMillis, futureMillis - 3000));
    monotonicMillis += 5000;
    assertThat(clock.readTimes()).isEqualTo(new LeaderTimes(getTrueMillis(), futureMillis + 5000));
  }

  @Test
  void keepsTheOrderOfDatesAfterASmallCorrection() {
    long earlierMillis = clock.readTimes().clusterMillis();
    ownErrorMillis = -500;
    assertThat(clock.readTimes().clusterMillis()).isEqualTo(earlierMillis);
  }

  @Test
  void allowsForTheDelayOfAnswers() {
    long answeredMillis = getTrueMillis();
    monotonicMillis += 30_000;
    clock.recordSample("a", answeredMillis, 0);
    clock.recordSample("b", answeredMillis, 0);
    assertCorrectTime();
  }

  @Test
  void expiresTheSamplesOfStoppedMachines() {
    recordSample("a", DAY_MILLIS);
    recordSample("b", DAY_MILLIS);
    monotonicMillis += ClusterClock.SAMPLE_LIFETIME_MILLIS + 1;
    assertCorrectTime();
  }

  private long getTrueMillis() {
    return 1_800_000_000_000L + monotonicMillis;
  }

  private void recordSample(String machine, long errorMillis) {
    clock.recordSample(machine, getTrueMillis() + errorMillis, monotonicMillis);
  }

  private void assertCorrectTime() {
    assertThat(clock.readTimes().clusterMillis())
        .isCloseTo(getTrueMillis(), within(ClusterClock.TOLERANCE_MILLIS));
  }
}
