package io.deltaspan.format.snapshot;

import io.deltaspan.common.AscendingIds;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.format.Part;
import io.deltaspan.format.PartSource;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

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

  private static final PartSource.DerivedKey<PageTable> PAGE_TABLE =
      new PartSource.DerivedKey<>() {};

  /** Has the offset of each page in its part, and then the end of the last. */
  private record PageTable(int partId, long[] firstIds, int[] offsets) {}

  private static final String FIRST_IDS = "first_ids";

  private static final PartSource.Decoder<long[]> SHARD_TABLE =
      new PartSource.Decoder<>(
          content ->
              PatchedColumn.readAscendingLongs(
                  new Part(content, "shard table", Set.of()).openSection(FIRST_IDS)),
          firstIds -> 8L * firstIds.length);

  /** Returns the part that lists the ascending first id of each shard. */
  public static byte[] encodeShardTable(long[] firstIds) {
    Part.Writer part = new Part.Writer();
    PatchedColumn.writeAscendingLongs(part.openSection(FIRST_IDS), firstIds);
    return part.encode();
  }

  /** Opens the directory of a snapshot that has {@code layers}. */
  public static EdgeDirectory open(PartSource parts, SnapshotLayers layers) {
    return new EdgeDirectory(
        parts,
        layers.findEdgeOverlayPart(),
        parts.getDecoded(layers.shardTablePart(), SHARD_TABLE));
  }

  /** The stored parts that every lookup needs. */
  public record Head(byte[] shardTable, byte[] overlay) {
    public static Head read(PartSource parts, SnapshotLayers layers) {
      return new Head(
          parts.readPart(layers.shardTablePart()), parts.readPart(layers.findEdgeOverlayPart()));
    }

    /** Puts the decoded parts in the cache of {@code parts}, which then need not read them. */
    public void fillCache(PartSource parts, SnapshotLayers layers) {
      cachePart(parts, layers.shardTablePart(), SHARD_TABLE, shardTable);
      cachePart(parts, layers.findEdgeOverlayPart(), OVERLAY, overlay);
    }

    private static <T> void cachePart(
        PartSource parts, int partId, PartSource.Decoder<T> decoder, byte[] content) {
      var _ =
          parts.getComposed(
              partId, decoder, () -> decoder.function().apply(content), decoder.sizeInBytes());
    }
  }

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
    searchPages(loadPageTable(shard), result);
    EdgeEntries overlay = readOverlay();
    if (overlay.getEntryCount() > 0) {
      overlay.resolveIds(result, 0, edgeIds.length);
    }
    return result;
  }

  /** Bounds the entries in the pages of {@code shard} from {@code firstId} to {@code lastId}. */
  public long countPageEntries(int shard, long firstId, long lastId) {
    long[] firstIds = loadPageTable(shard).firstIds;
    int start = AscendingIds.findLowerBound(firstIds, 0, firstId);
    return (AscendingIds.findLowerBound(firstIds, start, lastId) - start + 1L)
        * EdgeEntries.PAGE_LENGTH;
  }

  /** Returns the largest id that has an entry. Reads one page. */
  public long findMaxEdgeId() {
    long[] overlayIds = readOverlay().edgeIds();
    return Math.max(
        findLastShardId(), overlayIds.length == 0 ? -1 : overlayIds[overlayIds.length - 1]);
  }

  /** Returns the largest id in any shard. */
  public long findLastShardId() {
    PageTable table = loadPageTable(countShards() - 1);
    int pageCount = table.firstIds.length;
    long[] ids =
        EdgeEntries.readPage(readPages(table, pageCount - 1, pageCount), EdgeEntries.EMPTY)
            .edgeIds();
    return ids[ids.length - 1];
  }

  private PageTable loadPageTable(int shard) {
    int partId = overlayPartId + 1 + shard;
    return parts.getComposed(
        partId, PAGE_TABLE, () -> readPageTable(partId), table -> 12L * table.offsets.length);
  }

  private PageTable readPageTable(int partId) {
    Map<String, Part.Range> sections = Part.readRanges(parts, partId);
    Part.Range pages = Objects.requireNonNull(sections.get(EdgeEntries.PAGES));
    Part.Range entries = Objects.requireNonNull(sections.get(EdgeEntries.ENTRIES));
    ByteReader input = new ByteReader(parts.readRange(partId, pages.offset(), pages.length()));
    long[] firstIds = PatchedColumn.readAscendingLongs(input);
    int[] offsets = Arrays.copyOf(input.getPackedInts(), firstIds.length + 1);
    offsets[firstIds.length] = entries.length();
    Arrays.setAll(offsets, page -> entries.offset() + offsets[page]);
    return new PageTable(partId, firstIds, offsets);
  }

  private void searchPages(PageTable table, EdgeEntries result) {
    long[] firstIds = table.firstIds;
    int pageCount = firstIds.length;
    int[] starts = new int[pageCount + 1];
    for (int page = 1; page < pageCount; page++) {
      starts[page] =
          AscendingIds.findLowerBound(result.edgeIds(), starts[page - 1], firstIds[page]);
    }
    starts[pageCount] = result.getEntryCount();
    EdgeEntries entries = EdgeEntries.EMPTY;
    // Each run of pages with ids is one read.
    for (int page = 0; page < pageCount; page++) {
      int endPage = page;
      while (endPage < pageCount && starts[endPage] < starts[endPage + 1]) {
        endPage++;
      }
      if (page < endPage) {
        ByteReader input = readPages(table, page, endPage);
        for (; page < endPage; page++) {
          entries = EdgeEntries.readPage(input, entries);
          entries.resolveIds(result, starts[page], starts[page + 1]);
        }
      }
    }
  }

  private ByteReader readPages(PageTable table, int startPage, int endPage) {
    int offset = table.offsets[startPage];
    return new ByteReader(parts.readRange(table.partId, offset, table.offsets[endPage] - offset));
  }
}
