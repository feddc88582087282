package io.deltaspan.benchmarks;

import io.deltaspan.api.GenerateRequest;
import io.deltaspan.api.Job;
import io.deltaspan.api.SsspRequest;
import io.deltaspan.client.DeltaspanClient;
import io.deltaspan.client.ProgressListener;
import io.deltaspan.common.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Times depot runs that compete with other jobs. */
record ContentionTimer(DeltaspanClient client, AnswerChecker checker, Measurements measurements) {
  private static final int PLAIN_JOB_COUNT = 6;
  private static final int HIGH_PRIORITY_RUN_COUNT = 3;
  private static final int CONCURRENT_RUN_COUNT = 40;
  private static final Duration SUBMISSION_GAP = Duration.ofSeconds(2);

  /** Times high-priority runs beside plain jobs and a load, which are cancelled afterwards. */
  void timeHighPriority(List<String> sources) {
    List<Job> others = new ArrayList<>();
    int scale =
        (int)
            Math.round(
                Math.log((double) client.getSnapshot(Workload.SNAPSHOT).vertexCount())
                    / Math.log(2));
    others.add(client.submitGenerate(new GenerateRequest("contention", "transport", scale, 1)));
    for (int index = 0; index < PLAIN_JOB_COUNT; index++) {
      others.add(client.submitSssp(new SsspRequest(Workload.SNAPSHOT, sources, null, true)));
    }
    for (int index = 0; index < HIGH_PRIORITY_RUN_COUNT; index++) {
      LockSupport.parkNanos(SUBMISSION_GAP.toNanos());
      long startNanos = System.nanoTime();
      Job job =
          awaitJob(
              client.submitSssp(
                  new SsspRequest(Workload.SNAPSHOT, sources, null, false, Priority.HIGH)));
      measurements.addJob("priority", Measurements.getSecondsSince(startNanos), job);
      checkAndDelete(job);
    }
    for (Job job : others) {
      client.cancelJob(job.jobId());
      client.deleteJob(job.jobId());
    }
    if (client.hasSnapshot("contention")) {
      client.deleteSnapshot("contention");
    }
  }

  void timeConcurrentRuns(List<String> sources) {
    SsspRequest request = new SsspRequest(Workload.SNAPSHOT, sources, null, false);
    long startNanos = System.nanoTime();
    List<Job> submitted =
        IntStream.range(0, CONCURRENT_RUN_COUNT).mapToObj(_ -> client.submitSssp(request)).toList();
    List<Job> jobs = submitted.stream().map(this::awaitJob).toList();
    measurements.addValue("concurrent s", Measurements.getSecondsSince(startNanos));
    jobs.forEach(this::checkAndDelete);
  }

  private Job awaitJob(Job submitted) {
    return client.awaitCompletion(submitted, ProgressListener.NONE);
  }

  private void checkAndDelete(Job job) {
    checker.checkSummaries(job);
    client.deleteJob(job.jobId());
  }
}
