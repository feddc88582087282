package io.deltaspan.query.result;

import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import io.deltaspan.common.Priority;
import io.deltaspan.control.model.SnapshotRecord;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.snapshot.DirectoryShard;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.TextIds;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.format.snapshot.VertexNames;
import io.deltaspan.query.ReadResources;
import io.deltaspan.query.ScatterGather;
import io.deltaspan.query.UserValues;
import io.deltaspan.query.artifact.ArtifactReader;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.storage.BlobId;
import io.deltaspan.tables.rows.EndpointColumns;
import io.deltaspan.transport.rpc.RpcMethod;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates between the vertex ids of users, integers or text, and a snapshot's vertices. */
public final class VertexResolver {
  /**
   * Distinct vertices in the order of their first mention.
   *
   * @param names each id as the user wrote it, and as outputs print it
   * @param keys each vertex's value in {@code CellTopology.vertexIds}: the id, or the key of a text
   *     id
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
      long address =
          DirectoryShard.openLookup(
                  parts, layout.getDirectoryPart(key), layout.directoryOverlayPart())
              .applyAsLong(key);
      return getNames(VertexAddress.getCellIndex(address))
          .getName(VertexAddress.getLocalIndex(address));
    }
  }

  /**
   * @param overlayPart that of the snapshot's directory
   * @param isBulk whether it is part of a long list, behind which a short one must not queue
   */
  private record Lookup(BlobId part, long[] values, int overlayPart, boolean isBulk) {}

  /**
   * Takes the answer for the caller's value at {@code index} from its {@code position} in a call.
   */
  private interface ResponseSink<T> {
    void acceptValue(T response, int position, int index);
  }

  private static final RpcMethod<Lookup, long[]> RESOLVE =
      RpcMethod.forJson("query.resolve", Lookup.class, long[].class);
  private static final RpcMethod<Lookup, String[]> READ_NAMES =
      RpcMethod.forJson("query.names", Lookup.class, String[].class);

  private static final PartSource.Decoder<VertexNames> NAMES =
      new PartSource.Decoder<>(VertexNames::decode, VertexNames::getMemoryBytes);
  private static final PartSource.DerivedKey<Integer> MAX_NAME_LENGTH =
      new PartSource.DerivedKey<>() {};
  private static final int MAX_NAMED_IDS = 10;

  /** The longest name on its way: as JSON on both nodes, and as a string. */
  private static final int PENDING_NAME_BYTES = 4 * EndpointColumns.MAX_NAME_BYTES;

  /**
   * A resolution with more requests, each of which may read a part from disk, is hedged as a table.
   */
  private static final int MAX_LOOKUP_COUNT = 1024;

  // The most values in one request, and in all requests that are in progress.
  private static final int MAX_CALL_SIZE = 4096;
  private static final int MAX_PENDING_VALUE_COUNT = 16 * MAX_CALL_SIZE;

  // Lists of these sizes are cached: they are depots and targets, which every what-if repeats.
  private static final int MIN_CACHED_COUNT = 64;
  private static final int MAX_CACHED_COUNT = 100_000;

  private final ScatterGather replicaNodes;
  private final LookupCache cache;
  private final ArtifactReader artifacts;
  private final ScatterGather.Service<Lookup, long[]> resolving;
  private final ScatterGather.Service<Lookup, String[]> nameReading;
  private final ScatterGather.Service<BlobId, Integer> nameMeasuring;
  private final int maxPendingNameCount;

  public VertexResolver(
      ScatterGather replicaNodes, ArtifactReader artifacts, ReadResources resources) {
    this.replicaNodes = replicaNodes;
    this.artifacts = artifacts;
    cache = new LookupCache(replicaNodes, artifacts);
    TaskExecutor.Queue bulkLookups = resources.lookupThreads().createQueue(Priority.LOW);
    Function<Lookup, TaskExecutor.Queue> queueSelector =
        lookup -> lookup.isBulk() ? bulkLookups : resources.lookups();
    resolving =
        replicaNodes.registerService(
            RESOLVE,
            lookup -> queueSelector.apply(lookup).submitTask(0, () -> readAddresses(lookup)));
    nameReading =
        replicaNodes.registerService(
            READ_NAMES,
            lookup -> queueSelector.apply(lookup).submitTask(0, () -> findNames(lookup)));
    nameMeasuring =
        replicaNodes.registerService(
            RpcMethod.forJson("query.measure-names", BlobId.class, Integer.class),
            part -> resources.tables().submitTask(0, () -> measureNames(part)));
    maxPendingNameCount = resources.fitWindow(PENDING_NAME_BYTES, MAX_PENDING_VALUE_COUNT);
  }

