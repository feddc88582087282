package io.deltaspan.format.snapshot;

import io.deltaspan.common.AscendingIds;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;

/**
 * A snapshot's map from edge id to the one or two cells that store the edge. Each shard has a range
 * of ids, and the overlay takes precedence. A removal leaves its entry, so an edge exists only if
 * the listed cells have an open row with its id.
 *
 * @param overlayPartId the part of the overlay; the shards follow it
 * @param shardFirstIds ascending; shard 0 also has all smaller ids
 */
public record EdgeDirectory(PartSource parts, int overlayPartId, long[] shardFirstIds) {
  private static final PartSource.Decoder<EdgeEntries> OVERLAY =
      new PartSource.Decoder<>(EdgeEntries::decode, entries -> 16L * entries.getEntryCount());

  public int countShards() {
    return shardFirstIds.length;
  }

  public EdgeEntries readOverlay() {
    return parts.getDecoded(overlayPartId, OVERLAY);
  }

  public EdgeEntries readShard(int shard) {
    return EdgeEntries.decode(parts.readPart(overlayPartId + 1 + shard));
  }

  /**
   * Returns an entry for each of the ascending {@code edgeIds} of {@code shard}, without cells for
   * an unknown id. Reads only the pages of these ids.
   */
  public EdgeEntries findEntries(int shard, long[] edgeIds) {
    int[] cells = new int[edgeIds.length];
    Arrays.fill(cells, EdgeEntries.NO_CELL);
    EdgeEntries result = new EdgeEntries(edgeIds, cells, cells.clone());
    searchPages(overlayPartId + 1 + shard, result);
    EdgeEntries overlay = readOverlay();
    if (overlay.getEntryCount() > 0) {
      overlay.resolveIds(result, 0, edgeIds.length);
    }
    return result;
  }

  private void searchPages(int partId, EdgeEntries result) {
    Map<String, Part.Range> sections = Part.readRanges(parts, partId);
    Part.Range tableRange = Objects.requireNonNull(sections.get(EdgeEntries.PAGES));
    Part.Range entries = Objects.requireNonNull(sections.get(EdgeEntries.ENTRIES));
    ByteReader table = readRange(partId, tableRange.offset(), tableRange.length());
    long[] firstIds = PatchedColumn.readAscendingLongs(table);
    int pageCount = firstIds.length;
    int[] offsets = Arrays.copyOf(table.getPackedInts(), pageCount + 1);
    offsets[pageCount] = entries.length();
    int[] starts = new int[pageCount + 1];
    for (int page = 1; page < pageCount; page++) {
      starts[page] = AscendingIds.findLowerBound(result.edgeIds(), starts[page - 1], firstIds[page]);
    }
    starts[pageCount] = result.getEntryCount();
    // Each run of pages with ids is one read.
    for (int page = 0; page < pageCount; page++) {
      int endPage = page;
      while (endPage < pageCount && starts[endPage] < starts[endPage + 1]) {
        endPage++;
      }
      if (page < endPage) {
        ByteReader input =
            readRange(partId, entries.offset() + offsets[page], offsets[endPage] - offsets[page]);
        for (; page < endPage; page++) {
          EdgeEntries.readPage(input).resolveIds(result, starts[page], starts[page + 1]);
        }
      }
    }
  }

  private ByteReader readRange(int partId, int offset, int length) {
    return new ByteReader(parts.readRange(partId, offset, length));
  }
}
