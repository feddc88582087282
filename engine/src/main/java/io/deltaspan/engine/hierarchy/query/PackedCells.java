package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.result.SourceBatchPart;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a batch that stores its cells' parts in the preambles of their groups' parts, as if each
 * cell had its own. A what-if computes most cells faster than it could create their files
 * (journal/what-if-load.md). The artifact shares the index's blobs under the cells' part ids, which
 * locates each cell's replica nodes; they are not read.
 *
 * @param storedLevel see {@link StoredLevels}
 * @param reference the batch from which this one stores only its differences, if any
 */
public record PackedCells(
    PartSource batchParts,
    PartSource indexParts,
    int cellCount,
    int storedLevel,
    @Nullable ReferenceBatch reference)
    implements PartSource {
  /** Bounds the tables of all cells, which may be in one group. */
  private static final long MAX_TABLE_BYTES = SourceBatchPart.MAX_BYTES / 2;

  /** A larger update has most sources swept in most cells, which need tasks that can move. */
  private static final double MAX_UPDATED_CELL_SHARE = 0.1;

  private static final int SMALL_UPDATE_CELL_COUNT = 4;

  private record PackKey(int group) implements DerivedKey<List<byte[]>> {}

  private record CellKey<T>(int cell, DerivedKey<T> key) implements DerivedKey<T> {}

  /** Returns whether a batch of {@code plan} should pack its cells. */
  static boolean isPreferred(
      IndexSummary summary, IndexedBatchPlan plan, int targetCount, int wordCount) {
    long sourceCount = plan.sourceAddresses().length;
    long maxPartWidth = StoredLevels.findMaxPartWidth(summary.levels.getFirst(), wordCount);
    // The distances of the group's own core must leave half of its part to the cells.
    return (plan.storedLevel() > 0 || 2 * sourceCount <= maxPartWidth)
        && isSmallUpdate(summary.updatedCellCount, summary.countCells())
        && Long.BYTES * sourceCount * targetCount <= MAX_TABLE_BYTES;
  }

  public static boolean isSmallUpdate(int updatedCellCount, int cellCount) {
    return updatedCellCount
        <= Math.max(SMALL_UPDATE_CELL_COUNT, MAX_UPDATED_CELL_SHARE * cellCount);
  }

  /** Returns the preamble for the parts of a group's cells. It omits their trailers. */
  static byte[] encodePack(List<byte[]> cellParts) {
    ByteWriter output = new ByteWriter();
    for (byte[] part : cellParts) {
      output.putByteArray(
          Arrays.copyOf(part, part.length - SourceBatchPart.readTrailer(part).length));
    }
    return output.toByteArray();
  }

  @Override
  public byte[] readPart(int partId) {
    if (partId >= cellCount) {
      return batchParts.readPart(partId);
    }
    CellGroups groups = getGroups();
    int group = groups.findGroup(partId);
    List<byte[]> pack =
        batchParts.getComposed(
            findStoredPart(partId),
            new PackKey(group),
            () -> readPack(findStoredPart(partId)),
            parts -> parts.stream().mapToLong(part -> part.length).sum());
    byte[] stored = pack.get(partId - groups.firstMembers()[group]);
    return reference == null ? stored : reference.restoreCell(partId, stored);
  }

  private List<byte[]> readPack(int groupPart) {
    List<byte[]> parts = new ArrayList<>();
    ByteReader input = SourceBatchPart.readPreamble(batchParts, groupPart, Integer.MAX_VALUE);
    while (input.hasRemaining()) {
      parts.add(input.getByteArray());
    }
    return parts;
  }

  private CellGroups getGroups() {
    return IndexSummary.load(indexParts, cellCount).levels.getFirst().groups();
  }

  /** Returns the part whose blob has the bytes of {@code partId}. */
  private int findStoredPart(int partId) {
    return partId >= cellCount
        ? partId
        : new StoredLevels(IndexSummary.load(indexParts, cellCount), storedLevel)
            .findPartIndex(0, getGroups().findGroup(partId), 0);
  }

  @Override
  public byte[] readRange(int partId, int offset, int length) {
    if (partId >= cellCount) {
      return batchParts.readRange(partId, offset, length);
    }
    byte[] content =
        reference == null ? readPart(partId) : getDecoded(partId, StoredColumns.CONTENT);
    int start = Math.min(offset, content.length);
    return Arrays.copyOfRange(content, start, start + Math.min(length, content.length - start));
  }

  @Override
  public boolean hasLayer(int layer) {
    return batchParts.hasLayer(layer);
  }

  @Override
  public <T> T getDecoded(int partId, Decoder<T> decoder) {
    return getComposed(
        partId, decoder, () -> decoder.function().apply(readPart(partId)), decoder.sizeInBytes());
  }

  @Override
  public <T> T getComposed(
      int partId, DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
    return batchParts.getComposed(
        findStoredPart(partId), new CellKey<>(partId, key), function, sizeInBytes);
  }

  @Override
  public <T> @Nullable T findComposed(int partId, DerivedKey<T> key) {
    return batchParts.findComposed(findStoredPart(partId), new CellKey<>(partId, key));
  }

  @Override
  public <T> void putComposed(int partId, DerivedKey<T> key, T value, long sizeInBytes) {
    batchParts.putComposed(findStoredPart(partId), new CellKey<>(partId, key), value, sizeInBytes);
  }

  @Override
  public <T> T getDerived(DerivedKey<T> key, Supplier<T> function, ToLongFunction<T> sizeInBytes) {
    return batchParts.getDerived(key, function, sizeInBytes);
  }

  @Override
  public <T> @Nullable T findDerived(DerivedKey<T> key) {
    return batchParts.findDerived(key);
  }

  @Override
  public <T> void putDerived(DerivedKey<T> key, T value, long sizeInBytes) {
    batchParts.putDerived(key, value, sizeInBytes);
  }
}
