package io.deltaspan.server.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.Job;
import io.deltaspan.common.Json;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.jobs.JobTotals;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class JobViewsTest {
  private static Job.Progress describeProgress(
      int attemptCount, long stageMillis, double fraction) {
    JobTotals totals =
        Json.decode(
            "{'index_use': 'NOT_APPLICABLE'}".replace('\'', '"').getBytes(StandardCharsets.UTF_8),
            JobTotals.class);
    JobStatus job =
        new JobStatus(
            1,
            JobKind.MST,
            "user",
            "roads",
            1,
            0,
            Priority.NORMAL,
            JobState.RUNNING,
            attemptCount,
            0,
            0,
            0,
            0,
            null,
            totals.encode(),
            new JobRecord.Progress("search", fraction).withStageMillis(stageMillis));
    return JobViews.describeJob(job, 480_000).progress();
  }

  @Test
  void estimatesTheTimeLeftWithoutAnOutage() {
    assertThat(describeProgress(1, 40_000, 0.5).remainingSeconds()).isEqualTo(480);
    assertThat(describeProgress(2, 40_000, 0.5).remainingSeconds()).isEqualTo(40);
    assertThat(describeProgress(2, 4000, 0.0625).remainingSeconds()).isEqualTo(60);
    assertThat(describeProgress(2, 100, 0.001).remainingSeconds()).isNull();
  }
}
