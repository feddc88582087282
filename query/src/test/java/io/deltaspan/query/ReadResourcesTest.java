package io.deltaspan.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.common.Priority;
import io.deltaspan.common.SpillBuffer;
import io.deltaspan.common.SpillStore;
import io.deltaspan.runtime.TaskExecutor;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
  void letsAShortTaskPassAYieldingReadAndStopsItOnceCancelled() throws Exception {
    CountDownLatch started = new CountDownLatch(1);
    CountDownLatch stopped = new CountDownLatch(1);
    var read =
        resources.submitYieldingRead(
            resources.tables(),
            0,
            yieldPoint -> {
              started.countDown();
              try {
                while (true) {
                  yieldPoint.run();
                }
              } finally {
                stopped.countDown();
              }
            });
    started.await();
    assertThat(resources.exports().submitTask(0, () -> 7).get(1, TimeUnit.MINUTES)).isEqualTo(7);
    read.cancel(false);
    assertThat(stopped.await(1, TimeUnit.MINUTES)).isTrue();
  }

  @Test
  void spillsToTheMemoryForResponsesIfTheFileFails(@TempDir Path directory) {
    Function<Integer, Integer> storeBytes =
        size ->
            resources.readWithSpillStore(
                directory.resolve("missing"),
                store -> {
                  store.setHeapLimit(1 << 20);
                  byte[] content = new byte[size];
                  new Random(1).nextBytes(content);
                  SpillBuffer buffer = store.createBuffer();
                  buffer.appendBytes(content, 0, size);
                  return Arrays.mismatch(content, buffer.readBytes());
                });
    assertThatThrownBy(
            () -> {
              var _ = storeBytes.apply(34 << 20);
            })
        .isInstanceOf(SpillStore.FileException.class);
    assertThat(storeBytes.apply(20 << 20)).as("first wrong offset").isEqualTo(-1);
  }

  /** The splits of a hung export directory are never released. */
  @Test
  void grantsAResponseBesideHungFileSplits() throws InterruptedException {
    List<Thread> writers =
        Stream.generate(
                () ->
                    Thread.ofPlatform()
                        .start(
                            new FutureTask<>(() -> resources.reserveFileSplit(BUDGET_BYTES / 16))))
            .limit(8)
            .toList();
    try {
      while (writers.stream()
          .anyMatch(
              writer -> writer.isAlive() && writer.getState() != Thread.State.TIMED_WAITING)) {
        Thread.sleep(1);
      }
      assertThat(catchThrowable(() -> resources.reserveResponse(BUDGET_BYTES / 16))).isNull();
    } finally {
      writers.forEach(Thread::interrupt);
    }
  }

  @Test
  void grantsAResponseNoMemoryThatAStageHolds() {
    memory.reserveForStage(BUDGET_BYTES, Duration.ZERO);
    assertThat(catchThrowable(() -> resources.reserveResponse(24L << 20)))
        .as("a response beside a stage with the whole budget")
        .isInstanceOf(DeltaspanException.class);
  }

  /** A task that starts without its memory fails the export with an OutOfMemoryError. */
  @Test
  void startsNoEncodingTaskWithoutItsMemory() {
    MemoryPool.StageReservation stage = memory.reserveForStage(BUDGET_BYTES, Duration.ZERO);
    CompletableFuture<Boolean> ranBesideStage =
        resources.submitRead(resources.exports(), 76L << 20, memory::hasStageReservations);
    // Smaller reads and the tasks of jobs pass it, on the executor's only thread.
    for (int count = 0; count < 100; count++) {
      resources.submitRead(resources.exports(), 1 << 20, () -> true).join();
      tasks.createQueue(Priority.LOW).submitTask(76L << 20, () -> true).join();
    }
    stage.close();
    assertThat(ranBesideStage.join()).as("a task beside a stage with the whole budget").isFalse();
  }

  @Test
  void chargesAResponseAtItsSize() {
    try (var _ = resources.reserveResponse(24L << 20)) {
      assertThat(memory.getLimitBytes()).isEqualTo(BUDGET_BYTES - (24L << 20));
    }
  }

  @Test
  void answersBusyIfAReadExhaustsTheHeapBesideAStage() {
    memory.reserveForStage(BUDGET_BYTES / 2, Duration.ZERO);
    CompletableFuture<Boolean> read =
        resources.submitRead(
            resources.tables(),
            1,
            () -> {
              throw new OutOfMemoryError();
            });
    assertThat(DeltaspanException.from(catchThrowable(read::join)).getCode())
        .isEqualTo(ErrorCode.BUSY);
  }
}
