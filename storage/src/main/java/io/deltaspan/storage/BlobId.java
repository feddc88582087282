package io.deltaspan.storage;

import io.deltaspan.common.PartId;

/** One part of an artifact. Artifact ids are never reused, so an id has one content forever. */
public record BlobId(long artifactId, int partIndex) {
  /** Returns the blob that a stage writes for {@code partId}; its layers have consecutive ids. */
  public static BlobId forPart(long stageId, int partId) {
    return new BlobId(stageId + PartId.getLayer(partId), PartId.getIndex(partId));
  }
}
