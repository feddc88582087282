package io.deltaspan.client;

import io.deltaspan.api.Job;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;

/** An accepted job that failed or was cancelled; the code is that of the job's error. */
public final class JobFailedException extends DeltaspanException {
  private final Job job;

  public JobFailedException(Job job) {
    super(
        job.error() == null ? ErrorCode.CANCELLED : job.error().code(),
        job.error() == null
            ? job.jobId() + " was cancelled"
            : job.jobId() + " " + job.state() + ": " + job.error().message());
    this.job = job;
  }

  public Job getJob() {
    return job;
  }
}
