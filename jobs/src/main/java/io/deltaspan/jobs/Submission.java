package io.deltaspan.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.deltaspan.api.JobSubmission;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.JobKind;
import io.deltaspan.control.model.JobRecord;
import io.deltaspan.control.model.JobRequest;
import io.deltaspan.control.model.SnapshotRecord;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One request for a job, before its validation.
 *
 * @param requestDigest tells a repetition from another request with the caller's idempotency key
 */
public record Submission(
    SubmissionServices services,
    Caller caller,
    JobKind kind,
    long requestDigest,
    Priority priority) {
  /** A request means the same with and without these, as long as it is accepted. */
  private static final List<String> PRECONDITION_FIELDS = List.of("snapshot_id", "base_id");

  /**
   * The catalog stores the digest of {@code fields}, so a field that is added to a request class
   * must be nullable, which leaves the digest of a request without it unchanged.
   */
  public static Submission create(
      SubmissionServices services,
      Caller caller,
      JobKind kind,
      Object fields,
      @Nullable Priority priority) {
    JsonNode tree = Json.toTree(fields);
    if (tree instanceof ObjectNode object) {
      object.remove(PRECONDITION_FIELDS);
    }
    byte[] hash = Hashing.computeSha256(Json.encode(List.of(kind, tree)));
    // The digest 0 stands for an unknown one.
    long digest = ByteBuffer.wrap(hash).getLong() | 1;
    return new Submission(services, caller, kind, digest, caller.authorizePriority(priority));
  }

  static <R extends JobSubmission> JobRecord submitJob(
      JobType<R> type, SubmissionServices services, Caller caller, R request) {
    Submission submission = create(services, caller, type.getKind(), request, request.priority());
    return submission
        .findEarlierJob(type, request)
        .orElseGet(() -> services.control().submitJob(type.prepareJob(submission, request)));
  }

  /**
   * Returns the job that the caller's idempotency key has created, if any. It precedes validation,
   * so that a repetition succeeds although its input has been deleted since.
   */
  public <R extends JobSubmission> Optional<JobRecord> findEarlierJob(JobType<R> type, R request) {
    Optional<JobRecord> earlier =
        services.control().findSubmission(caller.user(), caller.idempotencyKey(), requestDigest);
    earlier.ifPresent(
        job -> new Repetition(services, caller, job).requireSameRequest(type, request));
    return earlier;
  }

  /** Returns the request of a job that reads only {@code snapshot}. */
  public JobRequest createRequest(SnapshotRecord snapshot, ResourceEstimate estimate, Object spec) {
    return createRequest(
        snapshot.name(), snapshot.load().artifactId(), Options.NONE, estimate, spec);
  }

  /** The optional components of a {@link JobRequest}. */
  public record Options(
      @Nullable String inputJobId,
      @Nullable JobRequest followUp,
      boolean usesIndex,
      boolean interactive) {
    public static final Options NONE = new Options(null, null, false, false);
  }

  public JobRequest createRequest(
      String snapshotName,
      long snapshotId,
      Options options,
      ResourceEstimate estimate,
      Object spec) {
    return new JobRequest(
        kind,
        caller.user(),
        caller.idempotencyKey(),
        requestDigest,
        snapshotName,
        snapshotId,
        options.inputJobId(),
        options.followUp(),
        options.usesIndex(),
        options.interactive(),
        estimate.memoryBytes(),
        estimate.workerBytes(),
        estimate.diskBytes(),
        PackedJson.pack(spec),
        priority,
        caller.requestId());
  }

  public static <T> T requireField(String name, @Nullable T value) {
    if (value == null) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "the request has no '" + name + "'");
    }
    return value;
  }
}
