package io.deltaspan.engine.hierarchy.query;

import static io.deltaspan.engine.hierarchy.query.LevelDataflow.CELL_LEVEL;

import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.query.LevelDataflow.ValueKey;
import io.deltaspan.engine.hierarchy.simd.RowCodec;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.SourceBatchPart;
import io.deltaspan.format.result.SourceBatchPart.ColumnReference;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.ValueFetcher;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that each cell and group had in the {@link ReferenceBatch} of a stage. Those of a root
 * are stored. All others are a value of the dataflow on the node of its parent's block, which has
 * them as a {@link RowBaseline}, or sweeps the parent again.
 */
final class ReferenceRows {
  /** Added to the member in the output of a block's key, which then names the reference's rows. */
  static final int FIRST_OUTPUT = 1 << 21;

  private record RowsKey(int level, int group, int from, int to)
      implements PartSource.DerivedKey<byte[]> {}

  private record SeedsKey(int level, int group, int from, int to)
      implements PartSource.DerivedKey<byte[]> {}

  private final StageNode node;
  private final DistanceLayout layout;
  private final IndexedBatchPlan plan;
  private final TaskStrategy.Reference reference;
  private final ValueFetcher fetcher;
  private final IndexSummary summary;
  private final StoredLevels levels;
  private final BatchMemos memos;
  private final FutureCache<ValueKey, List<RowBaseline>> sweeps = new FutureCache<>();
  private final FutureCache<Integer, GroupIndex> groups = new FutureCache<>();
  private final FutureCache<RowsKey, byte[]> storedRows = new FutureCache<>();

  ReferenceRows(
      StageNode node,
      DistanceLayout layout,
      int cellCount,
      IndexedBatchPlan plan,
      TaskStrategy.Reference reference,
      ValueFetcher fetcher) {
    this.node = node;
    this.layout = layout;
    this.plan = plan;
    this.reference = reference;
    this.fetcher = fetcher;
    summary = IndexSummary.load(reference.indexParts(), cellCount);
    levels = new StoredLevels(summary, plan.storedLevel());
    memos = new BatchMemos(reference.indexParts(), summary, plan, reference.id());
  }

  /** Returns the id of the baselines that the reference's stage has computed. */
  long getId() {
    return reference.id();
  }

  /** Returns the value that stands for the reference's rows of any block. */
  BlockRows createUnchangedRows() {
    return new BlockRows(getId(), null, new int[0], new byte[0]);
  }

  ReferenceBatch getBatch() {
    return new ReferenceBatch(reference.batchParts(), reference.indexParts());
  }

  IndexSummary getSummary() {
    return summary;
  }

  /** Returns false for a group that is open in the reference. */
  boolean hasRows(int level, int group) {
    return level == CELL_LEVEL || !summary.top.isOpen(level, group);
  }

  /**
   * Returns whether a group that is not open in the stage's index has the same contraction in the
   * reference's. All groups and cells below it then have too.
   */
  boolean isShared(int level, int group) {
    return hasRows(level, group)
        && Arrays.binarySearch(reference.changedParts(), memos.findPart(level, group)) < 0;
  }

  CompletableFuture<GroupIndex> loadGroup(int level, int group) {
    int part = memos.findPart(level, group);
    CompletableFuture<GroupIndex> loading =
        groups.getFuture(part, _ -> LevelDataflow.loadPart(openGroup(level, group)::loadIndex));
    // Only the node's cache and the waiting work retain a loaded group.
    var _ = loading.thenRun(() -> groups.removeFuture(part));
    return loading;
  }

  /**
   * Returns the complete rows of a group that {@link #hasRows}, in the order of the reference's
   * index. {@code from} is a multiple of the level's block width, and so is {@code to} unless it is
   * the end of the batch.
   */
  CompletableFuture<InputRows> fetchRows(int level, int group, int from, int to) {
    boolean hasParent =
        level == CELL_LEVEL || (level < plan.storedLevel() && !levels.isRoot(level, group));
    int width = hasParent ? plan.blockWidths()[level + 1] : plan.blockWidths()[level];
    List<CompletableFuture<BlockRows>> blocks = new ArrayList<>();
    for (int first = from; first < to; first += width) {
      blocks.add(
          hasParent
              ? fetchFromParent(level, group, first)
              : storedRows
                  .getFuture(
                      new RowsKey(level, group, first, Math.min(to, first + width)), this::loadRows)
                  .thenApply(rows -> BlockRows.createComplete(getId(), rows)));
    }
    return FutureCache.collectResults(blocks)
        .thenApply(fetched -> new InputRows(fetched, width, to - from));
  }

