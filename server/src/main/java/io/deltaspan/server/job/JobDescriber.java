package io.deltaspan.server.job;

import io.deltaspan.api.Job;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import io.deltaspan.control.model.JobStatus;
import io.deltaspan.jobs.JobTypes;
import io.deltaspan.query.result.DecodedJobCache;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;

/**
 * Describes single jobs in bounded memory. A job's details take megabytes with many sources, so a
 * request waits without them, few are decoded at once, and readers of a finished job share one
 * copy.
 */
public final class JobDescriber {
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(20);

  private final JobTypes types;
  private final ControlPlane control;
  private final Semaphore permits = new Semaphore(4, true);
  private final DecodedJobCache cache;

  public JobDescriber(JobTypes types, ControlPlane control, DecodedJobCache cache) {
    this.types = types;
    this.cache = cache;
    this.control = control;
  }

  /** Returns as soon as the job has finished, or in its current state after {@code timeout}. */
  public Job awaitJob(String jobId, Duration timeout) {
    JobStatus status = control.awaitJobStatus(jobId, timeout);
    if (status.state() != JobState.COMPLETE) {
      return readJob(jobId, _ -> {});
    }
    // A complete job can change its user, and a rebuild or a restore its result.
    return cache.getOrLoad(
        new DecodedJobCache.Key<>(
            jobId, Job.class, List.of(status.user(), status.computeResultVersion())),
        DecodedJobCache.REQUEST_TIMEOUT,
        reserveBytes -> readJob(jobId, reserveBytes));
  }

  private Job readJob(String jobId, LongConsumer reserveBytes) {
    MemoryPool.acquirePermits(
        permits, 1, QUEUE_TIMEOUT, "this node is reading too many large jobs");
    try {
      JobRecord job = control.getJob(jobId);
      reserveBytes.accept(DecodedJobCache.estimateBytes(job));
      return JobViews.describeJob(types, job, control.estimateLeaderWallMillis());
    } finally {
      permits.release();
    }
  }
}
