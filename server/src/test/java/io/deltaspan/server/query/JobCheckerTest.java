package io.deltaspan.server.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class JobCheckerTest {
  private final CompletableFuture<Void> leaderAnswer = new CompletableFuture<>();
  private final AtomicInteger checkCount = new AtomicInteger();
  private final JobChecker checker =
      new JobChecker(
          _ -> {
            checkCount.incrementAndGet();
            leaderAnswer.join();
            throw new DeltaspanException(ErrorCode.NOT_FOUND, "the job was deleted");
          },
          () -> 1);

  @Test
  void readsWithoutSilentLeaderUntilItAnswers() {
    for (int read = 0; read < 100; read++) {
      assertThat(checker.runChecked("job", () -> "value")).isEqualTo("value");
    }
    assertThat(checkCount).hasValueLessThanOrEqualTo(1);

    leaderAnswer.complete(null);
    assertThatThrownBy(
            () -> {
              while (!Thread.interrupted()) {
                checker.runChecked("job", () -> "value");
              }
            })
        .hasMessageContaining("deleted");
  }
}
