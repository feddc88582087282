package io.deltaspan.engine.hierarchy.query;

import io.deltaspan.common.ByteReader;
import io.deltaspan.common.ByteWriter;
import io.deltaspan.engine.hierarchy.CellIndex;
import io.deltaspan.engine.hierarchy.GroupIndex;
import io.deltaspan.engine.hierarchy.IndexSummary;
import io.deltaspan.engine.hierarchy.TopGroups;
import io.deltaspan.engine.strategy.TaskStrategy;
import io.deltaspan.format.DistanceLayout;
import io.deltaspan.format.PartSource;
import io.deltaspan.format.index.CellGroups;
import io.deltaspan.format.index.SweepProgram;
import io.deltaspan.format.result.DistanceCodec;
import io.deltaspan.format.snapshot.SnapshotLayout;
import io.deltaspan.format.snapshot.VertexAddress;
import io.deltaspan.runtime.StageNode;
import io.deltaspan.runtime.TaskExecutor;
import io.deltaspan.runtime.ValueFetcher;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything of a batch above the cells, as values that nodes pull from each other
 * (journal/depot-dataflow.md). There are these kinds:
 *
 * <ul>
 *   <li>An <em>exit</em>: one source's distances to the core of its cell or group. It needs the
 *       source's exit on the level below.
 *   <li>A <em>block</em>: the final rows of a group's members for consecutive sources, as {@link
 *       BlockRows}. It needs the group's rows from the level above, and the exits of the sources
 *       that start in the group.
 *   <li>A member's rows in the {@link ReferenceRows reference}, if the batch has one.
 *   <li>The {@link AffectedSources} of such a batch, and their rows; see {@link TopBlocks}.
 *   <li>The part of a cell, in a batch with {@link PackedCells}.
 *   <li>A <em>chunk</em> of an index part that many nodes need; see {@link ChunkValues}.
 * </ul>
 *
 * The cells count as level -1, and the top graph as a last level of one group, whose members are
 * the {@link TopGroups}. A value is computed on a replica node of one of its group's cells, so a
 * lost node moves only its own values.
 */
final class LevelDataflow implements ValueFetcher.Values {
  static final int CELL_LEVEL = -1;

  /** A group whose level has this many blocks per full batch is broadcast to their nodes. */
  private static final int MIN_BROADCAST_BLOCK_COUNT = 16;

  /** Rotates the homes of each level, so that no node has the first block of every level. */
  private static final int GOLDEN_RATIO = 0x9e3779b9;

  /** A level with more values per node queues them, so a waiting one is not overdue. */
  private static final int MAX_CRITICAL_VALUES_PER_NODE = 8;

  /**
   * Fewer nodes have no idle threads for hedges, and rarely one that is much later than the rest.
   */
  private static final int MIN_CRITICAL_NODE_COUNT = 65;

  /** On few nodes, wider blocks of the top graph leave no worker free to hedge. */
  private static final int MAX_HEDGED_WIDTH = 2;

  /**
   * Names a value.
   *
   * @param source that of an exit, or the first of a block
   * @param output {@link #EXIT}, or the index of a block's output: a member, or the last one
   * @param needsBaseline whether a member's rows must include their baseline
   */
  record ValueKey(int level, int group, int source, int output, boolean needsBaseline) {
    static final int EXIT = -1;

    ValueKey(int level, int group, int source, int output) {
      this(level, group, source, output, false);
    }

    static ValueKey unpack(long bits) {
      return new ValueKey(
          (int) (bits >> 58),
          (int) (bits >>> 35) & 0x7fffff,
          (int) (bits >>> 23) & 0xfff,
          ((int) bits >> 1 & 0x3fffff) + EXIT,
          (bits & 1) != 0);
    }

    long pack() {
      return (long) level << 58
          | (long) group << 35
          | (long) source << 23
          | (long) (output - EXIT) << 1
          | (needsBaseline ? 1 : 0);
    }
  }