  private int measureNames(BlobId part) {
    PartSource parts = artifacts.openArtifact(part.artifactId());
    return parts.getComposed(
        part.partIndex(),
        MAX_NAME_LENGTH,
        () -> VertexNames.decode(parts.readPart(part.partIndex())).findMaxLength(),
        _ -> Integer.BYTES);
  }

  /**
   * Returns the length of the snapshot's longest text id in UTF-8, or 0 if its ids are integers.
   */
  public int findMaxNameBytes(SnapshotRecord snapshot) {
    LoadDetail detail = LoadDetail.decode(snapshot);
    TextIds textIds = detail.textIds();
    if (textIds == null) {
      return 0;
    }
    long artifactId = snapshot.load().artifactId();
    int[] partIds =
        IntStream.range(0, detail.layout().countCells())
            .map(cell -> textIds.firstPart() + cell)
            .toArray();
    Supplier<long[]> measurement =
        () -> {
          List<ScatterGather.Request<BlobId>> requests =
              Arrays.stream(partIds)
                  .mapToObj(partId -> new BlobId(artifactId, partId))
                  .map(part -> new ScatterGather.Request<>(part, part))
                  .toList();
          return new long[] {
            Collections.max(
                replicaNodes.gatherResponses(ScatterGather.Workload.TABLE, nameMeasuring, requests))
          };
        };
    return artifacts
        .openArtifact(artifactId)
        .getDerived(
            MAX_NAME_LENGTH,
            () ->
                (int)
                    cache
                        .getValues(
                            new BlobId(artifactId, textIds.firstPart()),
                            Arrays.stream(partIds),
                            new ByteWriter().putString("longest name"),
                            measurement)[0],
            _ -> Integer.BYTES);
  }

  private long[] readAddresses(Lookup lookup) {
    PartSource parts = artifacts.openArtifact(lookup.part().artifactId());
    return Arrays.stream(lookup.values())
        .map(DirectoryShard.openLookup(parts, lookup.part().partIndex(), lookup.overlayPart()))
        .toArray();
  }

  private String[] findNames(Lookup lookup) {
    VertexNames names =
        artifacts
            .openArtifact(lookup.part().artifactId())
            .getDecoded(lookup.part().partIndex(), NAMES);
    return Arrays.stream(lookup.values())
        .mapToObj(address -> names.getName(VertexAddress.getLocalIndex(address)))
        .toArray(String[]::new);
  }

  /**
   * Returns the snapshot's text ids, or null if {@code CellTopology.vertexIds} holds the ids
   * themselves.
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
    return resolveVertices(snapshot, role, texts, null);
  }

  /** With {@code skipListener}, omits unknown ids, as long as one is known. */
  public Vertices resolveVertices(
      SnapshotRecord snapshot,
      String role,
      List<String> texts,
      @Nullable Consumer<String> skipListener) {
    List<String> distinct = texts.stream().distinct().toList();
    long[] addresses = resolveKnownAddresses(snapshot, role, distinct, skipListener);
    int[] known =
        IntStream.range(0, addresses.length)
            .filter(index -> addresses[index] != VertexAddress.ABSENT)
            .toArray();
    if (known.length == 0 && skipListener != null) {
      return resolveVertices(snapshot, role, distinct);
    }
    List<String> names = Arrays.stream(known).mapToObj(distinct::get).toList();
    return new Vertices(
        names,
        computeKeys(snapshot, role, names),
        Arrays.stream(known).mapToLong(index -> addresses[index]).toArray());
  }

  /** Returns the address of each of {@code texts}; unknown ids are refused, as {@code role}. */
  public long[] resolveAddresses(SnapshotRecord snapshot, String role, List<String> texts) {
    return resolveKnownAddresses(snapshot, role, texts, null);
  }

