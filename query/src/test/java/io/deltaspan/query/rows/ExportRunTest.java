package io.deltaspan.query.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.api.ExportPlan;
import io.deltaspan.common.PackedJson;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobDetails;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.query.result.ResultCatalog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ExportRunTest {
  @TempDir Path root;

  @Test
  @Timeout(120)
  void waitsLongerAfterAReplacementHasFailedWithoutProgress() throws InterruptedException {
    ExportRun replacement = createRun(createRun(null));
    Thread.sleep(500);
    replacement.recordFailure(new IOException("the disk is full"));

    long startNanos = System.nanoTime();
    createRun(replacement).awaitProgress();
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .as("the timeout of 10 s and twice the time to the failure")
        .isGreaterThanOrEqualTo(Duration.ofSeconds(11));
  }

  private ExportRun createRun(ExportRun predecessor) {
    CommittedStage step = new CommittedStage(1, 0, PackedJson.EMPTY_OBJECT);
    JobRecord job = new JobRecord(null, new JobDetails(null, List.of(step), List.of()));
    return new ExportRun(
        new ResultCatalog.Result(job, null, null, null, null, null, null, 0),
        null,
        new ExportDirectory(root, "monday", "a"),
        new ExportPlan(null, List.of(), 1, List.of()),
        Long.MAX_VALUE,
        predecessor);
  }
}
