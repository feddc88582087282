package io.deltaspan.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class IdleExecutorTest {
  private final MemoryPool memory = new MemoryPool(1000, "tests");
  private final AtomicInteger spareCount = new AtomicInteger(1);
  private final AtomicInteger stepCount = new AtomicInteger();
  private final Semaphore polls = new Semaphore(0);
  private final Semaphore completions = new Semaphore(0);
  private final IdleExecutor executor =
      new IdleExecutor(
          1,
          memory,
          () -> {
            polls.release();
            return spareCount.get();
          });

  @Test
  void pausesBetweenStepsWithoutMemoryWhileNoProcessorIsSpare() throws InterruptedException {
    executor.submitWork(
        1000,
        () -> {
          spareCount.set(0);
          completions.release();
          return stepCount.incrementAndGet() < 2;
        });
    polls.acquire(4);
    assertThat(stepCount).hasValue(1);
    memory.reserveBytes(1000, Duration.ZERO).close();

    spareCount.set(1);
    completions.acquire(2);
  }

  @Test
  void waitsForTheEndOfEveryPause() throws InterruptedException {
    Runnable endFirstPause = executor.pauseWork();
    Runnable endSecondPause = executor.pauseWork();
    executor.submitWork(0, this::runLastStep);
    endFirstPause.run();
    endFirstPause.run();
    polls.acquire(3);
    assertThat(stepCount).hasValue(0);

    endSecondPause.run();
    completions.acquire();
  }

  @Test
  void waitsForMemory() throws InterruptedException {
    try (var _ = memory.reserveBytes(600, Duration.ZERO)) {
      executor.submitWork(600, this::runLastStep);
      polls.acquire(3);
      assertThat(stepCount).hasValue(0);
    }
    completions.acquire();
  }

  @Test
  void dropsWorkThatExceedsTheMemory() throws InterruptedException {
    executor.submitWork(1001, () -> stepCount.addAndGet(10) < 0);
    executor.submitWork(1000, this::runLastStep);
    completions.acquire();
    assertThat(stepCount).hasValue(1);
  }

  @Test
  void failedWorkReleasesItsProcessorAndMemory() throws InterruptedException {
    executor.submitWork(
        1000,
        () -> {
          throw new IllegalStateException("the step has failed");
        });
    executor.submitWork(1000, this::runLastStep);
    completions.acquire();
    assertThat(stepCount).hasValue(1);
  }

  @Test
  void tasksAndStagesReduceTheSpareProcessors() {
    try (TaskExecutor tasks = new TaskExecutor(3, memory)) {
      assertThat(tasks.countSpareProcessors()).isEqualTo(3);
      try (var _ = memory.reserveForStage(100, Duration.ZERO)) {
        assertThat(tasks.countSpareProcessors()).as("beside a collective stage").isZero();
      }
      CompletableFuture<Integer> count =
          tasks.createQueue(Priority.NORMAL).submitTask(0, tasks::countSpareProcessors);
      assertThat(count.join()).as("beside a task").isEqualTo(2);
    }
  }

  private boolean runLastStep() {
    stepCount.incrementAndGet();
    completions.release();
    return false;
  }
}
