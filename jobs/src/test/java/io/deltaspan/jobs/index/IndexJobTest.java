package io.deltaspan.jobs.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.CommittedStage;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.WeightFormat;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.jobs.Caller;
import io.deltaspan.jobs.SubmissionServices;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexJobTest {
  @Test
  void refusesACellThatOutgrowsItsAdmissionAndEveryNode() {
    int[] counts = {1 << 20, 1 << 20};
    SnapshotLayout layout =
        new SnapshotLayout(
            false, WeightFormat.INTEGER, 2 << 20, 2 << 20, 0, 0, 0, 1, counts, counts);
    long cellBytes = IndexJob.estimateResources(layout).workerBytes();
    IndexJob.requireCellCapacity(layout, cellBytes, 64 << 20);
    IndexJob.requireCellCapacity(layout, 1 << 20, cellBytes);
    assertThatThrownBy(() -> IndexJob.requireCellCapacity(layout, 1 << 20, 64 << 20))
        .hasMessageContaining("for one cell, and the largest node has 64 MiB");
  }

  /** After the first read of the snapshot, its build job-1 is deleted and job-2 is submitted. */
  @Test
  void reindexesWhileAnEarlierBuildIsDeleted(@TempDir Path directory) {
    CommittedStage load = new CommittedStage(7, 0, PackedJson.EMPTY_OBJECT);
    JobStatus status =
        new JobStatus(
            2,
            JobKind.INDEX,
            "ana",
            "roads",
            7,
            0,
            Priority.NORMAL,
            JobState.QUEUED,
            0,
            0,
            0,
            0,
            0,
            null,
            null,
            null);
    Iterator<String> buildIds = List.of("job-1", "job-2").iterator();
    InvocationHandler catalog =
        (_, method, arguments) ->
            switch (method.getName()) {
              case "findSubmission" -> Optional.empty();
              case "getSnapshot" ->
                  new SnapshotRecord("roads", "ana", 0, 0, load, null, buildIds.next());
              case "getJobStatus" -> getStatus(status, arguments[0]);
              case "joinBuild" -> new JobRecord(getStatus(status, arguments[3]), null);
              default -> throw new UnsupportedOperationException(method.getName());
            };
    ControlPlane control =
        (ControlPlane)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ControlPlane.class}, catalog);

    JobRecord build =
        new IndexJob(directory)
            .submitReindex(
                new SubmissionServices(control, null, null, null, null, null),
                new Caller("ana", "key", null, Priority.HIGH),
                new ReindexRequest("roads", load.artifactId(), null),
                _ -> {});

    assertThat(build.jobId()).isEqualTo("job-2");
  }

  private static JobStatus getStatus(JobStatus onlyJob, Object jobId) {
    if (!onlyJob.jobId().equals(jobId)) {
      throw new DeltaspanException(ErrorCode.NOT_FOUND, "job " + jobId + " does not exist");
    }
    return onlyJob;
  }
}
