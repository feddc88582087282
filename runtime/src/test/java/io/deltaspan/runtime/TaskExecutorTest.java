package io.deltaspan.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TaskExecutorTest {
  private final MemoryPool memory = new MemoryPool(1 << 20, "tasks");
  private final AtomicLong clock = new AtomicLong();
  private final TaskExecutor executor = new TaskExecutor(1, memory, clock::get);
  private final CompletableFuture<Boolean> gate = new CompletableFuture<>();
  private final List<String> order = new CopyOnWriteArrayList<>();
  private final List<CompletableFuture<Boolean>> results = new ArrayList<>();

  @AfterEach
  void closeExecutor() {
    executor.close();
  }

  @Test
  void sharesTimeEquallyBetweenQueuesWithUnequalTasks() {
    blockThread();
    submitTasks("long", Priority.NORMAL, 100, 40);
    submitTasks("short", Priority.NORMAL, 100, 10);
    runAllTasks();
    assertThat(Collections.frequency(order.subList(0, 50), "short")).isBetween(39, 41);
  }

  @Test
  void startsTasksByUrgencyAndThenInOrder() {
    blockThread();
    TaskExecutor.Queue queue = executor.createQueue(Priority.NORMAL);
    for (String name : List.of("0a", "1a", "3a", "1b", "0b", "3b", "2a")) {
      results.add(queue.submitUrgentTask(name.charAt(0) - '0', 0, () -> order.add(name)));
    }
    runAllTasks();
    assertThat(order).containsExactly("3a", "3b", "2a", "1a", "1b", "0a", "0b");
  }

  @Test
  void runsOnlyImmediateTasksBesideARunningTask() {
    blockThread();
    TaskExecutor.Queue queue = executor.createQueue(Priority.NORMAL);
    results.add(queue.submitUrgentTask(5, 0, () -> order.add("urgent")));
    for (int round = 0; round < 100; round++) {
      assertThat(queue.submitUrgentTask(TaskExecutor.IMMEDIATE, 1 << 10, () -> true))
          .succeedsWithin(Duration.ofSeconds(20));
    }
    assertThat(order).isEmpty();
    runAllTasks();
    assertThat(order).containsExactly("urgent");
  }

  @Test
  void prefersHighPriorityWithoutStarvingLowPriority() {
    blockThread();
    submitTasks("low", Priority.LOW, 10, 10);
    submitTasks("high", Priority.HIGH, 1000, 10);
    runAllTasks();
    assertThat(Collections.frequency(order.subList(0, 1000), "low")).isBetween(3, 5);
  }

  @Test
  void keepsItsThreadIfTheHeapIsFullWhileItReportsAFailure() {
    AtomicBoolean isHeapFull = new AtomicBoolean(true);
    @SuppressWarnings("serial")
    RuntimeException failure =
        new IllegalStateException("injected") {
          @Override
          public synchronized Throwable getCause() {
            if (isHeapFull.getAndSet(false)) {
              throw new OutOfMemoryError("injected");
            }
            return super.getCause();
          }
        };
    TaskExecutor.Queue queue = executor.createQueue(Priority.NORMAL);
    CompletableFuture<?> failed =
        queue.submitTask(
            0,
            () -> {
              throw failure;
            });
    assertThat(queue.submitTask(0, () -> true)).succeedsWithin(Duration.ofSeconds(20));
    assertThat(failed).isCompletedExceptionally();
  }

  @Test
  void skipsCancelledTask() {
    blockThread();
    submitTasks("cancelled", Priority.NORMAL, 1, 10);
    results.removeLast().cancel(false);
    submitTasks("kept", Priority.NORMAL, 1, 10);
    runAllTasks();
    assertThat(order).containsExactly("kept");
  }

  @Test
  void keepsItsThreadWhenATaskIsCancelledAsItStarts() {
    TaskExecutor.Queue queue = executor.createQueue(Priority.NORMAL);
    for (int index = 0; index < 300_000; index++) {
      CompletableFuture<Boolean> result = queue.submitTask(0, () -> true);
      for (int spin = index % 200; spin > 0; spin--) {
        Thread.onSpinWait();
      }
      result.cancel(false);
    }
    assertThat(queue.submitTask(0, () -> true)).succeedsWithin(Duration.ofSeconds(60));
  }

  @Test
  void reservesMemoryWhileTaskRunsAndReleasesItAfterFailure() {
    CompletableFuture<?> result =
        executor
            .createQueue(Priority.NORMAL)
            .submitTask(1 << 20, () -> memory.reserveBytes(1024, Duration.ZERO));
    assertThatThrownBy(result::join).hasMessageContaining("memory for tasks");
    memory.reserveBytes(1 << 20, Duration.ZERO).close();
  }

  @Test
  void longTaskYieldsToTasksThatFitInMemory() {
    Runnable yieldAfterSlice =
        () -> {
          clock.addAndGet(1_000_000_000);
          executor.yieldThread();
        };
    executor
        .createQueue(Priority.NORMAL)
        .submitTask(
            1 << 19,
            () -> {
              submitTasks("short", Priority.NORMAL, 2, 1);
              yieldAfterSlice.run();
              results.add(
                  executor
                      .createQueue(Priority.HIGH)
                      .submitTask(1 << 20, () -> order.add("large")));
              yieldAfterSlice.run();
              return order.add("long");
            })
        .join();
    runAllTasks();
    assertThat(order).containsExactly("short", "short", "long", "large");
  }

  @Test
  void preemptingTaskYieldsInTurn() {
    TaskExecutor.Queue normal = executor.createQueue(Priority.NORMAL);
    Supplier<Boolean> longTask =
        () -> {
          submitTasks("read", Priority.NORMAL, 1, 1);
          clock.addAndGet(1_000_000_000);
          executor.yieldThread();
          return order.add("normal");
        };
    executor
        .createQueue(Priority.LOW)
        .submitTask(
            0,
            () -> {
              results.add(normal.submitTask(0, longTask));
              clock.addAndGet(1_000_000_000);
              executor.yieldThread();
              return order.add("low");
            })
        .join();
    assertThat(order).containsExactly("read", "normal", "low");
  }

  @Test
  void runsShortStageBeforeLongOne() {
    TaskExecutor.Queue longStage = createLongStage();
    blockThread();
    submitTasks("long", longStage, 10, 10);
    submitTasks("short", executor.createStageQueue(Priority.NORMAL), 40, 10);
    runAllTasks();
    assertThat(order.subList(0, 40)).containsOnly("short");
  }

  @Test
  void taskOfLongStageYieldsToEquallyLongTasksOfShortStage() {
    TaskExecutor.Queue shortStage = executor.createStageQueue(Priority.NORMAL);
    createLongStage()
        .submitTask(
            0,
            () -> {
              submitTasks("short", shortStage, 2, 200);
              clock.addAndGet(10_000_000);
              executor.yieldThread();
              return order.add("long");
            })
        .join();
    assertThat(order).containsExactly("short", "short", "long");
  }

  @Test
  void runsLongStageBeforeMuchLongerOne() {
    TaskExecutor.Queue longest = createLongStage();
    longest.submitTask(0, () -> clock.addAndGet(10_000_000_000L)).join();
    TaskExecutor.Queue shorter = createLongStage();
    blockThread();
    submitTasks("longest", longest, 10, 10);
    submitTasks("shorter", shorter, 100, 10);
    runAllTasks();
    assertThat(order.subList(0, 100)).containsOnly("shorter");
  }

  @Test
  void shortStagesDoNotStarveLongOne() {
    TaskExecutor.Queue longStage = createLongStage();
    blockThread();
    submitTasks("long", longStage, 1000, 10);
    for (int stage = 0; stage < 80; stage++) {
      submitTasks("short", executor.createStageQueue(Priority.NORMAL), 100, 10);
    }
    runAllTasks();
    // Its fair share of 81 queues.
    assertThat(Collections.frequency(order.subList(0, 4000), "long")).isGreaterThan(10);
  }

  @Test
  void longStageKeepsItsShareBesideReadsAndLowerPriorities() {
    TaskExecutor.Queue longStage = createLongStage();
    blockThread();
    submitTasks("long", longStage, 100, 10);
    submitTasks("read", Priority.NORMAL, 100, 10);
    submitTasks("low", executor.createStageQueue(Priority.LOW), 40, 10);
    runAllTasks();
    assertThat(Collections.frequency(order.subList(0, 100), "long")).isGreaterThan(40);
  }

  @Test
  void backgroundTaskPausesOnlyAfterShortStageAndLeavesItsThreadToOthers()
      throws InterruptedException {
    TaskExecutor.Queue background = executor.createStageQueue(Priority.NORMAL);
    background.moveToBackground();
    Semaphore yielding = new Semaphore(0);
    Supplier<Boolean> task =
        () -> {
          clock.addAndGet(10_000_000);
          yielding.release();
          executor.yieldThread();
          return true;
        };
    assertThat(background.submitTask(0, task)).succeedsWithin(Duration.ofSeconds(20));

    executor.createStageQueue(Priority.NORMAL).submitTask(0, () -> true).join();
    CompletableFuture<Boolean> paused = background.submitTask(0, task);
    yielding.acquire(2);
    assertThat(executor.createQueue(Priority.LOW).submitTask(0, () -> true))
        .succeedsWithin(Duration.ofSeconds(20));
    assertThat(paused).failsWithin(Duration.ofMillis(100));
    clock.addAndGet(30_000_000);
    assertThat(paused).succeedsWithin(Duration.ofSeconds(20));
  }

  private TaskExecutor.Queue createLongStage() {
    TaskExecutor.Queue queue = executor.createStageQueue(Priority.NORMAL);
    for (int index = 0; index < 60; index++) {
      queue.submitTask(0, () -> clock.addAndGet(10_000_000)).join();
    }
    return queue;
  }

  private void blockThread() {
    results.add(executor.createQueue(Priority.NORMAL).submitTask(0, gate::join));
  }

  private void submitTasks(String name, Priority priority, int taskCount, long durationMillis) {
    submitTasks(name, executor.createQueue(priority), taskCount, durationMillis);
  }

  private void submitTasks(
      String name, TaskExecutor.Queue queue, int taskCount, long durationMillis) {
    for (int index = 0; index < taskCount; index++) {
      results.add(
          queue.submitTask(
              0,
              () -> {
                clock.addAndGet(durationMillis * 1_000_000);
                return order.add(name);
              }));
    }
  }

  private void runAllTasks() {
    gate.complete(true);
    results.forEach(CompletableFuture::join);
  }
}
