package io.deltaspan.query.result;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Hashing;
import io.deltaspan.format.PartSource;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.rpc.RpcMethod;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Caches lookups in many parts on one node for the whole cluster, since clients choose their nodes
 * at random. An entry is identified by its input and by the blobs that it was read from, so it also
 * serves the snapshots that share those (journal/vertex-resolution.md).
 */
final class LookupCache {
  /** The entry is dropped with {@code artifactId}, the newest artifact that it was read from. */
  private record Key(long artifactId, String digest) implements PartSource.DerivedKey<long[]> {}

  private record Entry(Key key, long[] values) {}

  private static final RpcMethod<Key, long[]> FIND =
      RpcMethod.forJson("query.find_lookup", Key.class, long[].class);
  private static final RpcMethod<Entry, Boolean> PUT =
      RpcMethod.forJson("query.put_lookup", Entry.class, Boolean.class);

  private static final long[] MISS = new long[0];

  private final ScatterGather replicaNodes;
  private final ArtifactReader artifacts;
  private final ScatterGather.Service<Key, long[]> finding;
  private final ScatterGather.Service<Entry, Boolean> putting;

  LookupCache(ScatterGather replicaNodes, ArtifactReader artifacts) {
    this.replicaNodes = replicaNodes;
    this.artifacts = artifacts;
    finding =
        replicaNodes.registerService(
            FIND, key -> CompletableFuture.completedFuture(findEntry(key)));
    putting =
        replicaNodes.registerService(
            PUT,
            entry -> {
              artifacts
                  .openArtifact(entry.key().artifactId())
                  .putDerived(
                      entry.key(),
                      entry.values().clone(),
                      (long) Long.BYTES * entry.values().length);
              return CompletableFuture.completedFuture(true);
            });
  }

  private long[] findEntry(Key key) {
    long[] values = artifacts.openArtifact(key.artifactId()).findDerived(key);
    return values == null ? MISS : values.clone();
  }

  /**
   * Returns the result of {@code lookup}, which depends only on {@code input} and on the parts
   * {@code partIds} of the artifact of {@code homePart}. A replica node of that part has the entry.
   */
  long[] getValues(BlobId homePart, IntStream partIds, ByteWriter input, Supplier<long[]> lookup) {
    int[] sortedIds = partIds.sorted().distinct().toArray();
    long[] originIds =
        Arrays.stream(sortedIds)
            .mapToObj(partId -> new BlobId(homePart.artifactId(), partId))
            .mapToLong(part -> artifacts.locator().resolveBlob(part).artifactId())
            .toArray();
    byte[] identity = input.putPackedInts(sortedIds).putPackedLongs(originIds).toByteArray();
    Key key =
        new Key(
            Arrays.stream(originIds).max().orElse(homePart.artifactId()),
            HexFormat.of().formatHex(Hashing.computeSha256(identity)));
    long[] values = callReplicaNode(homePart, finding, key);
    if (values.length == 0) {
      values = lookup.get();
      var _ = callReplicaNode(homePart, putting, new Entry(key, values));
    }
    return values;
  }

  private <Q, R> R callReplicaNode(BlobId part, ScatterGather.Service<Q, R> service, Q request) {
    return replicaNodes
        .gatherResponses(
            ScatterGather.Workload.LOOKUP,
            service,
            List.of(new ScatterGather.Request<>(part, request)))
        .getFirst();
  }
}
