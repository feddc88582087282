package io.deltaspan.server.query;

import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Futures;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.server.artifact.ArtifactReader;
import io.deltaspan.server.record.LoadDetail;
import io.deltaspan.storage.BlobId;
import io.deltaspan.transport.rpc.RpcMethod;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates between the vertex ids of users, integers or text, and a snapshot's vertices. */
public final class VertexResolver {
  /**
   * Distinct vertices in the order of their first mention.
   *
   * @param names each id as the user wrote it, and as outputs print it
   * @param keys each vertex's value in {@code Cell.vertexIds}: the id, or the key of a text id
   * @param addresses each vertex's {@link VertexAddress}
   */
  public record Vertices(List<String> names, long[] keys, long[] addresses) {}

  /** Reads the text ids of one snapshot. Thread-safe. */
  public record NameSource(PartSource parts, TextIds textIds) {
    /** Returns the names of a cell's local indexes, from the node's cache or any replica. */
    public VertexNames getNames(int cellIndex) {
      return parts.getDecoded(textIds.firstPart() + cellIndex, NAMES);
    }

    /** Returns the name of the vertex with {@code key}, which must exist. */
    public String findName(SnapshotLayout layout, long key) {
      long address = parts.getDecoded(layout.getDirectoryPart(key), SHARD).findAddress(key);
      return getNames(VertexAddress.getCellIndex(address))
          .getName(VertexAddress.getLocalIndex(address));
    }
  }

  private record Lookup(BlobId part, long[] values) {}

  private static final RpcMethod<Lookup, Long[]> RESOLVE =
      RpcMethod.forJson("query.resolve", Lookup.class, Long[].class);
  private static final RpcMethod<Lookup, String[]> READ_NAMES =
      RpcMethod.forJson("query.names", Lookup.class, String[].class);
  private static final PartSource.Decoder<DirectoryShard.Packed> SHARD =
      new PartSource.Decoder<>(DirectoryShard::open, DirectoryShard.Packed::memoryBytes);
  private static final PartSource.Decoder<VertexNames> NAMES =
      new PartSource.Decoder<>(VertexNames::decode, VertexNames::getMemoryBytes);
  private static final int MAX_NAMED_IDS = 10;

  private final HolderCaller caller;
  private final ArtifactReader artifacts;

  public VertexResolver(HolderCaller caller, ArtifactReader artifacts) {
    this.caller = caller;
    this.artifacts = artifacts;
    caller
        .getEndpoint()
        .register(
            RESOLVE,
            lookup -> {
              DirectoryShard.Packed shard = readPart(lookup.part(), SHARD);
              return Arrays.stream(lookup.values())
                  .mapToObj(shard::findAddress)
                  .toArray(Long[]::new);
            });
    caller
        .getEndpoint()
        .register(
            READ_NAMES,
            lookup -> {
              VertexNames names = readPart(lookup.part(), NAMES);
              return Arrays.stream(lookup.values())
                  .mapToObj(address -> names.getName(VertexAddress.getLocalIndex(address)))
                  .toArray(String[]::new);
            });
  }

  /**
   * Returns the snapshot's text ids, or null if {@code Cell.vertexIds} holds the ids themselves.
   */
  public @Nullable NameSource openNames(SnapshotRecord snapshot) {
    TextIds textIds = LoadDetail.decode(snapshot).textIds();
    return textIds == null
        ? null
        : new NameSource(artifacts.openArtifact(snapshot.load().artifactId()), textIds);
  }

  /**
   * Finds the vertices that {@code texts} name; unknown ids are refused by name, as {@code role}.
   */
  public Vertices resolveVertices(SnapshotRecord snapshot, String role, List<String> texts) {
    if (texts.stream().anyMatch(Objects::isNull)) {
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, "a " + role + " is null");
    }
    LoadDetail detail = LoadDetail.decode(snapshot);
    TextIds textIds = detail.textIds();
    List<String> names = texts.stream().distinct().toList();
    long[] keys =
        textIds == null
            ? UserValues.parseIds(role, names)
            : names.stream().mapToLong(textIds::computeKey).toArray();
    long[] addresses =
        callHolders(snapshot, RESOLVE, keys, detail.layout()::getDirectoryPart).stream()
            .mapToLong(Long::longValue)
            .toArray();
    requireKnown(snapshot, role, names, index -> addresses[index] != VertexAddress.ABSENT);
    if (textIds != null) {
      // A name that is not in the snapshot may share its key with one that is.
      List<String> storedNames = readNames(snapshot, textIds, addresses);
      requireKnown(snapshot, role, names, index -> names.get(index).equals(storedNames.get(index)));
    }
    return new Vertices(names, keys, addresses);
  }

  /** Returns the text id of each of {@code addresses}, without transferring whole cells' names. */
  public List<String> readNames(SnapshotRecord snapshot, TextIds textIds, long[] addresses) {
    return callHolders(
        snapshot,
        READ_NAMES,
        addresses,
        address -> textIds.firstPart() + VertexAddress.getCellIndex(address));
  }

  private <T> T readPart(BlobId part, PartSource.Decoder<T> decoder) {
    return artifacts.openArtifact(part.artifactId()).getDecoded(part.partIndex(), decoder);
  }

  /** Maps {@code values} by one concurrent call of {@code method} for each part that they need. */
  private <T> List<T> callHolders(
      SnapshotRecord snapshot,
      RpcMethod<Lookup, T[]> method,
      long[] values,
      LongToIntFunction partOfValue) {
    Map<Integer, CompletableFuture<Iterator<T>>> responses = new HashMap<>();
    Map<Integer, LongArrayList> valuesOfPart = new HashMap<>();
    for (long value : values) {
      valuesOfPart
          .computeIfAbsent(partOfValue.applyAsInt(value), _ -> new LongArrayList())
          .add(value);
    }
    valuesOfPart.forEach(
        (partIndex, partValues) -> {
          BlobId part = new BlobId(snapshot.load().artifactId(), partIndex);
          responses.put(
              partIndex,
              caller
                  .callHolder(part, method, new Lookup(part, partValues.toLongArray()))
                  .thenApply(results -> Arrays.asList(results).iterator()));
        });
    return Arrays.stream(values)
        .mapToObj(value -> Objects.requireNonNull(responses.get(partOfValue.applyAsInt(value))))
        .map(response -> Futures.awaitResult(response).next())
        .toList();
  }

  private static void requireKnown(
      SnapshotRecord snapshot, String role, List<String> names, IntPredicate isKnown) {
    List<String> unknown =
        IntStream.range(0, names.size()).filter(isKnown.negate()).mapToObj(names::get).toList();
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
  }
}