  private final StageNode node;
  private final SnapshotLayout snapshot;
  private final PartSource indexParts;
  private final DistanceLayout layout;
  private final IndexSummary summary;
  private final IndexedBatchPlan plan;
  private final StoredLevels levels;
  private final BatchMemos memos;
  private final IntFunction<CompletableFuture<byte[]>> cellPartFunction;
  private final int topLevel;

  /** By level, from that of the cells, and by source. */
  private final int[][] sourceGroups;

  private final ValueFetcher fetcher;
  private final ChunkValues programs;
  private final TopBlocks top;
  private final @Nullable ReferenceRows reference;

  /** Replaces the {@link GroupBlock}s below the top graph in a batch with a reference. */
  private final @Nullable DifferenceBlocks differences;

  private final LongAdder sweptArcCount = new LongAdder();
  private final FutureCache<Integer, GroupIndex> groups = new FutureCache<>();
  private final Map<Integer, Reference<GroupIndex>> loadedGroups = new ConcurrentHashMap<>();
  private final FutureCache<ValueKey, UpwardSearch> searches = new FutureCache<>();
  private final FutureCache<Integer, Map<Integer, UpwardSearch>> cellSearches = new FutureCache<>();
  private final FutureCache<ValueKey, GroupBlock> blocks = new FutureCache<>();

  /** The critical exits and blocks whose input values have arrived. */
  private final Set<ValueKey> runnableKeys = ConcurrentHashMap.newKeySet();

  /** The values of a level are critical if they are at most this many. */
  private final int maxCriticalCount;

  private final boolean hedgesTop;

  /** The values that are requested in chunks, and that no block holds. */
  private final FutureCache<ValueKey, byte[]> encodings = new FutureCache<>();

  LevelDataflow(
      StageNode node,
      SnapshotLayout snapshot,
      PartSource indexParts,
      IndexedBatchPlan plan,
      BatchMemos memos,
      TaskStrategy.@Nullable Reference referenceBatch,
      IntFunction<CompletableFuture<byte[]>> cellPartFunction) {
    this.cellPartFunction = cellPartFunction;
    this.memos = memos;
    this.node = node;
    this.snapshot = snapshot;
    this.indexParts = indexParts;
    this.plan = plan;
    layout = snapshot.weightFormat().toDistanceLayout();
    summary = IndexSummary.load(indexParts, snapshot.countCells());
    levels = new StoredLevels(summary, plan.storedLevel());
    topLevel = summary.levels.size();
    sourceGroups = new int[topLevel + 1][];
    sourceGroups[0] =
        Arrays.stream(plan.sourceAddresses()).mapToInt(VertexAddress::getCellIndex).toArray();
    for (int level = 0; level < topLevel; level++) {
      sourceGroups[level + 1] =
          Arrays.stream(sourceGroups[level]).map(getGroups(level)::findGroup).toArray();
    }
    int nodeCount = node.listNodeIds().length;
    maxCriticalCount =
        nodeCount < MIN_CRITICAL_NODE_COUNT ? 0 : MAX_CRITICAL_VALUES_PER_NODE * nodeCount;
    int topWidth = plan.blockWidths()[topLevel];
    hedgesTop =
        topWidth <= MAX_HEDGED_WIDTH
            || (maxCriticalCount > 0
                && plan.sourceAddresses().length < topWidth * node.countWorkers());
    fetcher = new ValueFetcher(node, this);
    reference =
        referenceBatch == null
            ? null
            : new ReferenceRows(node, layout, snapshot.countCells(), plan, referenceBatch, fetcher);
    differences =
        reference == null
            ? null
            : new DifferenceBlocks(node, layout, plan, levels, this, reference);
    programs =
        new ChunkValues(
            ChunkValues.PROGRAM_LEVEL,
            node.getNodeId(),
            indexParts,
            fetcher,
            this::listBlockNodeIds);
    top = new TopBlocks(node, snapshot, indexParts, summary, plan, this, reference);
  }

