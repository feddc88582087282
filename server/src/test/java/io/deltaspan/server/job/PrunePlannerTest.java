package io.deltaspan.server.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.api.PrunePlan;
import io.deltaspan.api.PruneRequest;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.control.protocol.NodeProtocol.LeaderTimes;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PrunePlannerTest {
  private final List<JobStatus> jobs = new ArrayList<>();
  private final List<SnapshotRecord> snapshots = new ArrayList<>();
  private long leaderMillis = 10_000;

  @ParameterizedTest
  @CsvSource({
    "5000, 5000, 10000, 10000, 1",
    "5001, 5000, 10000, 10000, 0",
    "5000, 5001, 10000, 10000, 0",
    "5000, 5000, 9999, 99000, 0",
    "5000, 5000, 99000, 9999, 0"
  })
  void measuresAgeFromTheLatestDateToTheEarliestTime(
      long leaderDate, long clientDate, long leaderTime, long clientTime, int expectedCount) {
    leaderMillis = leaderTime;
    addSnapshot("roads", 1, leaderDate, clientDate);
    addJob(JobKind.LOAD, JobState.COMPLETE, 1, leaderDate, clientDate);
    for (PrunePlan plan :
        List.of(planPrune(5000L, clientTime, null), planPrune(5000L, clientTime, 0))) {
      assertThat(plan.jobs()).hasSize(expectedCount);
      assertThat(plan.snapshots()).hasSize(expectedCount);
    }
  }

  @Test
  void comparesCreatedBeforeWithTheLatestDate() {
    addJob(JobKind.MST, JobState.COMPLETE, 1, 4999, 4999);
    addJob(JobKind.MST, JobState.COMPLETE, 1, 1000, 5000);
    assertThat(planPrune(new PruneRequest("1970-01-01T00:00:05Z", null, null, null)).jobs())
        .containsExactly("job-1");
  }

  @Test
  void needsNoClockForAnAgeOfZero() {
    addJob(JobKind.MST, JobState.COMPLETE, 1, 20_000, 30_000);
    assertThat(planPrune(0L, null, null).jobs()).containsExactly("job-1");
  }

  @Test
  void refusesIncompleteRequests() {
    assertThatThrownBy(() -> planPrune(1L, null, null)).hasMessageContaining("client_time_millis");
    assertThatThrownBy(() -> planPrune(null, 1L, null)).hasMessageContaining("needs 'keep_latest'");
    assertThatThrownBy(() -> planPrune(null, 1L, -1)).hasMessageContaining("at least 0, not -1");
  }

  @Test
  void keepsTheLatestCompleteJobsOfEachKindWhateverTheirDates() {
    addJob(JobKind.MST, JobState.COMPLETE, 1, 9000, 0);
    addJob(JobKind.SSSP, JobState.FAILED, 1, 8000, 0);
    addJob(JobKind.SSSP, JobState.COMPLETE, 1, 3000, 0);
    addJob(JobKind.SSSP, JobState.COMPLETE, 1, 2000, 0);
    addJob(JobKind.SSSP, JobState.COMPLETE, 1, 1000, 0);
    addJob(JobKind.SSSP, JobState.FAILED, 1, 1000, 0);
    addJob(JobKind.SSSP, JobState.RUNNING, 1, 1000, 0);
    assertThat(planPrune(null, null, 2).jobs()).containsExactly("job-2", "job-3");
    assertThat(planPrune(5000L, 10_000L, 2).jobs()).containsExactly("job-3");
  }

  @Test
  void keepsTheLatestSelectedSnapshotsAndThoseOfKeptResults() {
    addSnapshot("other", 9, 0, 0);
    addSnapshot("roads-a", 4, 1000, 0);
    addSnapshot("roads-b", 3, 2000, 0);
    addSnapshot("roads-c", 2, 3000, 0);
    addSnapshot("roads-d", 1, 4000, 0);
    addJob(JobKind.SSSP, JobState.COMPLETE, 1, 0, 0);
    addJob(JobKind.SSSP, JobState.COMPLETE, 2, 0, 0);
    assertThat(planPrune(null, null, 1))
        .isEqualTo(new PrunePlan(List.of("job-1"), List.of("roads-b", "roads-d"), List.of(3L, 1L)));
  }

  @Test
  void evictsNoNewerItemForARestoredOne() {
    addSnapshot("roads-earlier", 1, 8000, 0);
    addSnapshot("roads-today", 2, 9000, 0);
    addRestoredSnapshot("roads-first", 3, 1000);
    addRestoredSnapshot("roads", 4, 2000);
    addJob(JobKind.SSSP, JobState.COMPLETE, 4, 9000, 0);
    addJob(JobKind.SSSP, JobState.COMPLETE, 4, 2000, 0);
    addJob(JobKind.SSSP, JobState.COMPLETE, 4, 3000, 0);
    assertThat(planPrune(null, null, 1))
        .isEqualTo(
            new PrunePlan(
                List.of("job-2"), List.of("roads-earlier", "roads-first"), List.of(1L, 3L)));
    assertThat(planPrune(null, null, 2)).isEqualTo(new PrunePlan(List.of(), List.of(), List.of()));
  }

  private void addRestoredSnapshot(String name, long snapshotId, long dateMillis) {
    CommittedStage load = new CommittedStage(snapshotId, 1, PackedJson.EMPTY_OBJECT);
    snapshots.add(new SnapshotRecord(name, "ada", dateMillis, 0, load, null, null, 0, null, true));
  }

  private PrunePlan planPrune(
      @Nullable Long ageMillis, @Nullable Long clientMillis, @Nullable Integer keptCount) {
    return planPrune(
        new PruneRequest(null, ageMillis, "roads", true, null, clientMillis, keptCount));
  }

  private PrunePlan planPrune(PruneRequest request) {
    ControlPlane control =
        (ControlPlane)
            Proxy.newProxyInstance(
                ControlPlane.class.getClassLoader(),
                new Class<?>[] {ControlPlane.class},
                (_, method, _) ->
                    switch (method.getName()) {
                      case "streamJobs" -> jobs.stream();
                      case "streamSnapshots" -> snapshots.stream();
                      default -> new LeaderTimes(leaderMillis, 0);
                    });
    return PrunePlanner.planPrune(control, "ada", request);
  }

  private void addSnapshot(String name, long snapshotId, long leaderDate, long clientDate) {
    CommittedStage load = new CommittedStage(snapshotId, 1, PackedJson.EMPTY_OBJECT);
    snapshots.add(new SnapshotRecord(name, "ada", leaderDate, clientDate, load, null, null));
  }

  private void addJob(
      JobKind kind, JobState state, long snapshotId, long leaderDate, long clientDate) {
    jobs.add(
        new JobStatus(
            jobs.size() + 1,
            kind,
            "ada",
            "roads",
            snapshotId,
            0,
            Priority.NORMAL,
            state,
            1,
            leaderDate,
            clientDate,
            0,
            0,
            null,
            null,
            null));
  }
}