  /**
   * Like {@link #resolveAddresses}. With {@code skipListener}, unknown ids get {@link
   * VertexAddress#ABSENT}, and the listener gets one note about them.
   */
  public long[] resolveKnownAddresses(
      SnapshotRecord snapshot,
      String role,
      List<String> texts,
      @Nullable Consumer<String> skipListener) {
    boolean usesCache = texts.size() >= MIN_CACHED_COUNT && texts.size() <= MAX_CACHED_COUNT;
    long[] addresses = findAddresses(snapshot, texts, usesCache);
    int[] unknown =
        IntStream.range(0, addresses.length)
            .filter(index -> addresses[index] == VertexAddress.ABSENT)
            .toArray();
    if (unknown.length == 0) {
      return addresses;
    }
    List<String> named =
        Arrays.stream(unknown).limit(MAX_NAMED_IDS).mapToObj(texts::get).distinct().toList();
    String message =
        "unknown %s %s%s: not a vertex of snapshot '%s'"
            .formatted(
                role,
                String.join(", ", named),
                unknown.length > MAX_NAMED_IDS
                    ? " and " + (unknown.length - MAX_NAMED_IDS) + " more"
                    : "",
                snapshot.name());
    if (skipListener == null) {
      // An id that is no integer gets an error that explains their syntax.
      var _ = computeKeys(snapshot, role, named);
      throw new DeltaspanException(ErrorCode.INVALID_INPUT, message);
    }
    skipListener.accept("skipped the " + message);
    return addresses;
  }

  /**
   * Returns the address of each of {@code texts}, or {@link VertexAddress#ABSENT}. It keeps no
   * object per id while it runs.
   */
  public long[] findAddresses(SnapshotRecord snapshot, List<String> texts) {
    return findAddresses(snapshot, texts, false);
  }

  private long[] findAddresses(SnapshotRecord snapshot, List<String> texts, boolean usesCache) {
    LoadDetail detail = LoadDetail.decode(snapshot);
    TextIds textIds = detail.textIds();
    long[] keys = new long[texts.size()];
    BitSet invalid = new BitSet();
    for (int index = 0; index < keys.length; index++) {
      String text = texts.get(index);
      if (textIds == null && !UserValues.isId(text)) {
        invalid.set(index);
      } else {
        keys[index] = textIds == null ? Long.parseLong(text) : textIds.computeKey(text);
      }
    }
    SnapshotLayout layout = detail.layout();
    long[] addresses =
        usesCache
            ? lookUpCachedKeys(snapshot, layout, keys)
            : lookUpKeys(snapshot, keys, layout::getDirectoryPart, layout.directoryOverlayPart());
    invalid.stream().forEach(index -> addresses[index] = VertexAddress.ABSENT);
    if (textIds == null) {
      return addresses;
    }
    Supplier<long[]> check = () -> checkNames(snapshot, textIds, texts, addresses);
    if (!usesCache) {
      return check.get();
    }
    ByteWriter input = new ByteWriter().putPackedLongs(addresses);
    texts.forEach(input::putString);
    return cache.getValues(
        new BlobId(snapshot.load().artifactId(), textIds.firstPart()),
        Arrays.stream(addresses)
            .filter(address -> address != VertexAddress.ABSENT)
            .mapToInt(address -> findNamePart(textIds, address)),
        input,
        check);
  }

  private long[] lookUpKeys(
      SnapshotRecord snapshot, long[] keys, LongToIntFunction partOfKey, int overlayPart) {
    long[] addresses = new long[keys.length];
    callReplicaNodes(
        snapshot,
        resolving,
        keys,
        partOfKey,
        overlayPart,
        MAX_PENDING_VALUE_COUNT,
        (found, position, index) -> addresses[index] = found[position]);
    return addresses;
  }

  /** Only the shards' addresses are cached, since every new link changes the overlay. */
  private long[] lookUpCachedKeys(SnapshotRecord snapshot, SnapshotLayout layout, long[] keys) {
    long[] addresses =
        cache.getValues(
            new BlobId(snapshot.load().artifactId(), layout.getDirectoryShardPart(0)),
            Arrays.stream(keys).mapToInt(layout::getDirectoryPart),
            new ByteWriter().putPackedLongs(keys),
            () -> lookUpKeys(snapshot, keys, layout::getDirectoryPart, 0));
    if (layout.directoryOverlayPart() != 0) {
      long[] moved = lookUpKeys(snapshot, keys, _ -> layout.directoryOverlayPart(), 0);
      Arrays.setAll(
          addresses,
          index -> moved[index] == VertexAddress.ABSENT ? addresses[index] : moved[index]);
    }
    return addresses;
  }

