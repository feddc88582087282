package io.deltaspan.query.result;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(30)
class JobCheckerTest {
  @ParameterizedTest
  @EnumSource(names = {"NOT_FOUND", "UNAVAILABLE"})
  void failsEveryReadWhoseCheckFailsAfterIt(ErrorCode code) {
    CompletableFuture<Void> readEnd = new CompletableFuture<>();
    JobChecker checker =
        new JobChecker(
            _ -> {
              readEnd.join();
              throw new DeltaspanException(code, "the check failed");
            });
    for (int read = 0; read < 3; read++) {
      assertThatThrownBy(() -> checker.runChecked("job", () -> readEnd.complete(null)))
          .hasMessageContaining("the check failed");
    }
  }
}
