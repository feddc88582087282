package io.deltaspan.testing;

import static io.deltaspan.testing.ExpectedFailureInterceptor.requireFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpectedFailureTest {
  @Test
  @ExpectedFailure("row count")
  void acceptsTheNamedAssertion() {
    assertThat(1).as("row count").isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @ExpectedFailure("row count")
  void acceptsTheNamedAssertionInEachInvocation(int rowCount) {
    assertThat(rowCount).as("row count").isZero();
  }

  @Test
  void failsIfTheTestPasses() {
    assertThatThrownBy(() -> requireFailure(() -> null, "row count"))
        .hasMessageContaining("remove @ExpectedFailure");
  }

  @Test
  void rethrowsOtherFailures() {
    for (Throwable failure :
        new Throwable[] {new AssertionError("setup"), new IllegalStateException("row count")}) {
      assertThatThrownBy(
              () ->
                  requireFailure(
                      () -> {
                        throw failure;
                      },
                      "row count"))
          .isSameAs(failure);
    }
  }
}
