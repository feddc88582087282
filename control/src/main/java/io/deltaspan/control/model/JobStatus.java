package io.deltaspan.control.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Hashing;
import io.deltaspan.common.Priority;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog keeps of every job; its size does not depend on the job's. Times are
 * milliseconds since the Unix epoch, or 0 before the event.
 *
 * @param requestDigest see {@link JobRequest}
 * @param attemptCount 1 plus the number of stages that were restarted; 0 before the first stage
 * @param clientTimeMillis the submission's date by the client's clock or, if that sent none, by the
 *     latest of the nodes' clocks; 0 from an earlier release
 * @param summary what {@code StageDriver.summarizeJob} returned; always present in a list of jobs
 * @param progress the running stage's latest report; not replicated
 */
public record JobStatus(
    long jobNumber,
    JobKind kind,
    String user,
    String snapshotName,
    long snapshotArtifactId,
    long requestDigest,
    Priority priority,
    JobState state,
    int attemptCount,
    long submittedAtMillis,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long clientTimeMillis,
    long startedAtMillis,
    long finishedAtMillis,
    JobRecord.@Nullable Failure failure,
    byte @Nullable [] summary,
    JobRecord.@Nullable Progress progress) {
  private static final String ID_PREFIX = "job-";

  public JobStatus {
    priority = Priority.resolve(priority);
    // Many jobs share few names.
    user = user.intern();
    snapshotName = snapshotName.intern();
  }

  public static JobStatus createQueued(long jobNumber, JobRequest request, long nowMillis) {
    return new JobStatus(
        jobNumber,
        request.kind(),
        request.user(),
        request.snapshotName(),
        request.snapshotArtifactId(),
        request.requestDigest(),
        request.priority(),
        JobState.QUEUED,
        0,
        nowMillis,
        0,
        0,
        0,
        null,
        null,
        null);
  }

  public static String formatId(long jobNumber) {
    return ID_PREFIX + jobNumber;
  }

  /** Returns the number in {@code jobId}, or -1 if no job can have that id. */
  public static long parseId(String jobId) {
    try {
      long jobNumber = Long.parseLong(jobId.substring(jobId.indexOf('-') + 1));
      return jobNumber >= 0 && formatId(jobNumber).equals(jobId) ? jobNumber : -1;
    } catch (NumberFormatException _) {
      return -1;
    }
  }

  /**
   * Returns the request digest of a job that writes {@code content} to files. Its upper half
   * identifies {@code destination}, even after the job's details have been dropped.
   */
  public static long computeFilesDigest(String destination, String content) {
    return ((long) hashText(destination) << 32) | Integer.toUnsignedLong(hashText(content)) | 1;
  }

  private static int hashText(String text) {
    return ByteBuffer.wrap(Hashing.computeSha256(text.getBytes(StandardCharsets.UTF_8))).getInt();
  }

  public boolean hasDestination(String destination) {
    return sharesDestination(computeFilesDigest(destination, ""));
  }

  /** See {@link #computeFilesDigest}. */
  public boolean sharesDestination(long otherDigest) {
    return kind.writesFiles() && (requestDigest ^ otherDigest) >>> 32 == 0;
  }

  public String jobId() {
    return formatId(jobNumber);
  }

  /** Returns whether the job prevents the deletion of the snapshot that it reads. */
  public boolean pinsSnapshot() {
    return state.isTerminal()
        ? state == JobState.COMPLETE && kind.storesResult()
        : !kind.buildsIndex();
  }

  /** Returns the refusal of this job's idempotency key for another request. */
  public DeltaspanException createKeyConflict(String idempotencyKey) {
    return new DeltaspanException(
        ErrorCode.CONFLICT,
        "idempotency key %s created %s from another request (%s of snapshot %s); repeat that request, or submit with a new key"
            .formatted(idempotencyKey, jobId(), kind.getName(), snapshotName));
  }

  public JobStatus withState(
      JobState newState,
      int newAttemptCount,
      long startMillis,
      long finishMillis,
      JobRecord.@Nullable Failure newFailure) {
    return new JobStatus(
        jobNumber,
        kind,
        user,
        snapshotName,
        snapshotArtifactId,
        requestDigest,
        priority,
        newState,
        newAttemptCount,
        submittedAtMillis,
        clientTimeMillis,
        startMillis,
        finishMillis,
        newFailure,
        null,
        null);
  }

  public JobStatus withReport(
      byte @Nullable [] newSummary, JobRecord.@Nullable Progress newProgress) {
    return copyWith(user, clientTimeMillis, newSummary, newProgress);
  }

  public JobStatus withIds(long newJobNumber, long newSnapshotId) {
    return new JobStatus(
        newJobNumber,
        kind,
        user,
        snapshotName,
        newSnapshotId,
        requestDigest,
        priority,
        state,
        attemptCount,
        submittedAtMillis,
        clientTimeMillis,
        startedAtMillis,
        finishedAtMillis,
        failure,
        summary,
        progress);
  }

  /** Differs between the results that one job id has had, by a rebuild or a restore. */
  public long computeResultVersion() {
    return Hashing.mixBits(snapshotArtifactId) + finishedAtMillis;
  }

  public JobStatus withUser(String newUser) {
    return copyWith(newUser, clientTimeMillis, summary, progress);
  }

  public JobStatus withClientTime(long timeMillis) {
    return copyWith(user, timeMillis, summary, progress);
  }

  private JobStatus copyWith(
      String newUser,
      long newClientTimeMillis,
      byte @Nullable [] newSummary,
      JobRecord.@Nullable Progress newProgress) {
    return new JobStatus(
        jobNumber,
        kind,
        newUser,
        snapshotName,
        snapshotArtifactId,
        requestDigest,
        priority,
        state,
        attemptCount,
        submittedAtMillis,
        newClientTimeMillis,
        startedAtMillis,
        finishedAtMillis,
        failure,
        newSummary,
        newProgress);
  }
}
