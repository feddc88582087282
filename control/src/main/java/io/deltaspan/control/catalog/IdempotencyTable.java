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
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Remembers requests, so that a retry gets the first response instead of a second effect. */
final class IdempotencyTable {
  /** The serialized table; both lists are ordered by their retention times. */
  record Image(List<DeletedJob> deletedJobs, List<Deletion> deletions) {}

  /**
   * A key that no job's entry holds: that of a deleted job, or of a request that joined a build.
   *
   * @param requestDigest that of the request that joined; else null
   */
  record DeletedJob(
      UUID keyDigest, String user, long jobNumber, long timeMillis, @Nullable Long requestDigest) {
    DeletedJob {
      user = user.intern();
    }
  }

  /** The outcome of a request that changes the catalog. */
  record Deletion(String requestId, JobRecord.@Nullable Failure failure, long timeMillis) {}

  static final Duration RETENTION = Duration.ofDays(7);

  static final int MAX_DELETED_JOBS = 200_000;

  /** An attempt that is delayed beyond this many requests is still bound to its target's id. */
  private static final int MAX_DELETIONS = 20_000;

  private final LinkedHashMap<UUID, DeletedJob> deletedJobs = new LinkedHashMap<>();
  private final LinkedHashMap<String, Deletion> deletions = new LinkedHashMap<>();
  private long nowMillis;

  /** Returns 128 bits for a key of any length. Keys are scoped by user. */
  static UUID digestKey(String user, String idempotencyKey) {
    ByteBuffer digest =
        ByteBuffer.wrap(Hashing.computeSha256(Json.encode(List.of(user, idempotencyKey))));
    return new UUID(digest.getLong(), digest.getLong());
  }

  void rememberDeletedJob(UUID keyDigest, JobStatus job) {
    deletedJobs.put(
        keyDigest, new DeletedJob(keyDigest, job.user(), job.jobNumber(), nowMillis, null));
  }

  void rememberJoin(Command.JoinBuild join, JobStatus build) {
    UUID keyDigest = digestKey(join.user(), join.idempotencyKey());
    deletedJobs.put(
        keyDigest,
        new DeletedJob(keyDigest, join.user(), build.jobNumber(), nowMillis, join.requestDigest()));
  }

  Optional<DeletedJob> findJoin(UUID keyDigest) {
    return Optional.ofNullable(deletedJobs.get(keyDigest))
        .filter(job -> job.requestDigest() != null);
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
  void deleteOnce(String requestId, Runnable deletion) {
    var _ =
        runOnce(
            requestId,
            () -> {
              deletion.run();
              return true;
            });
  }

  /** Like {@link #deleteOnce}; returns the value of {@code change}, or true for a repetition. */
  Object runOnce(String requestId, Supplier<Object> change) {
    checkNotRefused(requestId);
    if (deletions.containsKey(requestId)) {
      return true;
    }
    try {
      Object value = change.get();
      recordOutcome(requestId, null);
      return value;
    } catch (DeltaspanException refusal) {
      recordOutcome(requestId, JobRecord.Failure.fromThrowable(refusal));
      throw refusal;
    }
  }

  /** Returns only if the request has already succeeded. */
  void refuseRequest(String requestId, JobRecord.Failure failure) {
    recordOutcome(requestId, failure);
    checkNotRefused(requestId);
  }

  /** Keeps an earlier outcome; a null {@code failure} is a success. */
  void recordOutcome(String requestId, JobRecord.@Nullable Failure failure) {
    deletions.putIfAbsent(requestId, new Deletion(requestId, failure, nowMillis));
  }

  boolean hasOutcome(String requestId) {
    return deletions.containsKey(requestId);
  }

  void checkNotRefused(String requestId) {
    Deletion outcome = deletions.get(requestId);
    if (outcome != null && outcome.failure() != null) {
      throw outcome.failure().toException();
    }
  }

  /** Returns the retention time of the latest request that is remembered, or 0. */
  long getLatestMillis() {
    return Math.max(
        deletedJobs.isEmpty() ? 0 : deletedJobs.lastEntry().getValue().timeMillis(),
        deletions.isEmpty() ? 0 : deletions.lastEntry().getValue().timeMillis());
  }

  /** Sets the retention time of the next entry, and forgets what has expired by then. */
  void advanceTime(long retentionMillis) {
    nowMillis = retentionMillis;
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
