package io.deltaspan.query.routes;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RouteExecutorTest {
  /** Returns the order in which the queued tasks run. A task's request is its first letter. */
  private static List<String> runTasks(ToLongFunction<String> pairCountOfTask, String... names) {
    RouteExecutor executor = new RouteExecutor(1, 1000);
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    List<String> order = new CopyOnWriteArrayList<>();
    List<Future<Boolean>> tasks = new ArrayList<>();
    tasks.add(executor.submitTask("gate", 1, 0, _ -> gate.join()));
    for (String name : names) {
      tasks.add(
          executor.submitTask(
              name.charAt(0), pairCountOfTask.applyAsLong(name), 0, _ -> order.add(name)));
    }
    gate.complete(true);
    tasks.forEach(Futures::awaitResult);
    return order;
  }

  @Test
  void servesRequestsRoundRobin() {
    assertThat(runTasks(_ -> 1, "a1", "a2", "a3", "b1", "b2", "c1"))
        .containsExactly("a1", "b1", "c1", "a2", "b2", "a3");
  }

  @Test
  void givesEverySecondTurnToTheSmallestTask() {
    assertThat(
            runTasks(name -> name.startsWith("s") ? 1 : 1000, "a1", "b1", "c1", "s1", "s2", "s3"))
        .containsExactly("s1", "a1", "s2", "b1", "s3", "c1");
  }

  @Test
  void expandsTheReservationsOfConcurrentTasksInTurn() {
    RouteExecutor executor = new RouteExecutor(3, 6000);
    Phaser barrier = new Phaser(3);
    List<CompletableFuture<Long>> tasks =
        Stream.generate(
                () ->
                    executor.submitTask(
                        "request",
                        1,
                        500,
                        memory -> {
                          assertThat(memory.getSizeBytes()).isEqualTo(1000);
                          barrier.arriveAndAwaitAdvance();
                          assertThat(memory.expandReservation()).isTrue();
                          assertThat(memory.expandReservation()).isFalse();
                          return memory.getSizeBytes();
                        }))
            .limit(3)
            .toList();
    assertThat(tasks.stream().map(Futures::awaitResult)).containsExactly(5500L, 5500L, 5500L);
  }

  @Test
  void releasesTheThreadAndTheMemoryOfACancelledTask() {
    RouteExecutor executor = new RouteExecutor(1, 1000);
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    Future<Object> hung =
        executor.submitTask(
            "first",
            1,
            1000,
            _ -> {
              started.complete(true);
              return Futures.awaitResult(new CompletableFuture<>());
            });
    started.join();
    hung.cancel(true);
    Future<Integer> next = executor.submitTask("second", 1, 1000, _ -> 7);
    assertThat(Futures.awaitResult(next)).isEqualTo(7);
  }
}
