package io.deltaspan.control.catalog;

import io.deltaspan.common.DeletedJobConflict;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobStatus;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Remembers requests, so that a retry gets the first response instead of a second effect. */
final class IdempotencyTable {
  /** The serialized table; both lists are ordered by time. */
  record Image(List<DeletedJob> deletedJobs, List<Deletion> deletions) {}

  /** The idempotency key of a job that no longer exists. */
  record DeletedJob(UUID keyDigest, String user, long jobNumber, long timeMillis) {
    DeletedJob {
      user = user.intern();
    }
  }

  /** The outcome of a delete request. */
  record Deletion(String requestId, JobRecord.@Nullable Failure failure, long timeMillis) {}

  static final Duration RETENTION = Duration.ofDays(7);

  static final int MAX_DELETED_JOBS = 200_000;

  /** A node repeats a request id only within its call timeout. */
  private static final int MAX_DELETIONS = 20_000;

  private final LinkedHashMap<UUID, DeletedJob> deletedJobs = new LinkedHashMap<>();
  private final LinkedHashMap<String, Deletion> deletions = new LinkedHashMap<>();

  /** Returns 128 bits for a key of any length. Keys are scoped by user. */
  static UUID digestKey(String user, String idempotencyKey) {
    ByteBuffer digest =
        ByteBuffer.wrap(Hashing.computeSha256(Json.encode(List.of(user, idempotencyKey))));
    return new UUID(digest.getLong(), digest.getLong());
  }

  void rememberDeletedJob(UUID keyDigest, JobStatus job, long nowMillis) {
    deletedJobs.put(keyDigest, new DeletedJob(keyDigest, job.user(), job.jobNumber(), nowMillis));
  }

  /** Fails with {@code CONFLICT} if the key is that of a deleted job. */
  void checkKeyUnused(UUID keyDigest, String idempotencyKey) {
    DeletedJob deleted = deletedJobs.get(keyDigest);
    if (deleted != null) {
      throw DeletedJobConflict.createException(
          idempotencyKey, JobStatus.formatId(deleted.jobNumber()));
    }
  }

  void removeKeys(String user) {
    deletedJobs.values().removeIf(job -> job.user().equals(user));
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

  /** Bounds the table after a large prune, by forgetting the oldest entries early. */
  void removeSurplus() {
    while (deletedJobs.size() > MAX_DELETED_JOBS) {
      deletedJobs.pollFirstEntry();
    }
    while (deletions.size() > MAX_DELETIONS) {
      deletions.pollFirstEntry();
    }
  }

  Image saveImage() {
    return new Image(List.copyOf(deletedJobs.values()), List.copyOf(deletions.values()));
  }

  void restoreImage(Image image) {
    image.deletedJobs().forEach(job -> deletedJobs.put(job.keyDigest(), job));
    image.deletions().forEach(deletion -> deletions.put(deletion.requestId(), deletion));
  }
}