  ValueFetcher getFetcher() {
    return fetcher;
  }

  @Nullable ReferenceRows getReference() {
    return reference;
  }

  /** Stops the requests and frees the values. Allocates nothing, since the heap may be full. */
  void close() {
    fetcher.close();
    blocks.close();
    searches.close();
    cellSearches.close();
    encodings.close();
    groups.close();
    programs.close();
    top.close();
    if (differences != null) {
      differences.close();
    }
    if (reference != null) {
      reference.close();
    }
  }

  long countSweptArcs() {
    return sweptArcCount.sum() + (differences == null ? 0 : differences.countSweptArcs());
  }

  /** Returns the arcs that this node's searches of the top graph have scanned. */
  long countScannedArcs() {
    return top.countScannedArcs();
  }

  CellGroups getGroups(int level) {
    return level == topLevel
        ? new CellGroups(new int[] {0, getGroups(level - 1).countGroups()})
        : summary.levels.get(level).groups();
  }

  /** Returns the rows of a cell or group, with those of all sources that {@code memo} lacks. */
  CompletableFuture<InputRows> fetchRows(
      int level, int group, int from, int to, SweepMemo<?> memo) {
    return fetchRows(
        level,
        group,
        from,
        to,
        rows -> memo.listPendingSources(describeInputs(level, group, from, rows)));
  }

  /** The same, with the rows of the sources that {@code selector} returns. */
  CompletableFuture<InputRows> fetchRows(
      int level, int group, int from, int to, Function<InputRows, int[]> selector) {
    return traceArrival(
        "receive rows",
        level,
        pullRows(level, group, from, to)
            .thenCompose(rows -> addBaselines(level, group, from, rows, selector.apply(rows))));
  }

  /** Returns the rows of a cell or group, without the baselines that their producers omit. */
  private CompletableFuture<InputRows> pullRows(int level, int group, int from, int to) {
    ValueKey parent = findParentKey(level, group, from, false);
    if (parent.level() == topLevel && top.searchesOnlyAffected()) {
      return top.fetchRows(parent.output(), from, to);
    }
    return fetchBlocks(parent.level(), parent.group(), parent.output(), from, to)
        .thenApply(
            values ->
                new InputRows(
                    values.stream().map(BlockRows::decode).toList(), getWidth(parent), to - from));
  }

  /**
   * Returns the key of the rows of a cell or group, for the block that starts at {@code source}.
   */
  private ValueKey findParentKey(int level, int group, int source, boolean needsBaseline) {
    int topMember = level == CELL_LEVEL ? -1 : summary.top.findMember(level, group);
    if (topMember >= 0) {
      return new ValueKey(topLevel, 0, source, topMember, needsBaseline);
    }
    int parent = getGroups(level + 1).findGroup(group);
    int member = group - getGroups(level + 1).firstMembers()[parent];
    return new ValueKey(level + 1, parent, source, member, needsBaseline);
  }

  /**
   * Returns {@code rows} with the baselines that {@code sources} lack. A producer need not have
   * those of the reference.
   */
  private CompletableFuture<InputRows> addBaselines(
      int level, int group, int from, InputRows rows, int[] sources) {
    int width = rows.blockWidth();
    int parentLevel = findParentKey(level, group, from, true).level();
    BitSet lacking = new BitSet();
    BitSet referenced = new BitSet();
    for (int source : sources) {
      if (rows.lacksRows(source)) {
        long id = rows.blocks().get(source / width).baselineId();
        boolean isReferenced = reference != null && id == reference.getId();
        (isReferenced ? referenced : lacking).set(source / width);
      }
    }
    if (lacking.isEmpty() && referenced.isEmpty()) {
      return CompletableFuture.completedFuture(rows);
    }
    int[] blocks = lacking.stream().toArray();
    CompletableFuture<@Nullable InputRows> referenceRows =
        referenced.isEmpty()
            ? CompletableFuture.completedFuture(null)
            : Objects.requireNonNull(reference)
                .fetchRows(level, group, from, from + rows.sourceCount())
                .thenApply(fetched -> fetched);
    return fetchValues(
            parentLevel,
            Arrays.stream(blocks)
                .mapToObj(block -> findParentKey(level, group, from + block * width, true)))
        .thenCombine(
            referenceRows,
            (values, fetched) -> {
              List<BlockRows> completed = new ArrayList<>(rows.blocks());
              for (int index = 0; index < blocks.length; index++) {
                completed.set(blocks[index], BlockRows.decode(values.get(index)));
              }
              return new InputRows(completed, width, rows.sourceCount(), fetched);
            });
  }

