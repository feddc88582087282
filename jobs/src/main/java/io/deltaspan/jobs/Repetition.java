package io.deltaspan.jobs;

import io.deltaspan.api.JobSubmission;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobState;
import org.jspecify.annotations.Nullable;

/** A submission whose idempotency key has already created the job {@code earlier}. */
public record Repetition(SubmissionServices services, Caller caller, JobRecord earlier) {
  /** Fails with {@code CONFLICT} unless {@code request} repeats that of {@code earlier}. */
  <R extends JobSubmission> void requireSameRequest(JobType<R> type, R request) {
    if (caller.requestId() != null && caller.requestId().equals(earlier.request().requestId())) {
      return;
    }
    try {
      if (earlier.status().requestDigest() == 0
          && (earlier.status().kind() != type.getKind()
              || !type.matchesWithoutDigest(this, request))) {
        throw earlier.status().createKeyConflict(caller.idempotencyKey());
      }
      type.checkRepetition(this, request);
    } catch (DeltaspanException failure) {
      if (failure.getCode() == ErrorCode.NOT_FOUND) {
        // Fails with CONFLICT if the job has been deleted during the comparison.
        var _ =
            services
                .control()
                .findSubmission(
                    caller.user(), caller.idempotencyKey(), earlier.status().requestDigest());
      }
      throw failure;
    }
  }

  public boolean hasSnapshotName(String name) {
    return earlier.status().snapshotName().equals(name);
  }

  /** Returns whether {@code earlier} has failed or been cancelled, and so has no spec or result. */
  public boolean isAbandoned() {
    return earlier.state().isTerminal() && earlier.state() != JobState.COMPLETE;
  }

  /**
   * Fails unless {@code snapshotId} is null or the id that {@code earlier} reads. A query needs no
   * id: while it has a result, that pins its snapshot, so {@code name} cannot be bound to another.
   */
  public void requireSameSnapshot(String name, @Nullable Long snapshotId) {
    if (snapshotId != null && snapshotId != earlier.status().snapshotArtifactId()) {
      throw createConflict("another snapshot with the name " + name);
    }
  }

  /** {@code input} describes what {@code earlier} was created from. */
  public DeltaspanException createConflict(String input) {
    return new DeltaspanException(
        ErrorCode.CONFLICT,
        "idempotency key %s created %s from %s; submit with a new key"
            .formatted(caller.idempotencyKey(), earlier.jobId(), input));
  }
}
