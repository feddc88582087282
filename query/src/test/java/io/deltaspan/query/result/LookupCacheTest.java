package io.deltaspan.query.result;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.query.artifact.PartCache;
import io.deltaspan.query.artifact.ReplicaLocator;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.testing.MemoryNetwork;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Artifact 2 shares all parts of artifact 1 but {@link #CHANGED_PART}. */
class LookupCacheTest {
  private static final int CHANGED_PART = 9;

  private final MemoryNetwork network = new MemoryNetwork();
  private final PartCache homeParts = new PartCache(1 << 20);
  private final LookupCache home = createCache("home", homeParts);
  private final LookupCache other = createCache("other", new PartCache(1 << 20));
  private long lookupCount;

  private LookupCache createCache(String address, PartCache parts) {
    ReplicaLocator locator =
        new ReplicaLocator() {
          @Override
          public List<StorageNode> findReplicaNodes(BlobId id, boolean refresh) {
            return List.of();
          }

          @Override
          public BlobId resolveBlob(BlobId part) {
            return part.partIndex() == CHANGED_PART ? part : new BlobId(1, part.partIndex());
          }
        };
    // The hedge delay is long enough for any load of the host.
    var endpoint = network.openEndpoint(address);
    endpoint.setTimeoutScale(1000);
    return new LookupCache(
        new ScatterGather(endpoint, _ -> List.of("home"), List::of),
        new ArtifactReader(null, parts, locator));
  }

  /** Returns the number of the lookup that has computed the value. */
  private long lookUp(LookupCache cache, long artifactId, int input, int... partIds) {
    long[] values =
        cache.getValues(
            new BlobId(artifactId, 0),
            IntStream.of(partIds),
            new ByteWriter().putInt(input),
            () -> new long[] {++lookupCount});
    long number = values[0];
    values[0] = -1;
    return number;
  }

  @Test
  void sharesAnEntryBetweenNodesAndSnapshots() {
    assertThat(lookUp(other, 1, 7, 3, 4)).isEqualTo(1);
    assertThat(lookUp(home, 2, 7, 4, 3, 4)).isEqualTo(1);
    assertThat(lookUp(other, 2, 7, 3, 4)).isEqualTo(1);
  }

  @Test
  void separatesInputsAndBlobs() {
    assertThat(lookUp(home, 1, 7, 3, CHANGED_PART)).isEqualTo(1);
    assertThat(lookUp(home, 1, 8, 3, CHANGED_PART)).isEqualTo(2);
    assertThat(lookUp(home, 2, 7, 3, CHANGED_PART)).isEqualTo(3);
    assertThat(lookUp(home, 1, 7, 3, CHANGED_PART)).isEqualTo(1);
  }

  @Test
  void dropsAnEntryWithItsNewestArtifact() {
    assertThat(lookUp(other, 2, 7, 3, CHANGED_PART)).isEqualTo(1);
    homeParts.removeArtifacts(artifactId -> artifactId == 2);
    assertThat(lookUp(other, 2, 7, 3, CHANGED_PART)).isEqualTo(2);
  }
}
