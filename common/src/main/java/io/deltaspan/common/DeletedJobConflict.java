package io.deltaspan.common;

import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The refusal of an idempotency key whose job has been deleted, which clients can recognize. */
public final class DeletedJobConflict {
  private static final String SUFFIX = ", which has been deleted; submit with a new key";
  private static final Pattern JOB_ID = Pattern.compile("job-\\d+(?=" + SUFFIX + "$)");

  private DeletedJobConflict() {}

  public static DeltaspanException createException(String idempotencyKey, String jobId) {
    return new DeltaspanException(
        ErrorCode.CONFLICT, "idempotency key " + idempotencyKey + " created " + jobId + SUFFIX);
  }

  /** Returns the id of the deleted job if {@code failure} is this refusal. */
  public static Optional<String> findJobId(DeltaspanException failure) {
    return failure.getCode() == ErrorCode.CONFLICT
        ? JOB_ID.matcher(failure.getMessage()).results().map(MatchResult::group).findFirst()
        : Optional.empty();
  }
}