  CompletableFuture<byte[]> fetchCellPart(int cell) {
    return fetcher.fetchValue(new ValueKey(CELL_LEVEL, cell, 0, 0).pack());
  }

  /** Returns the inputs of a cell or group for the sources of {@code rows}, from {@code from}. */
  List<SweepMemo.Input> describeInputs(int level, int group, int from, InputRows rows) {
    long[] baselineIds = rows.listBaselineIds();
    List<SweepMemo.Input> inputs = new ArrayList<>();
    for (int source = from; source < from + baselineIds.length; source++) {
      inputs.add(
          new SweepMemo.Input(
              baselineIds[source - from],
              findGroup(level, source) == group
                  ? plan.sourceAddresses()[source]
                  : SweepMemo.OUTSIDE));
    }
    return inputs;
  }

  /**
   * Returns the stored columns of a group, for each block of the sources {@code from} to {@code
   * to}.
   */
  CompletableFuture<List<byte[]>> fetchColumns(int level, int group, int from, int to) {
    return fetchBlocks(level, group, countMembers(level, group), from, to);
  }

  /** Returns each source's upward search in a cell or group; empty if it starts elsewhere. */
  CompletableFuture<List<UpwardSearch>> listSearches(int level, int group, int from, int to) {
    int[] inside =
        IntStream.range(from, to).filter(source -> findGroup(level, source) == group).toArray();
    return FutureCache.collectResults(
            Arrays.stream(inside).mapToObj(source -> getSearch(level, source)).toList())
        .thenApply(
            found -> {
              UpwardSearch[] all = new UpwardSearch[to - from];
              Arrays.fill(all, UpwardSearch.EMPTY);
              for (int index = 0; index < inside.length; index++) {
                all[inside[index] - from] = found.get(index);
              }
              return Arrays.asList(all);
            });
  }

  @Override
  public int[] listOwnerIds(long packedKey) {
    ValueKey key = ValueKey.unpack(packedKey);
    if (key.level() == ChunkValues.PROGRAM_LEVEL) {
      return programs.listOwnerIds(key);
    }
    if (key.level() < CELL_LEVEL || key.level() == topLevel) {
      return top.listOwnerIds(key);
    }
    int homeCell = findHomeCell(key.level(), key.group(), key.source());
    if (key.level() <= 0) {
      // A what-if sweeps a cell five times as fast as another node would load its program.
      return reference != null && key.output() != ValueKey.EXIT
          ? node.listStableReplicaNodeIds(homeCell)
          : node.listReplicaNodeIds(homeCell);
    }
    // The owner of the next block has the group's program, and the same peers.
    int nextSource = (key.source() / getWidth(key) + 1) * getWidth(key);
    return node.listReplicaAndStandbyNodeIds(
        homeCell,
        findHomeCell(
            key.level(), key.group(), nextSource < plan.sourceAddresses().length ? nextSource : 0));
  }

