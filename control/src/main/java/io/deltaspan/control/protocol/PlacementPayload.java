package io.deltaspan.control.protocol;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.Hashing;
import io.deltaspan.control.model.ArtifactRecord;
import io.deltaspan.storage.PlacementTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The body of a message, with the placement tables of its artifacts. A table grows with the graph,
 * but is the same for a snapshot, its derivations and their results. The process therefore caches
 * the latest large tables by digest, and a response omits those that its caller has.
 *
 * <p>A table's version travels with its artifacts, since it also changes when a move only returns
 * an exception to its group.
 */
public record PlacementPayload(byte[] body, List<PlacementTable> tables) {
  private record EncodedTable(PlacementTable table, byte[] content, String digest) {}

  /** Smaller tables, such as those of uploads, would only evict the large ones. */
  private static final int MIN_CACHED_GROUP_COUNT = 256;

  private static final int MAX_CACHED_TABLE_COUNT = 6;

  /** By digest, the least recently used first. Guarded by itself. */
  private static final SequencedMap<String, EncodedTable> CACHE = new LinkedHashMap<>();

  /** Returns one table of each id; of several versions, the one with the most parts or the last. */
  public static List<PlacementTable> collectTables(List<ArtifactRecord> artifacts) {
    Map<Long, PlacementTable> tablesById = new TreeMap<>();
    for (ArtifactRecord artifact : artifacts) {
      tablesById.merge(
          artifact.table().id(),
          artifact.table(),
          (left, right) -> left.countParts() > right.countParts() ? left : right);
    }
    return List.copyOf(tablesById.values());
  }

  /** Returns {@code artifacts} for a body, with only the id and the version of each table. */
  public static List<ArtifactRecord> detachTables(List<ArtifactRecord> artifacts) {
    return replaceTables(
        artifacts,
        collectTables(artifacts),
        (_, table) -> new PlacementTable(table.id(), table.version(), new int[0], new int[0][]));
  }

  /** Reverses {@link #detachTables}. */
  public List<ArtifactRecord> attachTables(List<ArtifactRecord> artifacts) {
    return replaceTables(
        artifacts,
        tables,
        (detached, table) ->
            new PlacementTable(
                table.id(), detached.version(), table.partEnds(), table.replicaNodeIds()));
  }

  /** {@code replacement} takes an artifact's table, and the one of {@code tables} with its id. */
  private static List<ArtifactRecord> replaceTables(
      List<ArtifactRecord> artifacts,
      List<PlacementTable> tables,
      BinaryOperator<PlacementTable> replacement) {
    Map<Long, PlacementTable> tablesById = new HashMap<>();
    tables.forEach(table -> tablesById.put(table.id(), table));
    List<ArtifactRecord> replaced = new ArrayList<>();
    for (ArtifactRecord artifact : artifacts) {
      PlacementTable table = Objects.requireNonNull(tablesById.get(artifact.table().id()));
      replaced.add(artifact.replaceTable(replacement.apply(artifact.table(), table)));
    }
    return replaced;
  }

  /** Encodes the tables with {@code knownDigests} by their digests alone. */
  public byte[] encode(Collection<String> knownDigests) {
    ByteWriter output = new ByteWriter().putByteArray(body);
    for (PlacementTable table : tables) {
      EncodedTable encoded = encodeTable(table);
      output
          .putString(encoded.digest())
          .putByteArray(knownDigests.contains(encoded.digest()) ? new byte[0] : encoded.content());
    }
    return output.toByteArray();
  }

  /** Decodes a payload that omits no table. */
  public static PlacementPayload decode(byte[] content) {
    return fetchPayload(_ -> content);
  }

  /** {@code call} takes the digests of the cached tables, and returns {@link #encode} for them. */
  public static PlacementPayload fetchPayload(Function<List<String>, byte[]> call) {
    // The copy keeps the tables that the cache evicts during the call.
    Map<String, EncodedTable> knownTables = copyCache();
    ByteReader input = new ByteReader(call.apply(List.copyOf(knownTables.keySet())));
    byte[] body = input.getByteArray();
    List<PlacementTable> tables = new ArrayList<>();
    while (input.hasRemaining()) {
      String digest = input.getString();
      byte[] content = input.getByteArray();
      EncodedTable known = knownTables.get(digest);
      tables.add(
          cacheTable(known != null ? known : new EncodedTable(readTable(content), content, digest))
              .table());
    }
    return new PlacementPayload(body, tables);
  }

  private static EncodedTable encodeTable(PlacementTable table) {
    EncodedTable cached = findCachedTable(table);
    if (cached != null) {
      return cacheTable(cached);
    }
    byte[] content = writeTable(table);
    return cacheTable(
        new EncodedTable(table, content, HexFormat.of().formatHex(Hashing.computeSha256(content))));
  }

  private static @Nullable EncodedTable findCachedTable(PlacementTable table) {
    return copyCache().values().stream()
        .filter(encoded -> encoded.table().id() == table.id())
        .filter(encoded -> encoded.table().hasSameContent(table))
        .findAny()
        .orElse(null);
  }

  private static Map<String, EncodedTable> copyCache() {
    synchronized (CACHE) {
      return Map.copyOf(CACHE);
    }
  }

  private static EncodedTable cacheTable(EncodedTable encoded) {
    if (encoded.table().countGroups() >= MIN_CACHED_GROUP_COUNT) {
      synchronized (CACHE) {
        CACHE.putLast(encoded.digest(), encoded);
        if (CACHE.size() > MAX_CACHED_TABLE_COUNT) {
          CACHE.pollFirstEntry();
        }
      }
    }
    return encoded;
  }

  private static byte[] writeTable(PlacementTable table) {
    int[][] groups = table.replicaNodeIds();
    int[] partCounts = new int[groups.length];
    Arrays.setAll(partCounts, group -> table.partEnds()[group] - table.findFirstPart(group));
    return new ByteWriter()
        .putLong(table.id())
        .putPackedInts(partCounts)
        .putPackedInts(Arrays.stream(groups).mapToInt(nodeIds -> nodeIds.length).toArray())
        .putPackedInts(Arrays.stream(groups).flatMapToInt(Arrays::stream).toArray())
        .toByteArray();
  }

  private static PlacementTable readTable(byte[] content) {
    ByteReader input = new ByteReader(content);
    long id = input.getLong();

    int[] partEnds = input.getPackedInts();
    int[] replicaCounts = input.getPackedInts();
    int[] nodeIds = input.getPackedInts();
    int[][] groups = new int[partEnds.length][];
    for (int group = 0, start = 0; group < groups.length; start += replicaCounts[group++]) {
      partEnds[group] += group == 0 ? 0 : partEnds[group - 1];
      groups[group] = Arrays.copyOfRange(nodeIds, start, start + replicaCounts[group]);
    }
    return new PlacementTable(id, 0, partEnds, groups);
  }
}
