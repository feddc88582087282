package io.deltaspan.ingest.input;

import static io.deltaspan.tables.values.InvalidRowException.createError;

import io.deltaspan.api.Change;
import io.deltaspan.common.DeltaspanException;
import io.deltaspan.common.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Imported files whose names state their count, as {@code part-00003-of-00040.csv} does. Since a
 * missing one is noticed, each node may have only some of them.
 */
final class ShardedImports {
  private static final Pattern SHARD_NAME =
      Pattern.compile("(.*-)\\d{1,9}(-of-(\\d{1,9})(?!\\d)[^/]*)");

  /** The files that one node has, with the {@link ImportVersions#computeDigest} of each. */
  record Listing(int nodeId, List<SourceFile> files, long[] versions) {}

  /** The shards of one table; any other file is a table with a {@code shardCount} of 0. */
  private record Table(String pattern, @Nullable Change change, int shardCount) {
    static Table fromFile(SourceFile file) {
      Matcher name = SHARD_NAME.matcher(file.name());
      return file.uploads() == null && name.matches()
          ? new Table(
              name.group(1) + "*" + name.group(2), file.change(), Integer.parseInt(name.group(3)))
          : new Table(file.name(), file.change(), 0);
    }
  }

  private record Copy(SourceFile file, int nodeId, long version) {}

  private ShardedImports() {}

  private static Map<Table, List<SourceFile>> groupByTable(List<SourceFile> files) {
    return files.stream()
        .collect(Collectors.groupingBy(Table::fromFile, LinkedHashMap::new, Collectors.toList()));
  }

  static boolean hasAbsentShards(List<SourceFile> files) {
    return groupByTable(files).entrySet().stream()
        .anyMatch(table -> table.getValue().size() < table.getKey().shardCount());
  }

  /**
   * Returns the size of {@code files}, with each absent shard as large as the mean of the others.
   */
  static long estimateTotalBytes(List<SourceFile> files) {
    long totalBytes = 0;
    for (Map.Entry<Table, List<SourceFile>> table : groupByTable(files).entrySet()) {
      long sizeBytes = table.getValue().stream().mapToLong(SourceFile::sizeBytes).sum();
      int absentCount = Math.max(0, table.getKey().shardCount() - table.getValue().size());
      totalBytes += sizeBytes + sizeBytes / table.getValue().size() * absentCount;
    }
    return totalBytes;
  }

  /** Returns the files of the first listing, with the shards that only other nodes have. */
  static List<SourceFile> mergeListings(List<Listing> listings) {
    Map<Table, Map<String, List<Copy>>> tables = new LinkedHashMap<>();
    for (Listing listing : listings) {
      for (int index = 0; index < listing.files().size(); index++) {
        SourceFile file = listing.files().get(index);
        tables
            .computeIfAbsent(Table.fromFile(file), _ -> new TreeMap<>())
            .computeIfAbsent(file.name(), _ -> new ArrayList<>())
            .add(new Copy(file, listing.nodeId(), listing.versions()[index]));
      }
    }
    tables
        .entrySet()
        .removeIf(
            table ->
                table.getValue().values().stream()
                    .allMatch(copies -> listNodeIds(copies).size() == listings.size()));
    List<SourceFile> files = new ArrayList<>();
    for (SourceFile file : listings.getFirst().files()) {
      Table table = Table.fromFile(file);
      Map<String, List<Copy>> shards = tables.get(table);
      if (shards == null) {
        files.add(file);
      } else if (!shards.isEmpty()) {
        files.addAll(listShards(table, shards));
        shards.clear();
      }
    }
    tables.values().stream()
        .flatMap(shards -> shards.values().stream())
        .findFirst()
        .ifPresent(
            copies -> {
              throw createUnequalError(copies.getFirst().file().name(), copies.getFirst().nodeId());
            });
    return files;
  }

  private static List<SourceFile> listShards(Table table, Map<String, List<Copy>> shards) {
    Copy first = shards.values().iterator().next().getFirst();
    if (table.shardCount() == 0) {
      throw createUnequalError(first.file().name(), first.nodeId());
    }
    if (shards.size() != table.shardCount()) {
      // The node of a missing shard may return.
      throw new DeltaspanException(
          shards.size() < table.shardCount() ? ErrorCode.INPUT_LOST : ErrorCode.INVALID_INPUT,
          "cannot import %s: the nodes that take part in the load have %d of these files"
              .formatted(table.pattern(), shards.size()));
    }
    return shards.values().stream().map(ShardedImports::locateShard).toList();
  }

  /** Nodes that share a file system may all read a shard. */
  private static SourceFile locateShard(List<Copy> copies) {
    Copy first = copies.getFirst();
    for (Copy other : copies) {
      if (other.version() != first.version()) {
        throw createError(
            "cannot import %s: the nodes %d and %d have separate copies of it; give each shard to one node, or all shards to all"
                .formatted(first.file().name(), first.nodeId(), other.nodeId()));
      }
    }
    SourceFile file = first.file();
    return new SourceFile(
        file.name(), file.sizeBytes(), null, file.change(), listNodeIds(copies), file.object());
  }

  private static List<Integer> listNodeIds(List<Copy> copies) {
    return copies.stream().map(Copy::nodeId).distinct().toList();
  }

  static DeltaspanException createUnequalError(String name, int nodeId) {
    return createError(
        "cannot import %s: node %d has it, but another node does not".formatted(name, nodeId));
  }
}
