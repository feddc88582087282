package io.deltaspan.control.model;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * A submission. The control plane does not interpret {@code spec}.
 *
 * @param idempotencyKey a repeated key of the same user returns the first job
 * @param snapshotName the snapshot to read or, for a load, the name to bind
 * @param snapshotArtifactId the snapshot that {@code spec} was prepared for; the submission fails
 *     if the name is now bound to another. 0 for a load
 * @param inputJobId the complete job whose artifacts this one reads and pins
 * @param followUp a job that the same commit enqueues when this load completes
 * @param usesIndex whether the job waits for the snapshot's pending index build
 * @param interactive whether the job is so small that it runs beside the others instead of taking
 *     turns with them
 * @param memoryBytes estimated minimum memory over all nodes, for admission
 * @param diskBytes estimated size of one replica of the output, for admission
 */
public record JobRequest(
    JobKind kind,
    String user,
    String idempotencyKey,
    String snapshotName,
    long snapshotArtifactId,
    @Nullable String inputJobId,
    @Nullable JobRequest followUp,
    boolean usesIndex,
    boolean interactive,
    long memoryBytes,
    long diskBytes,
    JsonNode spec) {}
