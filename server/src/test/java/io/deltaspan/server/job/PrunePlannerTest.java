package io.deltaspan.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.PruneRequest;
import io.deltaspan.common.Priority;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.AgeBounds;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.UncertainPeriod;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PrunePlannerTest {
  /** The second job was submitted at up to 9000 ms, and the third is dated in the future. */
  private static final AgeBounds BOUNDS =
      new AgeBounds(10_000, true, List.of(new UncertainPeriod(1000, 1000, 8000, null)));

  @Test
  void selectsOnlyTheJobsThatAreCertainlyOldEnough() {
    assertThat(selectJobs(new PruneRequest(null, 5000L, null, null, null, null)))
        .containsExactly("job-1");
    assertThat(selectJobs(new PruneRequest("1970-01-01T00:00:05Z", null, null, null)))
        .containsExactly("job-1");
    assertThat(selectJobs(new PruneRequest(null, 1000L, null, null, null, null)))
        .containsExactly("job-1", "job-2");
  }

  @Test
  void selectsEveryDateForAnAgeOfZero() {
    assertThat(selectJobs(new PruneRequest(null, 0L, null, null, null, null)))
        .containsExactly("job-1", "job-2", "job-3");
  }

  @Test
  void requiresTheAgeByTheClientsClockOnlyWhileTheTimeIsUnconfirmed() {
    AgeBounds unconfirmed = new AgeBounds(10_000, false, BOUNDS.periods());
    PruneRequest earlier = new PruneRequest(null, 5000L, null, null, null, 6000L);
    assertThat(selectJobs(earlier, unconfirmed)).isEmpty();
    assertThat(selectJobs(earlier, BOUNDS)).containsExactly("job-1");
    assertThat(selectJobs(new PruneRequest(null, 5000L, null, null, null, 99_000L), unconfirmed))
        .containsExactly("job-1");
    assertThat(
            selectJobs(
                new PruneRequest(null, 5000L, null, null, null, Long.MIN_VALUE), unconfirmed))
        .isEmpty();
    assertThat(selectJobs(new PruneRequest(null, 0L, null, null, null, 0L), unconfirmed))
        .containsExactly("job-1", "job-2", "job-3");
  }

  private static List<String> selectJobs(PruneRequest request) {
    return selectJobs(request, BOUNDS);
  }

  private static List<String> selectJobs(PruneRequest request, AgeBounds bounds) {
    ControlPlane control =
        (ControlPlane)
            Proxy.newProxyInstance(
                ControlPlane.class.getClassLoader(),
                new Class<?>[] {ControlPlane.class},
                (_, method, _) ->
                    method.getName().equals("streamJobs")
                        ? Stream.of(createJob(1, 2000), createJob(2, 1000), createJob(3, 20_000))
                        : bounds);
    return PrunePlanner.planPrune(control, "ada", request).jobs();
  }

  private static JobStatus createJob(long jobNumber, long submittedAtMillis) {
    return new JobStatus(
        jobNumber,
        JobKind.MST,
        "ada",
        "roads",
        1,
        0,
        Priority.NORMAL,
        JobState.COMPLETE,
        1,
        submittedAtMillis,
        0,
        0,
        null,
        null,
        null);
  }
}
