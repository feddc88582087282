package io.deltaspan.server.artifact;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.StorageNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Locates replicas through the catalog, with a short-lived cache of placements. */
public final class CatalogLocator implements ReplicaLocator {
  /** About 10 MiB: the tables of 25 artifacts of the largest graphs. */
  private static final int MAX_CACHED_GROUPS = 1 << 18;

  private final ControlPlane control;
  private final Supplier<List<NodeRecord>> knownNodes;
  private final Cache<Long, ArtifactRecord> artifacts =
      Caffeine.newBuilder()
          .maximumWeight(MAX_CACHED_GROUPS)
          .weigher(
              (Long _, ArtifactRecord artifact) ->
                  16 + artifact.table().countGroups() + artifact.exceptions().size())
          .expireAfterWrite(Duration.ofSeconds(30))
          .build();

  public CatalogLocator(ControlPlane control, Supplier<List<NodeRecord>> knownNodes) {
    this.control = control;
    this.knownNodes = knownNodes;
  }

  @Override
  public List<StorageNode> findHolders(BlobId id, boolean refresh) {
    return findHolderRecords(id, refresh).stream().map(NodeRecord::node).toList();
  }

  public List<NodeRecord> findHolderRecords(BlobId id, boolean refresh) {
    if (refresh) {
      artifacts.invalidate(id.artifactId());
    }
    ArtifactRecord artifact =
        artifacts.get(id.artifactId(), key -> control.getArtifacts(List.of(key)).getFirst());
    List<NodeRecord> nodes = refresh ? control.getClusterView().nodes() : knownNodes.get();
    return Arrays.stream(artifact.findHolderIds(id.partIndex()))
        .boxed()
        .flatMap(nodeId -> nodes.stream().filter(record -> record.node().id() == nodeId))
        .sorted(Comparator.comparing(record -> record.state() == NodeRecord.State.DOWN))
        .toList();
  }
}
