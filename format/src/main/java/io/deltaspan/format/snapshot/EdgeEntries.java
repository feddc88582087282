package io.deltaspan.format.snapshot;

import io.deltaspan.common.AscendingIds;
import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.common.PatchedColumn;
import io.deltaspan.format.Part;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * Entries of the {@link EdgeDirectory}: a shard, the overlay, or one page of either.
 *
 * @param edgeIds ascending
 * @param firstCells the cell of each edge's primary row
 * @param secondCells the other cell of each cut edge, or {@link #NO_CELL}
 */
public record EdgeEntries(long[] edgeIds, int[] firstCells, int[] secondCells) {
  public static final int NO_CELL = -1;
  public static final EdgeEntries EMPTY = new EdgeEntries(new long[0], new int[0], new int[0]);

  static final String PAGES = "pages";
  static final String ENTRIES = "entries";

  static final int PAGE_LENGTH = 4096;

  public int getEntryCount() {
    return edgeIds.length;
  }

  /** Returns these entries and {@code newer}, which replace those of the same id. */
  public EdgeEntries mergeEntries(EdgeEntries newer) {
    EdgeEntries merged = allocateEntries(getEntryCount() + newer.getEntryCount());
    int count = 0;
    int start = 0;
    for (int entry = 0; entry < newer.getEntryCount(); entry++) {
      int index = Arrays.binarySearch(edgeIds, start, edgeIds.length, newer.edgeIds[entry]);
      count = copyEntries(start, index < 0 ? ~index : index, merged, count);
      count = newer.copyEntries(entry, entry + 1, merged, count);
      start = index < 0 ? ~index : index + 1;
    }
    count = copyEntries(start, edgeIds.length, merged, count);
    EdgeEntries trimmed = allocateEntries(count);
    merged.copyEntries(0, count, trimmed, 0);
    return trimmed;
  }

  public byte[] encode() {
    Part.Writer part = new Part.Writer();
    ByteWriter pages = part.openSection(PAGES);
    ByteWriter entries = part.openSection(ENTRIES);
    long[] firstIds = new long[Math.ceilDiv(edgeIds.length, PAGE_LENGTH)];
    int[] offsets = new int[firstIds.length];
    for (int page = 0; page < firstIds.length; page++) {
      int start = page * PAGE_LENGTH;
      firstIds[page] = edgeIds[start];
      offsets[page] = entries.getSize();
      writePage(entries, start, Math.min(edgeIds.length, start + PAGE_LENGTH));
    }
    PatchedColumn.writeAscendingLongs(pages, firstIds);
    pages.putPackedInts(offsets);
    return part.encode();
  }

  public static EdgeEntries decode(byte[] content) {
    ByteReader input = new Part(content, "edge directory", Set.of()).openSection(ENTRIES);
    List<EdgeEntries> pages = new ArrayList<>();
    while (input.hasRemaining()) {
      pages.add(readPage(input, EMPTY));
    }
    EdgeEntries all = allocateEntries(pages.stream().mapToInt(EdgeEntries::getEntryCount).sum());
    int count = 0;
    for (EdgeEntries page : pages) {
      count = page.copyEntries(0, page.getEntryCount(), all, count);
    }
    return all;
  }

  private void writePage(ByteWriter output, int start, int end) {
    IntArrayList cutEntries = new IntArrayList();
    for (int entry = start; entry < end; entry++) {
      if (secondCells[entry] != NO_CELL) {
        cutEntries.add(entry - start);
      }
    }
    PatchedColumn.writeAscendingLongs(output, edgeIds, start, end);
    PatchedColumn.writeInts(output, firstCells, start, end);
    PatchedColumn.writeAscendingInts(output, cutEntries.toIntArray());
    PatchedColumn.writeColumn(
        output, cutEntries.size(), index -> secondCells[start + cutEntries.getInt(index)]);
  }

  /** Overwrites the arrays of {@code reusable} if they have the page's length. */
  static EdgeEntries readPage(ByteReader input, EdgeEntries reusable) {
    long[] edgeIds = PatchedColumn.readAscendingLongs(input, reusable.edgeIds);
    int[] firstCells = PatchedColumn.readInts(input, reusable.firstCells);
    long[] cutEntries = PatchedColumn.readAscendingLongs(input);
    int[] cutCells = PatchedColumn.readInts(input);
    int[] secondCells =
        edgeIds.length == reusable.getEntryCount() ? reusable.secondCells : new int[edgeIds.length];
    Arrays.fill(secondCells, NO_CELL);
    for (int index = 0; index < cutEntries.length; index++) {
      secondCells[(int) cutEntries[index]] = cutCells[index];
    }
    return new EdgeEntries(edgeIds, firstCells, secondCells);
  }

  /**
   * Copies the cells of those of {@code result}'s ids from start to end that have an entry. Needs
   * at least one entry.
   */
  void resolveIds(EdgeEntries result, int start, int end) {
    long firstId = edgeIds[0];
    if (start < end
        && edgeIds[edgeIds.length - 1] - firstId == edgeIds.length - 1
        && result.edgeIds[start] >= firstId
        && result.edgeIds[end - 1] - firstId < edgeIds.length) {
      for (int index = start; index < end; index++) {
        int entry = (int) (result.edgeIds[index] - firstId);
        result.firstCells[index] = firstCells[entry];
        result.secondCells[index] = secondCells[entry];
      }
      return;
    }
    int entry = 0;
    for (int index = start; index < end; index++) {
      long edgeId = result.edgeIds[index];
      entry = AscendingIds.findLowerBound(edgeIds, entry, edgeId);
      if (entry < edgeIds.length && edgeIds[entry] == edgeId) {
        result.firstCells[index] = firstCells[entry];
        result.secondCells[index] = secondCells[entry];
      }
    }
  }

  private static EdgeEntries allocateEntries(int count) {
    return new EdgeEntries(new long[count], new int[count], new int[count]);
  }

  /** Returns the index in {@code target} after the copied entries. */
  private int copyEntries(int start, int end, EdgeEntries target, int offset) {
    System.arraycopy(edgeIds, start, target.edgeIds, offset, end - start);
    System.arraycopy(firstCells, start, target.firstCells, offset, end - start);
    System.arraycopy(secondCells, start, target.secondCells, offset, end - start);
    return offset + end - start;
  }
}