  /** Clears the {@code addresses} of those {@code texts} that only share their key with a name. */
  private long[] checkNames(
      SnapshotRecord snapshot, TextIds textIds, List<String> texts, long[] addresses) {
    int[] found =
        IntStream.range(0, addresses.length)
            .filter(index -> addresses[index] != VertexAddress.ABSENT)
            .toArray();
    visitNames(
        snapshot,
        textIds,
        Arrays.stream(found).mapToLong(index -> addresses[index]).toArray(),
        (names, position, index) -> {
          if (!names[position].equals(texts.get(found[index]))) {
            addresses[found[index]] = VertexAddress.ABSENT;
          }
        });
    return addresses;
  }

  private long[] computeKeys(SnapshotRecord snapshot, String role, List<String> texts) {
    TextIds textIds = LoadDetail.decode(snapshot).textIds();
    return texts.stream()
        .mapToLong(
            text -> textIds == null ? UserValues.parseId(role, text) : textIds.computeKey(text))
        .toArray();
  }

  /** Returns the text id of each of {@code addresses}, without transferring whole cells' names. */
  public List<String> readNames(SnapshotRecord snapshot, TextIds textIds, long[] addresses) {
    String[] result = new String[addresses.length];
    visitNames(
        snapshot, textIds, addresses, (names, position, index) -> result[index] = names[position]);
    return Arrays.asList(result);
  }

  private void visitNames(
      SnapshotRecord snapshot, TextIds textIds, long[] addresses, ResponseSink<String[]> sink) {
    callReplicaNodes(
        snapshot,
        nameReading,
        addresses,
        address -> findNamePart(textIds, address),
        0,
        maxPendingNameCount,
        sink);
  }

  private static int findNamePart(TextIds textIds, long address) {
    return textIds.firstPart() + VertexAddress.getCellIndex(address);
  }

  /** Looks up {@code values} by requests to {@code service} on the replica nodes of their parts. */
  private <T> void callReplicaNodes(
      SnapshotRecord snapshot,
      ScatterGather.Service<Lookup, T> service,
      long[] values,
      LongToIntFunction partOfValue,
      int overlayPart,
      int maxPendingCount,
      ResponseSink<T> sink) {
    Int2ObjectMap<IntArrayList> openBatchOfPart = new Int2ObjectOpenHashMap<>();
    List<IntArrayList> batches = new ArrayList<>();
    for (int index = 0; index < values.length; index++) {
      int partIndex = partOfValue.applyAsInt(values[index]);
      IntArrayList batch = openBatchOfPart.get(partIndex);
      if (batch == null
          || batch.size() == Math.min(MAX_CALL_SIZE, Math.ceilDiv(maxPendingCount, 2))) {
        batch = new IntArrayList();
        openBatchOfPart.put(partIndex, batch);
        batches.add(batch);
      }
      batch.add(index);
    }
    for (int start = 0; start < batches.size(); ) {
      List<ScatterGather.Request<Lookup>> requests = new ArrayList<>();
      for (int valueCount = 0;
          start + requests.size() < batches.size() && valueCount < maxPendingCount; ) {
        long[] batchValues =
            batches
                .get(start + requests.size())
                .intStream()
                .mapToLong(index -> values[index])
                .toArray();
        BlobId part =
            new BlobId(snapshot.load().artifactId(), partOfValue.applyAsInt(batchValues[0]));
        requests.add(
            new ScatterGather.Request<>(
                part, new Lookup(part, batchValues, overlayPart, values.length > MAX_CALL_SIZE)));
        valueCount += batchValues.length;
      }
      ScatterGather.Workload workload =
          batches.size() <= MAX_LOOKUP_COUNT
              ? ScatterGather.Workload.LOOKUP
              : ScatterGather.Workload.TABLE;
      for (T response : replicaNodes.gatherResponses(workload, service, requests)) {
        IntArrayList batch = batches.get(start++);
        for (int position = 0; position < batch.size(); position++) {
          sink.acceptValue(response, position, batch.getInt(position));
        }
      }
    }
  }
}
