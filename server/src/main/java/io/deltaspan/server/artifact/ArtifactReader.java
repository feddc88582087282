package io.deltaspan.server.artifact;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.engine.PartSource;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import org.jspecify.annotations.Nullable;

/** Opens artifacts for reading, from the local disk or from any replica. */
public record ArtifactReader(BlobClient client, PartCache cache, ReplicaLocator locator) {
  public PartSource openArtifact(long artifactId) {
    return new PartSource() {
      @Override
      public byte[] readPart(int partIndex) {
        return readRange(partIndex, 0, Integer.MAX_VALUE);
      }

      @Override
      public byte[] readRange(int partIndex, int offset, int length) {
        BlobId id = new BlobId(artifactId, partIndex);
        try {
          return client.readRange(id, offset, length, locator.findHolders(id, false));
        } catch (DeltaspanException _) {
          // A repair may have moved the blob.
          return client.readRange(id, offset, length, locator.findHolders(id, true));
        }
      }

      @Override
      public <T> T getDecoded(int partIndex, Decoder<T> decoder) {
        return cache.getDecoded(
            new BlobId(artifactId, partIndex), decoder, () -> readPart(partIndex));
      }

      @Override
      public <T> @Nullable T findDerived(DerivedKey<T> key) {
        return cache.findDerived(artifactId, key);
      }

      @Override
      public <T> void putDerived(DerivedKey<T> key, T value, long sizeInBytes) {
        cache.putDerived(artifactId, key, value, sizeInBytes);
      }
    };
  }
}
