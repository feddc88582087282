package io.deltaspan.control.catalog;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Remembers requests, so that a retry gets the first response instead of a second effect. */
final class IdempotencyTable {
  /** The serialized table; both lists are ordered by time. */
  record Image(List<DeletedJob> deletedJobs, List<Deletion> deletions) {}

  /** The idempotency key of a job that no longer exists. */
  record DeletedJob(Key key, String jobId, long timeMillis) {}

  /** The outcome of a delete request. */
  record Deletion(String requestId, JobRecord.@Nullable Failure failure, long timeMillis) {}

  /** Idempotency keys are scoped by user. */
  record Key(String user, String idempotencyKey) {
    static Key fromRequest(JobRequest request) {
      return new Key(request.user(), request.idempotencyKey());
    }
  }

  static final Duration RETENTION = Duration.ofDays(7);

  private final LinkedHashMap<Key, DeletedJob> deletedJobs = new LinkedHashMap<>();
  private final LinkedHashMap<String, Deletion> deletions = new LinkedHashMap<>();

  void rememberDeletedJob(JobRecord job, long nowMillis) {
    Key key = Key.fromRequest(job.request());
    deletedJobs.put(key, new DeletedJob(key, job.jobId(), nowMillis));
  }

  /** Fails with {@code CONFLICT} if {@code request} repeats the key of a deleted job. */
  void checkKeyUnused(JobRequest request) {
    DeletedJob deleted = deletedJobs.get(Key.fromRequest(request));
    if (deleted != null) {
      throw new DeltaspanException(
          ErrorCode.CONFLICT,
          "idempotency key %s created %s, which has been deleted; submit with a new key"
              .formatted(request.idempotencyKey(), deleted.jobId()));
    }
  }

  /** Runs {@code deletion} once per {@code requestId}, and repeats its failure on every call. */
  void deleteOnce(String requestId, long nowMillis, Runnable deletion) {
    Deletion outcome = deletions.get(requestId);
    if (outcome == null) {
      JobRecord.Failure failure = null;
      try {
        deletion.run();
      } catch (DeltaspanException refusal) {
        failure = JobRecord.Failure.fromThrowable(refusal);
      }
      outcome = new Deletion(requestId, failure, nowMillis);
      deletions.put(requestId, outcome);
    }
    if (outcome.failure() != null) {
      throw outcome.failure().toException();
    }
  }

  void removeExpired(long nowMillis) {
    long oldestMillis = nowMillis - RETENTION.toMillis();
    while (!deletedJobs.isEmpty()
        && deletedJobs.firstEntry().getValue().timeMillis() < oldestMillis) {
      deletedJobs.pollFirstEntry();
    }
    while (!deletions.isEmpty() && deletions.firstEntry().getValue().timeMillis() < oldestMillis) {
      deletions.pollFirstEntry();
    }
  }

  Image saveImage() {
    return new Image(List.copyOf(deletedJobs.values()), List.copyOf(deletions.values()));
  }

  void restoreImage(Image image) {
    image.deletedJobs().forEach(job -> deletedJobs.put(job.key(), job));
    image.deletions().forEach(deletion -> deletions.put(deletion.requestId(), deletion));
  }
}
