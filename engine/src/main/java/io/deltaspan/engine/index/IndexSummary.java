package io.deltaspan.engine.index;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.FormatVersion;
import io.deltaspan.engine.PartSource;
import io.deltaspan.engine.sssp.MergedGraph;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The part of an index that every worker reads. It also caches the node's merged top graph. */
final class IndexSummary {
  private static final int FORMAT_VERSION = 1;

  private static final PartSource.Decoder<IndexSummary> DECODER =
      new PartSource.Decoder<>(
          IndexSummary::new, summary -> 4L * summary.groups.firstCells().length);

  /** A cache entry that reserves memory for the merged graph; its first user fills it. */
  private static final class MergedEntry {
    final IndexSummary summary;
    private @Nullable MergedGraph graph;

    MergedEntry(byte[] content) {
      summary = new IndexSummary(content);
    }

    synchronized MergedGraph getGraph(PartSource indexParts) {
      if (graph == null) {
        graph =
            new MergedGraph(
                IntStream.range(0, summary.groups.countGroups())
                    .mapToObj(group -> summary.loadGroup(indexParts, group).top())
                    .toList());
      }
      return graph;
    }
  }

  private static final PartSource.Decoder<MergedEntry> MERGED =
      new PartSource.Decoder<>(MergedEntry::new, entry -> entry.summary.topBytes);

  final CellGroups groups;
  final long topArcCount;

  /** The memory of all groups' shares of the top graph. */
  final long topBytes;

  private IndexSummary(byte[] content) {
    ByteReader input = FormatVersion.openPart(content, "index summary", FORMAT_VERSION);
    groups = new CellGroups(input.getPackedInts());
    topArcCount = input.getLong();
    topBytes = input.getLong();
  }

  static byte[] encode(CellGroups groups, long topArcCount, long topBytes) {
    ByteWriter output = new ByteWriter().putByte(FORMAT_VERSION).putPackedInts(groups.firstCells());
    return output.putLong(topArcCount).putLong(topBytes).toByteArray();
  }

  static IndexSummary load(PartSource indexParts, int cellCount) {
    return indexParts.getDecoded(cellCount, DECODER);
  }

  GroupIndex loadGroup(PartSource indexParts, int group) {
    return indexParts.getDecoded(groups.getIndexPartIndex(group), GroupIndex.DECODER);
  }

  /** Returns the whole top graph. A node's workers share it, and only one of them merges it. */
  MergedGraph loadMergedGraph(PartSource indexParts) {
    MergedEntry entry;
    // The cache decodes a part twice if two threads miss it at once.
    synchronized (MERGED) {
      entry = indexParts.getDecoded(groups.getIndexPartIndex(0) - 1, MERGED);
    }
    return entry.getGraph(indexParts);
  }
}
