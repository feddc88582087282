package io.deltaspan.query.artifact;

import static org.assertj.core.api.Assertions.assertThat;

import io.deltaspan.format.PartSource;
import io.deltaspan.storage.BlobClient;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.BlobStore;
import io.deltaspan.storage.StorageNode;
import io.deltaspan.testing.MemoryNetwork;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArtifactReaderTest {
  private static final long ARTIFACT_ID = 7;

  @TempDir Path directory;

  @Test
  void locatesOnlyBlobsWithoutLocalCopy() {
    MemoryNetwork network = new MemoryNetwork();
    BlobStore localStore = new BlobStore(directory.resolve("local"));
    BlobStore remoteStore = new BlobStore(directory.resolve("remote"));
    localStore.writeBlob(new BlobId(ARTIFACT_ID, 0), new byte[] {1});
    remoteStore.writeBlob(new BlobId(ARTIFACT_ID, 1), new byte[] {2});
    var _ = new BlobClient(network.openEndpoint("remote"), remoteStore);
    List<BlobId> locatedIds = new ArrayList<>();
    PartSource parts =
        new ArtifactReader(
                new BlobClient(network.openEndpoint("local"), localStore),
                new PartCache(1 << 20),
                (id, _) -> {
                  locatedIds.add(id);
                  return List.of(new StorageNode(1, "machine", "zone", "remote", 0, ""));
                })
            .openArtifact(ARTIFACT_ID);

    assertThat(parts.readPart(0)).containsExactly(1);
    assertThat(parts.readPart(1)).containsExactly(2);
    assertThat(locatedIds).containsExactly(new BlobId(ARTIFACT_ID, 1));
  }
}
