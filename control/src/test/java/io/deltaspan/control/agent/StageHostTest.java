package io.deltaspan.control.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.PackedJson;
import io.deltaspan.control.StageDriver;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.StageAssignment;
import io.deltaspan.control.model.StageResult;
import io.deltaspan.control.protocol.AssignmentCodec;
import io.deltaspan.control.protocol.NodeProtocol;
import io.deltaspan.control.tasks.TaskHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class StageHostTest {
  private static final long STUCK_ID = 1;
  private static final StageResult RESULT =
      new StageResult(List.of(), PackedJson.EMPTY_OBJECT, true);

  /** A step that an abort does not end. */
  private record UnabortableStage(CompletableFuture<StageResult> getResult)
      implements StageDriver.RunningStage {
    @Override
    public JobRecord.Progress getProgress() {
      return JobRecord.Progress.STARTING;
    }

    @Override
    public void abort() {}
  }

  private final CompletableFuture<StageResult> stuckResult = new CompletableFuture<>();
  private final StageHost host =
      new StageHost(
          assignment ->
              new UnabortableStage(
                  assignment.artifactId() == STUCK_ID
                      ? stuckResult
                      : CompletableFuture.completedFuture(RESULT)),
          request -> createAssignment(request.assignment().artifactId()),
          new TaskHost(null, "process", null, null));

  private static StageAssignment createAssignment(long artifactId) {
    return new StageAssignment(
        artifactId, null, null, null, null, List.of(), Map.of(), List.of(), List.of(), 3);
  }

  /** Runs a step whose fence aborts all earlier ones, and returns how long it took. */
  private Duration measureStep(long artifactId) {
    long startNanos = System.nanoTime();
    NodeProtocol.StageOutcome outcome =
        host.runStep(
            new NodeProtocol.StageRequest(
                new NodeProtocol.Fence(new NodeProtocol.Epoch(1, artifactId), List.of(artifactId)),
                new AssignmentCodec.Encoded(artifactId, null, null, null),
                List.of(),
                0));
    assertThat(outcome.result()).isEqualTo(RESULT);
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  @Test
  void waitsOnlyOnceForAnAbortedStepThatIsStuck() throws InterruptedException {
    Thread stuckCall = Thread.startVirtualThread(() -> measureStep(STUCK_ID));
    try {
      while (!host.getProgress().containsKey(STUCK_ID)) {
        Thread.sleep(5);
      }
      assertThat(measureStep(2)).isGreaterThanOrEqualTo(StageHost.ABORT_TIMEOUT);
      assertThat(LongStream.range(3, 6).mapToObj(this::measureStep).toList())
          .anyMatch(duration -> duration.compareTo(StageHost.ABORT_TIMEOUT) < 0);
    } finally {
      stuckResult.complete(RESULT);
      stuckCall.join();
    }
  }
}
