package io.deltaspan.query.artifact;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.CacheLoader;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.common.SingleFlight;
import io.deltaspan.control.ControlPlane;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.control.model.NodeRecord;
import io.deltaspan.storage.BlobId;
import io.deltaspan.storage.PlacementTable;
import io.deltaspan.storage.StorageNode;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Locates replicas through the catalog. Cached placements are refreshed in the background and after
 * a failed read, so that a read waits for the leader only if this node has never seen its artifact.
 */
public final class CatalogLocator implements ReplicaLocator {
  private static final String NODES_KEY = "nodes";

  /** A failed read waits this long for the leader, and may be repeated on several nodes. */
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

  private final ControlPlane control;
  private final LoadingCache<String, Map<Integer, NodeRecord>> nodes;
  private final LoadingCache<Long, ArtifactRecord> artifacts =
      Caffeine.newBuilder()
          .maximumSize(1000)
          .refreshAfterWrite(Duration.ofSeconds(30))
          .executor(Thread::startVirtualThread)
          .build(
              new CacheLoader<>() {
                @Override
                public ArtifactRecord load(Long artifactId) {
                  return fetchArtifact(artifactId);
                }

                @Override
                public ArtifactRecord reload(Long artifactId, ArtifactRecord outdated) {
                  try {
                    return load(artifactId);
                  } catch (DeltaspanException _) {
                    return outdated;
                  }
                }
              });

  /** The latest table of each id, so that cached artifacts share one instance of it. */
  private final Cache<Long, PlacementTable> tables =
      Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

  private final SingleFlight<Long, ArtifactRecord> loads = new SingleFlight<>();

  public CatalogLocator(ControlPlane control, Supplier<List<NodeRecord>> knownNodes) {
    this.control = control;
    nodes =
        Caffeine.newBuilder()
            .refreshAfterWrite(Duration.ofMillis(500))
            .executor(Thread::startVirtualThread)
            .build(_ -> indexNodes(knownNodes.get()));
  }

  @Override
  public List<StorageNode> findReplicaNodes(BlobId id, boolean refresh) {
    return findReplicaNodeRecords(id, refresh).stream().map(NodeRecord::node).toList();
  }

  @Override
  public BlobId resolveBlob(BlobId part) {
    return getArtifact(part.artifactId()).resolveBlob(part.partIndex());
  }

  @Override
  public boolean hasLayer(long artifactId, int layer) {
    return getArtifact(artifactId).hasLayer(layer);
  }

  private ArtifactRecord getArtifact(long artifactId) {
    return loads.getOrLoad(artifacts.asMap(), artifactId, () -> fetchArtifact(artifactId));
  }

  private ArtifactRecord fetchArtifact(long artifactId) {
    return shareTable(control.getArtifacts(List.of(artifactId)).getFirst());
  }

  /**
   * Fetches the placements of {@code artifactId} again; concurrent reads use the cached ones until
   * then.
   */
  private void refreshPlacements(long artifactId) {
    CompletableFuture<Boolean> refresh =
        CompletableFuture.supplyAsync(
            () -> {
              artifacts.put(artifactId, fetchArtifact(artifactId));
              nodes.put(NODES_KEY, indexNodes(control.listNodes()));
              return true;
            },
            Thread::startVirtualThread);
    if (!Futures.awaitResult(
        refresh.completeOnTimeout(false, REFRESH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))) {
      throw new DeltaspanException(
          ErrorCode.UNAVAILABLE,
          "a read of artifact %d failed, and no leader has told where its copies are now"
              .formatted(artifactId));
    }
  }

  /** Returns the replica nodes that are not known to be down. */
  public List<NodeRecord> findLiveReplicaNodes(BlobId id) {
    return findReplicaNodeRecords(id, false).stream()
        .filter(replicaNode -> replicaNode.state() != NodeRecord.State.DOWN)
        .toList();
  }

  public List<String> findLiveAddresses(BlobId id) {
    return findLiveReplicaNodes(id).stream()
        .map(replicaNode -> replicaNode.node().address())
        .toList();
  }

  private List<NodeRecord> findReplicaNodeRecords(BlobId id, boolean refresh) {
    if (refresh) {
      refreshPlacements(id.artifactId());
    }
    Map<Integer, NodeRecord> nodeOfId = nodes.get(NODES_KEY);
    return Arrays.stream(getArtifact(id.artifactId()).findReplicaNodeIds(id.partIndex()))
        .mapToObj(nodeOfId::get)
        .filter(Objects::nonNull)
        .sorted(
            Comparator.comparing((NodeRecord record) -> record.state() == NodeRecord.State.DOWN)
                .thenComparing(NodeRecord.SLOW_LAST))
        .toList();
  }

  /** Returns the nodes as this one last saw them. */
  public List<NodeRecord> listNodes() {
    return List.copyOf(nodes.get(NODES_KEY).values());
  }

  /** Returns the cached records, and fetches the missing ones with one call. */
  public List<ArtifactRecord> getArtifacts(List<Long> artifactIds) {
    List<Long> missingIds =
        artifactIds.stream().filter(id -> artifacts.getIfPresent(id) == null).toList();
    if (missingIds.size() > 1) {
      for (ArtifactRecord artifact : control.getArtifacts(missingIds)) {
        artifacts.asMap().putIfAbsent(artifact.artifactId(), shareTable(artifact));
      }
    }
    return artifactIds.stream().map(this::getArtifact).toList();
  }

  /**
   * Caches those of another node's {@code records} and nodes that this one lacks, which spares the
   * leader a request from each node.
   */
  public void importPlacements(
      List<ArtifactRecord> records, Supplier<List<NodeRecord>> nodeRecords) {
    nodes.asMap().computeIfAbsent(NODES_KEY, _ -> indexNodes(nodeRecords.get()));
    records.forEach(
        artifact -> artifacts.asMap().putIfAbsent(artifact.artifactId(), shareTable(artifact)));
  }

  private static Map<Integer, NodeRecord> indexNodes(List<NodeRecord> records) {
    return records.stream()
        .collect(Collectors.toMap(record -> record.node().id(), record -> record));
  }

  private ArtifactRecord shareTable(ArtifactRecord artifact) {
    return artifact.replaceTable(
        tables
            .asMap()
            .merge(
                artifact.table().id(),
                artifact.table(),
                (cached, fetched) -> cached.hasSameContent(fetched) ? cached : fetched));
  }
}
