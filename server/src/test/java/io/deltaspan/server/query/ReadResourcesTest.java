package io.deltaspan.server.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Reads and jobs share the memory budget of one node. */
class ReadResourcesTest {
  private static final long BUDGET_BYTES = 128L << 20;

  private final MemoryPool memory = new MemoryPool(BUDGET_BYTES, "tasks and reads");
  @AutoClose private final TaskExecutor tasks = new TaskExecutor(1, memory);
  @AutoClose private final ReadResources resources = ReadResources.create(tasks, BUDGET_BYTES);

  @Test
  void refusesAResponseAsBusyWhileOthersHoldAQuarterOfTheBudget() {
    MemoryPool.Reservation first = resources.reserveResponse(BUDGET_BYTES / 16);
    for (int count = 1; count < 4; count++) {
      resources.reserveResponse(BUDGET_BYTES / 16);
    }
    assertThatThrownBy(() -> resources.reserveResponse(1))
        .isInstanceOfSatisfying(
            DeltaspanException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.BUSY));
    first.close();
    resources.reserveResponse(1).close();
  }

  @Test
  @ExpectedFailure("a response beside a stage with the whole budget")
  void grantsAResponseNoMemoryThatAStageHolds() {
    memory.withdrawBytes(BUDGET_BYTES, Duration.ZERO);
    assertThat(catchThrowable(() -> resources.reserveResponse(24L << 20)))
        .as("a response beside a stage with the whole budget")
        .isInstanceOf(DeltaspanException.class);
  }

  /** A task that starts without its memory fails the export with an OutOfMemoryError. */
  @Test
  @ExpectedFailure("a task beside a stage with the whole budget")
  void startsNoEncodingTaskWithoutItsMemory() {
    memory.withdrawBytes(BUDGET_BYTES, Duration.ZERO);
    assertThat(catchThrowable(() -> memory.reserveBytes(76L << 20, Duration.ZERO)))
        .as("a task beside a stage with the whole budget")
        .isInstanceOf(DeltaspanException.class);
  }
}
