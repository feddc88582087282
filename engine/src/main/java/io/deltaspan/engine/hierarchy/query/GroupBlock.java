package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.BlockRows.NO_BASELINE;

import io.deltaspan.engine.hierarchy.query.BatchMemos.GroupColumns;
import io.deltaspan.engine.hierarchy.query.BatchMemos.GroupMemo;
import io.deltaspan.engine.hierarchy.query.BatchSweeper.Storage;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.result.SourceBatchPart.ColumnReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The outputs of one group for one block of sources. It combines the sweep of the sources whose
 * inputs are new with what the node has cached of the others (journal/sweep-reuse.md).
 */
final class GroupBlock {
  /** With a larger share of changed sources, a member gets all rows and no baseline. */
  private static final double MAX_CHANGED_SHARE = 0.75;

  private final BatchMemos memos;
  private final int level;
  private final int group;
  private final int[] memberParts;
  private final Storage storage;
  private final int from;
  private final int to;
  private final int wordCount;
  private final @Nullable RowBaseline[] baselines;
  private final SweepMemo<GroupColumns> memo;

  /** The encoded {@link BlockRows} of each member, and then the stored columns, if any. */
  private final List<byte[]> outputs = new ArrayList<>();

  /**
   * Reads the cache.
   *
   * @param memberParts the index part of each member
   * @param hasProgram false for the top graph, which is searched for all sources
   */
  GroupBlock(
      BatchMemos memos,
      int level,
      int group,
      int[] memberParts,
      boolean hasProgram,
      Storage storage,
      int from,
      int to,
      int wordCount) {
    this.memos = memos;
    this.level = level;
    this.group = group;
    this.storage = storage;
    this.from = from;
    this.to = to;
    this.wordCount = wordCount;
    this.memberParts = memberParts;
    baselines = new RowBaseline[memberParts.length];
    Arrays.setAll(baselines, member -> memos.findBaseline(memberParts[member], from, to));
    GroupMemo cached = hasProgram ? memos.findGroup(level, group, from, to) : null;
    memo =
        cached != null && cached.memberBaselineIds().equals(listBaselineIds())
            ? cached
                .columns()
                .retainResults(columns -> storage != Storage.CORE_AND_SEEDS || columns.hasCore())
            : SweepMemo.createEmpty(to - from);
  }

  SweepMemo<GroupColumns> getMemo() {
    return memo;
  }

  /** Completes the block of the top graph, from the rows of each member for all sources. */
  void completeSearch(List<byte[]> memberRows) {
    var _ = addMembers(IntStream.range(0, to - from).toArray(), memberRows);
  }

  /**
   * Completes the block of a group.
   *
   * @param sources the pending ones of {@link #getMemo} for {@code inputs}
   * @param swept the result of {@link BatchSweeper#sweepGroup} for them
   */
  void completeSweep(List<SweepMemo.Input> inputs, int[] sources, BatchSweeper.StoredSweep swept) {
    List<Long> earlierIds = listBaselineIds();
    BitSet changedSources = addMembers(sources, swept.memberRows());
    List<GroupColumns> columns = new ArrayList<>();
    for (int source = 0; source < to - from; source++) {
      int lane = Arrays.binarySearch(sources, source);
      columns.add(
          lane < 0
              ? memo.getResult(source)
              : new GroupColumns(
                  new ColumnReference(swept.seedPart(), lane),
                  new ColumnReference(swept.corePart(), lane)));
    }
    boolean storesCore = storage == Storage.CORE_AND_SEEDS;
    if (storage != Storage.NONE && sources.length == to - from) {
      outputs.add(storesCore ? swept.corePart() : swept.seedPart());
    } else if (storage != Storage.NONE) {
      List<ColumnReference> stored =
          columns.stream().map(each -> storesCore ? each.coreAndSeeds() : each.seeds()).toList();
      outputs.add(SourceBatchPart.joinColumns(new byte[0], stored, new byte[0]));
    }
    List<Long> ids = listBaselineIds();
    SweepMemo<GroupColumns> updated =
        (ids.equals(earlierIds) ? memo : SweepMemo.<GroupColumns>createEmpty(to - from))
            .addResults(
                inputs,
                Arrays.stream(sources).filter(source -> !changedSources.get(source)).toArray(),
                columns::get);
    if (updated != null) {
      memos.putGroup(level, group, from, to, new GroupMemo(ids, updated));
    }
  }

  /** Returns a member's encoded rows without a cached baseline, or the stored columns. */
  byte[] getOutput(int index) {
    return outputs.get(index);
  }

  /** Returns a member's encoded rows with their baseline. */
  byte[] encodeWithBaseline(int member) {
    BlockRows rows = BlockRows.decode(outputs.get(member));
    return rows.baseline() != null
        ? outputs.get(member)
        : rows.withBaseline(Objects.requireNonNull(baselines[member]).content()).encode();
  }

  /** Returns the sources whose rows differ from the baseline of any member. */
  private BitSet addMembers(int[] sources, List<byte[]> memberRows) {
    BitSet changedSources = new BitSet();
    for (int member = 0; member < baselines.length; member++) {
      byte[] rows = sources.length == 0 ? new byte[0] : memberRows.get(member);
      outputs.add(encodeMember(member, sources, rows, changedSources));
    }
    return changedSources;
  }

  private byte[] encodeMember(int member, int[] sources, byte[] rows, BitSet changedSources) {
    int width = to - from;
    boolean isComplete = sources.length == width;
    RowBaseline baseline = baselines[member];
    // Without a baseline the memo is empty, so the rows are complete.
    if (baseline != null && !(isComplete && memos.isOwnIndex(baseline.index()))) {
      BlockRows differences = baseline.subtractFrom(rows, sources, width, wordCount);
      int changedCount = differences.changedSources().length;
      if (!baseline.recordChanges(changedCount, width) || !isComplete) {
        Arrays.stream(differences.changedSources()).forEach(changedSources::set);
        return isComplete && changedCount > MAX_CHANGED_SHARE * width
            ? BlockRows.createComplete(NO_BASELINE, rows).encode()
            : differences.encode();
      }
    }
    RowBaseline added = memos.putBaseline(memberParts[member], from, to, rows);
    baselines[member] = added;
    return added.content();
  }

  private List<Long> listBaselineIds() {
    return Arrays.stream(baselines)
        .map(baseline -> baseline == null ? NO_BASELINE : baseline.stageId())
        .toList();
  }
}