  private CompletableFuture<BlockRows> fetchFromParent(int level, int group, int from) {
    int parent = summary.levels.get(level + 1).groups().findGroup(group);
    int member = group - findFirstMember(level + 1, parent);
    return fetcher
        .fetchValue(new ValueKey(level + 1, parent, from, FIRST_OUTPUT + member).pack())
        .thenApply(BlockRows::decode);
  }

  private CompletableFuture<byte[]> loadRows(RowsKey key) {
    byte[] cached = reference.batchParts().findDerived(key);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return computeRows(key)
        .thenApply(
            rows -> {
              reference.batchParts().putDerived(key, rows, rows.length);
              return rows;
            });
  }

  private CompletableFuture<byte[]> computeRows(RowsKey key) {
    return key.level() > plan.storedLevel() ? collectRows(key) : readRows(key);
  }

  private CompletableFuture<byte[]> readRows(RowsKey key) {
    CompletableFuture<GroupIndex> group = loadGroup(key.level(), key.group());
    CompletableFuture<byte[]> part = readColumns(key.level(), key.group(), key.from(), key.to());
    return CompletableFuture.allOf(group, part)
        .thenCompose(
            _ ->
                node.submitWork(
                    LevelDataflow.getUrgency(key.level()),
                    reserveRows(group.join().program(), key),
                    () -> {
                      DistanceRows rows = createRows(group.join().program(), key);
                      for (int lane = 0; lane < rows.getWidth(); lane++) {
                        rows.setColumn(
                            lane, SourceBatchPart.readColumn(part.join(), lane).distances());
                      }
                      return encodeRows(rows);
                    }));
  }

  /** Above the stored level, a group's core vertices and mirrors are among its members'. */
  private CompletableFuture<byte[]> collectRows(RowsKey key) {
    int level = key.level();
    // The members' blocks may be wider.
    int width = plan.blockWidths()[level - 1];
    int from = key.from() / width * width;
    int to = Math.min(plan.sourceAddresses().length, from + width);
    CompletableFuture<GroupIndex> group = loadGroup(level, key.group());
    CompletableFuture<List<InputRows>> members =
        FutureCache.collectResults(
            IntStream.range(
                    findFirstMember(level, key.group()), findFirstMember(level, key.group() + 1))
                .mapToObj(member -> fetchRows(level - 1, member, from, to))
                .toList());
    int[] sources = IntStream.range(key.from() - from, key.to() - from).toArray();
    return CompletableFuture.allOf(group, members)
        .thenCompose(
            _ ->
                node.submitWork(
                    LevelDataflow.getUrgency(key.level()),
                    2 * reserveRows(group.join().program(), key),
                    () -> encodeRows(selectInputs(group.join(), members.join(), sources, key))));
  }

  private DistanceRows selectInputs(
      GroupIndex group, List<InputRows> members, int[] sources, RowsKey key) {
    SweepProgram program = group.program();
    DistanceRows rows = createRows(program, key);
    DistanceRows memberRows = new DistanceRows(layout);
    int rowLength = sources.length * layout.getWordCount();
    for (int member = 0; member < members.size(); member++) {
      int[] positions = group.memberPositions().get(member);
      memberRows.resize(positions.length, sources.length);
      members.get(member).loadRows(sources, memberRows);
      for (int core = 0; core < positions.length; core++) {
        int mirror = positions[core] - program.getPositionCount();
        if (mirror >= 0 || positions[core] < program.ownedCoreCount()) {
          int row = mirror >= 0 ? program.ownedCoreCount() + mirror : positions[core];
          System.arraycopy(
              memberRows.getArray(), core * rowLength, rows.getArray(), row * rowLength, rowLength);
        }
      }
    }
    return rows;
  }

