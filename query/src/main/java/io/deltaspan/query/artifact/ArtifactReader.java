package io.deltaspan.query.artifact;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.format.PartSource;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Opens artifacts for reading, from the local disk or from any replica. */
public record ArtifactReader(BlobClient client, PartCache cache, ReplicaLocator locator) {
  /** Artifacts that share a blob also share its decoded forms. */
  private BlobId resolveBlob(BlobId part) {
    return client.hasLocalCopy(part) ? part : locator.resolveBlob(part);
  }

  public PartSource openArtifact(long artifactId) {
    return new PartSource() {
      @Override
      public boolean hasLayer(int layer) {
        return layer == 0 || locator.hasLayer(artifactId, layer);
      }

      @Override
      public <T> T getComposed(
          int partId, DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
        return cache.getComposed(
            resolveBlob(new BlobId(artifactId, partId)), key, function, sizeInBytes);
      }

      @Override
      public <T> @Nullable T findComposed(int partId, DerivedKey<T> key) {
        return cache.findComposed(resolveBlob(new BlobId(artifactId, partId)), key);
      }

      @Override
      public <T> void putComposed(int partId, DerivedKey<T> key, T value, long sizeInBytes) {
        cache.putComposed(resolveBlob(new BlobId(artifactId, partId)), key, value, sizeInBytes);
      }

      @Override
      public byte[] readPart(int partId) {
        return readRange(partId, 0, Integer.MAX_VALUE);
      }

      @Override
      public byte[] readRange(int partId, int offset, int length) {
        BlobId part = new BlobId(artifactId, partId);
        BlobId id = resolveBlob(part);
        try {
          // Locating a blob may fetch all placements of its artifact from the leader.
          return client.readRange(id, offset, length, () -> locator.findReplicaNodes(part, false));
        } catch (DeltaspanException _) {
          // The local copy may be damaged, or a repair may have moved the blob.
          return client.readRange(id, offset, length, locator.findReplicaNodes(part, true));
        }
      }

      @Override
      public <T> T getDecoded(int partId, Decoder<T> decoder) {
        return cache.getDecoded(
            resolveBlob(new BlobId(artifactId, partId)), decoder, () -> readPart(partId));
      }

      @Override
      public <T> T getDerived(
          DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
        return cache.getDerived(artifactId, key, function, sizeInBytes);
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
