package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.LevelDataflow.CELL_LEVEL;

import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.result.SourceBatchPart.ColumnReference;
import io.deltaspan.format.snapshot.VertexAddress;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a batch finds of earlier ones in its node's cache, and leaves there. Each entry is cached
 * with the blob of a cell or group, so the index of a derived snapshot finds those of the parts
 * that it shares (journal/sweep-reuse.md). A lost entry costs only time.
 */
final class BatchMemos {
  /** A narrower batch, such as an analyst's single source, is rarely repeated. */
  private static final int MIN_SOURCE_COUNT = 32;

  /** The objects of one source's entry in a {@link SweepMemo}. */
  private static final int BYTES_PER_ENTRY = 200;

  /** {@code targetDistances} are in the order of the cell's table. */
  record CellResult(SweepSummary summary, long[] targetDistances) {}

  /**
   * The sources of {@code columns} yield, for each member, the rows of its baseline.
   *
   * @param memberBaselineIds identify those baselines
   */
  record GroupMemo(List<Long> memberBaselineIds, SweepMemo<GroupColumns> columns) {}

  /** One source's columns in the parts of a {@link BatchSweeper.StoredSweep}. */
  record GroupColumns(ColumnReference seeds, ColumnReference coreAndSeeds) {
    boolean hasCore() {
      return coreAndSeeds.part().length > 0;
    }
  }

  private record CachedSearch(IndexSummary index, UpwardSearch search) {}

  private record SearchKey(long sourceAddress) implements PartSource.DerivedKey<CachedSearch> {}

  private record BaselineKey(int batchHash, int from, int to)
      implements PartSource.DerivedKey<RowBaseline> {}

  private record GroupKey(int batchHash, int from, int to, boolean isStored, boolean prunesSeeds)
      implements PartSource.DerivedKey<GroupMemo> {}

  private record CellKey(int batchHash, int sourceCount, IntList targets)
      implements PartSource.DerivedKey<SweepMemo<CellResult>> {}

  private final PartSource indexParts;
  private final IndexSummary summary;
  private final IndexedBatchPlan plan;
  private final long stageId;

  /**
   * Separates the entries of different source lists. A collision costs only time. It omits the
   * local indexes, which a derivation may change.
   */
  private final int batchHash;

  BatchMemos(PartSource indexParts, IndexSummary summary, IndexedBatchPlan plan, long stageId) {
    this.indexParts = indexParts;
    this.summary = summary;
    this.plan = plan;
    this.stageId = stageId;
    batchHash =
        Arrays.hashCode(
            Arrays.stream(plan.sourceAddresses()).mapToInt(VertexAddress::getCellIndex).toArray());
  }

  boolean isEnabled() {
    return plan.sourceAddresses().length >= MIN_SOURCE_COUNT;
  }

  /**
   * Returns whether an entry of {@code index} must be computed again. A repeated run on one index
   * is a check or a measurement.
   */
  boolean isOwnIndex(IndexSummary index) {
    return index.equals(summary);
  }

  /** A group is shared only with all cells below it, so its blob determines the search. */
  @Nullable UpwardSearch findSearch(int level, int group, int source) {
    CachedSearch cached =
        findEntry(findPart(level, group), new SearchKey(plan.sourceAddresses()[source]));
    return cached == null || isOwnIndex(cached.index()) ? null : cached.search();
  }

  void putSearch(int level, int group, int source, UpwardSearch search) {
    putEntry(
        findPart(level, group),
        new SearchKey(plan.sourceAddresses()[source]),
        new CachedSearch(summary, search),
        4L * search.positions().length
            + 8L * (search.distances().length + search.coreDistances().length));
  }

  @Nullable RowBaseline findBaseline(int part, int from, int to) {
    return findEntry(part, new BaselineKey(batchHash, from, to));
  }

  RowBaseline putBaseline(int part, int from, int to, byte[] rows) {
    RowBaseline baseline = RowBaseline.create(stageId, summary, rows);
    putEntry(part, new BaselineKey(batchHash, from, to), baseline, rows.length);
    return baseline;
  }

  @Nullable GroupMemo findGroup(int level, int group, int from, int to) {
    return findEntry(findPart(level, group), createGroupKey(level, group, from, to));
  }

  void putGroup(int level, int group, int from, int to, GroupMemo memo) {
    long columnBytes =
        memo.columns().entries().stream()
            .filter(Objects::nonNull)
            .map(SweepMemo.Entry::result)
            .flatMap(columns -> Stream.of(columns.seeds().part(), columns.coreAndSeeds().part()))
            .distinct()
            .mapToLong(part -> part.length)
            .sum();
    putEntry(
        findPart(level, group),
        createGroupKey(level, group, from, to),
        memo,
        columnBytes + (long) BYTES_PER_ENTRY * (to - from));
  }

  private GroupKey createGroupKey(int level, int group, int from, int to) {
    StoredLevels levels = new StoredLevels(summary, plan.storedLevel());
    return new GroupKey(batchHash, from, to, levels.hasParts(level, group), plan.storedLevel() > 0);
  }

  /** {@code targets} are the local indexes of the cell's table. */
  SweepMemo<CellResult> loadCell(int cell, int[] targets) {
    SweepMemo<CellResult> memo = findEntry(cell, createCellKey(targets));
    return memo != null ? memo : SweepMemo.createEmpty(plan.sourceAddresses().length);
  }

  void putCell(int cell, int[] targets, SweepMemo<CellResult> memo) {
    long sourceBytes = BYTES_PER_ENTRY + (long) Long.BYTES * targets.length;
    putEntry(cell, createCellKey(targets), memo, sourceBytes * memo.entries().size());
  }

  private CellKey createCellKey(int[] targets) {
    return new CellKey(batchHash, plan.sourceAddresses().length, IntArrayList.wrap(targets));
  }

  private <T> @Nullable T findEntry(int part, PartSource.DerivedKey<T> key) {
    return isEnabled() ? indexParts.findComposed(part, key) : null;
  }

  private <T> void putEntry(int part, PartSource.DerivedKey<T> key, T value, long sizeBytes) {
    if (isEnabled()) {
      indexParts.putComposed(part, key, value, sizeBytes);
    }
  }

  /** Returns the index part of a cell or group. */
  int findPart(int level, int group) {
    return level == CELL_LEVEL ? group : summary.levels.get(level).firstPart() + group;
  }
}
