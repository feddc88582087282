package io.deltaspan.control.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.ControlTimings;
import io.deltaspan.control.catalog.JobEntry;
import io.deltaspan.testing.FakeClock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final FakeClock clock = FakeClock.createStopped();
  private final ControlTimings timings =
      new ControlTimings(
          SECOND,
          SECOND,
          Duration.ofSeconds(10),
          SECOND,
          Duration.ofMinutes(3),
          SECOND,
          SECOND,
          SECOND,
          SECOND,
          clock);
  private RetryPolicy policy = new RetryPolicy(timings, JobEntry.Waits.NONE);

  private boolean failsAt(int seconds, boolean isPermanent) {
    clock.advanceBy(Duration.ofSeconds(seconds).minusNanos(clock.getNanos()));
    return policy
        .recordBlocked(new DeltaspanException(ErrorCode.DATA_LOST, "no copy"), isPermanent)
        .isPresent();
  }

  @Test
  void startsTheShortBoundWhenTheLastNodeReturns() {
    assertThat(failsAt(0, false)).isFalse();
    assertThat(failsAt(60, true)).isFalse();
    assertThat(failsAt(70, true)).isFalse();
    assertThat(failsAt(71, true)).isTrue();
  }

  @Test
  void continuesAnInheritedWaitAfterABriefAttempt() {
    policy = new RetryPolicy(timings, new JobEntry.Waits(170_000, 2, 0));
    policy.recordUnblocked();
    assertThat(failsAt(5, false)).isFalse();
    assertThat(failsAt(15, false)).isFalse();
    assertThat(policy.findNewWaits(JobEntry.Waits.NONE))
        .contains(new JobEntry.Waits(180_000, 2, 0));
    assertThat(failsAt(16, false)).isTrue();
  }

  @Test
  void dropsAnInheritedWaitOnceTheStepRuns() {
    JobEntry.Waits inherited = new JobEntry.Waits(170_000, 0, 0);
    policy = new RetryPolicy(timings, inherited);
    assertThat(policy.findNewWaits(inherited)).isEmpty();
    clock.advanceBy(Duration.ofSeconds(31).minusNanos(clock.getNanos()));
    assertThat(policy.findNewWaits(inherited)).contains(JobEntry.Waits.NONE);
    assertThat(failsAt(31, false)).isFalse();
    assertThat(failsAt(200, false)).isFalse();
  }

  @Test
  void boundsReasonsThatAlternate() {
    for (int seconds = 0; seconds <= 180; seconds += 6) {
      assertThat(failsAt(seconds, seconds % 12 == 0)).isFalse();
    }
    assertThat(failsAt(181, false)).isTrue();
  }
}
