package io.deltaspan.control.model;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.common.Json;
import io.deltaspan.common.PackedJson;
import java.util.List;
import java.util.stream.Stream;

/**
 * The part of a job that grows with its sources and stages. The catalog holds it until the job has
 * ended. A complete job's details then become a blob, and those of other jobs are dropped.
 *
 * @param steps the committed stages whose output is a result
 * @param checkpoints those whose output is a checkpoint; empty once the job has ended
 */
public record JobDetails(
    JobRequest request, List<CommittedStage> steps, List<CommittedStage> checkpoints) {
  private static final int FORMAT_VERSION = 1;

  /** Returns the details of a job that has no stages. */
  public static JobDetails fromRequest(JobRequest request) {
    return new JobDetails(request, List.of(), List.of());
  }

  /** Returns the replacement for the dropped details of a failed or cancelled job. */
  public static JobDetails fromStatus(JobStatus status) {
    return fromRequest(
        new JobRequest(
            status.kind(),
            status.user(),
            "",
            status.requestDigest(),
            status.snapshotName(),
            status.snapshotArtifactId(),
            null,
            null,
            false,
            false,
            0,
            0,
            0,
            PackedJson.EMPTY_OBJECT,
            status.priority(),
            null));
  }

  public static JobDetails decodeBlob(byte[] content) {
    return Json.decodeStrictly(
        FormatVersion.openPart(content, "a job's details", FORMAT_VERSION).getByteArray(),
        JobDetails.class);
  }

  public byte[] encodeBlob() {
    return new ByteWriter().putByte(FORMAT_VERSION).putByteArray(Json.encode(this)).toByteArray();
  }

  public JobDetails addStage(CommittedStage step, StagePlan.Output output) {
    return switch (output) {
      case RESULT -> new JobDetails(request, appendStage(steps, step), checkpoints);
      case CHECKPOINT, CONVERSION -> new JobDetails(request, steps, appendStage(checkpoints, step));
    };
  }

  /** Returns the size of the specification and the outputs. */
  public long countBytes() {
    return request.spec().getSizeBytes()
        + Stream.concat(steps.stream(), checkpoints.stream())
            .mapToLong(step -> step.output().getSizeBytes())
            .sum();
  }

  private static List<CommittedStage> appendStage(List<CommittedStage> steps, CommittedStage step) {
    return Stream.concat(steps.stream(), Stream.of(step)).toList();
  }
}
