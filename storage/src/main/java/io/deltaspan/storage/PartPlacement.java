package io.deltaspan.storage;

/**
 * A written part, and the nodes, on distinct machines, that hold a durable copy of it.
 *
 * @param digest see {@link Manifest#computeDigest}
 * @param originId 0, or the artifact that already stores the part. Nothing was written then, and
 *     the other components are empty
 */
public record PartPlacement(int partId, int sizeBytes, long digest, int[] nodeIds, long originId) {
  public PartPlacement(int partId, int sizeBytes, long digest, int[] nodeIds) {
    this(partId, sizeBytes, digest, nodeIds, 0);
  }

  /** Returns a part that has the content of the blob {@code origin}, and its index. */
  public static PartPlacement shareBlob(BlobId origin) {
    return new PartPlacement(origin.partIndex(), 0, 0, new int[0], origin.artifactId());
  }

  public boolean sharesBlob() {
    return originId != 0;
  }
}