  /** Returns the distinct first owners of the blocks of the group with {@code partIndex}. */
  private int[] listBlockNodeIds(int partIndex) {
    int level =
        (int) summary.levels.stream().filter(each -> each.getEndPart() <= partIndex).count();
    int group = partIndex - summary.levels.get(level).firstPart();
    int width = plan.blockWidths()[level];
    return IntStream.range(0, Math.ceilDiv(plan.sourceAddresses().length, width))
        .map(block -> listOwnerIds(new ValueKey(level, group, block * width, 0).pack())[0])
        .distinct()
        .toArray();
  }

  private int getWidth(ValueKey key) {
    return plan.blockWidths()[key.level()];
  }

  /**
   * Rows are large unless they are the differences of a what-if, or those of a few sources. A small
   * cluster may have a small graph, and opens its bulk connections quickly.
   */
  @Override
  public boolean isLarge(long packedKey) {
    ValueKey key = ValueKey.unpack(packedKey);
    return maxCriticalCount > 0
        && key.level() > CELL_LEVEL
        && key.output() != ValueKey.EXIT
        && !plan.packsCells()
        && plan.sourceAddresses().length >= DistanceRows.BLOCK_WIDTH;
  }

  @Override
  public boolean isRunnable(long packedKey) {
    ValueKey key = ValueKey.unpack(packedKey);
    return TopBlocks.isCheck(key)
        || runnableKeys.contains(
            new ValueKey(key.level(), key.group(), key.source(), Math.min(key.output(), 0)));
  }

  /** The exits and the blocks of the upper groups are few, and many cells wait for each. */
  @Override
  public boolean isCritical(long packedKey) {
    ValueKey key = ValueKey.unpack(packedKey);
    int sourceCount = plan.sourceAddresses().length;
    if (key.level() < CELL_LEVEL || key.level() == topLevel) {
      return maxCriticalCount > 0 && (TopBlocks.isCheck(key) || TopBlocks.isSingleSearch(key));
    }
    if (key.output() == ValueKey.EXIT) {
      return sourceCount <= maxCriticalCount;
    }
    return key.level() > CELL_LEVEL
        && key.output() <= countMembers(key.level(), key.group())
        && getGroups(key.level()).countGroups() * Math.ceilDiv(sourceCount, getWidth(key))
            <= maxCriticalCount;
  }

  /** Marks an exit or a block as runnable once {@code inputs} have arrived. */
  void markRunnable(ValueKey key, CompletableFuture<?> inputs) {
    if (isCritical(key.pack())) {
      var _ = inputs.thenRun(() -> runnableKeys.add(key));
    }
  }

  /**
   * Returns the cell on whose replica nodes the values of {@code source} in a group are computed.
   */
  int findHomeCell(int level, int group, int source) {
    int firstCell = group;
    int endCell = firstCell + 1;
    for (int lower = level; lower >= 0; lower--) {
      firstCell = getGroups(lower).firstMembers()[firstCell];
      endCell = getGroups(lower).firstMembers()[endCell];
    }
    int block = level == CELL_LEVEL ? 0 : source / plan.blockWidths()[level];
    // Bit reversal spreads any number of blocks evenly, and each keeps its node in every job.
    int fraction = Integer.reverse(block) + Math.min(level, topLevel - 1) * GOLDEN_RATIO;
    return firstCell + scaleFraction(fraction, endCell - firstCell);
  }

  /** Maps the unsigned 32-bit {@code fraction} to {@code [0, count)}. */
  private static int scaleFraction(int fraction, int count) {
    return (int) ((Integer.toUnsignedLong(fraction) * count) >>> 32);
  }

