package io.deltaspan.jobs.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.JobTrace;
import io.deltaspan.runtime.Exchange;
import io.deltaspan.testing.LocalWorkers;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TracingExchangeTest {
  private record Outcome(byte[] trace, Exchange.Counters counters) {}

  /** In each superstep one worker, a different one each time, does 100 times the others' work. */
  private static List<Outcome> runMovingHotSpot(
      int workerCount, int superstepCount, int stepIndex) {
    return LocalWorkers.run(
        workerCount,
        1,
        delegate -> {
          TracingExchange exchange = new TracingExchange(delegate, stepIndex, _ -> {});
          for (int superstep = 0; superstep < superstepCount; superstep++) {
            int hotRank = superstep % workerCount;
            exchange.exchangeRecords(
                outbox -> {
                  exchange.recordWork(exchange.getRank() == hotRank ? 100 : 1, 1);
                  outbox.beginRecord(hotRank).putLong(0);
                },
                (_, _) -> {});
          }
          return new Outcome(exchange.collectTrace().encode(), exchange.getCounters());
        });
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "4, 96", "4, 97", "4, 256", "3, 1500", "70, 5"})
  void keepsExactTotalsAndMaximaInBoundedSpace(int workerCount, int superstepCount) {
    Outcome outcome = runMovingHotSpot(workerCount, superstepCount, 0).getFirst();
    assertThat(outcome.counters().superstepCount()).isEqualTo(superstepCount);
    assertThat(outcome.trace()).hasSizeLessThan(4096);
    List<JobTrace.Interval> intervals =
        StageTrace.describeSteps(List.of(outcome.trace())).intervals();
    assertThat(intervals).hasSizeBetween(Math.min(superstepCount, 48), 96);
    assertThat(intervals.stream().mapToLong(JobTrace.Interval::superstepCount).sum())
        .isEqualTo(superstepCount);
    for (JobTrace.Interval interval : intervals) {
      long count = interval.superstepCount();
      assertThat(interval.busiestWork()).isEqualTo(100 * count);
      assertThat(interval.work()).isEqualTo((99 + workerCount) * count);
      assertThat(interval.repeatedWork()).isEqualTo(workerCount * count);
      assertThat(interval.frameCount()).isEqualTo((workerCount - 1) * count);
      assertThat(interval.bytesSent()).isEqualTo(Long.BYTES * interval.frameCount());
      assertThat(interval.busiestBytesReceived()).isEqualTo(interval.bytesSent());
    }
  }

  @Test
  void groupsWorkersOfTheStepsWithTheLastWorkerCount() {
    byte[] smallStep = runMovingHotSpot(2, 50, 99).getFirst().trace();
    byte[] largeStep = runMovingHotSpot(70, 1, 0).getFirst().trace();
    JobTrace trace = StageTrace.describeSteps(List.of(smallStep, largeStep, largeStep));
    assertThat(trace.intervals())
        .extracting(JobTrace.Interval::stepIndex)
        .containsExactly(0, 0, 0, 0, 1, 2);
    assertThat(trace.workerGroups()).hasSize(64);
    int expectedRank = 0;
    for (JobTrace.WorkerGroup group : trace.workerGroups()) {
      assertThat(group.firstRank()).isEqualTo(expectedRank);
      assertThat(group.work()).isEqualTo(expectedRank == 0 ? 200 : 2);
      expectedRank = group.lastRank() + 1;
    }
    assertThat(expectedRank).isEqualTo(70);
  }
}
