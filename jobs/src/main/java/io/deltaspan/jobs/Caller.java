package io.deltaspan.jobs;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import org.jspecify.annotations.Nullable;

/**
 * Who submits a job.
 *
 * @param idempotencyKey a repeated submission with this key returns the same job
 * @param requestId shared by the attempts of one call of a client
 */
public record Caller(
    String user, String idempotencyKey, @Nullable String requestId, Priority maxPriority) {
  /** Returns the job's priority. The default is lowered to {@code maxPriority}. */
  public Priority authorizePriority(@Nullable Priority requested) {
    if (requested == null) {
      return Priority.NORMAL.exceeds(maxPriority) ? maxPriority : Priority.NORMAL;
    }
    if (requested.exceeds(maxPriority)) {
      throw new DeltaspanException(
          ErrorCode.FORBIDDEN,
          "priority %s needs an administrator, or a token created with --max-priority %s; this token of %s allows %s"
              .formatted(requested, requested, user, maxPriority));
    }
    return requested;
  }
}