  @Override
  public CompletableFuture<byte[]> computeValue(long packedKey) {
    ValueKey key = ValueKey.unpack(packedKey);
    if (key.output() == ValueKey.EXIT) {
      return getSearch(key.level(), key.source())
          .thenApply(search -> search.writeExit(layout, new ByteWriter()).toByteArray());
    }
    if (key.level() < CELL_LEVEL) {
      return key.level() == ChunkValues.PROGRAM_LEVEL
          ? programs.computeValue(key)
          : top.computeValue(key);
    }
    if (key.level() == CELL_LEVEL) {
      return encodings.getFuture(key, _ -> cellPartFunction.apply(key.group()));
    }
    if (reference != null && key.output() >= ReferenceRows.FIRST_OUTPUT) {
      return reference.computeValue(key);
    }
    if (differences != null && key.level() < topLevel) {
      return differences.computeValue(key);
    }
    CompletableFuture<GroupBlock> block =
        blocks.getFuture(
            new ValueKey(key.level(), key.group(), key.source(), 0), this::computeBlock);
    return key.needsBaseline()
        ? encodings.getFuture(
            key, _ -> block.thenApply(done -> done.encodeWithBaseline(key.output())))
        : block.thenApply(done -> done.getOutput(key.output()));
  }

  int findEnd(ValueKey block) {
    return Math.min(plan.sourceAddresses().length, block.source() + getWidth(block));
  }

  int countMembers(int level, int group) {
    int[] firstMembers = getGroups(level).firstMembers();
    return firstMembers[group + 1] - firstMembers[group];
  }

  /** Adds the sweep of {@code sweptCount} of {@code sourceCount} sources to the trace. */
  void recordSweep(int level, int sweptCount, int sourceCount, long startNanos) {
    String cause = sweptCount == 0 ? "reuse" : sweptCount < sourceCount ? "partly reuse" : "sweep";
    recordPhase(cause, level, startNanos);
  }

  /** Adds a step to the trace, in which the cells are level 0. */
  private void recordPhase(String cause, int level, long startNanos) {
    node.recordPhase(cause + (level == topLevel ? " top" : " level " + (level + 1)), startNanos);
  }

  private <T> T callTraced(String cause, int level, Supplier<T> function) {
    long startNanos = System.nanoTime();
    T result = function.get();
    recordPhase(cause, level, startNanos);
    return result;
  }

  /** Adds the arrival of {@code inputs} to the trace. */
  private <T> CompletableFuture<T> traceArrival(
      String cause, int level, CompletableFuture<T> inputs) {
    return inputs.whenComplete((_, _) -> recordPhase(cause, level, System.nanoTime()));
  }

  int findGroup(int level, int source) {
    return sourceGroups[level - CELL_LEVEL][source];
  }

  private CompletableFuture<List<byte[]>> fetchBlocks(
      int level, int group, int output, int from, int to) {
    return fetchValues(
        level,
        IntStream.iterate(from, source -> source < to, source -> source + plan.blockWidths()[level])
            .mapToObj(source -> new ValueKey(level, group, source, output)));
  }

  /** Every group needs a value of every searcher of the top graph, so a slow one is hedged. */
  private CompletableFuture<List<byte[]>> fetchValues(int level, Stream<ValueKey> keys) {
    LongStream packedKeys = keys.mapToLong(ValueKey::pack);
    return FutureCache.collectResults(
        level == topLevel && hedgesTop
            ? fetcher.fetchHedgedValues(packedKeys.toArray())
            : packedKeys.mapToObj(fetcher::fetchValue).toList());
  }

  private CompletableFuture<long[]> fetchExit(int level, int source) {
    return fetcher
        .fetchValue(new ValueKey(level, findGroup(level, source), source, ValueKey.EXIT).pack())
        .thenApply(
            exit -> DistanceCodec.readDistances(new ByteReader(exit), layout.getWordCount()));
  }

