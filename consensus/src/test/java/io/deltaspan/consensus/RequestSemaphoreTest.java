package io.deltaspan.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.deltaspan.testing.ExpectedFailure;
import org.apache.ratis.util.ResourceSemaphore;
import org.junit.jupiter.api.Test;

/** Ratis counts a leader's pending requests with this semaphore. */
class RequestSemaphoreTest {
  /** The exception ends the thread that applies entries, and so closes the voter. */
  @Test
  @ExpectedFailure("the release after the close")
  void releasesARequestThatIsAppliedWhileTheLeaderStepsDown() {
    ResourceSemaphore semaphore = new ResourceSemaphore(8);
    assertThat(semaphore.tryAcquire(2)).isTrue();
    semaphore.close();
    assertThatCode(() -> semaphore.release(1))
        .as("the release after the close")
        .doesNotThrowAnyException();
  }
}
