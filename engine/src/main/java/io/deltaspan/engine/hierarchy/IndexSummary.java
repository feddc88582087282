package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.deltastepping.single.MergedGraph;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The part of an index that every worker reads. It also caches the node's merged top graph. */
public final class IndexSummary {
  private static final String FORMAT_NAME = "index summary";
  private static final String LEVELS = "levels";

  private static final PartSource.Decoder<IndexSummary> DECODER =
      new PartSource.Decoder<>(
          IndexSummary::new, summary -> 16L * summary.levels.getFirst().groups().countGroups());

  /** A cache entry that reserves memory for the merged graph; its first user fills it. */
  private static final class MergedEntry {
    final IndexLevel level;
    private @Nullable MergedGraph graph;

    MergedEntry(byte[] content) {
      level = new IndexSummary(content).levels.getLast();
    }

    synchronized MergedGraph getGraph(PartSource indexParts) {
      if (graph == null) {
        graph = new TopGraphStripes(level).readGraph(indexParts);
      }
      return graph;
    }
  }

  private static final PartSource.Decoder<MergedEntry> MERGED =
      new PartSource.Decoder<>(MergedEntry::new, entry -> entry.level.remainingBytes());

  /** At least one level, the lowest first. */
  public final List<IndexLevel> levels = new ArrayList<>();

  private IndexSummary(byte[] content) {
    ByteReader input =
        content[0] == 1
            ? FormatVersion.openPart(content, FORMAT_NAME, 1)
            : new Part(content, FORMAT_NAME, Set.of()).openSection(LEVELS);
    while (input.hasRemaining()) {
      levels.add(IndexLevel.read(input, content[0]));
    }
  }

  public static byte[] encode(List<IndexLevel> levels) {
    Part.Writer part = new Part.Writer();
    levels.forEach(level -> level.write(part.openSection(LEVELS)));
    return part.encode();
  }

  public static IndexSummary load(PartSource indexParts, int cellCount) {
    return indexParts.getDecoded(cellCount, DECODER);
  }

  /**
   * Merges the whole top graph, once for all of a node's batches. They share it for as long as one
   * of them holds the returned supplier.
   */
  public Supplier<MergedGraph> loadMergedGraph(PartSource indexParts) {
    MergedEntry entry;
    // The cache decodes a part twice if two threads miss it at once.
    synchronized (MERGED) {
      entry = indexParts.getDecoded(levels.getFirst().groups().countMembers(), MERGED);
    }
    var _ = entry.getGraph(indexParts);
    return () -> entry.getGraph(indexParts);
  }
}
