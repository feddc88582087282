package io.deltaspan.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

class DeltaspanExceptionTest {
  @Test
  void classifiesAnOutOfMemoryErrorInAnyWrapper() {
    OutOfMemoryError error = new OutOfMemoryError();
    for (Throwable failure :
        List.of(
            error,
            new RuntimeException(error),
            new CompletionException(new RuntimeException(new RuntimeException(error))),
            new UncheckedIOException(new IOException(error)),
            new ExceptionInInitializerError(error))) {
      DeltaspanException classified = DeltaspanException.from(failure);
      assertThat(classified.getCode()).as("%s", failure).isEqualTo(ErrorCode.INSUFFICIENT_CAPACITY);
      assertThat(classified).hasMessage(DeltaspanException.OUT_OF_MEMORY_MESSAGE);
    }
  }

  @Test
  void keepsTheCodeOfAClassifiedFailure() {
    DeltaspanException busy =
        new DeltaspanException(ErrorCode.BUSY, "retry later", new OutOfMemoryError());
    assertThat(DeltaspanException.from(new CompletionException(busy))).isSameAs(busy);
    assertThat(DeltaspanException.isOutOfMemory(busy)).isFalse();
  }

  @Test
  void classifiesACyclicChainOfCausesAsInternal() {
    RuntimeException first = new RuntimeException("first");
    first.initCause(new RuntimeException("second", first));
    assertThat(DeltaspanException.from(first).getCode()).isEqualTo(ErrorCode.INTERNAL);
  }
}
