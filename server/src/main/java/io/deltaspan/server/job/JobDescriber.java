package io.deltaspan.server.job;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.api.Job;
import io.deltaspan.common.MemoryPool;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.JobStatus;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Describes single jobs in bounded memory. A job's details take megabytes with many sources, so a
 * request waits without them, few are decoded at once, and readers of a finished job share one
 * copy.
 */
public final class JobDescriber {
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(20);

  /** Of a finished job, only the user can change. */
  private record Key(String jobId, String user) {}

  private final ControlPlane control;
  private final Semaphore permits = new Semaphore(4, true);
  private final Cache<Key, Job> finishedJobs =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  public JobDescriber(ControlPlane control) {
    this.control = control;
  }

  /** Returns as soon as the job has finished, or in its current state after {@code timeout}. */
  public Job awaitJob(String jobId, Duration timeout) {
    JobStatus status = control.awaitJobStatus(jobId, timeout);
    return status.state().isTerminal()
        ? finishedJobs.get(new Key(jobId, status.user()), _ -> readJob(jobId))
        : readJob(jobId);
  }

  private Job readJob(String jobId) {
    MemoryPool.acquirePermits(
        permits, 1, QUEUE_TIMEOUT, "this node is reading too many large jobs");
    try {
      return JobViews.describeJob(control.getJob(jobId));
    } finally {
      permits.release();
    }
  }
}