  /** Returns the encoded {@link BlockRows} that {@code key} names. */
  CompletableFuture<byte[]> computeValue(ValueKey key) {
    return sweepMember(key, key.output() - FIRST_OUTPUT).thenApply(RowBaseline::content);
  }

  /** Returns the rows of each member for the block {@code key}; null unless it is shared. */
  CompletableFuture<List<@Nullable RowBaseline>> fetchBaselines(ValueKey key) {
    int firstMember = findFirstMember(key.level(), key.group());
    List<CompletableFuture<@Nullable RowBaseline>> baselines = new ArrayList<>();
    for (int child = firstMember; child < findFirstMember(key.level(), key.group() + 1); child++) {
      if (!isShared(key.level() - 1, child)) {
        baselines.add(CompletableFuture.completedFuture(null));
      } else if (levels.hasParts(key.level(), key.group())) {
        baselines.add(sweepMember(key, child - firstMember).thenApply(baseline -> baseline));
      } else {
        baselines.add(readMember(key, child - firstMember).thenApply(baseline -> baseline));
      }
    }
    return CompletableFuture.allOf(baselines.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ -> baselines.stream().<@Nullable RowBaseline>map(CompletableFuture::join).toList());
  }

  private @Nullable RowBaseline findBaseline(ValueKey key, int member) {
    RowBaseline baseline =
        memos.findBaseline(findMemberPart(key, member), key.source(), findEnd(key));
    return baseline != null && baseline.stageId() == getId() ? baseline : null;
  }

  private CompletableFuture<RowBaseline> sweepMember(ValueKey key, int member) {
    RowBaseline cached = findBaseline(key, member);
    return cached != null
        ? CompletableFuture.completedFuture(cached)
        : sweeps
            .getFuture(new ValueKey(key.level(), key.group(), key.source(), 0), this::sweepBlock)
            .thenApply(baselines -> baselines.get(member));
  }

  /** A group without parts has no stored seeds, and its members' rows need no sweep. */
  private CompletableFuture<RowBaseline> readMember(ValueKey key, int member) {
    RowBaseline cached = findBaseline(key, member);
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    int child = findFirstMember(key.level(), key.group()) + member;
    RowsKey rowsKey = new RowsKey(key.level() - 1, child, key.source(), findEnd(key));
    return computeRows(rowsKey)
        .thenApply(
            rows ->
                memos.putBaseline(findMemberPart(key, member), key.source(), findEnd(key), rows));
  }

  /** Returns the columns without the core, of a block of a shared group that has parts. */
  CompletableFuture<List<ColumnReference>> fetchSeedColumns(ValueKey key) {
    int width = findEnd(key) - key.source();
    BatchMemos.GroupMemo memo =
        memos.findGroup(key.level(), key.group(), key.source(), findEnd(key));
    if (memo != null
        && memo.columns().entries().stream()
            .allMatch(entry -> entry != null && entry.input().baselineId() == getId())) {
      return CompletableFuture.completedFuture(
          IntStream.range(0, width)
              .mapToObj(source -> memo.columns().getResult(source).seeds())
              .toList());
    }
    SeedsKey seedsKey = new SeedsKey(key.level(), key.group(), key.source(), findEnd(key));
    return CompletableFuture.supplyAsync(
            () ->
                reference
                    .batchParts()
                    .getDerived(seedsKey, () -> readSeeds(key), part -> part.length),
            Thread::startVirtualThread)
        .thenApply(
            part ->
                IntStream.range(0, width)
                    .mapToObj(lane -> new ColumnReference(part, lane))
                    .toList());
  }

  private byte[] readSeeds(ValueKey key) {
    StoredGroup group = openGroup(key.level(), key.group());
    byte[] part = readColumns(group, key.source(), findEnd(key));
    if (group.findParent() != null) {
      return part;
    }
    int coreCount = group.loadIndex().program().inputCount();
    SourceBatchPart seeds = new SourceBatchPart(findEnd(key) - key.source());
    for (int lane = 0; lane < findEnd(key) - key.source(); lane++) {
      SourceBatchPart.Column column = SourceBatchPart.readColumn(part, lane);
      long[] words = column.distances();
      long[] rest = Arrays.copyOfRange(words, coreCount * layout.getWordCount(), words.length);
      seeds.appendColumn(
          rest,
          rest.length / layout.getWordCount(),
          layout.getWordCount(),
          column.checksum(),
          SourceBatchPart.readMinimum(part, lane));
    }
    return seeds.toByteArray();
  }

