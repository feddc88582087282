package io.deltaspan.control.model;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job in the catalog. Times are milliseconds since the Unix epoch, or 0 before the event.
 *
 * @param attemptCount 1 plus the number of steps that were restarted; 0 before the first step
 * @param progress the running step's latest report; not replicated
 */
public record JobRecord(
    String jobId,
    JobRequest request,
    JobState state,
    List<CommittedStep> steps,
    int attemptCount,
    long submittedAtMillis,
    long startedAtMillis,
    long finishedAtMillis,
    @Nullable Failure failure,
    @Nullable Progress progress) {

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

  /** How much the running step has done of what the committed steps left, from 0 to 1. */
  public record Progress(String phase, double fraction) {}
}
