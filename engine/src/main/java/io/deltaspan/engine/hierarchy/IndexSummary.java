package io.deltaspan.engine.hierarchy;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.deltastepping.MergedGraph;
import io.deltaspan.format.PartSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of an index that every worker reads. It also caches the node's merged top graph. */
public final class IndexSummary {
  private static final int FORMAT_VERSION = 1;

  private static final PartSource.Decoder<IndexSummary> DECODER =
      new PartSource.Decoder<>(
          IndexSummary::new, summary -> 8L * summary.levels.getFirst().groups().countGroups());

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
    ByteReader input = FormatVersion.openPart(content, "index summary", FORMAT_VERSION);
    while (input.hasRemaining()) {
      levels.add(IndexLevel.read(input));
    }
  }

  public static byte[] encode(List<IndexLevel> levels) {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION);
    levels.forEach(level -> level.write(output));
    return output.toByteArray();
  }

  public static IndexSummary load(PartSource indexParts, int cellCount) {
    return indexParts.getDecoded(cellCount, DECODER);
  }

  /** Returns the whole top graph. A node's workers share it, and only one of them merges it. */
  public MergedGraph loadMergedGraph(PartSource indexParts) {
    MergedEntry entry;
    // The cache decodes a part twice if two threads miss it at once.
    synchronized (MERGED) {
      entry = indexParts.getDecoded(levels.getFirst().groups().countMembers(), MERGED);
    }
    return entry.getGraph(indexParts);
  }
}
