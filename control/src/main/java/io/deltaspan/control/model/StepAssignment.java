package io.deltaspan.control.model;

import io.deltaspan.storage.StorageNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a job's next step, identical on all participants.
 *
 * @param artifactId the artifact to write. Unique to the attempt and increasing, so also its epoch
 * @param snapshot null for a load
 * @param artifacts the snapshot's, its index's and those of {@code inputJob}
 * @param participants the nodes that compute and that may receive replicas, in rank order
 * @param readableNodes every node that may serve reads, participants included
 */
public record StepAssignment(
    long artifactId,
    JobRecord job,
    @Nullable SnapshotRecord snapshot,
    @Nullable JobRecord inputJob,
    List<ArtifactRecord> artifacts,
    List<NodeRecord> participants,
    List<StorageNode> readableNodes,
    int replicaCount) {}