  private CompletableFuture<List<RowBaseline>> sweepBlock(ValueKey key) {
    CompletableFuture<GroupIndex> group = loadGroup(key.level(), key.group());
    CompletableFuture<InputRows> rows =
        fetchRows(key.level(), key.group(), key.source(), findEnd(key));
    CompletableFuture<byte[]> part =
        readColumns(key.level(), key.group(), key.source(), findEnd(key));
    return CompletableFuture.allOf(group, rows, part)
        .thenCompose(
            _ ->
                node.submitWork(
                    LevelDataflow.getUrgency(key.level()),
                    plan.computeReservation(
                        BatchSweeper.estimateGroupBytes(group.join().program())),
                    () -> sweepBlock(key, group.join(), rows.join(), part.join())));
  }

  private List<RowBaseline> sweepBlock(
      ValueKey key, GroupIndex group, InputRows rows, byte[] part) {
    long startNanos = System.nanoTime();
    int coreCount = levels.isRoot(key.level(), key.group()) ? group.program().inputCount() : 0;
    int[] lanes = IntStream.range(0, rows.sourceCount()).toArray();
    List<UpwardSearch> searches = new ArrayList<>();
    int[] checksums = new int[lanes.length];
    for (int lane : lanes) {
      SourceBatchPart.Column column = SourceBatchPart.readColumn(part, lane);
      searches.add(StoredColumn.decodeSearch(layout, column.distances(), coreCount));
      checksums[lane] = column.checksum();
    }
    BatchSweeper.SweptGroup swept =
        BatchSweeper.getInstance(layout)
            .sweepGroup(group, coreRows -> rows.loadRows(lanes, coreRows), searches);
    new StoredColumns(
            source -> levels.findPartIndex(key.level(), key.group(), source),
            IntStream.range(key.source(), findEnd(key)).toArray(),
            checksums,
            searches)
        .verifyChecksums(swept.summaries());
    List<RowBaseline> memberRows = new ArrayList<>();
    for (byte[] encoded : swept.memberRows()) {
      int memberPart = findMemberPart(key, memberRows.size());
      memberRows.add(memos.putBaseline(memberPart, key.source(), findEnd(key), encoded));
    }
    node.recordPhase("sweep reference level " + (key.level() + 1), startNanos);
    return memberRows;
  }

  /** Reads the columns of at most {@link DistanceRows#BLOCK_WIDTH} sources as a part. */
  private CompletableFuture<byte[]> readColumns(int level, int group, int from, int to) {
    return CompletableFuture.supplyAsync(
        () -> readColumns(openGroup(level, group), from, to), Thread::startVirtualThread);
  }

  private byte[] readColumns(StoredGroup group, int from, int to) {
    ColumnKey first = group.createKey(from);
    return SourceBatchPart.readColumns(
        reference.batchParts(), first.partIndex(), first.sourceInPart(), to - from);
  }

  private StoredGroup openGroup(int level, int group) {
    return getBatch().openGroup(layout, levels, level, group);
  }

  private int findFirstMember(int level, int group) {
    return summary.levels.get(level).groups().firstMembers()[group];
  }

  private int findMemberPart(ValueKey key, int member) {
    return memos.findPart(key.level() - 1, findFirstMember(key.level(), key.group()) + member);
  }

  private int findEnd(ValueKey key) {
    return Math.min(plan.sourceAddresses().length, key.source() + plan.blockWidths()[key.level()]);
  }

  private long reserveRows(SweepProgram program, RowsKey key) {
    return plan.computeReservation(
        2L * Long.BYTES * program.countInputWords() * (key.to() - key.from()));
  }

  private DistanceRows createRows(SweepProgram program, RowsKey key) {
    DistanceRows rows = new DistanceRows(layout);
    rows.resize(program.inputCount(), key.to() - key.from());
    return rows;
  }

  private static byte[] encodeRows(DistanceRows rows) {
    return new RowCodec().encodeRows(rows, IntStream.range(0, rows.getRowCount()).toArray());
  }

  void close() {
    sweeps.close();
    groups.close();
    storedRows.close();
  }
}
