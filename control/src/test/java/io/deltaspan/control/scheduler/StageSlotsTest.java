package io.deltaspan.control.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.scheduler.StageSlots.Grant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StageSlotsTest {
  private static final JobKind EXPORT = JobKind.of("EXPORT", JobKind.Output.FILES, false);
  private static final JobKind BACKUP = JobKind.of("BACKUP", JobKind.Output.BACKUP, false);
  private static final JobKind RESTORE = JobKind.of("RESTORE", JobKind.Output.RESTORE, false);
  private static final StageSlots.TaskDemand WIDE_DEMAND =
      new StageSlots.TaskDemand(0, 0, List.of(1L));

  private static JobRequest createRequest(JobKind kind, String user, boolean interactive) {
    return new JobRequest(
        kind,
        user,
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
  }

  private static Optional<Grant> grantWave(
      boolean interactive, long indexId, double share, Grant... running) {
    return StageSlots.grantTaskMemory(
        createRequest(JobKind.SSSP, "ana", interactive),
        new StageSlots.TaskDemand(share, 0.06, List.of(indexId)),
        List.of(running));
  }

  /** Starts wide stages until no slot is free, and returns their number. */
  private static int fillSlots(JobKind kind, String user, List<Grant> running) {
    JobRequest request = createRequest(kind, user, false);
    int previousCount = running.size();
    while (StageSlots.hasFreeSlot(request, true, WIDE_DEMAND, running)) {
      running.add(new Grant(request, true, 0, 0, WIDE_DEMAND));
    }
    return running.size() - previousCount;
  }

  @Test
  void keepsSlotsForOtherUsersAndForBackupsBesideExports() {
    List<Grant> running = new ArrayList<>();
    assertThat(fillSlots(EXPORT, "ana", running)).isEqualTo(4);
    assertThat(fillSlots(EXPORT, "bob", running)).isOne();
    assertThat(fillSlots(EXPORT, "eve", running)).isOne();
    assertThat(fillSlots(BACKUP, "ana", running)).isEqualTo(4);
    assertThat(fillSlots(RESTORE, "ana", running)).isEqualTo(4);
  }

  /** The second and third are 500 depots on transport-31 on 400 small and 40 large machines. */
  @ParameterizedTest
  @CsvSource({"0.01, 0.5", "0.104, 0.75", "0.27, 0.73", "0.4, 0.8"})
  void givesALargeSearchWithoutTheIndexUpToThreeQuarters(double minShare, double expectedShare) {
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
            false,
            false,
            0,
            0,
            PackedJson.EMPTY_OBJECT);

    assertThat(StageSlots.grantMemory(request, minShare, List.of()).orElseThrow().memoryShare())
        .isCloseTo(expectedShare, within(1e-9));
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
