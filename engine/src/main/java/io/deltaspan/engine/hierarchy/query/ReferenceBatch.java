package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.IndexLevel;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.query.BatchMemos.CellResult;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.result.SourceBatchPart.ColumnReference;
import io.deltaspan.format.result.TargetTable;
import io.deltaspan.format.snapshot.VertexAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The stored batch from which another one stores only its differences
 * (journal/result-differences.md). Both have the same sources, groups and stored level, and the
 * reference has no reference of its own. A value is omitted if and only if it equals the
 * reference's, so the bytes do not depend on any cache.
 *
 * <ul>
 *   <li>A cell's part is replaced by a {@linkplain #subtractCell patch}.
 *   <li>A root has two columns per source: its seeds, and then its core, which is empty if the
 *       reference has the same distances for that group.
 * </ul>
 *
 * @param batchParts has a part for each cell
 * @param indexParts the reference's index, oriented for its sources
 */
public record ReferenceBatch(PartSource batchParts, PartSource indexParts) {
  /** The columns of a root's part for each source. */
  static final int ROOT_COLUMN_COUNT = 2;

  /**
   * Returns whether a batch with packed cells can use {@code candidate}, which has the same source
   * vertices at {@code sourceAddresses}, and whether their indexes share most cells.
   */
  public static boolean isSuitable(
      TaskStrategy.Input input,
      IndexedBatchPlan plan,
      TaskStrategy.Reference candidate,
      long[] sourceAddresses) {
    int cellCount = input.layout().countCells();
    int[] changedCells =
        Arrays.stream(candidate.changedParts()).filter(part -> part < cellCount).toArray();
    if (2 * changedCells.length > cellCount
        || !PackedCells.isSmallUpdate(changedCells.length, cellCount)
        || sourceAddresses.length != plan.sourceAddresses().length) {
      return false;
    }
    for (int source = 0; source < sourceAddresses.length; source++) {
      long address = plan.sourceAddresses()[source];
      int cell = VertexAddress.getCellIndex(address);
      if (cell != VertexAddress.getCellIndex(sourceAddresses[source])
          || (address != sourceAddresses[source] && Arrays.binarySearch(changedCells, cell) < 0)) {
        return false;
      }
    }
    List<IndexLevel> levels = IndexSummary.load(input.indexParts(), cellCount).levels;
    List<IndexLevel> earlier = IndexSummary.load(candidate.indexParts(), cellCount).levels;
    return levels.size() == earlier.size()
        && IntStream.range(0, levels.size())
            .allMatch(level -> hasEqualGroups(levels.get(level), earlier.get(level)))
        && CellPreamble.readStoredLevel(candidate.batchParts(), 0) == plan.storedLevel();
  }

  private static boolean hasEqualGroups(IndexLevel left, IndexLevel right) {
    return left.firstPart() == right.firstPart()
        && Arrays.equals(left.groups().firstMembers(), right.groups().firstMembers());
  }

  /** Returns a group of the reference, whose index has the groups of {@code levels}. */
  StoredGroup openGroup(DistanceLayout layout, StoredLevels levels, int level, int group) {
    IndexSummary summary = IndexSummary.load(indexParts, levels.summary().countCells());
    StoredLevels ownLevels = new StoredLevels(summary, levels.storedLevel());
    return new StoredGroup(layout, batchParts, indexParts, null, ownLevels, level, group);
  }

  byte[] readCell(int cell) {
    return batchParts.getDecoded(cell, StoredColumns.CONTENT);
  }

  /**
   * Returns each source's result from the reference's {@code part} of a cell, or null if the part
   * lacks the totals, as a packed one does, or the distances to some of {@code targets}.
   */
  static @Nullable List<CellResult> decodeResults(byte[] part, int[] targets) {
    int[] sources = IntStream.range(0, SourceBatchPart.readSourceCount(part)).toArray();
    byte[] trailer = SourceBatchPart.readTrailer(part);
    TargetTable table = CellPreamble.readTable(new ByteReader(SourceBatchPart.readPreamble(part)));
    long[][] distances =
        targets.length == 0
            ? new long[sources.length][0]
            : table == null ? null : table.selectColumns(sources, targets);
    if (trailer.length == 0 || distances == null) {
      return null;
    }
    SweepTotals totals = SweepTotals.addEncoded(sources.length, List.of(trailer));
    List<CellResult> results = new ArrayList<>();
    for (int source : sources) {
      int checksum = SourceBatchPart.readColumn(part, source).checksum();
      long minDistance = SourceBatchPart.readMinimum(part, source);
      results.add(
          new CellResult(totals.getSummary(source, minDistance, checksum), distances[source]));
    }
    return results;
  }

  /**
   * Returns a part with those columns of the cell's {@code part} that differ from the reference's
   * {@code earlier} part, and the same trailer. Its preamble lists their sources, and continues
   * with that of {@code part}.
   */
  static byte[] subtractCell(byte[] part, byte[] earlier) {
    int[] sources =
        IntStream.range(0, SourceBatchPart.readSourceCount(part))
            .filter(source -> !SourceBatchPart.hasEqualColumns(part, earlier, source))
            .toArray();
    byte[] preamble = SourceBatchPart.readPreamble(part);
    return SourceBatchPart.joinColumns(
        new ByteWriter()
            .putPackedInts(sources)
            .putBytes(preamble, 0, preamble.length)
            .toByteArray(),
        IntStream.of(sources).mapToObj(source -> new ColumnReference(part, source)).toList(),
        SourceBatchPart.readTrailer(part));
  }

  /** Returns the part, without its trailer, from which {@link #subtractCell} made {@code patch}. */
  byte[] restoreCell(int cell, byte[] patch) {
    byte[] earlier = readCell(cell);
    List<ColumnReference> columns = new ArrayList<>();
    for (int source = 0; source < SourceBatchPart.readSourceCount(earlier); source++) {
      columns.add(new ColumnReference(earlier, source));
    }
    ByteReader preamble = new ByteReader(SourceBatchPart.readPreamble(patch));
    int[] sources = preamble.getPackedInts();
    for (int column = 0; column < sources.length; column++) {
      columns.set(sources[column], new ColumnReference(patch, column));
    }
    return SourceBatchPart.joinColumns(
        preamble.getBytes(preamble.getRemaining()), columns, new byte[0]);
  }
}
