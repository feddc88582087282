package io.deltaspan.control.model;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A job with its details. */
public record JobRecord(JobStatus status, JobDetails details) {
  public String jobId() {
    return status.jobId();
  }

  public JobState state() {
    return status.state();
  }

  public int attemptCount() {
    return status.attemptCount();
  }

  public long submittedAtMillis() {
    return status.submittedAtMillis();
  }

  public @Nullable Failure failure() {
    return status.failure();
  }

  public JobRequest request() {
    return details.request();
  }

  public List<CommittedStage> steps() {
    return details.steps();
  }

  public JobRecord withRequest(JobRequest request) {
    return new JobRecord(status, new JobDetails(request, details.steps(), details.checkpoints()));
  }

  /** Why a job failed. */
  public record Failure(ErrorCode code, String message) {
    public static Failure fromThrowable(Throwable failure) {
      DeltaspanException coded = DeltaspanException.from(failure);
      return new Failure(coded.getCode(), coded.getMessage());
    }

    public DeltaspanException toException() {
      return new DeltaspanException(code, message);
    }
  }

  /**
   * How much the running stage has done of what the committed stages left, from 0 to 1.
   *
   * @param restartCause why the job's latest attempt under this leader failed
   * @param workCount grows while a node's workers advance, also if {@code fraction} does not
   * @param stageMillis how long {@code fraction} takes at the running attempt's rate; 0 if unknown
   */
  public record Progress(
      String phase,
      double fraction,
      @Nullable String restartCause,
      long workCount,
      long stageMillis) {
    public static final Progress STARTING = new Progress("starting", 0);

    /** Starts the phase of a job whose next stage cannot start. */
    public static final String WAITING_PREFIX = "waiting: ";

    public Progress(String phase, double fraction) {
      this(phase, fraction, null, 0, 0);
    }

    public Progress withRestartCause(@Nullable String cause) {
      return new Progress(phase, fraction, cause, workCount, stageMillis);
    }

    public Progress withWorkCount(long count) {
      return new Progress(phase, fraction, restartCause, count, stageMillis);
    }

    public Progress withStageMillis(long millis) {
      return new Progress(phase, fraction, restartCause, workCount, millis);
    }
  }
}
