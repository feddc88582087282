package io.deltaspan.control.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TaskGroupTest {
  @Test
  void startsAnExclusiveTaskAgainAfterItsThreadHadNoMemory() {
    AtomicBoolean isHeapFull = new AtomicBoolean(true);
    AtomicInteger runCount = new AtomicInteger();
    Set<Integer> runningIds = new HashSet<>();
    try (TaskGroup tasks =
        new TaskGroup(
            task -> {
              if (isHeapFull.getAndSet(false)) {
                throw new OutOfMemoryError("injected");
              }
              task.run();
            })) {
      assertThatThrownBy(() -> tasks.startExclusiveTask(runningIds, 1, runCount::incrementAndGet))
          .isInstanceOf(OutOfMemoryError.class);
      tasks.startExclusiveTask(runningIds, 1, runCount::incrementAndGet);
    }
    assertThat(runCount).hasValue(1);
    assertThat(runningIds).isEmpty();
  }
}