  CompletableFuture<GroupIndex> loadGroup(int level, int group) {
    int partIndex = summary.levels.get(level).firstPart() + group;
    Reference<GroupIndex> reference = loadedGroups.get(partIndex);
    GroupIndex loaded = reference == null ? null : reference.get();
    if (loaded != null) {
      return CompletableFuture.completedFuture(loaded);
    }
    CompletableFuture<GroupIndex> loading =
        groups.getFuture(
            partIndex,
            _ -> loadPart(() -> callTraced("load", level, () -> readGroup(level, group))));
    // Once loaded, the group is referenced weakly, so that only its tasks and the node's cache
    // retain it.
    var _ =
        loading.thenAccept(
            index -> {
              loadedGroups.put(partIndex, new WeakReference<>(index));
              groups.removeFuture(partIndex);
            });
    return loading;
  }

  private GroupIndex readGroup(int level, int group) {
    if (MIN_BROADCAST_BLOCK_COUNT * plan.blockWidths()[level] > IndexedBatchPlan.FULL_WIDTH) {
      return summary.levels.get(level).loadGroup(indexParts, group);
    }
    int partIndex = summary.levels.get(level).firstPart() + group;
    return GroupIndex.load(indexParts, partIndex, programs.getBroadcast());
  }

  /** These parts are on other nodes, and waiting for them must not block a worker. */
  static <T> CompletableFuture<T> loadPart(Supplier<T> loader) {
    return CompletableFuture.supplyAsync(
        loader, Thread.ofPlatform().name("index-loader").daemon()::start);
  }

  private CompletableFuture<UpwardSearch> getSearch(int level, int source) {
    return searches.getFuture(
        new ValueKey(level, findGroup(level, source), source, ValueKey.EXIT), this::loadSearch);
  }

  private CompletableFuture<UpwardSearch> loadSearch(ValueKey key) {
    UpwardSearch cached = memos.findSearch(key.level(), key.group(), key.source());
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return computeSearch(key)
        .thenApply(
            search -> {
              memos.putSearch(key.level(), key.group(), key.source(), search);
              return search;
            });
  }

  private CompletableFuture<UpwardSearch> computeSearch(ValueKey key) {
    if (key.level() == CELL_LEVEL) {
      markRunnable(key, CompletableFuture.completedFuture(key));
      return (plan.batchesSearches()
              ? cellSearches.getFuture(key.group(), cell -> searchCell(cell, streamSources(cell)))
              : searchCell(key.group(), IntStream.of(key.source())))
          .thenApply(searchesBySource -> searchesBySource.get(key.source()));
    }
    CompletableFuture<GroupIndex> group = loadGroup(key.level(), key.group());
    CompletableFuture<long[]> exit =
        traceArrival("receive exits", key.level(), fetchExit(key.level() - 1, key.source()));
    markRunnable(key, exit);
    int member =
        findGroup(key.level() - 1, key.source())
            - getGroups(key.level()).firstMembers()[key.group()];
    return CompletableFuture.allOf(group, exit)
        .thenCompose(
            _ ->
                node.submitWork(
                    TaskExecutor.IMMEDIATE,
                    0,
                    () ->
                        callTraced(
                            "search",
                            key.level(),
                            () ->
                                UpwardSearch.runSearch(
                                    layout, group.join(), member, exit.join()))));
  }

  private IntStream streamSources(int cell) {
    return IntStream.range(0, plan.sourceAddresses().length)
        .filter(source -> findGroup(CELL_LEVEL, source) == cell);
  }

  /** Returns the upward searches of {@code sources}, for which it loads their cell once. */
  private CompletableFuture<Map<Integer, UpwardSearch>> searchCell(int cell, IntStream sources) {
    return node.submitWork(
        plan.batchesSearches() ? getUrgency(topLevel + 1) : TaskExecutor.IMMEDIATE,
        plan.computeCellReservation(snapshot, cell),
        () -> {
          SweepProgram program = loadCell(cell);
          long startNanos = System.nanoTime();
          Map<Integer, UpwardSearch> searchesBySource = new HashMap<>();
          sources.forEach(
              source -> {
                int localIndex = VertexAddress.getLocalIndex(plan.sourceAddresses()[source]);
                searchesBySource.put(source, UpwardSearch.runSearch(layout, program, localIndex));
              });
          recordPhase("search", CELL_LEVEL, startNanos);
          return searchesBySource;
        });
  }

