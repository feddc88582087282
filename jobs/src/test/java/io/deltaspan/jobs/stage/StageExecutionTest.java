package io.deltaspan.jobs.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.runtime.Reductions;
import io.deltaspan.transport.NettyEndpoint;
import io.deltaspan.transport.exchange.ExchangeService;
import io.deltaspan.transport.exchange.GroupMember;
import io.deltaspan.transport.tls.ClusterCredentials;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StageExecutionTest {
  private final NettyEndpoint endpoint =
      NettyEndpoint.start("127.0.0.1:0", "127.0.0.1:0", ClusterCredentials.generate(), false, 1, 1);
  private final StageExecution execution =
      new StageExecution(
          new ExchangeService(endpoint)
              .openGroup(1, List.of(new GroupMember(endpoint.getAddress(), 1)), 64 << 20),
          new StageSequence(
              _ -> {
                throw new AssertionError("the program writes no parts");
              }),
          (_, _) -> {},
          0,
          1,
          List.of("machine"),
          _ -> {});

  @AfterEach
  void closeEndpoint() {
    endpoint.close();
  }

  /** Runs {@code action} as the only worker, on this thread, and then fails the step. */
  private void runWorker(Consumer<Exchange> action) {
    try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
      execution.runProgram(
          () ->
              worker -> {
                action.accept(worker.getExchange());
                throw new DeltaspanException(ErrorCode.UNAVAILABLE, "the program has ended");
              },
          threads);
    }
  }

  /** The leader restarts a step whose progress is equal for the stall timeout. */
  @Test
  void changesItsProgressWithEveryUnitOfWorkThatReportsNoFraction() {
    List<JobRecord.Progress> reports = new ArrayList<>();
    runWorker(
        exchange -> {
          reports.add(execution.getProgress());
          exchange.checkAborted();
          reports.add(execution.getProgress());
          long _ = Reductions.sumValue(exchange, 1);
          reports.add(execution.getProgress());
          reports.add(execution.getProgress());
        });
    assertThat(reports.subList(0, 3)).doesNotHaveDuplicates();
    assertThat(reports.get(3)).as("progress without work").isEqualTo(reports.get(2));
  }

  @Test
  void notifiesOfAnAbortBeforeItsWorkerEnds() {
    AtomicBoolean isNotified = new AtomicBoolean();
    List<Boolean> observations = new ArrayList<>();
    execution.addFailureListener(() -> isNotified.set(true));
    runWorker(
        _ -> {
          observations.add(isNotified.get());
          execution.abort();
          observations.add(isNotified.get());
        });
    assertThat(observations).containsExactly(false, true);
  }
}
