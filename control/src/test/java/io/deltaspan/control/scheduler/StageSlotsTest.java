package io.deltaspan.control.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.scheduler.StageSlots.Grant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StageSlotsTest {
  private static Optional<Grant> grantWave(
      boolean interactive, long indexId, double share, Grant... running) {
    JobRequest request =
        new JobRequest(
            JobKind.SSSP,
            "ana",
            "key",
            0,
            "roads",
            1,
            null,
            null,
            true,
            interactive,
            0,
            0,
            PackedJson.EMPTY_OBJECT);
    return StageSlots.grantTaskMemory(
        request, new StageSlots.TaskDemand(share, 0.06, List.of(indexId)), List.of(running));
  }

  @Test
  void sharesMemoryOnlyWithInteractiveWavesOnTheSameIndex() {
    Grant large = grantWave(false, 1, 1).orElseThrow();
    Grant small = grantWave(true, 1, 0.5, large).orElseThrow();
    assertThat(grantWave(true, 2, 0.5, large)).as("another index").isEmpty();
    assertThat(grantWave(false, 1, 0.5, large)).as("many sources").isEmpty();
    assertThat(grantWave(true, 1, 0.5, large, small)).as("beyond the guaranteed share").isEmpty();
  }

  @Test
  void keepsTheSharedMemoryAfterTheLargeWaveHasEnded() {
    Grant small = grantWave(true, 1, 0.5, grantWave(false, 1, 1).orElseThrow()).orElseThrow();
    assertThat(grantWave(false, 2, 0.75, small)).as("another index").isEmpty();
    assertThat(grantWave(false, 1, 1, small)).as("the next large wave").isPresent();
  }
}
