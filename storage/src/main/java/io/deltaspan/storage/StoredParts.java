package io.deltaspan.storage;

import java.util.Arrays;
import java.util.stream.Stream;

/** Some parts of one artifact; {@code partIndexes} is ascending. */
public record StoredParts(long artifactId, int[] partIndexes) {
  public Stream<BlobId> streamBlobIds() {
    return Arrays.stream(partIndexes).mapToObj(partIndex -> new BlobId(artifactId, partIndex));
  }
}
