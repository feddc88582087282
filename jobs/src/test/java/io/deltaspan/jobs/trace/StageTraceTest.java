package io.deltaspan.jobs.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.JobTrace;
import io.deltaspan.control.TaskProgram.NodeCounters;
import io.deltaspan.runtime.PhaseTime;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageTraceTest {
  private static final long SECOND = 1_000_000;

  private static NodeCounters createNode(long startSecond, long endSecond) {
    PhaseTime start = new PhaseTime("start", 1, 0, startSecond * SECOND, startSecond * SECOND);
    PhaseTime sweep =
        new PhaseTime("sweep", 2, SECOND, (startSecond + 1) * SECOND, endSecond * SECOND);
    return new NodeCounters("machine", 1, 0, 0, 0, 0, 0, List.of(sweep, start));
  }

  @Test
  void mergesTheNodesPhasesInTheOrderOfTheirEnds() {
    StageTrace trace =
        StageTrace.describeTasks(
            List.of(createNode(101, 109), createNode(100, 104), createNode(102, 105)));

    assertThat(StageTrace.describeSteps(List.of(trace.encode())).phases())
        .containsExactly(
            new JobTrace.Phase(0, "start", 3, 0, 0, 1, 2),
            new JobTrace.Phase(0, "sweep", 6, 3, 1, 5, 9));
  }

  @Test
  void namesTheMachineOfASlowWorker() {
    IntFunction<JobTrace> createTrace =
        slowSeconds ->
            StageTrace.describeSteps(
                List.of(
                    StageTrace.describeTasks(
                            IntStream.range(0, 5)
                                .mapToObj(
                                    node ->
                                        new NodeCounters(
                                            "host-" + node,
                                            20,
                                            2000,
                                            0,
                                            20_000_000_000L * (node == 3 ? slowSeconds : 20),
                                            0,
                                            0,
                                            List.of()))
                                .toList())
                        .encode()));
    JobTrace trace = createTrace.apply(58);
    assertThat(trace.workerGroups().get(0).machine()).isEqualTo("host-0");
    assertThat(trace.workerGroups())
        .extracting(JobTrace.WorkerGroup::machine)
        .contains("host-0 to host-1");
    assertThat(trace.slowWorker())
        .contains("on host-3", "58.0 s", "median worker for 20.0 s", "1.00 times the work");
    assertThat(createTrace.apply(25).slowWorker()).isNull();
  }
}
