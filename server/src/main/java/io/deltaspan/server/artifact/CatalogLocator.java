package io.deltaspan.server.artifact;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PartOrigins;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.StorageNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Locates replicas through the catalog, with a short-lived cache of placements. */
public final class CatalogLocator implements ReplicaLocator {

  private final ControlPlane control;
  private final Supplier<List<NodeRecord>> knownNodes;
  private final Cache<Long, ArtifactRecord> artifacts =
      Caffeine.newBuilder().maximumSize(1000).expireAfterWrite(Duration.ofSeconds(30)).build();

  /** The latest table of each id, so that cached artifacts share one instance of it. */
  private final Cache<Long, PlacementTable> tables = Caffeine.newBuilder().weakValues().build();

  /** The origins of an artifact's parts never change. */
  private final Cache<Long, Optional<PartOrigins>> origins =
      Caffeine.newBuilder().maximumSize(10_000).build();

  public CatalogLocator(ControlPlane control, Supplier<List<NodeRecord>> knownNodes) {
    this.control = control;
    this.knownNodes = knownNodes;
  }

  @Override
  public List<StorageNode> findHolders(BlobId id, boolean refresh) {
    return findHolderRecords(id, refresh).stream().map(NodeRecord::node).toList();
  }

  @Override
  public BlobId resolveBlob(BlobId part) {
    return origins
        .get(
            part.artifactId(),
            id -> Optional.ofNullable(artifacts.get(id, this::fetchArtifact).origins()))
        .map(runs -> new BlobId(runs.findArtifactId(part.partIndex()), part.partIndex()))
        .orElse(part);
  }

  public List<NodeRecord> findHolderRecords(BlobId id, boolean refresh) {
    if (refresh) {
      artifacts.invalidate(id.artifactId());
    }
    ArtifactRecord artifact = artifacts.get(id.artifactId(), this::fetchArtifact);
    List<NodeRecord> nodes = refresh ? control.getClusterView().nodes() : knownNodes.get();
    return Arrays.stream(artifact.findHolderIds(id.partIndex()))
        .boxed()
        .flatMap(nodeId -> nodes.stream().filter(record -> record.node().id() == nodeId))
        .sorted(Comparator.comparing(record -> record.state() == NodeRecord.State.DOWN))
        .toList();
  }

  private ArtifactRecord fetchArtifact(long artifactId) {
    ArtifactRecord artifact = control.getArtifacts(List.of(artifactId)).getFirst();
    return artifact.replaceTable(
        tables
            .asMap()
            .merge(
                artifact.table().id(),
                artifact.table(),
                (cached, fetched) -> cached.hasSameContent(fetched) ? cached : fetched));
  }
}
