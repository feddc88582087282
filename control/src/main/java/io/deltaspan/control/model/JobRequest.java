package io.deltaspan.control.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import io.deltaspan.common.PackedJson;
import io.deltaspan.common.Priority;
import org.jspecify.annotations.Nullable;

/**
 * A submission. The control plane does not interpret {@code spec}.
 *
 * @param idempotencyKey a repeated key of the same user returns the first job
 * @param requestDigest identifies the user's request, so that a key is refused for another; 0 if it
 *     is unknown, as in version 1 of the log
 * @param snapshotName the snapshot to read or, for a load, the name to bind
 * @param snapshotArtifactId the snapshot that {@code spec} was prepared for; the submission fails
 *     if the name is now bound to another. 0 for a load
 * @param inputJobId the complete job whose artifacts this one reads and pins
 * @param followUp a job that the same commit enqueues when this load completes
 * @param usesIndex whether the job waits for the snapshot's pending index build
 * @param interactive whether the job is so small that it runs beside the others instead of taking
 *     turns with them
 * @param memoryBytes estimated minimum memory over all nodes, for admission
 * @param workerBytes estimated memory of each worker while it processes the largest cell
 * @param diskBytes estimated size of one replica of the output, for admission
 * @param requestId shared by the attempts of a client's call; none is accepted after its refusal
 */
public record JobRequest(
    JobKind kind,
    String user,
    String idempotencyKey,
    long requestDigest,
    String snapshotName,
    long snapshotArtifactId,
    @Nullable String inputJobId,
    @Nullable JobRequest followUp,
    boolean usesIndex,
    boolean interactive,
    long memoryBytes,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long workerBytes,
    long diskBytes,
    PackedJson spec,
    Priority priority,
    @Nullable String requestId) {

  /** Version 1 of the log has no priority. */
  public JobRequest {
    priority = Priority.resolve(priority);
  }

  /** Creates a request of normal priority. */
  public JobRequest(
      JobKind kind,
      String user,
      String idempotencyKey,
      long requestDigest,
      String snapshotName,
      long snapshotArtifactId,
      @Nullable String inputJobId,
      @Nullable JobRequest followUp,
      boolean usesIndex,
      boolean interactive,
      long memoryBytes,
      long diskBytes,
      PackedJson spec) {
    this(
        kind,
        user,
        idempotencyKey,
        requestDigest,
        snapshotName,
        snapshotArtifactId,
        inputJobId,
        followUp,
        usesIndex,
        interactive,
        memoryBytes,
        0,
        diskBytes,
        spec,
        Priority.NORMAL,
        null);
  }

  @JsonIgnore
  public long getFollowUpDiskBytes() {
    return followUp == null ? 0 : followUp.diskBytes();
  }

  /**
   * Returns what {@code workerCount} workers need beyond {@link #memoryBytes}. An index build has
   * released most of that when it contracts its cells.
   */
  public long computeOverheadBytes(long workerCount) {
    return Math.max(0, workerCount * workerBytes - (kind.buildsIndex() ? memoryBytes : 0));
  }

  public JobRequest withPriority(Priority newPriority) {
    return new JobRequest(
        kind,
        user,
        idempotencyKey,
        requestDigest,
        snapshotName,
        snapshotArtifactId,
        inputJobId,
        followUp,
        usesIndex,
        interactive,
        memoryBytes,
        workerBytes,
        diskBytes,
        spec,
        newPriority,
        requestId);
  }

  public JobRequest withSnapshot(long snapshotId, PackedJson newSpec) {
    return new JobRequest(
        kind,
        user,
        idempotencyKey,
        requestDigest,
        snapshotName,
        snapshotId,
        inputJobId,
        followUp,
        usesIndex,
        interactive,
        memoryBytes,
        workerBytes,
        diskBytes,
        newSpec,
        priority,
        requestId);
  }

  /** Returns this build as the job that the cluster enqueues after {@code previous} has ended. */
  public JobRequest followJob(JobStatus previous, long builtSnapshotId) {
    return enqueueBuild(previous, "follow-up", previous.snapshotName(), builtSnapshotId);
  }

  /** Returns this build for the {@code base} that {@code derivation} has converted. */
  public JobRequest reindexBase(JobStatus derivation, SnapshotRecord base) {
    return enqueueBuild(derivation, "conversion", base.name(), base.load().artifactId());
  }

  private JobRequest enqueueBuild(JobStatus cause, String reason, String name, long snapshotId) {
    // A line feed cannot occur in an HTTP header, so this key collides with no client's key.
    return new JobRequest(
        kind,
        cause.user(),
        reason + "\n" + cause.jobId(),
        0,
        name,
        snapshotId,
        null,
        null,
        usesIndex,
        interactive,
        memoryBytes,
        workerBytes,
        diskBytes,
        spec,
        priority,
        null);
  }
}
