package io.deltaspan.server.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.engine.PartSource;
import io.deltaspan.graph.DirectoryShard;
import io.deltaspan.graph.SnapshotLayout;
import io.deltaspan.graph.VertexAddress;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.LoadDetail;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.RpcMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the addresses of vertex ids in a snapshot's directory shards. */
public final class VertexResolver {
  private record Lookup(BlobId shard, long[] vertexIds) {}

  private static final RpcMethod<Lookup, long[]> RESOLVE =
      RpcMethod.forJson("query.resolve", Lookup.class, long[].class);
  private static final PartSource.Decoder<DirectoryShard> SHARD =
      new PartSource.Decoder<>(DirectoryShard::decode, shard -> 16L * shard.vertexIds().length);
  private static final int MAX_NAMED_IDS = 10;

  private final HolderCaller caller;

  public VertexResolver(HolderCaller caller, ArtifactReader artifacts) {
    this.caller = caller;
    caller
        .endpoint()
        .register(
            RESOLVE,
            lookup -> {
              PartSource parts = artifacts.openArtifact(lookup.shard().artifactId());
              DirectoryShard shard = parts.getDecoded(lookup.shard().partIndex(), SHARD);
              return Arrays.stream(lookup.vertexIds()).map(shard::findAddress).toArray();
            });
  }

  /** Returns the address of each id; unknown ids are refused by name, as {@code role}. */
  public long[] resolveIds(SnapshotRecord snapshot, String role, long[] vertexIds) {
    SnapshotLayout layout = LoadDetail.decodeLayout(snapshot);
    Map<Integer, List<Integer>> indexesOfPart =
        IntStream.range(0, vertexIds.length)
            .boxed()
            .collect(Collectors.groupingBy(index -> layout.getDirectoryPart(vertexIds[index])));
    long[] addresses = new long[vertexIds.length];
    List<CompletableFuture<Void>> lookups = new ArrayList<>();
    indexesOfPart.forEach(
        (part, indexes) -> {
          BlobId shard = new BlobId(snapshot.load().artifactId(), part);
          Lookup lookup =
              new Lookup(shard, indexes.stream().mapToLong(index -> vertexIds[index]).toArray());
          lookups.add(
              caller
                  .callHolder(shard, RESOLVE, lookup)
                  .thenAccept(
                      found ->
                          IntStream.range(0, found.length)
                              .forEach(at -> addresses[indexes.get(at)] = found[at])));
        });
    lookups.forEach(Futures::awaitResult);
    List<String> unknown =
        IntStream.range(0, vertexIds.length)
            .filter(index -> addresses[index] == VertexAddress.ABSENT)
            .mapToObj(index -> Long.toString(vertexIds[index]))
            .toList();
    if (!unknown.isEmpty()) {
      int namedCount = Math.min(unknown.size(), MAX_NAMED_IDS);
      String others =
          unknown.size() > namedCount ? " and " + (unknown.size() - namedCount) + " more" : "";
      throw new DeltaspanException(
          ErrorCode.INVALID_INPUT,
          "unknown %s %s%s: not a vertex of snapshot '%s'"
              .formatted(
                  role,
                  String.join(", ", unknown.subList(0, namedCount)),
                  others,
                  snapshot.name()));
    }
    return addresses;
  }
}
