package io.deltaspan.jobs.trace;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.JobTrace;
import io.deltaspan.control.TaskProgram.NodeCounters;
import io.deltaspan.runtime.PhaseTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class StageTraceTest {
  private static final long SECOND = 1_000_000;

  private static NodeCounters createNode(long startSecond, long endSecond) {
    PhaseTime start = new PhaseTime("start", 1, 0, startSecond * SECOND, startSecond * SECOND);
    PhaseTime sweep =
        new PhaseTime("sweep", 2, SECOND, (startSecond + 1) * SECOND, endSecond * SECOND);
    return new NodeCounters(1, 0, 0, 0, 0, 0, List.of(sweep, start));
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
}
