package io.deltaspan.control.term;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import io.deltaspan.testing.ExpectedFailure;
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

  @ParameterizedTest
  @ValueSource(longs = {-400 * DAY_MILLIS, 8 * DAY_MILLIS})
  void ignoresTheWrongClocksOfStoppedMachines(long errorMillis) {
    recordTwoWrongClocksOfFive(errorMillis);
    for (int round = 0; round < 3; round++) {
      monotonicMillis += 1500;
      recordSample("c", errorMillis);
      assertCorrectTime();
    }
    recordSample("c", 0);
    ownErrorMillis = errorMillis;
    assertCorrectTime();
  }

  @Test
  void followsAMajorityWhoseSamplesArriveSlowly() {
    recordTwoWrongClocksOfFive(DAY_MILLIS);
    for (String machine : new String[] {"c", "a", "b"}) {
      assertCorrectTime();
      monotonicMillis += 5000;
      recordSample(machine, DAY_MILLIS);
    }
    assertThat(clock.readTimes().clusterMillis())
        .isCloseTo(getTrueMillis() + DAY_MILLIS, within(ClusterClock.TOLERANCE_MILLIS));
  }

  /** At most two of seven running machines have a wrong clock. */
  @Test
  void ignoresMachinesThatHaveStoppedSinceARefusedJump() {
    clock.setSilenceTimeout(4000);
    for (int pair = 0; pair < 8; pair++) {
      monotonicMillis += 5000;
      recordRound(0, "a", "b", "c", "d");
      recordRound(-400 * DAY_MILLIS, "first" + pair, "second" + pair);
      assertCorrectTime();
    }
  }

  @Test
  @ExpectedFailure("cluster time after a wrong majority")
  void correctsTheTimeOnceAWrongMajorityHasStopped() {
    clock.setSilenceTimeout(4000);
    recordRound(-DAY_MILLIS, "a", "b", "c");
    recordRound(0, "d");
    clock.readTimes();
    monotonicMillis += 30_000;
    recordRound(-DAY_MILLIS, "c");
    recordRound(0, "d");
    assertThat(clock.readTimes().clusterMillis())
        .as("cluster time after a wrong majority")
        .isCloseTo(getTrueMillis(), within(ClusterClock.TOLERANCE_MILLIS));
  }

  @Test
  @ExpectedFailure("cluster time after the stops")
  void ignoresTheWrongClocksOfMachinesThatHaveJustStopped() {
    recordTwoWrongClocksOfFive(-400 * DAY_MILLIS);
    monotonicMillis += 500;
    recordSample("c", -400 * DAY_MILLIS);
    assertThat(clock.readTimes().clusterMillis())
        .as("cluster time after the stops")
        .isCloseTo(getTrueMillis(), within(ClusterClock.TOLERANCE_MILLIS));
  }

  /** Two further machines with correct clocks, including the previous leader, are unreachable. */
  @Test
  @ExpectedFailure("cluster time of the new leader")
  void keepsTheInheritedTimeWhileCorrectClocksAreUnreachable() {
    clock.inheritTimes(new LeaderTimes(getTrueMillis(), getTrueMillis()));
    recordSample("a", -400 * DAY_MILLIS);
    recordSample("b", -400 * DAY_MILLIS);
    assertThat(clock.readTimes().clusterMillis())
        .as("cluster time of the new leader")
        .isCloseTo(getTrueMillis(), within(ClusterClock.TOLERANCE_MILLIS));
  }

  @ParameterizedTest
  @ValueSource(longs = {-400 * DAY_MILLIS, 8 * DAY_MILLIS})
  void boundsTheTrueTimeUnderALeaderThatReachesMostlyWrongClocks(long errorMillis) {
    clock.setMachineCount(5);
    for (int round = 0; round < 3; round++) {
      recordRound(errorMillis, "a", "b");
      assertBounds(errorMillis);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-400 * DAY_MILLIS, 8 * DAY_MILLIS})
  void boundsTheTrueTimeAfterWrongMachinesHaveJustStopped(long errorMillis) {
    recordTwoWrongClocksOfFive(errorMillis);
    for (int round = 0; round < 3; round++) {
      recordRound(errorMillis, "c");
      recordRound(0, "d");
      assertBounds(errorMillis);
    }
  }

  @Test
  void boundsTheTrueTimeOnceAWrongMajorityHasStopped() {
    clock.setSilenceTimeout(4000);
    recordTwoWrongClocksOfFive(-DAY_MILLIS);
    recordRound(-DAY_MILLIS, "c");
    recordRound(-DAY_MILLIS, "a", "b", "c");
    monotonicMillis += 4000;
    recordRound(-DAY_MILLIS, "c");
    recordRound(0, "d");
    assertBounds(-DAY_MILLIS);
  }

  @Test
  void boundsTheTrueTimeWhileAThirdClockDrifts() {
    recordTwoWrongClocksOfFive(-DAY_MILLIS);
    for (long errorMillis = -500; errorMillis > -60_000; errorMillis -= 500) {
      recordRound(errorMillis, "c");
      recordRound(0, "d");
      assertThat(clock.readBounds().latestMillis()).isGreaterThan(getTrueMillis() - 5000);
    }
  }

  @Test
  void boundsTheTrueTimeByTheInheritedOneIfAllReachedClocksAreWrong() {
    clock.setMachineCount(5);
    clock.inheritTimes(new LeaderTimes(getTrueMillis(), getTrueMillis()));
    ownErrorMillis = -DAY_MILLIS;
    for (int round = 0; round < 3; round++) {
      recordRound(-DAY_MILLIS, "a");
      assertBounds(-DAY_MILLIS);
    }
  }

  @Test
  void boundsTheTrueTimeByTheLogUntilAMajorityConfirmsAnother() {
    clock.setMachineCount(5);
    clock.setLoggedTime(getTrueMillis());
    ownErrorMillis = -DAY_MILLIS;
    for (int round = 0; round < 3; round++) {
      recordRound(-DAY_MILLIS, "a");
      assertBounds(-DAY_MILLIS);
      assertThat(clock.readBounds().isConfirmed()).isFalse();
    }
    recordRound(-DAY_MILLIS, "a", "b");
    recordRound(-DAY_MILLIS, "a", "b");
    assertThat(clock.readBounds().isConfirmed()).isTrue();
    assertThat(clock.readBounds().findErrorMillis()).isNull();
  }

  @Test
  @ExpectedFailure("latest possible time")
  void boundsTheTrueTimeIfNoReachedMachineHasKnownItSinceTheLastCommit() {
    clock.setMachineCount(5);
    clock.setLoggedTime(getTrueMillis() - 2 * DAY_MILLIS);
    ownErrorMillis = -DAY_MILLIS;
    recordRound(-DAY_MILLIS, "a");
    assertThat(clock.readBounds().latestMillis())
        .as("latest possible time")
        .isGreaterThan(getTrueMillis() - 5000);
  }

  @Test
  void hasExactBoundsIfAMajorityOfAllMachinesAgrees() {
    clock.setMachineCount(5);
    for (int round = 0; round < 3; round++) {
      recordRound(DAY_MILLIS, "a");
      recordRound(-DAY_MILLIS, "b");
      recordRound(0, "c", "d");
      clock.readTimes();
    }
    assertBounds(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5, 400})
  void hasExactBoundsIfTheReachedClocksAgree(int machineCount) {
    clock.setMachineCount(machineCount);
    clock.setLoggedTime(getTrueMillis() - 40 * DAY_MILLIS);
    assertBounds(0);
    for (int round = 0; round < 3; round++) {
      recordRound(1500, "a");
      assertThat(clock.readBounds().findErrorMillis()).isNull();
      assertThat(clock.readBounds().earliestMillis()).isEqualTo(clock.readTimes().clusterMillis());
    }
  }

  private void recordRound(long errorMillis, String... machines) {
    monotonicMillis += 10;
    for (String machine : machines) {
      recordSample(machine, errorMillis);
    }
  }

  /** Expects the range between the true time and a clock with {@code errorMillis}. */
  private void assertBounds(long errorMillis) {
    ClusterClock.TimeBounds bounds = clock.readBounds();
    assertThat(bounds.earliestMillis())
        .isCloseTo(getTrueMillis() + Math.min(0, errorMillis), within(500L));
    assertThat(bounds.latestMillis())
        .isCloseTo(getTrueMillis() + Math.max(0, errorMillis), within(500L));
  }

  private void recordTwoWrongClocksOfFive(long errorMillis) {
    recordSample("a", errorMillis);
    recordSample("b", errorMillis);
    recordSample("c", 0);
    recordSample("d", 0);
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