  SweepProgram loadCell(int cell) {
    return callTraced("load", CELL_LEVEL, () -> CellIndex.loadPart(indexParts, cell).program());
  }

  private CompletableFuture<GroupBlock> computeBlock(ValueKey key) {
    int level = key.level();
    int from = key.source();
    int to = findEnd(key);
    GroupBlock block =
        new GroupBlock(
            memos,
            level,
            key.group(),
            listMemberParts(level, key.group()),
            level < topLevel,
            levels.selectStorage(level, key.group()),
            from,
            to,
            layout.getWordCount());
    if (level == topLevel) {
      return top.computeBlock(block, from, to);
    }
    CompletableFuture<InputRows> rows = fetchRows(level, key.group(), from, to, block.getMemo());
    CompletableFuture<List<UpwardSearch>> seeds = listSearches(level, key.group(), from, to);
    CompletableFuture<GroupIndex> group = loadGroup(level, key.group());
    markRunnable(key, rows);
    return rows.thenCompose(
        fetched -> {
          long startNanos = System.nanoTime();
          List<SweepMemo.Input> inputs = describeInputs(level, key.group(), from, fetched);
          int[] sources = block.getMemo().listPendingSources(inputs);
          if (sources.length == 0) {
            // This needs neither the program nor a worker.
            block.completeSweep(inputs, sources, BatchSweeper.StoredSweep.EMPTY);
            recordSweep(level, 0, to - from, startNanos);
            return CompletableFuture.completedFuture(block);
          }
          return CompletableFuture.allOf(group, seeds)
              .thenCompose(
                  _ ->
                      node.submitWork(
                          getUrgency(level),
                          plan.computeReservation(
                              BatchSweeper.estimateGroupBytes(group.join().program())),
                          () -> sweepGroup(key, block, group.join(), fetched, seeds.join())));
        });
  }

  /** More cells wait for a value of a higher level. */
  static int getUrgency(int level) {
    return 1 + level - CELL_LEVEL;
  }

  private int[] listMemberParts(int level, int group) {
    if (level == topLevel) {
      return summary.top.members.stream().mapToInt(TopGroups.Member::partIndex).toArray();
    }
    int[] firstMembers = getGroups(level).firstMembers();
    return IntStream.range(firstMembers[group], firstMembers[group + 1])
        .map(member -> memos.findPart(level - 1, member))
        .toArray();
  }

  private GroupBlock sweepGroup(
      ValueKey key, GroupBlock block, GroupIndex group, InputRows rows, List<UpwardSearch> seeds) {
    long startNanos = System.nanoTime();
    int level = key.level();
    List<SweepMemo.Input> inputs = describeInputs(level, key.group(), key.source(), rows);
    int[] sources = block.getMemo().listPendingSources(inputs);
    sweptArcCount.add((long) group.program().inArcs().getArcCount() * sources.length);
    block.completeSweep(
        inputs,
        sources,
        BatchSweeper.getInstance(layout)
            .sweepGroup(
                group,
                coreRows -> rows.loadRows(sources, coreRows),
                Arrays.stream(sources).mapToObj(seeds::get).toList(),
                levels.selectStorage(level, key.group()),
                plan.storedLevel() > 0));
    recordSweep(level, sources.length, seeds.size(), startNanos);
    return block;
  }

  /** Returns the exit of {@code source} from its member of the top graph. */
  CompletableFuture<TopSearch.Start> fetchStart(int source) {
    int level = 0;
    while (summary.top.findMember(level, findGroup(level, source)) < 0) {
      level++;
    }
    int member = summary.top.findMember(level, findGroup(level, source));
    return fetchExit(level, source)
        .thenApply(exit -> new TopSearch.Start(plan.sourceAddresses()[source], member, exit));
  }
}
