package io.deltaspan.control.model;

import io.deltaspan.storage.PartPlacement;
import java.util.List;

/** An immutable set of blobs and their current replicas. {@code parts} is ordered by part index. */
public record ArtifactRecord(long artifactId, List<PartPlacement> parts) {}
