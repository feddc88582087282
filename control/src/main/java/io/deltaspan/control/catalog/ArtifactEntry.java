package io.deltaspan.control.catalog;

import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.storage.PartPlacement;
import java.util.Arrays;
import java.util.List;

/**
 * A committed artifact.
 *
 * @param baseId the snapshot whose parts this one's are stored beside, or 0
 * @param version the number of changes to {@code parts}
 */
public record ArtifactEntry(long id, long baseId, long version, List<PartPlacement> parts) {
  public boolean hasCopyOn(int nodeId) {
    return parts.stream()
        .flatMapToInt(part -> Arrays.stream(part.nodeIds()))
        .anyMatch(holderId -> holderId == nodeId);
  }

  public ArtifactRecord toRecord() {
    return new ArtifactRecord(id, parts);
  }
}
